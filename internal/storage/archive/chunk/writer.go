package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/squeeze"
)

const (
	// frameShrinkage is about how many times smaller a frame is than its contents.
	frameShrinkage = 4
	// boundShare keeps a Directory small whatever the keys: a block ends only where it is so many times as long as the next bound.
	boundShare = 64
)

// A Writer makes the blocks of values of one chunk after another, in the same memory. The zero one is ready.
type Writer struct {
	changes         []change
	block, frame    []byte
	value, previous []byte // unpacked
	differ          differ
}

// A change is one that gets an item.
type change struct {
	kv       *entry.KeyValue
	previous *entry.KeyValue // nil unless it is to be stored apart
	ordinal  int
	asItIs   bool // its value is not to be compressed
}

// MemoryBytes returns what w keeps.
func (w *Writer) MemoryBytes() int64 {
	const changeBytes = 32
	return int64(cap(w.changes)*changeBytes + cap(w.block) + cap(w.frame) + cap(w.value) + cap(w.previous) + 4*cap(w.differ.places))
}

// WriteValues passes store the blocks, of about blockBytes each, with the values that the records keep apart. store must copy
// the block, and return how much of the object it took. The result is nil if there are none.
//
// The bytes do not depend on the form in which a previous value was loaded, so two attempts at a chunk agree.
func (w *Writer) WriteValues(records []entry.Record, blockBytes int, store func(block []byte) int64) (d Directory) {
	changes := w.sorted(records)
	defer clear(changes)
	var before, current bound
	first := 0 // of the block's changes
	for i, c := range changes {
		w.appendItem(c, changes[first:i])
		var next bound
		if i+1 < len(changes) {
			size, kv := len(w.block)+len(w.frame)/frameShrinkage, changes[i+1].kv
			if size < blockBytes || kv.ModRevision == c.kv.ModRevision && bytes.Equal(kv.Key, c.kv.Key) {
				continue
			}
			if next = between(c.kv, kv); size < boundShare*(len(next.key)-SharedBytes(next.key, current.key)) {
				continue
			}
		}
		d = d.append(before, current, store(w.endBlock()))
		before, current, first = current, next, i+1
	}
	return d
}

func (w *Writer) sorted(records []entry.Record) []change {
	w.changes = w.changes[:0]
	for _, r := range records {
		stores := r.StoresPrevious()
		for i := range r.Changes {
			c := change{kv: &r.Changes[i], ordinal: i}
			if stores && placeOf(r.Previous[i]) == apart {
				c.previous = r.Previous[i]
			}
			if c.previous != nil || IsApart(c.kv.Value) {
				w.changes = append(w.changes, c)
			}
		}
	}
	slices.SortFunc(w.changes, func(a, b change) int {
		return cmp.Or(bytes.Compare(a.kv.Key, b.kv.Key), cmp.Compare(a.kv.ModRevision, b.kv.ModRevision), a.ordinal-b.ordinal)
	})
	markFinal(w.changes)
	return w.changes
}

// markFinal marks the values that would gain nothing from the frame. Where most are packed, a plain one that repeats nothing
// has been tried already, and would cost the frame's readers and writer more than the rest. But it may resemble its key's next.
func markFinal(changes []change) {
	packed := 0
	for i, c := range changes {
		if changes[i].asItIs = c.kv.Value.Packed(); changes[i].asItIs {
			packed++
		}
	}
	if 2*packed <= len(changes) {
		return
	}
	for i, c := range changes {
		sameKey := func(j int) bool { return 0 <= j && j < len(changes) && bytes.Equal(changes[j].kv.Key, c.kv.Key) }
		if !c.asItIs && IsApart(c.kv.Value) && !sameKey(i-1) && !sameKey(i+1) {
			changes[i].asItIs = s2.EstimateBlockSize(c.kv.Value.Stored()) < 0
		}
	}
}

func (w *Writer) appendItem(c change, earlier []change) {
	var packed []byte
	value := len(w.frame)
	if v := c.kv.Value; IsApart(v) && c.asItIs {
		packed = v.Stored()
	} else if IsApart(v) {
		w.frame = append(w.frame, v.Stored()...)
	}
	difference := len(w.frame)
	if n := len(earlier); c.previous != nil && (n == 0 || earlier[n-1].kv.ValueID() != c.previous.ValueID()) {
		// A value that cannot be unpacked has its readers find that out. Without a difference, they look for it elsewhere.
		base, baseErr := plain(&w.value, c.kv.Value)
		previous, err := plain(&w.previous, c.previous.Value)
		if baseErr == nil && err == nil {
			w.frame = w.differ.append(w.frame, previous, base)
		}
	}
	for _, n := range [...]int64{c.kv.ModRevision, int64(c.ordinal), int64(difference - value), int64(len(w.frame) - difference)} {
		w.block = binary.AppendUvarint(w.block, uint64(n))
	}
	w.block = codec.AppendBytes(w.block, packed)
}

// plain returns the bytes of v, which it unpacks into *buffer if need be.
func plain(buffer *[]byte, v entry.Value) (_ []byte, err error) {
	if !v.Packed() {
		return v.Stored(), nil
	}
	*buffer, err = v.AppendPlain((*buffer)[:0])
	return *buffer, err
}

// endBlock returns the block so far, and begins another in its memory.
func (w *Writer) endBlock() []byte {
	block, packed := append(w.block, 0), false
	if len(w.frame) > 0 {
		block, packed = squeeze.AppendZstd(block, w.frame, len(w.frame)-1)
	}
	if !packed {
		block = append(block, w.frame...)
	}
	w.block, w.frame = block[:0], w.frame[:0]
	return block
}
