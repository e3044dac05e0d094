// Package fastclose shuts down a process's connections the moment that the process is killed. Operators
// know it as the deathwatch.
//
// Linux frees a dead process's memory before it closes its sockets. With a heap of gigabytes that takes
// about as long as the rest of a failover, and meanwhile followers and clients cannot tell a dead leader
// from a slow one. So a small child process, the watcher, holds a copy of each listener and accepted
// socket. Linux signals the watcher as soon as the parent's thread that started it has ended, which is
// usually before the memory is freed, and the watcher then shuts the sockets down. The parent passes the
// copies over a Unix socket, the control socket. See journal/09-the-deathwatch.md.
//
// Only speed depends on this package. At worst it closes a connection that was alive, or fails to close
// one early.
package fastclose

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// pendingMax bounds the sockets that wait to be sent to the watcher. Any more are not watched.
const pendingMax = 1 << 16

// A Rank orders the sockets for shutting down, lowest first. Peers come before clients, because the peers
// start the failover.
type Rank byte

// A listener has its rank, and its connections have the next. So the listener is shut down first, and a
// client that loses its connection and dials again is refused.
const (
	Peers   Rank = 0
	Clients Rank = 2
)

// A Handle is the parent's connection to its watcher. A nil Handle watches nothing.
type Handle struct {
	pending chan watchedSocket
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// Stop ends the watcher, and returns once its process has been reaped. It shuts down no socket.
func (h *Handle) Stop() {
	if h != nil {
		h.cancel()
		h.running.Wait()
	}
}

type watchedSocket struct {
	socket syscall.Conn
	rank   Rank
}

// Wrap returns a listener that accepts from l. The watcher holds l, and each connection that is accepted.
func (h *Handle) Wrap(l *net.TCPListener, rank Rank) net.Listener {
	if h == nil {
		return l
	}
	h.add(l, rank)
	return &listener{TCPListener: l, watch: h, rank: rank}
}

func (h *Handle) add(socket syscall.Conn, rank Rank) {
	select {
	case h.pending <- watchedSocket{socket, rank}:
	default:
	}
}

type listener struct {
	*net.TCPListener
	watch  *Handle
	rank   Rank
	closed atomic.Bool
}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.AcceptTCP()
	if err != nil && l.closed.Load() {
		return nil, errors.Join(net.ErrClosed, err)
	} else if err != nil {
		return nil, err
	}
	l.watch.add(accepted, l.rank+1)
	return conn{accepted}, nil
}

func (l *listener) Close() error {
	l.closed.Store(true)
	shutDown(l)
	return l.TCPListener.Close()
}

type conn struct{ *net.TCPConn }

func (c conn) Close() error {
	shutDown(c)
	return c.TCPConn.Close()
}

// shutDown ends a socket for its remote side. Closing it would not, while the watcher holds a copy. The
// shutdown also makes the watcher close that copy.
func shutDown(socket syscall.Conn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) }) // fails if it has ended already
	}
}
