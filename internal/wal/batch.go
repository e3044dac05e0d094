package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/codec"
	"github.com/cairn-kv/cairn/internal/entry"
)

// A batch is what one write carries. It is padded to whole blocks, so that a
// torn write cannot reach into the batch before. Integers are little-endian.
//
//	 0  seal        xxhash64 of bytes 0..31, with the segment's salt in this place
//	 8  serial      one more than the batch before
//	16  checksum    xxhash64 of the payload
//	24  length      of the payload, 4 bytes
//	28  compressed  4 bytes: 1 if the payload is an s2 block, else 0
//	32  payload     entries, each behind its length
const (
	headerBytes = 32
	blockBytes  = 4096

	// batchBytesMax is where a long run of entries is split.
	batchBytesMax = 4 << 20
	// entryBytesMax bounds what a reader must be ready to decompress.
	entryBytesMax = 256 << 20

	// A batch is compressed in up to piecesMax pieces, if it has pieceBytesMin for each.
	piecesMax          = 4
	pieceBytesMin      = 64 << 10
	pieceOverheadBytes = 16
)

// A batch is a header, a payload and, in one that is being written, padding.
type batch []byte

func (b batch) serial() uint64   { return binary.LittleEndian.Uint64(b[8:]) }
func (b batch) checksum() uint64 { return binary.LittleEndian.Uint64(b[16:]) }
func (b batch) length() int      { return int(binary.LittleEndian.Uint32(b[24:])) }
func (b batch) compressed() bool { return binary.LittleEndian.Uint32(b[28:]) != 0 }

func (b batch) sealFor(salt uint64) uint64 {
	header := [headerBytes]byte(b)
	binary.LittleEndian.PutUint64(header[:], salt)
	return xxhash.Sum64(header[:])
}

// seal binds the batch to its place in the log and to one use of one segment.
func (b batch) seal(serial, salt uint64) {
	binary.LittleEndian.PutUint64(b[8:], serial)
	binary.LittleEndian.PutUint64(b, b.sealFor(salt))
}

// sealed reports whether b starts with a header that was written with salt.
func (b batch) sealed(salt uint64) bool {
	return len(b) >= headerBytes && binary.LittleEndian.Uint64(b) == b.sealFor(salt)
}

// whole reports whether the payload is the one that the header promises.
func (b batch) whole() bool {
	return b.length() <= len(b)-headerBytes && xxhash.Sum64(b.payload()) == b.checksum()
}

func (b batch) payload() []byte { return b[headerBytes:][:b.length()] }

// entries decodes a whole batch. Each entry gets its own copy of its bytes,
// because a value that stays live must not pin a segment's worth of memory.
func (b batch) entries() ([]*entry.Entry, error) {
	payload := b.payload()
	if b.compressed() {
		n, err := s2.DecodedLen(payload)
		if err != nil || n > batchBytesMax+entryBytesMax {
			return nil, fmt.Errorf("%w: impossible length", codec.ErrCorrupt)
		}
		if payload, err = s2.Decode(nil, payload); err != nil {
			return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
		}
	}
	var entries []*entry.Entry
	for r := codec.NewReader(payload); r.Len() > 0; {
		e, err := entry.Decode(bytes.Clone(r.Bytes()))
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// An encoder makes batches in buffers that it reuses.
type encoder struct {
	plain, blocks []byte
	pieces        [piecesMax][]byte
}

// encode makes an unsealed batch of the first n entries, at least one. The
// batch is valid until the next call.
func (c *encoder) encode(entries []*entry.Entry) (b batch, n int) {
	c.plain = c.plain[:0]
	for ; n < len(entries) && len(c.plain) < batchBytesMax; n++ {
		c.plain = codec.AppendBytes(c.plain, entries[n].Bytes())
	}
	if need := wholeBlocks(headerBytes + s2.MaxEncodedLen(len(c.plain)) + piecesMax*pieceOverheadBytes); need > len(c.blocks) {
		c.blocks = make([]byte, max(need, min(2*need, batchBytesMax)))
	}
	b = c.blocks
	length, compressed := len(c.plain), uint32(0)
	if headerBytes+length > blockBytes { // or else there is no block to save
		length, compressed = c.compress(b[headerBytes:]), 1
	} else {
		copy(b[headerBytes:], c.plain)
	}
	b = b[:wholeBlocks(headerBytes+length)]
	clear(b[headerBytes+length:])
	binary.LittleEndian.PutUint32(b[24:], uint32(length))
	binary.LittleEndian.PutUint32(b[28:], compressed)
	binary.LittleEndian.PutUint64(b[16:], xxhash.Sum64(b.payload()))
	if len(c.plain) > 2*batchBytesMax { // one huge entry must not hold memory for ever
		*c = encoder{}
	}
	return b, n
}

// compress writes c.plain to dst as one s2 block, and returns its length.
//
// Compressing takes longer than the disk does, and all that arrives meanwhile
// waits for it. So the pieces of a large batch are compressed side by side.
func (c *encoder) compress(dst []byte) int {
	n := min(len(c.plain)/pieceBytesMin, piecesMax)
	if n < 2 {
		return len(s2.Encode(dst, c.plain))
	}
	var others sync.WaitGroup
	piece := func(i int) {
		c.pieces[i] = s2.Encode(c.pieces[i][:cap(c.pieces[i])], c.plain[len(c.plain)*i/n:len(c.plain)*(i+1)/n])
	}
	for i := 1; i < n; i++ {
		others.Go(func() { piece(i) })
	}
	piece(0)
	others.Wait()
	whole, err := s2.ConcatBlocks(dst[:0], c.pieces[:n]...)
	if err != nil || &whole[0] != &dst[0] {
		panic(fmt.Sprintf("wal: cannot join the pieces of a batch in its buffer: %v", err))
	}
	return len(whole)
}

func wholeBlocks(n int) int { return (n + blockBytes - 1) / blockBytes * blockBytes }
