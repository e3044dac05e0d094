package chunk

import (
	"bytes"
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
	// Such a match has three of the base's aligned words, of which steps of stepBytes meet one. They
	// grow after each 1<<skipShift bytes without a match, and stay odd so as to meet every alignment.
	stepBytes, skipShift = 3, 8
	hashFactor           = 0x9e3779b185ebca87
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
	done, copied := 0, 0 // where the last copy ended, in the value and in the base
	addCopy := func(start, from, length int) {
		b = binary.AppendUvarint(codec.AppendBytes(b, value[done:start]), uint64(length))
		b = binary.AppendVarint(b, int64(from-copied))
		done, copied = start+length, from+length
	}
	// What the two share at either end is found ten times as fast as anything else.
	if prefix := SharedBytes(value, base); prefix >= copyBytesMin {
		addCopy(0, 0, prefix)
	}
	suffix := sharedSuffix(value[done:], base[copied:])
	middle := value[:len(value)-suffix]
	places, shift := d.index(base, copied, len(base)-suffix)

	for i := done; i+wordBytes <= len(middle); {
		// Most changes leave what follows them in its place.
		w, from := word(middle, i), copied+i-done
		if from+wordBytes > len(base) || word(base, from) != w {
			from = int(places[w*hashFactor>>shift])
		}
		if word(base, from) != w {
			i += stepBytes + (i-done)>>skipShift<<1
			continue
		}
		start, end := i, i+SharedBytes(middle[i:], base[from:])
		for start > done && from > 0 && value[start-1] == base[from-1] {
			start, from = start-1, from-1
		}
		if i = end; end-start >= copyBytesMin {
			addCopy(start, from, end-start)
		}
	}
	if suffix > 0 {
		addCopy(len(middle), len(base)-suffix, suffix)
	} else if done < len(value) {
		b = codec.AppendBytes(b, value[done:])
	}
	return b
}

// index returns the places of the aligned words in a stretch of base, and how far to shift a hash for them.
func (d *differ) index(base []byte, start, end int) (places []int32, shift int) {
	hashBits := bits.Len(uint((end - start) / wordBytes * 2))
	d.places, shift = slices.Grow(d.places[:0], 1<<hashBits)[:1<<hashBits], 64-hashBits
	clear(d.places)
	for at := end - wordBytes; at >= start; at -= wordBytes {
		d.places[word(base, at)*hashFactor>>shift] = int32(at)
	}
	return d.places, shift
}

// sharedSuffix returns the length of one that a and b share, in whole copies of the least length.
func sharedSuffix(a, b []byte) (n int) {
	for _, step := range [...]int{16 * copyBytesMin, copyBytesMin} {
		for n+step <= min(len(a), len(b)) && bytes.Equal(a[len(a)-n-step:][:step], b[len(b)-n-step:][:step]) {
			n += step
		}
	}
	return n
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
