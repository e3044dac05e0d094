// Package nonblock writes to a socket without ever waiting for it.
//
// net.Conn.Write waits until the kernel has taken every byte, so a goroutine that
// serves many connections cannot call it. Such a goroutine tries a write here, and
// leaves whatever did not fit to another goroutine, which may wait.
package nonblock

import (
	"net"
	"syscall"
)

// A Writer makes writes that never block. It is not safe for concurrent use, and
// must not be copied after Init. The zero Writer writes nothing.
type Writer struct {
	raw syscall.RawConn // nil if the connection has no file descriptor

	// attempt writes from unwritten. It is made once, because a closure for each
	// write would be an allocation for each write.
	attempt   func(fd uintptr) (done bool)
	unwritten []byte
}

// Init makes w write to conn. If conn has no file descriptor, w writes nothing.
func (w *Writer) Init(conn net.Conn) {
	if socket, ok := conn.(syscall.Conn); ok {
		w.raw, _ = socket.SyscallConn() // it fails only if there is no descriptor
	}
	w.attempt = func(fd uintptr) bool {
		if n, _ := syscall.Write(int(fd), w.unwritten); n > 0 {
			w.unwritten = w.unwritten[n:]
		}
		return true
	}
}

// TryWrite writes as much of p as the kernel takes at once, and returns the rest.
// It reports no error: the caller meets that when it passes the rest to the
// connection's own Write. It must not be called while such a Write is under way.
func (w *Writer) TryWrite(p []byte) (rest []byte) {
	if w.raw == nil {
		return p
	}
	w.unwritten = p
	_ = w.raw.Write(w.attempt)
	rest, w.unwritten = w.unwritten, nil
	return rest
}
