// Package loop runs the readers of busy sockets one after another, on one thread.
//
// Go wakes two threads for a packet: one runs its reader, and the other looks for more work. That costs
// more than a write's own work does. A reader that is served here is a coroutine instead. It keeps its
// blocking code, and the loop switches to it when its socket has bytes.
//
// Every reader also keeps a goroutine of its own, and runs on that whenever others should not wait for it:
//
//   - from a call of StepAside, or from a Read that follows a long turn, until it next waits for bytes;
//   - while its turns are long on average;
//   - while all the readers together have more work than one thread should take.
//
// If one blocks on the loop all the same, another goroutine takes the loop over within two stallIntervals.
//
// The loop is the process's, as Go's poller is, and runs while it has sockets. It needs Linux. Elsewhere, and
// for a connection that is not TCP, a reader is an ordinary goroutine. See journal/1130-one-loop.md.
package loop

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Conn is a connection whose reader may move to the loop. It has one reader and one writer at a time.
type Conn struct {
	// BeforeClose, if not nil, is called by Close. Set it before the connection is shared.
	BeforeClose func()

	net.Conn                 // is closed once the loop has the socket
	raw      syscall.RawConn // of that, or nil
	adopted  atomic.Pointer[socket]

	mu                          sync.Mutex // keeps the adoption apart from Close, Control and new deadlines
	readDeadline, writeDeadline time.Time

	// attempt writes unwritten. It is kept, since a closure for each write would be garbage.
	attempt   func(fd uintptr)
	unwritten []byte
}

// Wrap takes over conn, unless that is a *Conn already.
func Wrap(conn net.Conn) *Conn {
	if c, ok := conn.(*Conn); ok {
		return c
	}
	c := &Conn{Conn: conn}
	if s, ok := conn.(syscall.Conn); ok {
		c.raw, _ = s.SyscallConn() // without it, TryWrite takes nothing
	}
	c.attempt = func(fd uintptr) { c.unwritten = c.unwritten[writeNow(int(fd), c.unwritten):] }
	return c
}

// Serve returns when reader has, which is then the only one to call Read, StepAside and KeepsTurn.
// Between two calls of Read it should wait for nothing but brief locks, unless it has stepped aside.
func (c *Conn) Serve(reader func()) {
	if s := c.adopt(); s != nil {
		s.serve(reader)
	} else {
		reader()
	}
}

// adopt returns nil if the socket stays with Go's poller, for want of a descriptor say.
func (c *Conn) adopt() *socket {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.adopted.Load()
	if _, plain := c.Conn.(*net.TCPConn); s != nil || !plain {
		return s
	}
	if c.raw.Control(func(fd uintptr) { s = newSocket(int(fd)) }) != nil || s == nil {
		return nil
	}
	s.setReadDeadline(c.readDeadline)
	s.setWriteDeadline(c.writeDeadline)
	c.adopted.Store(s)
	c.Conn.Close() // which takes it from Go's poller
	return s
}

// StepAside has the reader go on off the loop, until it next waits for bytes.
func (c *Conn) StepAside() {
	if s := c.adopted.Load(); s != nil && s.task != nil {
		s.task.stepAside()
	}
}

// KeepsTurn reports whether the reader is on the loop, and may stay for now. If it may not, it steps aside.
func (c *Conn) KeepsTurn() bool {
	s := c.adopted.Load()
	return s != nil && s.task != nil && s.task.keepsTurn()
}

func (c *Conn) Read(p []byte) (int, error) {
	if s := c.adopted.Load(); s != nil {
		n, err := s.read(p)
		return n, c.describe("read", err)
	}
	return c.Conn.Read(p)
}

func (c *Conn) Write(p []byte) (written int, err error) {
	if c.adopted.Load() == nil {
		// The adoption may interrupt this.
		if written, err = c.Conn.Write(p); !errors.Is(err, net.ErrClosed) || c.adopted.Load() == nil {
			return written, err
		}
	}
	n, err := c.adopted.Load().write(p[written:])
	return written + n, c.describe("write", err)
}

// TryWrite writes what the kernel takes at once. It leaves errors for Write to find.
func (c *Conn) TryWrite(p []byte) (written int) {
	c.unwritten = p
	if s := c.adopted.Load(); s != nil {
		_ = s.control(c.attempt)
	} else if c.raw != nil {
		_ = c.raw.Control(c.attempt)
	}
	written, c.unwritten = len(p)-len(c.unwritten), nil
	return written
}

// describe makes an error what package net's would be.
func (c *Conn) describe(op string, err error) error {
	if err == nil || err == io.EOF {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// Close interrupts the reader and the writer.
func (c *Conn) Close() error {
	if c.BeforeClose != nil {
		c.BeforeClose()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.adopted.Load(); s != nil {
		return c.describe("close", s.close())
	}
	return c.Conn.Close()
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.adopted.Load(); s != nil {
		s.setReadDeadline(t)
		return nil
	}
	c.readDeadline = t
	return c.Conn.SetReadDeadline(t)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.adopted.Load(); s != nil {
		s.setWriteDeadline(t)
		return nil
	}
	c.writeDeadline = t
	return c.Conn.SetWriteDeadline(t)
}

// SyscallConn implements syscall.Conn. Once the reader has been served, only its Control works.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	if c.raw == nil {
		return nil, errors.ErrUnsupported
	}
	return rawConn{c.raw, c}, nil
}

type rawConn struct {
	syscall.RawConn
	conn *Conn
}

func (r rawConn) Control(f func(fd uintptr)) error {
	r.conn.mu.Lock()
	defer r.conn.mu.Unlock()
	if s := r.conn.adopted.Load(); s != nil {
		return s.control(f)
	}
	return r.RawConn.Control(f)
}
