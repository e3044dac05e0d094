package grpcserver

import (
	"math/bits"
	"sync"
)

// The pages of a list are too large for getBuffer's pools, and fresh memory costs more to clear and
// fault in than the page does to fill. These pools have eight sizes to each power of two, so little is wasted.
var largePools [8 * bits.UintSize]sync.Pool

// largePoolFor returns the pool for n bytes, which are more than eight, and the size of its buffers.
func largePoolFor(n int) (*sync.Pool, int) {
	shift := bits.Len(uint(n-1)) - 4
	steps := (n-1)>>shift + 1
	return &largePools[8*shift+steps], steps << shift
}

// getLarge is getBuffer for one that is given back by freeLarge.
func getLarge(n int) *buffer {
	pool, size := largePoolFor(max(n, 1<<pooledShiftMin))
	if b, ok := pool.Get().(*buffer); ok {
		return b
	}
	return &buffer{bytes: make([]byte, 0, size)}
}

// freeLarge does nothing if b is nil.
func (b *buffer) freeLarge() {
	if b != nil && cap(b.bytes) <= hugeMessageBytes {
		pool, _ := largePoolFor(cap(b.bytes))
		b.bytes = b.bytes[:0]
		pool.Put(b)
	}
}

// Scratch lends n bytes, which are not cleared, until the call's next message has been encoded. It is for whoever sends.
func (c *Call) Scratch(n int) []byte {
	c.scratch = getLarge(n) // an earlier one may be in use, and is left to the collector
	return c.scratch.bytes[:n:n]
}

// Discard frees what the call keeps for a response that it will not send after all.
func (c *Call) Discard() {
	c.scratch = nil
	c.Keep(nil)
	c.KeepTurn(nil)
}
