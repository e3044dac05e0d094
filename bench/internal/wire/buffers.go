package wire

import (
	"bytes"
	"cmp"
	"io"
	"sync"
	"syscall"
	"unsafe"
)

// A connection has buffers only while it has bytes in them. Tens of thousands that each kept their
// own would take gigabytes, and every delivery would be copied into memory that no cache holds.

// messageBuffers are for a stream's messages that span frames, and pageBuffers for large responses.
var messageBuffers, pageBuffers = sync.Pool{New: newBuffer}, sync.Pool{New: newBuffer}

func newBuffer() any { return new(bytes.Buffer) }

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// A socketReader reads without telling Go's scheduler, since the read itself never waits.
type socketReader struct {
	raw     syscall.RawConn
	attempt func(fd uintptr) bool // is kept, since a closure for each read would be garbage
	space   *[readBufferBytes]byte
	unread  []byte
	err     error
}

func newSocketReader(conn syscall.Conn) (r *socketReader, err error) {
	r = new(socketReader)
	r.attempt = r.tryRead
	r.raw, err = conn.SyscallConn()
	return r, err
}

// fill waits until there are unread bytes, in place of those that were.
func (r *socketReader) fill() error {
	err := r.raw.Read(r.attempt)
	return cmp.Or(err, r.err)
}

func (r *socketReader) tryRead(fd uintptr) (done bool) {
	if r.space == nil {
		r.space = readBuffers.Get().(*[readBufferBytes]byte)
	}
	switch n, _, errno := syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(r.space)), readBufferBytes); {
	case errno == syscall.EAGAIN:
		readBuffers.Put(r.space)
		r.space, r.unread = nil, nil
		return false
	case errno != 0:
		r.err = errno
	case n == 0:
		r.err = io.EOF
	default:
		r.unread = r.space[:n]
	}
	return true
}
