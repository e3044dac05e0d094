package entry

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/squeeze"
)

// A large value travels and rests in its stored form. That is either its plain bytes, or it is
// shorter than those, and is then said to be packed:
//
//	codec  1 byte
//	frame  a zstd frame, or an s2 block
//	check  8 bytes: the xxhash64 of those two, XOR that of the plain bytes
//
// So it is checked against its ValueID without being unpacked. Any form of a value
// may take the place of any other. See journal/1000-a-value-is-packed-once.md.

const (
	codecS2, codecZstd = 1, 2

	// PackedBytesMin is the shortest value that is packed. A shorter one repeats too little of itself.
	PackedBytesMin = 1 << 10
	// packedOverheadBytes is the codec and the check.
	packedOverheadBytes = 1 + checksumBytes
	// A value stays plain unless packing saves one part in savedShareMin, since every reader would pay for it.
	savedShareMin = 16
)

// ErrBadFrame says that a stored value does not unpack to the bytes that it is named by.
var ErrBadFrame = fmt.Errorf("%w: a packed value does not give its plain bytes", codec.ErrCorrupt)

// NameOf returns as much of a large value's ValueID as its bytes settle.
func NameOf(plain []byte) ValueID { return ValueAt(0, plain).name() }

// Value returns the value that id names. The caller has checked stored against it.
func (id ValueID) Value(stored []byte) Value {
	return Value{bytes: stored, size: id.Size, ordinal: id.Ordinal, sum: id.Sum}
}

// AppendPacked appends the stored form of a value, packed with zstd if that is worth it.
func AppendPacked(b, plain []byte) []byte {
	if b, packed := NameOf(plain).TryPacking(b, plain); packed {
		return b
	}
	return append(b, plain...)
}

// TryPacking appends the value that id names packed with zstd, if that is worth it, and otherwise nothing.
func (id ValueID) TryPacking(b, plain []byte) (_ []byte, packed bool) {
	return tryPacking(b, plain, id.Sum, codecZstd, squeeze.AppendZstd)
}

// TryPackingLightly is TryPacking with s2. It takes a quarter of the
// time, and leaves what values have in common for a later compression to find.
func (id ValueID) TryPackingLightly(b, plain []byte) (_ []byte, packed bool) {
	return tryPacking(b, plain, id.Sum, codecS2, squeeze.AppendS2)
}

func tryPacking(b, plain []byte, sum uint64, codec byte, compress func(b, plain []byte, bytesMax int) ([]byte, bool)) (_ []byte, packed bool) {
	start := len(b)
	if len(plain) >= PackedBytesMin {
		b, packed = compress(append(b, codec), plain, len(plain)-len(plain)/savedShareMin-packedOverheadBytes)
	}
	if !packed {
		return b[:start], false
	}
	return appendCheck(b, start, sum), true
}

func appendCheck(b []byte, start int, sum uint64) []byte {
	return binary.LittleEndian.AppendUint64(b, xxhash.Sum64(b[start:])^sum)
}

// Matches reports whether stored, in either form, is the value that id names, undamaged. It unpacks nothing.
func (id ValueID) Matches(stored []byte) bool {
	if len(stored) >= int(id.Size) || len(stored) <= packedOverheadBytes {
		return id.MatchesPlain(stored)
	}
	packed := stored[:len(stored)-checksumBytes]
	return xxhash.Sum64(packed)^id.Sum == binary.LittleEndian.Uint64(stored[len(packed):])
}

// MatchesPlain is Matches for bytes that are known to be plain, as a client's are.
func (id ValueID) MatchesPlain(plain []byte) bool {
	return len(plain) == int(id.Size) && xxhash.Sum64(plain) == id.Sum
}

// Dense reports whether stored is packed so tightly that compressing it again would gain nothing.
func (id ValueID) Dense(stored []byte) bool {
	return len(stored) > 0 && len(stored) < int(id.Size) && stored[0] == codecZstd
}

// AppendPlain appends the plain bytes of the value that id names, and checks them. It writes
// to no more of b's memory than they take, and that must not overlap stored.
func (id ValueID) AppendPlain(b, stored []byte) ([]byte, error) {
	size := int(id.Size)
	b = slices.Grow(b, size)
	plain := b[len(b) : len(b)+size : len(b)+size]
	if !unpack(plain, stored) || !id.MatchesPlain(plain) {
		return b, ErrBadFrame
	}
	return b[:len(b)+size], nil
}

// unpack reports whether stored has filled plain.
func unpack(plain, stored []byte) bool {
	if len(stored) >= len(plain) || len(stored) <= packedOverheadBytes {
		return copy(plain, stored) == len(plain) && len(stored) == len(plain)
	}
	switch frame := stored[1 : len(stored)-checksumBytes]; stored[0] {
	case codecS2:
		return squeeze.UnS2(plain, frame)
	case codecZstd:
		return squeeze.UnZstd(plain, frame)
	}
	return false
}

// same reports whether two slices start at one address.
func same(a, b []byte) bool { return cap(a) > 0 && cap(b) > 0 && &a[:1][0] == &b[:1][0] }

// Packed reports whether v is loaded, and shorter than its plain bytes.
func (v Value) Packed() bool { return 0 < len(v.bytes) && len(v.bytes) < v.Len() }

// Dense is ValueID.Dense for what v has.
func (v Value) Dense() bool { return v.name().Dense(v.bytes) }

// name is as much of a ValueID as it takes to check v.
func (v Value) name() ValueID { return ValueID{Size: v.size, Sum: v.sum} }

// Stored returns v, which must be loaded, in whichever form it has. The result must not be modified.
func (v Value) Stored() []byte {
	if !v.Loaded() {
		panic("entry: a value is used without being loaded")
	}
	return v.bytes
}

// AppendPlain appends the plain bytes of v, which must be loaded.
func (v Value) AppendPlain(b []byte) ([]byte, error) {
	if !v.Packed() {
		return append(b, v.Stored()...), nil
	}
	return v.name().AppendPlain(b, v.bytes)
}

// Plain is AppendPlain that copies nothing unless v is packed. The result must not be modified.
func (v Value) Plain() ([]byte, error) {
	if !v.Packed() {
		return v.Stored(), nil
	}
	return v.AppendPlain(nil)
}

// Bytes is Plain for a value that is small or has been unpacked, and for tests.
func (v Value) Bytes() []byte {
	plain, err := v.Plain()
	if err != nil {
		panic(fmt.Sprintf("entry: %v", err))
	}
	return plain
}

// Unpacked returns kv, which may be nil, with plain bytes if it has any. It uses the memory
// of buffer if that has room. The packed bytes may be at the start of that.
func (kv *KeyValue) Unpacked(buffer []byte) (_ *KeyValue, err error) {
	if kv == nil || !kv.Value.Packed() {
		return kv, nil
	}
	var plain []byte
	unpack := func(stored []byte) { plain, err = kv.ValueID().AppendPlain(buffer[:0], stored) }
	if same(kv.Value.bytes, buffer) {
		squeeze.WithCopy(kv.Value.bytes, unpack)
	} else {
		unpack(kv.Value.bytes)
	}
	if err != nil {
		return nil, fmt.Errorf("%v: %w", kv.ValueID(), err)
	}
	return kv.WithValue(plain), nil
}
