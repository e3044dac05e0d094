package workload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
)

// A Tag names the write that made a value.
type Tag uint64

// A value is its tag, a status that each write changes, and a specification
// that stays. The last two are cut from the corpus.
const (
	tagBytes       = 8
	statusFraction = 8
	statusBytesMin = heartbeatBytes
	// One key in noiseEvery holds bytes that don't compress.
	noiseEvery = 10
	// The corpus is far larger than a compressor's window, so that two keys'
	// values rarely share text by accident.
	corpusBytesMax = 64 << 20
)

// AppendValue appends the value that the write called tag gives to k.
func (f *Fleet) AppendValue(b []byte, k Key, tag Tag) []byte {
	status, specification := f.parts(k, tag)
	return append(append(binary.LittleEndian.AppendUint64(b, uint64(tag)), status...), specification...)
}

// IsValue reports whether value is, byte for byte, what its tag gave to k.
func (f *Fleet) IsValue(k Key, value []byte) bool {
	if len(value) != int(f.sizes[k]) {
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

func (f *Fleet) parts(k Key, tag Tag) (status, specification []byte) {
	source := f.corpus.text
	if scramble(uint64(k))%noiseEvery == 0 {
		source = f.corpus.noise
	}
	cut := func(seed uint64, n int) []byte { return source[scramble(seed)%uint64(len(source)-n):][:n] }
	size := int(f.sizes[k]) - tagBytes
	changed := min(size, max(statusBytesMin, size/statusFraction))
	return cut(uint64(tag), changed), cut(^uint64(k), size-changed)
}

// scramble maps neighbouring numbers to unrelated ones.
func scramble(n uint64) uint64 { return rand.NewPCG(n, n).Uint64() }

type corpus struct {
	text  []byte // like JSON; compresses about fourfold
	noise []byte
}

func newCorpus(fleetBytes int64, random *rand.Rand) (c corpus) {
	size := int(min(max(fleetBytes, 8*taskBytesMax), corpusBytesMax))
	fields := []string{
		`"name":"worker-`, `"image":"registry.example/batch/runner:v`, `"cpuMillis":"`, `"memoryBytes":"`,
		`"phase":"Running","restartCount":"`, `"lastTransitionTime":"2025-03-14T09:`, `"mountPath":"/var/lib/task/`,
		`"protocol":"TCP","containerPort":"`, `"owner":"team-`, `"priorityClass":"production-`,
		`"type":"Ready","status":"True","generation":"`, `"uid":"`,
	}
	for len(c.text) < size {
		c.text = append(c.text, fields[random.IntN(len(fields))]...)
		c.text = append(strconv.AppendUint(c.text, random.Uint64N(1<<(28+random.IntN(36))), 16), `",`...)
	}
	for len(c.noise) < size/4 {
		c.noise = binary.LittleEndian.AppendUint64(c.noise, random.Uint64())
	}
	return c
}
