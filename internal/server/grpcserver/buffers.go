package grpcserver

import (
	"io"
	"math/bits"
	"sync"
)

const (
	// Buffers whose sizes are the powers of two between these are used again.
	pooledShiftMin = 10
	pooledShiftMax = 20

	// A connection reads into the least of these, and only a busy one into more.
	readBytesMin = 1 << 10
	readBytesMax = 64 << 10
)

var pools [pooledShiftMax + 1]sync.Pool

// A buffer is borrowed memory, which is not cleared between uses.
type buffer struct {
	bytes  []byte
	packed bool // by gzip; it counts only in an inbox
}

// getBuffer returns an empty buffer with room for n bytes.
func getBuffer(n int) *buffer {
	shift := bits.Len(uint(max(n, 1<<pooledShiftMin) - 1))
	if shift > pooledShiftMax {
		return &buffer{bytes: make([]byte, 0, n)}
	}
	if b, ok := pools[shift].Get().(*buffer); ok {
		return b
	}
	return &buffer{bytes: make([]byte, 0, 1<<shift)}
}

func (b *buffer) free() {
	if size := cap(b.bytes); size >= 1<<pooledShiftMin && size <= 1<<pooledShiftMax {
		b.bytes = b.bytes[:0]
		pools[bits.Len(uint(size))-1].Put(b)
	}
}

// withRoom returns b, which may be nil, or a larger copy, with room for n more bytes.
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

// A growingReader is a bufio.Reader that grows whenever it is filled. Most
// connections only watch, and say next to nothing.
type growingReader struct {
	from          io.Reader
	beforeWaiting func()
	space, unread []byte
	filled        bool
}

func (r *growingReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		r.beforeWaiting()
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
