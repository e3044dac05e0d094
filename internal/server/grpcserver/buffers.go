package grpcserver

import (
	"io"
	"math/bits"
	"sync"
)

const (
	// Buffers are pooled by size, for each power of two from 1<<pooledShiftMin to 1<<pooledShiftMax.
	pooledShiftMin = 10
	pooledShiftMax = 20

	// A connection's read buffer starts at readBytesMin, and grows up to readBytesMax if the connection is busy.
	readBytesMin = 1 << 10
	readBytesMax = 64 << 10
)

var pools [pooledShiftMax + 1]sync.Pool

// A buffer is memory that may come from a pool. It is not cleared between uses.
type buffer struct{ bytes []byte }

// getBuffer returns an empty buffer with room for n bytes.
func getBuffer(n int) *buffer {
	shift := bits.Len(uint(max(n, 1<<pooledShiftMin) - 1))
	if shift > pooledShiftMax {
		return &buffer{make([]byte, 0, n)}
	}
	if b, ok := pools[shift].Get().(*buffer); ok {
		return b
	}
	return &buffer{make([]byte, 0, 1<<shift)}
}

// free returns b to its pool, if its size has one. b must not be used afterwards.
func (b *buffer) free() {
	if size := cap(b.bytes); size >= 1<<pooledShiftMin && size <= 1<<pooledShiftMax {
		b.bytes = b.bytes[:0]
		pools[bits.Len(uint(size))-1].Put(b)
	}
}

// withRoom returns a buffer with b's contents and room for n more bytes. b may be nil, and is freed if it is too
// small.
func (b *buffer) withRoom(n int) *buffer {
	if b == nil {
		return getBuffer(n)
	}
	if cap(b.bytes)-len(b.bytes) >= n {
		return b
	}
	larger := getBuffer(len(b.bytes) + max(n, len(b.bytes)))
	larger.bytes = append(larger.bytes, b.bytes...)
	b.free()
	return larger
}

func (b *buffer) len() int {
	if b == nil {
		return 0
	}
	return len(b.bytes)
}

// A growingReader is like a bufio.Reader whose buffer grows whenever a read fills it. Most connections only watch
// and send almost nothing, so a large buffer for each would be wasted.
type growingReader struct {
	from          io.Reader
	space, unread []byte
	filled        bool
}

func (r *growingReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.space == nil || r.filled && len(r.space) < readBytesMax {
			r.space = make([]byte, max(readBytesMin, 4*len(r.space)))
		}
		n, err := r.from.Read(r.space)
		if n == 0 {
			return 0, err
		}
		r.unread, r.filled = r.space[:n], n == len(r.space)
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
