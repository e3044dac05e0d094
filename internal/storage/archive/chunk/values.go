package chunk

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/squeeze"
)

// A block of values has an item for each change whose value or previous value is apart, in the order of
// their keys and then of the log. It has no keys, since whoever wants a value knows its name.
//
//	for each item:
//	  uvarints  the revision, which is never 0, and the ordinal of the change
//	  uvarints  the lengths, in the frame, of its value and of its difference
//	  value     in its stored form, behind its length; empty if it is in the frame
//	byte      0
//	frame     each item's other value, which is plain, and its difference: one zstd frame if that is shorter
//
// An item has no difference if its previous value is that of the item before.

// frameBytesMax is far more than a frame holds, and keeps a forged length from taking all memory.
const frameBytesMax = 1 << 30

// An itemID names a change.
type itemID struct {
	revision int64
	ordinal  uint32
}

func idOf(kv *entry.KeyValue) itemID { return itemID{kv.ModRevision, kv.ValueID().Ordinal} }

type item struct {
	packed []byte
	frame  int32 // its place in index.frames
	// The plain value and the difference start here in the frame's contents.
	value, difference, end int32
}

func (it item) hasValue() bool      { return it.packed != nil || it.value < it.difference }
func (it item) hasDifference() bool { return it.difference < it.end }

// A frame is unpacked when the first reader needs it.
type frame struct {
	packed    []byte
	bytes     int32
	unpacking sync.Once
	contents  []byte
	err       error
}

func (f *frame) slice(start, end int32) ([]byte, error) {
	f.unpacking.Do(func() {
		if len(f.packed) == len(f.contents) {
			f.contents = f.packed
		} else if !squeeze.UnZstd(f.contents, f.packed) {
			f.err = fmt.Errorf("%w: a block of values cannot be unpacked", codec.ErrCorrupt)
		}
	})
	if f.err != nil {
		return nil, f.err
	}
	return f.contents[start:end:end], nil
}

// Values are some or all of one chunk's blocks of values. The first reader that needs any
// indexes them all. They are safe for concurrent use, and nil has none.
type Values struct {
	blocks [][]byte

	indexing sync.Once
	*index
	err error
}

// An index is the memory that Values take once they are used.
type index struct {
	items    map[itemID]item
	frames   []frame
	contents []byte // of all the frames
}

var indexes = sync.Pool{New: func() any { return &index{items: map[itemID]item{}} }}

// NewValues returns the values of some blocks, which it goes on using.
func NewValues(blocks ...[]byte) *Values { return &Values{blocks: blocks} }

// Release lets others use the memory of v, and of the values that came from it. It need not be called.
func (v *Values) Release() {
	if v != nil && v.index != nil {
		clear(v.items)
		v.frames = nil
		indexes.Put(v.index)
		v.index = nil
	}
}

func (v *Values) makeIndex() {
	v.index = indexes.Get().(*index)
	v.frames = make([]frame, len(v.blocks))
	total := 0
	for i := range v.blocks {
		if v.err = v.addBlock(i); v.err != nil {
			return
		}
		total += int(v.frames[i].bytes)
	}
	v.contents = slices.Grow(v.contents[:0], total)
	rest := v.contents[:total]
	for i := range v.frames {
		room := v.frames[i].bytes
		v.frames[i].contents, rest = rest[:room:room], rest[room:]
	}
}

func (v *Values) addBlock(i int) error {
	r, f := codec.NewReader(v.blocks[i]), &v.frames[i]
	advance := func() int32 {
		if length := r.Uvarint(); length <= uint64(frameBytesMax-f.bytes) {
			f.bytes += int32(length)
		} else {
			r.Fail("a block of values is too long")
		}
		return f.bytes
	}
	for revision := r.Uvarint(); revision != 0; revision = r.Uvarint() {
		id, it := itemID{int64(revision), uint32(r.Uvarint())}, item{frame: int32(i), value: f.bytes}
		it.difference, it.end, it.packed = advance(), advance(), r.Bytes()
		v.items[id] = it
	}
	f.packed = r.Take(r.Len())
	return r.Err()
}

// item returns the one for a change, or the zero item.
func (v *Values) item(id itemID) (item, error) {
	if v == nil {
		return item{}, nil
	}
	v.indexing.Do(v.makeIndex)
	return v.items[id], v.err
}

// Stored returns the value of kv in its stored form, checked against its name. It fails if v does not have it.
func (v *Values) Stored(kv *entry.KeyValue) ([]byte, error) {
	it, err := v.item(idOf(kv))
	stored := it.packed
	switch {
	case err != nil:
	case !it.hasValue():
		err = fmt.Errorf("%w: %v is not among the values", codec.ErrCorrupt, kv.ValueID())
	case stored == nil:
		stored, err = v.frames[it.frame].slice(it.value, it.difference)
	}
	if err == nil && !kv.ValueID().Matches(stored) {
		err = mismatch(kv)
	}
	return stored, err
}

// Has reports whether v has a value that the change which wrote kv put, or cannot tell.
func (v *Values) Has(kv *entry.KeyValue) bool {
	it, err := v.item(idOf(kv))
	return err != nil || it.hasValue()
}

func mismatch(kv *entry.KeyValue) error {
	return fmt.Errorf("%w: %v does not match its checksum", codec.ErrCorrupt, kv.ValueID())
}
