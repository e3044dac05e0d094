package grpcclient

import (
	"bytes"

	"google.golang.org/grpc/mem"
)

// pooledBytesMax is the largest buffer that is used again. A larger one would be kept, and cleared, for a smaller message.
const pooledBytesMax = 1 << 21

// The error is for sizes that no machine has.
var buffers, _ = mem.NewBinaryTieredBufferPool(6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21)

// getBuffer returns an empty buffer with room for n bytes.
func getBuffer(n int) *[]byte {
	if n > pooledBytesMax {
		return new(make([]byte, 0, n))
	}
	b := buffers.Get(max(n, 1))
	*b = (*b)[:0]
	return b
}

func putBuffer(b *[]byte) {
	if cap(*b) <= pooledBytesMax {
		buffers.Put(b)
	}
}

// copiedBytesMax is the most that detach copies, so as to use the buffer again.
const copiedBytesMax = 16 << 10

// detach returns a buffer's bytes for good, in place of putBuffer.
func detach(b *[]byte) []byte {
	if len(*b) > copiedBytesMax {
		return *b
	}
	defer putBuffer(b)
	return bytes.Clone(*b)
}
