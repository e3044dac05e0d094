package archive

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/codec"
)

// Every immutable object is made of sections, each of which can be read, checked
// and decompressed alone:
//
//	byte      format version
//	frames    each an s2 block behind its 4-byte length
//	4 bytes   zero
//	8 bytes   xxhash64 of the object's name, the section's offset (8 bytes),
//	          and all of the above
//
// Hashing the name and offset makes sound bytes in the wrong place count as damage.

const (
	formatVersion = 1
	// frameBytesMax splits the rare huge section (the deletion of a whole
	// collection is one record) since an s2 block cannot pass 4 GB.
	frameBytesMax = 16 << 20
)

// A section is the frames of one whose checksum has passed.
type section []byte

// appendSection appends raw as a section to the object that is being built.
func appendSection(object []byte, name string, raw []byte) []byte {
	start := len(object)
	object = append(object, formatVersion)
	for frame := range slices.Chunk(raw, frameBytesMax) {
		object = slices.Grow(object, 4+s2.MaxEncodedLen(len(frame)))
		at := len(object) + 4
		packed := s2.Encode(object[at:cap(object)], frame)
		object = binary.LittleEndian.AppendUint32(object, uint32(len(packed)))[:at+len(packed)]
	}
	object = binary.LittleEndian.AppendUint32(object, 0)
	return binary.LittleEndian.AppendUint64(object, sectionChecksum(name, int64(start), object[start:]))
}

func sectionChecksum(name string, offset int64, data []byte) uint64 {
	h := xxhash.New()
	_, _ = h.Write(binary.LittleEndian.AppendUint64([]byte(name), uint64(offset)))
	_, _ = h.Write(data)
	return h.Sum64()
}

// nextFrame returns nil after the last frame, and on failure.
func nextFrame(r *codec.Reader) []byte {
	if length := r.Take(4); length != nil {
		if n := int(binary.LittleEndian.Uint32(length)); n != 0 {
			return r.Take(n)
		}
	}
	return nil
}

// splitSections checks data, read from an object at offset, which must be one
// or more whole sections.
func splitSections(name string, offset int64, data []byte) ([]section, error) {
	var sections []section
	for r := codec.NewReader(data); len(sections) == 0 || r.Len() > 0; {
		start := len(data) - r.Len()
		version := r.Byte()
		for nextFrame(&r) != nil {
		}
		body, at := data[start:len(data)-r.Len()], offset+int64(start)
		if r.Uint64() != sectionChecksum(name, at, body) {
			r.Fail("checksum mismatch")
		}
		if r.Err() != nil {
			return nil, fmt.Errorf("section at offset %d: %w", at, r.Err())
		}
		if version != formatVersion {
			return nil, fmt.Errorf("%s: %w %d: this build reads %d", name, codec.ErrUnknownVersion, version, formatVersion)
		}
		sections = append(sections, body[1:])
	}
	return sections, nil
}

// unpack decompresses s, into buf's memory if it fits.
func (s section) unpack(buf []byte) ([]byte, error) {
	raw := buf[:0]
	r := codec.NewReader(s)
	for frame := nextFrame(&r); frame != nil; frame = nextFrame(&r) {
		n, err := s2.DecodedLen(frame)
		if err != nil || n > frameBytesMax {
			return nil, fmt.Errorf("%w: bad frame length", codec.ErrCorrupt)
		}
		at := len(raw)
		raw = slices.Grow(raw, n)[:at+n]
		if _, err := s2.Decode(raw[at:], frame); err != nil {
			return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
		}
	}
	return raw, r.Finish()
}
