package squeeze

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
)

const (
	// sampleEvery values, one is compressed alone and beside the earlier samples, which takes about 100 µs.
	sampleEvery = 128
	// neighboursBytes of those are kept. It is half of what a stream between nodes refers back to.
	neighboursBytes = 32 << 10
	// LoneBytesMin is the shortest value that has little use for its neighbours.
	LoneBytesMin = 2 * neighboursBytes
	// Values are better left to their neighbours if those save one part in sharedShareMin of the plain bytes.
	// That is a twenty-fifth for the benchmark's text, and a seventh to a third for Kubernetes' objects.
	sharedShareMin = 11
	// memory is about how many samples count.
	memory = 16
)

// A Gauge tells from samples whether values should be compressed one by one. Kubernetes' objects repeat little of themselves and
// much of each other, so that one takes 2,900 bytes alone and 1,200 in a stream. The zero Gauge is ready, and is safe for concurrent use.
type Gauge struct {
	counted atomic.Int64
	due     atomic.Bool // the next value is to be a sample
	sharing atomic.Bool // the samples have much in common

	mu            sync.Mutex // guards the rest
	neighbours    []byte
	compressed    []byte
	plain, shared int // sums over the samples, which decay
}

// Count notes a value, and reports whether PacksWellAlone should be asked about it. It is quick.
func (g *Gauge) Count() bool {
	if n := g.counted.Add(1); n <= memory || n%sampleEvery == 0 {
		g.due.Store(true)
		return true
	}
	return !g.sharing.Load()
}

// PacksWellAlone reports whether a value is likely to gain little from its neighbours. It may take it as a sample.
func (g *Gauge) PacksWellAlone(value []byte) bool {
	if g.due.Load() && g.due.Swap(false) && g.mu.TryLock() {
		g.sample(value[:min(len(value), neighboursBytes/2)])
		g.mu.Unlock()
	}
	return !g.sharing.Load()
}

func (g *Gauge) sample(value []byte) {
	both := append(g.neighbours, value...)
	shared := g.lengthOf(g.neighbours) + g.lengthOf(value) - g.lengthOf(both)
	g.plain, g.shared = g.plain-g.plain/memory+len(value), g.shared-g.shared/memory+shared
	g.sharing.Store(g.shared*sharedShareMin > g.plain)
	g.neighbours = append(both[:0], both[max(0, len(both)-neighboursBytes):]...)
}

func (g *Gauge) lengthOf(b []byte) int {
	g.compressed = slices.Grow(g.compressed[:0], s2.MaxEncodedLen(len(b)))
	return len(s2.Encode(g.compressed[:cap(g.compressed)], b))
}
