package workload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
)

// A Tag names the write that made a value. Its low half numbers the writes from 1, and the first of them give each key its first value.
type Tag uint64

// A value is its tag, a status that each write changes, and a specification
// that stays. The last two are cut from the corpus.
const (
	tagBytes       = 8
	statusFraction = 8
	statusBytesMin = heartbeatBytes
	// One key in noiseEvery holds bytes that don't compress.
	noiseEvery = 10
)

// AppendValue appends the value that the write called tag gives to k.
func (f *Fleet) AppendValue(b []byte, k Key, tag Tag) []byte {
	status, specification := f.parts(k, tag)
	return append(append(binary.LittleEndian.AppendUint64(b, uint64(tag)), status...), specification...)
}

// IsValue reports whether value is, byte for byte, what its tag gave to k.
func (f *Fleet) IsValue(k Key, value []byte) bool {
	if len(value) != f.Size(k, TagOf(value)) {
		return false
	}
	status, specification := f.parts(k, TagOf(value))
	value = value[tagBytes:]
	return bytes.Equal(value[:len(status)], status) && bytes.Equal(value[len(status):], specification)
}

// TagOf returns a value's tag, or 0 if it is too short to have one.
func TagOf(value []byte) Tag {
	if len(value) < tagBytes {
		return 0
	}
	return Tag(binary.LittleEndian.Uint64(value))
}

// Size returns the length of the value that the write called tag gives to k.
func (f *Fleet) Size(k Key, tag Tag) int {
	if isFirst := int(uint32(tag)) <= f.Keys(); isFirst {
		return min(int(f.sizes[k]), f.firstBytesMax)
	}
	return int(f.sizes[k])
}

func (f *Fleet) parts(k Key, tag Tag) (status, specification []byte) {
	source := f.corpus.text
	if scramble(uint64(k))%noiseEvery == 0 {
		source = f.corpus.noise
	}
	cut := func(seed uint64, n int) []byte { return source[scramble(seed)%uint64(len(source)-n):][:n] }
	size := f.Size(k, tag) - tagBytes
	changed := min(size, max(statusBytesMin, size/statusFraction))
	return cut(uint64(tag), changed), cut(^uint64(k), size-changed)
}

// scramble maps neighbouring numbers to unrelated ones.
func scramble(n uint64) uint64 { return rand.NewPCG(n, n).Uint64() }
