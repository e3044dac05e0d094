package chunk

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A difference makes a value from a base. It is pairs of these, and may end after either:
//
//	literal   bytes behind their length
//	copy      a uvarint for its length, and a varint for where in the base it starts, from the end of the last copy
//
// It is not compressed, since a block's differences are compressed together. The libraries that take
// a dictionary spend most of their time on preparing it: see journal/1010-the-order-apart-from-the-values.md.

const (
	wordBytes = 8
	// copyBytesMin leaves shorter matches to the compression, which does better with them.
	copyBytesMin = 32
	// The search takes longer steps after each 1<<skipShift bytes without a match.
	skipShift = 8
)

// A differ makes differences, in memory that it uses again.
type differ struct {
	places []int32 // of the base's aligned words, by their hash
}

func word(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }

// append appends the difference that makes value from base. It depends on nothing but those.
func (d *differ) append(b, value, base []byte) []byte {
	if len(base) < copyBytesMin {
		return codec.AppendBytes(b, value)
	}
	hashBits := bits.Len(uint(len(base) / wordBytes * 2))
	hash := func(word uint64) uint64 { return word * 0x9e3779b185ebca87 >> (64 - hashBits) }
	places := slices.Grow(d.places[:0], 1<<hashBits)[:1<<hashBits]
	clear(places)
	for at := (len(base) - wordBytes) &^ (wordBytes - 1); at >= 0; at -= wordBytes {
		places[hash(word(base, at))] = int32(at)
	}
	d.places = places

	done, copied := 0, 0 // where the last copy ended, in the value and in the base
	for i := 0; i+wordBytes <= len(value); {
		// Most changes leave what follows them in its place.
		w, from := word(value, i), copied+i-done
		if from+wordBytes > len(base) || word(base, from) != w {
			from = int(places[hash(w)])
		}
		if word(base, from) != w {
			i += 1 + (i-done)>>skipShift<<1 // an odd step meets every alignment
			continue
		}
		start, end := i, i+SharedBytes(value[i:], base[from:])
		for start > done && from > 0 && value[start-1] == base[from-1] {
			start, from = start-1, from-1
		}
		if end-start < copyBytesMin {
			i++
			continue
		}
		b = binary.AppendUvarint(codec.AppendBytes(b, value[done:start]), uint64(end-start))
		b = binary.AppendVarint(b, int64(from-copied))
		i, done, copied = end, end, from+end-start
	}
	if done < len(value) {
		b = codec.AppendBytes(b, value[done:])
	}
	return b
}

// appendWhole appends the value, of at most so many bytes, that a difference makes from base.
func appendWhole(b, difference, base []byte, bytesMax int) ([]byte, error) {
	r, end := codec.NewReader(difference), len(b)+bytesMax
	for copied := int64(0); r.Len() > 0; {
		if b = append(b, r.Bytes()...); r.Len() == 0 {
			break
		}
		length, zigzag := r.Uvarint(), r.Uvarint()
		from := copied + (int64(zigzag>>1) ^ -int64(zigzag&1))
		if from < 0 || from > int64(len(base)) || length > uint64(min(len(base)-int(from), max(0, end-len(b)))) {
			r.Fail("a difference copies more than there is")
			break
		}
		copied = from + int64(length)
		b = append(b, base[from:copied]...)
	}
	return b, r.Err()
}

// SharedBytes returns the length of the prefix that a and b share.
func SharedBytes(a, b []byte) (n int) {
	length := min(len(a), len(b))
	for ; n+wordBytes <= length; n += wordBytes {
		if differ := word(a, n) ^ word(b, n); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < length && a[n] == b[n] {
		n++
	}
	return n
}
