package entry

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// The node that a client asks compresses each large value, and the value is sent and kept in that
// form. A value's stored form is either plain, which is the value itself, or packed:
//
//	block    s2
//	trailer  8 bytes, the xxhash64 of the block XOR the xxhash64 of the value
//
// The packed form is used only if it is shorter, so the length tells the two forms apart. The
// trailer lets a node check a packed value against its ValueID without decompressing it. A
// ValueID, and so every checksum and size in a state, is the same for both forms.

const trailerBytes = 8

// appendPacked appends the shorter stored form of a large value whose xxhash64 is sum.
func appendPacked(b, value []byte, sum uint64) []byte {
	b = slices.Grow(b, s2.MaxEncodedLen(len(value)))
	block := s2.Encode(b[len(b):cap(b)], value)
	if len(block)+trailerBytes >= len(value) {
		return append(b, value...)
	}
	return binary.LittleEndian.AppendUint64(b[:len(b)+len(block)], xxhash.Sum64(block)^sum)
}

// AppendPacked appends the shorter stored form of the value that id names. stored may be in either
// form.
func (id ValueID) AppendPacked(b, stored []byte) []byte {
	if len(stored) < int(id.Size) {
		return append(b, stored...)
	}
	return appendPacked(b, stored, id.Sum)
}

// AppendPlain appends the value that id names, given a stored form that Matches.
func (id ValueID) AppendPlain(b, stored []byte) []byte {
	size := int(id.Size)
	if len(stored) == size {
		return append(b, stored...)
	}
	b = slices.Grow(b, size)
	if value, err := s2.Decode(b[len(b):len(b)+size], stored[:len(stored)-trailerBytes]); err != nil || len(value) != size {
		panic(fmt.Sprintf("entry: a packed value of %d bytes unpacks to %d: %v", size, len(value), err))
	}
	return b[:len(b)+size]
}

// Matches reports whether stored is the value that id names, in either form.
func (id ValueID) Matches(stored []byte) bool {
	sum, ok := StoredSum(int(id.Size), stored)
	return ok && sum == id.Sum
}

// StoredSum returns the xxhash64 of a value, given its plain size and its stored form. If stored
// is damaged, it returns a different sum or false.
func StoredSum(size int, stored []byte) (sum uint64, ok bool) {
	if len(stored) == size {
		return xxhash.Sum64(stored), true
	}
	if len(stored) > size || len(stored) <= trailerBytes {
		return 0, false
	}
	block, trailer := stored[:len(stored)-trailerBytes], stored[len(stored)-trailerBytes:]
	length, _ := s2.DecodedLen(block)
	return xxhash.Sum64(block) ^ binary.LittleEndian.Uint64(trailer), length == size
}

// Pack returns a value in the form in which it is sent to the leader. That is its encoding in an
// entry's summary followed, if it is large, by its shorter stored form.
func Pack(value []byte) []byte {
	v := ValueAt(0, value)
	b := v.append(nil)
	if v.Large() {
		b = appendPacked(b, value, v.sum)
	}
	return b
}

// FromPack returns the Value that Pack encoded, without decompressing it. The result aliases b,
// which must have come from Pack or passed CheckPack.
func FromPack(b []byte) Value {
	r := codec.NewReader(b)
	return readPack(&r)
}

// CheckPack reports whether b is well formed and matches its checksum, so that FromPack may be
// given it.
func CheckPack(b []byte) bool {
	r := codec.NewReader(b)
	v := readPack(&r)
	return r.Finish() == nil && (!v.Large() || v.id().Matches(v.bytes))
}

func readPack(r *codec.Reader) Value {
	v := readValue(r, 0)
	if v.Large() {
		v.bytes = r.Take(r.Len())
	}
	return v
}
