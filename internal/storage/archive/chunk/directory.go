package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Directory says where a chunk's blocks of values are. Nodes keep those of hours of history
// in memory, so it stays encoded. For each block, from the start of the object:
//
//	uvarint   how many bytes its bound's key shares with the one before
//	the rest  behind its length
//	uvarints  its bound's revision, and its bytes in the object
type Directory []byte

// A bound is after all that the block before holds, and not after any of its own block's.
// Its key is as short as can be. Its revision is 0, unless both blocks have that key.
type bound struct {
	key      []byte
	revision int64
}

func (b bound) compare(c bound) int {
	return cmp.Or(bytes.Compare(b.key, c.key), cmp.Compare(b.revision, c.revision))
}

// between returns the bound of a block that starts with next, if the one before ends with last.
func between(last, next *entry.KeyValue) bound {
	if shared := SharedBytes(last.Key, next.Key); shared < len(next.Key) {
		return bound{key: next.Key[:shared+1]}
	}
	return bound{next.Key, next.ModRevision}
}

func (d Directory) append(before, b bound, bytes int64) Directory {
	shared := SharedBytes(before.key, b.key)
	d = codec.AppendBytes(binary.AppendUvarint(d, uint64(shared)), b.key[shared:])
	return binary.AppendUvarint(binary.AppendUvarint(d, uint64(b.revision)), uint64(bytes))
}

// A Place is where a block of values is in its chunk's object.
type Place struct {
	Offset, Bytes int64
	bound         bound
}

// Places are those of a whole Directory, in order.
type Places []Place

// Places decodes d, whose blocks must end at that offset.
func (d Directory) Places(end int64) (places Places, _ error) {
	var (
		last Place
		keys []byte
	)
	r := codec.NewReader(d)
	for r.Len() > 0 {
		shared, start := r.Uvarint(), len(keys)
		if shared > uint64(len(last.bound.key)) {
			r.Fail("a key shares more than there is")
			break
		}
		keys = append(append(keys, last.bound.key[:shared]...), r.Bytes()...)
		last = Place{Offset: last.Offset + last.Bytes, bound: bound{keys[start:], int64(r.Uvarint())}, Bytes: int64(r.Uvarint())}
		places = append(places, last)
	}
	if len(places) == 0 || last.Offset+last.Bytes != end {
		r.Fail("a chunk's values do not end where its records begin")
	}
	return places, r.Err()
}

// Of returns the block that has what a revision did to a key, if any has.
func (p Places) Of(key []byte, revision int64) int {
	return max(0, sort.Search(len(p), func(i int) bool { return p[i].bound.compare(bound{key, revision}) > 0 })-1)
}

// Wanted returns the blocks that may have a value which q wants, in order.
func (p Places) Wanted(q Query) (wanted []Place) {
	marked := make([]bool, len(p))
	mark := func(r entry.KeyRange, from, through int64) {
		end := len(p)
		if key, one := bytes.CutSuffix(r.End, []byte{0}); one && bytes.Equal(key, r.Start) {
			end = p.Of(key, through) + 1
		} else if r.End != nil {
			end, _ = slices.BinarySearchFunc(p, r.End, func(x Place, key []byte) int { return bytes.Compare(x.bound.key, key) })
		}
		for i := p.Of(r.Start, from); i < end; i++ {
			marked[i] = true
		}
	}
	if !q.Narrow() {
		return p
	}
	for _, r := range q.Keys {
		mark(r, q.From, q.Through)
	}
	for _, pick := range q.Picks {
		mark(pick.Keys, pick.Revision, pick.Revision)
	}
	for i, place := range p {
		if marked[i] {
			wanted = append(wanted, place)
		}
	}
	return wanted
}
