// Package fastclose hangs up a process's connections the moment that it dies.
//
// Linux frees a dead process's memory before it closes its sockets. With a heap of
// gigabytes that takes about as long as the rest of a failover, and all the while
// followers and clients cannot tell a dead leader from a slow one. So a small second
// process keeps a copy of each accepted socket, and shuts them down as soon as the
// first of its parent's threads has gone. See journal/09-the-deathwatch.md.
//
// Nothing but speed depends on it: at worst it breaks a connection, or fails to.
package fastclose

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cairn-kv/cairn/internal/base/loop"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// waitingMax bounds the sockets that have yet to be handed over. Any more go unwatched.
const waitingMax = 1 << 16

// A Rank says whose sockets are shut down first.
type Rank byte

// Each rank has room for its listener and then its connections, so that whoever is
// hung up on and dials again is refused.
const (
	Peers   Rank = 0
	Clients Rank = 2
)

// A Handle is the watched process's end. A nil one watches nothing.
type Handle struct {
	waiting chan watchedSocket
	arrived chan struct{}
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// Stop ends the watcher, and returns once its process has been reaped. It hangs up on nobody.
func (w *Handle) Stop() {
	if w != nil {
		w.cancel()
		w.running.Wait()
	}
}

type watchedSocket struct {
	socket syscall.Conn
	rank   Rank
}

// Wrap returns l with itself and its connections under the watch.
func (w *Handle) Wrap(l *net.TCPListener, rank Rank) net.Listener {
	if w == nil {
		return l
	}
	w.add(l, rank)
	return &listener{TCPListener: l, watch: w, rank: rank}
}

func (w *Handle) add(socket syscall.Conn, rank Rank) {
	select {
	case w.waiting <- watchedSocket{socket, rank}:
		wait.Wake(w.arrived)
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
	// EINVAL says that the socket was shut down, which only Close or a watcher that misfired does.
	if errors.Is(err, syscall.EINVAL) && !l.closed.Load() && l.listenAgain() == nil {
		accepted, err = l.AcceptTCP()
	}
	if err != nil && l.closed.Load() || errors.Is(err, syscall.EINVAL) {
		return nil, errors.Join(net.ErrClosed, err)
	} else if err != nil {
		return nil, err
	}
	conn := loop.Wrap(accepted) // whose descriptor may change
	conn.BeforeClose = func() { shutDown(conn) }
	l.watch.add(conn, l.rank+1)
	return conn, nil
}

func (l *listener) listenAgain() error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	failure := raw.Control(func(fd uintptr) {
		// A port that the kernel chose has been given up, though the socket still names it. Any other is still bound.
		if address, _ := syscall.Getsockname(int(fd)); address != nil {
			if err = syscall.Bind(int(fd), address); err != nil && err != syscall.EINVAL {
				return
			}
		}
		err = syscall.Listen(int(fd), math.MaxUint16) // which the kernel lowers to its limit
	})
	return errors.Join(failure, err)
}

func (l *listener) Close() error {
	l.closed.Store(true)
	shutDown(l)
	return l.TCPListener.Close()
}

// shutDown does what closing would, were there no other copy. It also has the
// watcher let go of that.
func shutDown(socket syscall.Conn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) }) // fails if it has ended already
	}
}
