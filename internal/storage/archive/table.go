package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unsafe"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A table is the contents page of a gapless run of chunks: one chunk's footer,
// or the first section of an index. Or it is that of a snapshot, or of one of its
// parts. It is immutable.
type table struct {
	// earlier lists the indexes that were live before this one, oldest first.
	// Only the newest index's list counts.
	earlier []head.Index
	chunks  []layout
	// keys is set in a footer. It stays packed, because few readers want it and it can be huge.
	keys section

	parts       []partLayout // of a snapshot
	valueBlocks []valueBlock // of a part
}

// A layout says where a chunk's blocks are.
type layout struct {
	head.Chunk
	// blocks is empty if the chunk's footer was damaged when it was indexed. The
	// index then lacks the chunk's keys too.
	blocks []blockEnd
	values chunk.Directory // nil unless the chunk is Apart
}

// check returns an error if the index knows nothing of what the chunk holds.
func (l *layout) check() error {
	if len(l.blocks) == 0 {
		return &DamageError{objname.Chunk(l.Chunk), errors.New("it could not be read when it was indexed")}
	}
	return nil
}

// A blockEnd ends a block of records.
type blockEnd struct{ revision, offset, apartBytes int64 }

// recordsAt returns where c's blocks of records begin and end.
func recordsAt(c head.Chunk) (start, end int64) {
	if c.Apart {
		return c.Summary, c.Footer
	}
	return 0, c.Summary
}

// start returns what would end a block before the first.
func (l *layout) start() blockEnd {
	offset, _ := recordsAt(l.Chunk)
	return blockEnd{revision: l.After.Revision, offset: offset}
}

// size estimates the memory that t takes.
func (t *table) size() int64 {
	size := len(t.earlier)*int(unsafe.Sizeof(head.Index{})) + cap(t.keys)
	for _, l := range t.chunks {
		size += int(unsafe.Sizeof(l)) + len(l.blocks)*int(unsafe.Sizeof(blockEnd{})) + len(l.values)
	}
	for _, p := range t.parts {
		size += int(unsafe.Sizeof(p)) + len(p.firstKey)
	}
	for _, b := range t.valueBlocks {
		size += int(unsafe.Sizeof(b)) + len(b.firstKey)
	}
	return int64(size)
}

func (t *table) chunkList() []head.Chunk {
	chunks := make([]head.Chunk, len(t.chunks))
	for i, l := range t.chunks {
		chunks[i] = l.Chunk
	}
	return chunks
}

func (l *layout) block(i int) Block {
	start := l.start()
	if i > 0 {
		start = l.blocks[i-1]
	}
	end := l.blocks[i]
	return Block{Chunk: l.Chunk, After: start.revision, Last: end.revision, Offset: start.offset, Bytes: end.offset - start.offset, apartBytes: end.apartBytes}
}

// These are stored in the numbers that hold Omitted and Summary, which never reach them.
const folderedBit, apartBit = 1 << 63, 1 << 63

// append leaves out After, which the run before supplies, and Bytes, which a
// chunk's own footer cannot know.
func (l *layout) append(b []byte) []byte {
	naming, summary := l.Omitted, uint64(l.Summary)
	if l.Apart {
		summary |= apartBit
	}
	if l.Foldered {
		naming |= folderedBit
	}
	b = entry.AppendPosition(b, l.Last)
	b = appendNumbers(b, int64(l.Cluster), int64(l.Epoch), l.Wall, l.Weight, int64(summary), l.Footer, l.KeysWeight, int64(naming), int64(len(l.blocks)))
	for i := range l.blocks {
		block := l.block(i)
		if b = appendNumbers(b, block.Last-block.After, block.Bytes); l.Apart {
			b = appendNumbers(b, block.apartBytes)
		}
	}
	if l.Apart {
		b = codec.AppendBytes(b, l.values)
	}
	return b
}

func readLayout(r *codec.Reader, after entry.Position) layout {
	l := layout{Chunk: head.Chunk{
		After:      after,
		Last:       entry.ReadPosition(r),
		Cluster:    r.Uvarint(),
		Epoch:      entry.Epoch(r.Uvarint()),
		Wall:       int64(r.Uvarint()),
		Weight:     int64(r.Uvarint()),
		Summary:    int64(r.Uvarint()),
		Footer:     int64(r.Uvarint()),
		KeysWeight: int64(r.Uvarint()),
	}}
	naming := r.Uvarint()
	l.Omitted, l.Foldered = naming&^folderedBit, naming&folderedBit != 0
	l.Summary, l.Apart = int64(uint64(l.Summary)&^apartBit), uint64(l.Summary)&apartBit != 0
	l.blocks = make([]blockEnd, r.Count())
	end := l.start()
	for i := range l.blocks {
		end.revision += int64(r.Uvarint())
		if end.offset += int64(r.Uvarint()); l.Apart {
			end.apartBytes = int64(r.Uvarint())
		}
		l.blocks[i] = end
	}
	if l.Apart {
		l.values = bytes.Clone(r.Bytes())
	}
	if _, offset := recordsAt(l.Chunk); len(l.blocks) > 0 && (end.revision != l.Last.Revision || end.offset != offset) {
		r.Fail("a chunk's blocks do not end where it does")
	}
	return l
}

// appendIndexTable appends t, which starts after the last of t.earlier:
//
//	position  that the first index or chunk follows
//	uvarint   number of earlier indexes, and for each:
//	  position  last
//	  uvarints  cluster, epoch, serial, level, wall, offset of keys, bytes, weight of keys
//	uvarint   number of chunks, and for each its layout and its bytes
//
// Each item starts where the one before it ends, so a gap cannot be written down.
func appendIndexTable(b []byte, t *table) []byte {
	after := t.chunks[0].After
	if len(t.earlier) > 0 {
		after = t.earlier[0].After
	}
	b = appendNumbers(entry.AppendPosition(b, after), int64(len(t.earlier)))
	for _, x := range t.earlier {
		b = entry.AppendPosition(b, x.Last)
		b = appendNumbers(b, int64(x.Cluster), int64(x.Epoch), int64(x.Serial), int64(x.Level), x.Wall, x.Keys, x.Bytes, x.KeysWeight)
	}
	b = appendNumbers(b, int64(len(t.chunks)))
	for _, l := range t.chunks {
		b = appendNumbers(l.append(b), l.Bytes)
	}
	return b
}

func decodeIndexTable(raw []byte) (*table, error) {
	r := codec.NewReader(raw)
	t := new(table)
	after := entry.ReadPosition(&r)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		x := head.Index{
			After:      after,
			Last:       entry.ReadPosition(&r),
			Cluster:    r.Uvarint(),
			Epoch:      entry.Epoch(r.Uvarint()),
			Serial:     r.Uvarint(),
			Level:      int(r.Uvarint()),
			Wall:       int64(r.Uvarint()),
			Keys:       int64(r.Uvarint()),
			Bytes:      int64(r.Uvarint()),
			KeysWeight: int64(r.Uvarint()),
		}
		t.earlier, after = append(t.earlier, x), x.Last
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l := readLayout(&r, after)
		l.Bytes = int64(r.Uvarint())
		t.chunks, after = append(t.chunks, l), l.Last
	}
	if len(t.chunks) == 0 {
		r.Fail("an index lists no chunks")
	}
	return t, r.Finish()
}

func appendNumbers(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}
