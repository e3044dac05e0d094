package archive

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

// A Kind says what a change did to its key.
type Kind uint8

// The kinds of change. Their numbers are stored.
const (
	Updated Kind = iota
	Created
	Deleted

	kindBits = 2
)

// A Change is one revision of a key, without the value.
type Change struct {
	Revision int64
	Kind     Kind
}

// ChangeOf returns the change that made kv.
func ChangeOf(kv *entry.KeyValue) Change {
	switch kv.Version {
	case 0:
		return Change{kv.ModRevision, Deleted}
	case 1:
		return Change{kv.ModRevision, Created}
	}
	return Change{kv.ModRevision, Updated}
}

// A keyList says which keys changed at which revisions. For each key, in order:
//
//	uvarint   how many bytes it shares with the key before
//	the rest  behind its length
//	uvarint   number of changes, and for each, oldest first:
//	  uvarint   (its revision - the one before) << 2 | kind
type keyList []byte

type keyWriter struct {
	list keyList
	key  []byte // the last one written
}

func (w *keyWriter) add(key []byte, changes []Change) {
	shared := chunk.SharedBytes(key, w.key)
	w.key = append(w.key[:shared], key[shared:]...)
	w.list = binary.AppendUvarint(w.list, uint64(shared))
	w.list = codec.AppendBytes(w.list, key[shared:])
	w.list = binary.AppendUvarint(w.list, uint64(len(changes)))
	var before int64
	for _, c := range changes {
		w.list = binary.AppendUvarint(w.list, uint64(c.Revision-before)<<kindBits|uint64(c.Kind))
		before = c.Revision
	}
}

// A keyReader steps through a keyList, reusing the memory of key and changes.
type keyReader struct {
	codec.Reader
	key     []byte
	changes []Change
}

func (l keyList) reader() *keyReader { return &keyReader{Reader: codec.NewReader(l)} }

// next reports false at the end, and on failure.
func (r *keyReader) next() bool {
	if r.Len() == 0 {
		return false
	}
	shared := r.Uvarint()
	if shared > uint64(len(r.key)) {
		r.Fail("a key shares more than there is")
		return false
	}
	r.key = append(r.key[:shared], r.Bytes()...)
	r.changes = r.changes[:0]
	var revision int64
	for range r.Count() {
		v := r.Uvarint()
		revision += int64(v >> kindBits)
		r.changes = append(r.changes, Change{revision, Kind(v & (1<<kindBits - 1))})
	}
	return r.Err() == nil
}

func keysOf(records []entry.Record) keyList { return new(packer).keysOf(records) }

// keysOf returns the list of the records' keys, in memory that p uses again.
func (p *packer) keysOf(records []entry.Record) keyList {
	p.changes.Reset()
	p.changes.Add(records)
	w := keyWriter{list: slices.Grow(p.keys[:0], int(p.changes.Bytes()))}
	for key, changes := range p.changes.ByKey() {
		w.add(key, changes)
	}
	p.keys = w.list
	return w.list
}

// after returns l without the changes up to that revision.
func (l keyList) after(revision int64) keyList {
	var w keyWriter
	for r := l.reader(); r.next(); {
		if changes := slices.DeleteFunc(r.changes, func(c Change) bool { return c.Revision <= revision }); len(changes) > 0 {
			w.add(r.key, changes)
		}
	}
	return w.list
}

// mergeKeys merges the lists of one or more consecutive runs of history, oldest first.
func mergeKeys(lists []keyList) (keyList, error) {
	if len(lists) == 1 {
		return lists[0], nil
	}
	older, err := mergeKeys(lists[:len(lists)/2])
	if err != nil {
		return nil, err
	}
	newer, err := mergeKeys(lists[len(lists)/2:])
	if err != nil {
		return nil, err
	}
	w := keyWriter{list: make(keyList, 0, len(older)+len(newer))}
	x, y := older.reader(), newer.reader()
	for moreX, moreY := x.next(), y.next(); moreX || moreY; {
		order := bytes.Compare(x.key, y.key)
		switch {
		case !moreY || moreX && order < 0:
			w.add(x.key, x.changes)
			moreX = x.next()
		case !moreX || order > 0:
			w.add(y.key, y.changes)
			moreY = y.next()
		default:
			x.changes = append(x.changes, y.changes...)
			w.add(x.key, x.changes)
			moreX, moreY = x.next(), y.next()
		}
	}
	if x.Err() != nil {
		return nil, x.Err()
	}
	return w.list, y.Err()
}
