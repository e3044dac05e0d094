package archive

import (
	"context"
	"encoding/binary"
	"iter"
	"maps"
	"sync"
	"unsafe"
	"weak"

	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/codec"
	"github.com/cairn-kv/cairn/internal/entry"
)

// A record is never split, and one deletion can replace hundreds of megabytes, so
// a block can be that large. Such a record is always the last in its block, and the
// values that it replaced come last in the record. The block is compressed in
// pieces that do not refer to each other. So it can be written without ever being
// in memory uncompressed, and a restore, which needs only the entries, can leave
// nearly all of it packed.

const (
	// pieceBytes is how much of a long section is compressed at a time.
	pieceBytes = defaultBlockBytes
	// largeBlockBytes is more than a reader of history decodes ahead of itself.
	largeBlockBytes = 4 * wholeBytesMax
)

// isLarge reports whether a block is worth handling with care.
func (p Packed) isLarge() bool { return p.DecodedBytes() > largeBlockBytes }

// endLargeBlock ends the block with r, which must take it past wholeBytesMax. It
// leaves room for so many more bytes in the object, which is too large to copy.
func (p *packer) endLargeBlock(r entry.Record, room int) {
	// Compressing twice costs less than a wrong guess at the size would.
	var rawBytes, packedBytes int
	var packed []byte
	for piece := range recordPieces(p.block, r) {
		packed = appendPiece(packed[:0], piece)
		rawBytes, packedBytes = rawBytes+len(piece), packedBytes+len(packed)
	}
	start := len(p.object)
	if need := start + packedBytes + 2*pieceBytes + room; need > cap(p.object) {
		p.object = append(make([]byte, 0, need), p.object...)
	}
	p.object = beginSection(p.object, rawBytes)
	for piece := range recordPieces(p.block, r) {
		p.object = appendPiece(p.object, piece)
	}
	p.object, p.block = endSection(p.object, p.name, start), p.block[:0]
}

// recordPieces yields what appendRecord(block, r) would return, pieceBytes at a time.
func recordPieces(block []byte, r entry.Record) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		piece, wanted := make([]byte, 0, pieceBytes), true
		write := func(b []byte) {
			for len(b) > 0 && wanted {
				n := min(len(b), pieceBytes-len(piece))
				piece, b = append(piece, b[:n]...), b[n:]
				if len(piece) == pieceBytes {
					wanted, piece = yield(piece), piece[:0]
				}
			}
		}
		write(block)
		write(binary.AppendUvarint(nil, uint64(len(r.Bytes()))))
		write(r.Bytes())
		var previous []byte
		for _, kv := range r.Previous {
			previous = appendPrevious(previous[:0], kv)
			write(previous)
		}
		if wanted && len(piece) > 0 {
			yield(piece)
		}
	}
}

// entries is Records for a reader that has no use for the replaced values, which
// the records may lack.
func (p Packed) entries(scratch *Scratch) ([]entry.Record, error) {
	if p.isLarge() {
		if records, ok := p.section.leadingEntries(); ok {
			return records, nil
		}
	}
	return p.Records(scratch)
}

// leadingEntries unpacks a large block only as far as the end of its last entry.
// It fails if the block was not made as this build makes them.
func (s section) leadingEntries() (records []entry.Record, ok bool) {
	raw, ok := s.unpackStart(wholeBytesMax)
	r := codec.NewReader(raw)
	// Whichever record is cut short is the one that took the block past its limit.
	for ok && r.Len() > 0 && r.Err() == nil {
		length := r.Uvarint()
		if length > uint64(r.Len()) {
			start := len(raw) - r.Len()
			if raw, ok = s.unpackStart(uint64(start) + length); !ok || uint64(len(raw)-start) < length {
				return nil, false
			}
			r = codec.NewReader(raw[start:][:length])
		}
		e, err := entry.Decode(r.Take(int(length)))
		if err != nil {
			return nil, false
		}
		records = append(records, entry.Record{Entry: e})
		for range e.Changes {
			readVersion(&r, nil, new(entry.KeyValue))
		}
	}
	return records, ok
}

// unpackStart decompresses as few pieces of s as make up that many bytes.
func (s section) unpackStart(bytes uint64) (raw []byte, ok bool) {
	total, n := binary.Uvarint(s)
	if n <= 0 || bytes > total || total != uint64(s.rawBytes()) {
		return nil, false
	}
	want := min(total, (bytes+pieceBytes-1)/pieceBytes*pieceBytes)
	elements, end := s[n:], 0
	for made := uint64(0); made < want; {
		packed, unpacked := elementBytes(elements[end:])
		if packed > uint64(len(elements)-end) {
			return nil, false
		}
		end, made = end+int(packed), made+unpacked
	}
	raw, err := s2.Decode(nil, append(binary.AppendUvarint(nil, want), elements[:end]...))
	return raw, err == nil
}

// elementBytes returns the lengths of the first element of an s2 block's body, as it
// is stored and as it is unpacked. The library can decode only whole blocks, so this
// is how a piece's end is found. A wrong answer makes the library's decoder fail.
func elementBytes(b []byte) (packed, unpacked uint64) {
	var padded [9]byte
	copy(padded[:], b)
	tag, next := uint64(padded[0]), binary.LittleEndian.Uint64(padded[1:])
	lowBytes := func(v, n uint64) uint64 { return v & (1<<(8*n) - 1) }
	switch kind, length := tag&3, tag>>2; {
	case kind == 0 && length < 60: // a short literal
		return 2 + length, 1 + length
	case kind == 0: // a literal whose length follows
		n := length - 59
		return 2 + n + lowBytes(next, n), 1 + lowBytes(next, n)
	case kind == 2: // a copy with two bytes of offset
		return 3, 1 + length
	case kind == 3: // and with four
		return 5, 1 + length
	case length >= 5 && length <= 7 && padded[1] == 0: // a repeat whose length follows
		n := length - 4
		return 2 + n, lowBytes(next>>8, n) + [...]uint64{8, 4 + 1<<8, 4 + 1<<16}[n-1]
	default: // a short copy or repeat
		return 2, 4 + length&7
	}
}

// Admit waits until p may be decoded whole. Large blocks share a budget, so that
// many readers of one huge deletion take turns. The reader calls release once it
// has done with the records, and must not call Admit again before.
func (a *Archive) Admit(ctx context.Context, p Packed) (release func(), err error) {
	if !p.isLarge() {
		return func() {}, nil
	}
	return a.decoding.acquire(ctx, int64(p.DecodedBytes()))
}

// unpacked remembers where large blocks were decompressed to, without keeping them alive.
type unpacked struct {
	mu     sync.Mutex
	blocks map[unpackedKey]weak.Pointer[byte] // to the first byte
}

type unpackedKey struct {
	extent
	rawBytes int
}

// Decode is p.Records, except that a large block does not use scratch. It is decompressed
// only if no earlier reader's copy is still in memory, so its records must not be modified.
func (a *Archive) Decode(p Packed, scratch *Scratch) ([]entry.Record, error) {
	if !p.isLarge() {
		return p.Records(scratch)
	}
	u, key := &a.unpacked, unpackedKey{extent{ChunkName(p.Chunk), p.Offset, p.Bytes}, p.DecodedBytes()}
	u.mu.Lock()
	first := u.blocks[key].Value()
	u.mu.Unlock()
	scratch = new(Scratch)
	if first != nil {
		scratch.raw = unsafe.Slice(first, key.rawBytes)
		return scratch.decodeRecords(false)
	}
	records, err := p.Records(scratch)
	if err != nil {
		return nil, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.blocks, func(_ unpackedKey, first weak.Pointer[byte]) bool { return first.Value() == nil })
	if u.blocks == nil {
		u.blocks = map[unpackedKey]weak.Pointer[byte]{}
	}
	u.blocks[key] = weak.Make(&scratch.raw[0])
	return records, nil
}
