package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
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
)

// A batch is a header, a payload and, in one that is being written, padding.
type batch []byte

func (b batch) serial() uint64   { return binary.LittleEndian.Uint64(b[8:]) }
func (b batch) checksum() uint64 { return binary.LittleEndian.Uint64(b[16:]) }
func (b batch) length() int      { return int(binary.LittleEndian.Uint32(b[24:])) }
func (b batch) compressed() bool { return binary.LittleEndian.Uint32(b[28:]) != 0 }

func (b batch) headerChecksum(salt uint64) uint64 {
	header := [headerBytes]byte(b)
	binary.LittleEndian.PutUint64(header[:], salt)
	return xxhash.Sum64(header[:])
}

// finishHeader binds the batch to its place in the log and to one use of one segment.
func (b batch) finishHeader(serial, salt uint64) {
	binary.LittleEndian.PutUint64(b[8:], serial)
	binary.LittleEndian.PutUint64(b, b.headerChecksum(salt))
}

// hasHeader reports whether b starts with a header that was written with salt.
func (b batch) hasHeader(salt uint64) bool {
	return len(b) >= headerBytes && binary.LittleEndian.Uint64(b) == b.headerChecksum(salt)
}

// intact reports whether the payload is the one that the header promises.
func (b batch) intact() bool {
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
}

// encode makes an unsealed batch of the first n entries, at least one. The
// batch is valid until the next call.
func (c *encoder) encode(entries []*entry.Entry) (b batch, n int) {
	c.plain = c.plain[:0]
	for ; n < len(entries) && len(c.plain) < batchBytesMax; n++ {
		c.plain = codec.AppendBytes(c.plain, entries[n].Bytes())
	}
	if need := wholeBlocks(headerBytes + s2.MaxEncodedLen(len(c.plain))); need > len(c.blocks) {
		c.blocks = make([]byte, max(need, min(2*need, batchBytesMax)))
	}
	b = c.blocks
	length, compressed := len(c.plain), uint32(0)
	if headerBytes+length > blockBytes { // or else there is no block to save
		length, compressed = len(s2.Encode(b[headerBytes:], c.plain)), 1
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

func wholeBlocks(n int) int { return (n + blockBytes - 1) / blockBytes * blockBytes }
