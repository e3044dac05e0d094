package archive

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

// Every immutable object is made of sections, each of which can be read, checked
// and decompressed alone:
//
//	byte      format version
//	4 bytes   length of the payload
//	payload   one s2 block, which may be encrypted
//	8 bytes   xxhash64 of the object's name, the section's offset (8 bytes),
//	          and all of the above
//
// Hashing the name and offset makes sound bytes in the wrong place count as damage.

const (
	// formatVersion is the whole bucket's format, so that every object tells it though the head is lost.
	formatVersion = head.Format
	// earlierVersion is what all formats through 10 wrote there. The sections are the same.
	earlierVersion = 4
	// oldestOwnVersion is the first format that wrote its own number there.
	oldestOwnVersion = 11
	// encryptedVersion has a crypt.Ring's piece as its payload. The checksum is outside that, so a wrong key is never taken for damage.
	encryptedVersion = formatVersion + codec.Encrypted

	sectionHeaderBytes   = 5
	sectionChecksumBytes = 8
	sectionFrameBytes    = sectionHeaderBytes + sectionChecksumBytes // all but the payload
	// wholeBytesMax has room for the largest value beside the one that it replaced.
	wholeBytesMax = 4 << 20
	// pieceBytes is how much of a longer section is compressed at a time.
	pieceBytes = defaultBlockBytes
	// sectionSlackBytes has room for all that is around a section's contents, encrypted or not.
	sectionSlackBytes = 128
	// longLiteral is s2's tag for a literal whose length, less one, follows in four bytes.
	longLiteral = 63 << 2
)

func isOwnVersion(version byte) bool { return oldestOwnVersion <= version && version <= formatVersion }

// isEncrypted reports whether data begins as an encrypted section does.
func isEncrypted(data []byte) bool { return len(data) > 0 && isOwnVersion(data[0]-codec.Encrypted) }

// A section is the payload of one whose checksum has passed, decrypted.
type section []byte

// storedBytes returns how much of its object s took.
func (a *Archive) storedBytes(s section) int64 {
	return int64(len(s) + sectionFrameBytes + a.opts.Keys.Overhead())
}

// appendSection appends raw as a section to the object that is being built.
func appendSection(keys *crypt.Ring, object []byte, name string, raw []byte) []byte {
	return endSection(keys, appendCompressed(beginSection(keys, object), raw), name, len(object))
}

// appendPlainSection is appendSection for bytes that would not compress. Its s2 block is one literal.
func appendPlainSection(keys *crypt.Ring, object []byte, name string, raw []byte) []byte {
	start := len(object)
	object = makeRoom(object, len(raw)+sectionSlackBytes)
	if object = binary.AppendUvarint(beginSection(keys, object), uint64(len(raw))); len(raw) > 0 {
		object = append(binary.LittleEndian.AppendUint32(append(object, longLiteral), uint32(len(raw)-1)), raw...)
	}
	return endSection(keys, object, name, start)
}

// appendCompressed appends raw as one s2 block.
// Nothing can interrupt the encoder, and a collection that starts meanwhile stops
// the world until it is done. So a long section is compressed in pieces.
func appendCompressed(object, raw []byte) []byte {
	atOnce := wholeBytesMax
	if len(raw) > wholeBytesMax {
		atOnce = pieceBytes
	}
	object = binary.AppendUvarint(object, uint64(len(raw)))
	for piece := range slices.Chunk(raw, atOnce) {
		// Pieces join up once their own lengths are cut off.
		object = makeRoom(object, s2.MaxEncodedLen(len(piece))+sectionSlackBytes)
		packed := s2.Encode(object[len(object):cap(object)], piece)
		_, n := binary.Uvarint(packed)
		object = append(object, packed[n:]...)
		maybeYield(len(piece))
	}
	return object
}

// makeRoom is slices.Grow that doubles. The runtime adds only a quarter to a large slice, and
// so would copy an object of values that do not compress half a dozen times.
func makeRoom(object []byte, bytes int) []byte {
	if cap(object)-len(object) >= bytes {
		return object
	}
	return append(make([]byte, 0, max(2*cap(object), len(object)+bytes)), object...)
}

// appendPacked is appendSection for a payload that is compressed already.
func appendPacked(keys *crypt.Ring, object []byte, name string, s section) []byte {
	return endSection(keys, append(beginSection(keys, object), s...), name, len(object))
}

// beginSection appends all that comes before the s2 block, for endSection to fill in.
func beginSection(keys *crypt.Ring, object []byte) []byte {
	if keys != nil {
		return append(append(object, encryptedVersion, 0, 0, 0, 0), make([]byte, crypt.IDBytes)...)
	}
	return append(object, formatVersion, 0, 0, 0, 0)
}

// endSection gives its length and its checksum to the section that begins at start.
func endSection(keys *crypt.Ring, object []byte, name string, start int) []byte {
	if keys != nil {
		object = keys.Encrypt(object, start+sectionHeaderBytes, sectionPlace(name, int64(start)))
	}
	binary.LittleEndian.PutUint32(object[start+1:], uint32(len(object)-start-sectionHeaderBytes))
	return binary.LittleEndian.AppendUint64(object, sectionChecksum(name, int64(start), object[start:]))
}

// maybeYield follows the packing or unpacking of so many bytes. Fewer than a block's
// are soon done, and may be on a write's own path.
func maybeYield(bytes int) {
	if bytes >= defaultBlockBytes {
		yield.Yield()
	}
}

// A packer builds an object from blocks, in memory that the next can use again.
type packer struct {
	ring   *crypt.Ring
	name   string
	object []byte
	block  []byte // the next section, before compression
	// These are for a chunk.
	values  chunk.Writer
	changes ChangeSet
	keys    keyList
}

// begin starts an object whose blocks will come to about so many bytes.
func (p *packer) begin(keys *crypt.Ring, name string, bytes int64) {
	p.ring, p.name, p.object, p.block = keys, name, slices.Grow(p.object[:0], int(bytes/2)), p.block[:0]
}

func (p *packer) endBlock() {
	p.object, p.block = appendSection(p.ring, p.object, p.name, p.block), p.block[:0]
}

func (p *packer) bytes() int64 {
	return int64(cap(p.object)+cap(p.block)+cap(p.keys)) + p.changes.Bytes() + p.values.MemoryBytes()
}

// retire leaves p for another object. No put of this one may have failed: that
// could still be reading it, and could yet land.
func (p *packer) retire(to freeList[packer], bytesMax int64) {
	if p.bytes() <= bytesMax {
		to.keep(*p)
	}
}

func sectionPlace(name string, offset int64) []byte {
	return binary.LittleEndian.AppendUint64([]byte(name), uint64(offset))
}

func sectionChecksum(name string, offset int64, data []byte) uint64 {
	h := xxhash.New()
	_, _ = h.Write(sectionPlace(name, offset))
	_, _ = h.Write(data)
	return h.Sum64()
}

// sectionBytes returns the length of the section that data begins with, by its header. That may be more than data has.
func sectionBytes(data []byte) int {
	if len(data) < sectionHeaderBytes {
		return sectionFrameBytes
	}
	return sectionFrameBytes + int(binary.LittleEndian.Uint32(data[1:]))
}

// splitSections checks data, read from an object at offset, which must be one
// or more whole sections.
func splitSections(keys *crypt.Ring, name string, offset int64, data []byte) ([]section, error) {
	var sections []section
	for r := codec.NewReader(data); len(sections) == 0 || r.Len() > 0; {
		start := len(data) - r.Len()
		r.Take(sectionBytes(data[start:]) - sectionChecksumBytes)
		body, at := data[start:len(data)-r.Len()], offset+int64(start)
		if r.Uint64() != sectionChecksum(name, at, body) {
			r.Fail("checksum mismatch")
		}
		if r.Err() != nil {
			return nil, fmt.Errorf("section at offset %d: %w", at, r.Err())
		}
		payload, err := body[sectionHeaderBytes:], error(nil)
		switch {
		case isEncrypted(body):
			payload, err = keys.Decrypt(payload, sectionPlace(name, at))
		case !isOwnVersion(body[0]) && body[0] != earlierVersion:
			err = fmt.Errorf("%w %d: this build reads %d", codec.ErrUnknownVersion, body[0], formatVersion)
		case keys != nil:
			err = crypt.ErrNotEncrypted
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		sections = append(sections, payload)
	}
	return sections, nil
}

// rawBytes returns the size of s unpacked, or 0 if unpack will fail.
func (s section) rawBytes() int {
	n, _ := s2.DecodedLen(s)
	return n
}

// plain returns the contents of s without a copy, if appendPlainSection made it.
func (s section) plain() ([]byte, bool) {
	r := codec.NewReader(s)
	size, tag, length := r.Uvarint(), r.Byte(), r.Take(4)
	if tag != longLiteral || r.Err() != nil || size != uint64(r.Len()) || size != uint64(binary.LittleEndian.Uint32(length))+1 {
		return nil, false
	}
	return r.Take(r.Len()), true
}

// unpack decompresses s, into buf's memory if it fits.
func (s section) unpack(buf []byte) ([]byte, error) {
	if n := s.rawBytes(); buf != nil && n > cap(buf) && n <= wholeBytesMax {
		buf = make([]byte, n+n/8) // it is being used again, and the next may be larger still
	}
	raw, err := s2.Decode(buf[:cap(buf)], s)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	return raw, nil
}
