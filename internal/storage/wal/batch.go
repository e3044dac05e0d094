package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

// A batch is what one write carries. It is padded to whole blocks, so that a
// torn write cannot reach into the batch before. Integers are little-endian.
//
//	 0  seal        xxhash64 of bytes 0..31, with the segment's salt in this place
//	 8  serial      one more than the batch before
//	16  checksum    xxhash64 of the payload
//	24  length      of the payload, 4 bytes
//	28  compressed  4 bytes: 1 if the payload is an s2 block, else 0
//	32  payload     entries, each behind its length; perhaps compressed, and then perhaps encrypted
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

// entries decodes a whole batch, which it decrypts in place. Each entry gets its own copy of its bytes,
// because a value that stays live must not pin a segment's worth of memory.
func (b batch) entries(key *crypt.Key) ([]*entry.Entry, error) {
	payload, err := key.Decrypt(b.payload(), nil)
	if err != nil {
		return nil, err
	}
	var frames [][]byte
	if b.compressed() {
		p, err := parcel.Unpack(payload, batchBytesMax+entryBytesMax)
		if err != nil {
			return nil, err
		}
		frames = p.Frames
	} else {
		for r := codec.NewReader(payload); r.Len() > 0; {
			frames = append(frames, bytes.Clone(r.Bytes()))
		}
	}
	entries := make([]*entry.Entry, len(frames))
	for i, frame := range frames {
		if entries[i], err = entry.Decode(frame); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// An encoder makes batches in buffers that it reuses.
type encoder struct {
	key    *crypt.Key
	frames [][]byte // of the batch's entries
	blocks [][]byte // the same, packed
	packed []byte   // those blocks that no parcel had
	batch  batch
}

// encode makes an unsealed batch of the first n entries, at least one. It compresses only those
// that are in none of the parcels, which are in order. The batch is valid until the next call.
func (c *encoder) encode(entries []*entry.Entry, parcels []*parcel.Parcel) (b batch, n int) {
	bytes := 0
	for ; n < len(entries) && bytes < batchBytesMax; n++ {
		c.frames = append(c.frames, entries[n].Bytes())
		bytes += binary.MaxVarintLen32 + len(entries[n].Bytes())
	}
	b, compressed := append(c.batch[:0], make([]byte, headerBytes)...), uint32(0)
	if headerBytes+bytes+c.key.Overhead() > blockBytes { // or else there is no block to save
		b, compressed = c.appendPacked(b, parcels), 1
	} else {
		for _, frame := range c.frames {
			b = codec.AppendBytes(b, frame)
		}
	}
	b = c.key.Encrypt(b, headerBytes, nil)
	binary.LittleEndian.PutUint32(b[24:], uint32(len(b)-headerBytes))
	binary.LittleEndian.PutUint32(b[28:], compressed)
	binary.LittleEndian.PutUint64(b[16:], xxhash.Sum64(b.payload()))
	b = append(b, make([]byte, wholeBlocks(len(b))-len(b))...)

	clear(c.frames)
	clear(c.blocks)
	*c = encoder{c.key, c.frames[:0], c.blocks[:0], c.packed[:0], b}
	if bytes > 2*batchBytesMax { // one huge entry must not hold memory for ever
		*c = encoder{key: c.key}
	}
	return b, n
}

// appendPacked appends the frames as one s2 block.
func (c *encoder) appendPacked(b []byte, parcels []*parcel.Parcel) []byte {
	if len(parcels) == 0 { // which saves joining them
		return parcel.Pack(b, c.frames)
	}
	rest := c.frames
	packThrough := func(n int) {
		if at := len(c.packed); n > 0 {
			c.packed = parcel.Pack(c.packed, rest[:n])
			c.blocks = append(c.blocks, c.packed[at:])
		}
	}
	for _, p := range parcels {
		at := slices.IndexFunc(rest, p.StartsWith)
		if end := at + len(p.Frames); at >= 0 && end <= len(rest) && p.EndsWith(rest[end-1]) {
			packThrough(at)
			c.blocks, rest = append(c.blocks, p.Packed()), rest[end:]
		}
	}
	packThrough(len(rest))
	b, err := s2.ConcatBlocks(b, c.blocks...)
	if err != nil {
		panic(fmt.Sprintf("wal: cannot join blocks: %v", err))
	}
	return b
}

func wholeBlocks(n int) int { return (n + blockBytes - 1) / blockBytes * blockBytes }
