package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/codec"
)

// Every immutable object is made of sections, each of which can be read, checked
// and decompressed alone:
//
//	byte      format version
//	4 bytes   length of the payload
//	payload   the length of the contents as a uvarint, and then one zstd frame of them
//	8 bytes   xxhash64 of the object's name, the section's offset (8 bytes),
//	          and all of the above
//
// Because the name and the offset are hashed, valid bytes in the wrong place fail the
// checksum.

const (
	formatVersion      = 4
	sectionHeaderBytes = 5
	sectionFrameBytes  = sectionHeaderBytes + 8 // all but the payload
	// wholeBytesMax bounds Options.BlockBytes, and the buffers that are kept for reuse. It has
	// room for the largest value together with the value that it replaced.
	wholeBytesMax = 4 << 20
	// pieceBytes is how much is compressed between yields. It is one zstd block, which takes
	// about half a millisecond.
	pieceBytes = 128 << 10
	// windowBytes is zstd's window. It lets the largest value that a client can put by default
	// be compressed against the value that it replaced.
	windowBytes = 2 << 20
	// rawBytesMax is more than any record takes, and bounds what a reader allocates.
	rawBytesMax = 1 << 31
	// unpackersMax is how many sections a process decompresses at once. Each keeps a few hundred KB.
	unpackersMax = 16
)

// These options are valid, so neither constructor fails.
var (
	encoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(windowBytes), zstd.WithLowerEncoderMem(true))
		return e
	}}
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(unpackersMax), zstd.WithDecodeAllCapLimit(true))
)

// A section is the payload of a section whose checksum has been verified.
type section []byte

// appendSection appends raw as a section to the object that is being built.
func appendSection(object []byte, name string, raw []byte) []byte {
	start := len(object)
	out := bytes.NewBuffer(binary.AppendUvarint(append(object, formatVersion, 0, 0, 0, 0), uint64(len(raw))))
	encoder := encoders.Get().(*zstd.Encoder)
	encoder.Reset(out)
	for piece := range slices.Chunk(raw, pieceBytes) {
		_, _ = encoder.Write(piece) // writing to a bytes.Buffer cannot fail
		maybeYield(len(raw))
	}
	_ = encoder.Close()
	object, *out = out.Bytes(), bytes.Buffer{} // otherwise the pooled encoder would keep the object alive
	encoders.Put(encoder)
	binary.LittleEndian.PutUint32(object[start+1:], uint32(len(object)-start-sectionHeaderBytes))
	return binary.LittleEndian.AppendUint64(object, sectionChecksum(name, int64(start), object[start:]))
}

// maybeYield lets other goroutines run after the given number of bytes were compressed or
// decompressed. It does not yield for less than a block, which takes little time and may be on
// the critical path of a write.
func maybeYield(bytes int) {
	if bytes >= defaultBlockBytes {
		yield.Yield()
	}
}

// A packer builds an object from blocks. Its buffers can be reused for the next object.
type packer struct {
	name   string
	object []byte
	block  []byte // the next section, before compression
}

// begin starts an object. bytes is an estimate of the size of its blocks before compression.
func (p *packer) begin(name string, bytes int64) {
	p.name = name
	p.object = slices.Grow(p.object[:0], int(bytes/2))
	p.block = p.block[:0]
}

func (p *packer) endBlock() {
	p.object = appendSection(p.object, p.name, p.block)
	p.block = p.block[:0]
}

// recycle puts p on a free list, unless it is larger than bytesMax. It must not be called if
// any put of p's object failed, because that put may still be reading the bytes, and may yet
// take effect.
func (p *packer) recycle(to freeList[packer], bytesMax int64) (kept bool) {
	return p.bytes() <= bytesMax && to.put(*p)
}

func (p *packer) bytes() int64 { return int64(cap(p.object) + cap(p.block)) }

func sectionChecksum(name string, offset int64, data []byte) uint64 {
	h := xxhash.New()
	_, _ = h.Write(binary.LittleEndian.AppendUint64([]byte(name), uint64(offset)))
	_, _ = h.Write(data)
	return h.Sum64()
}

// splitSections checks data, read from an object at offset, which must be one
// or more whole sections.
func splitSections(name string, offset int64, data []byte) ([]section, error) {
	var sections []section
	for r := codec.NewReader(data); len(sections) == 0 || r.Len() > 0; {
		start := len(data) - r.Len()
		if header := r.Take(sectionHeaderBytes); header != nil {
			r.Take(int(binary.LittleEndian.Uint32(header[1:])))
		}
		body, at := data[start:len(data)-r.Len()], offset+int64(start)
		if r.Uint64() != sectionChecksum(name, at, body) {
			r.Fail("checksum mismatch")
		}
		if r.Err() != nil {
			return nil, fmt.Errorf("section at offset %d: %w", at, r.Err())
		}
		if body[0] != formatVersion {
			return nil, fmt.Errorf("%s: %w %d: this build reads %d", name, codec.ErrUnknownVersion, body[0], formatVersion)
		}
		sections = append(sections, body[sectionHeaderBytes:])
	}
	return sections, nil
}

// rawBytes returns the size of s unpacked, or 0 if unpack will fail.
func (s section) rawBytes() int {
	if n, _ := binary.Uvarint(s); n < rawBytesMax {
		return int(n)
	}
	return 0
}

// unpack decompresses s, into buf's memory if it fits.
func (s section) unpack(buf []byte) ([]byte, error) {
	// With room beyond the end, the decoder copies in wider steps.
	const slackBytes = 16
	switch n := s.rawBytes() + slackBytes; {
	case n <= cap(buf):
	case buf != nil && n <= wholeBytesMax:
		buf = make([]byte, n+n/8) // it is being used again, and the next may be larger still
	default:
		buf = make([]byte, n)
	}
	r := codec.NewReader(s)
	size := r.Uvarint()
	raw, err := decoder.DecodeAll(r.Take(r.Len()), buf[:0])
	if err != nil || uint64(len(raw)) != size {
		r.Fail(fmt.Sprintf("a section of %d bytes unpacks to %d: %v", size, len(raw), err))
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return raw, nil
}
