package loop

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// stallInterval is the time between two looks at whether the loop is stuck in a reader.
const stallInterval = 5 * time.Millisecond

// current is the process's loop, if any socket is being watched.
var current struct {
	sync.Mutex // guards the loop's next three fields too
	*loop
}

// A loop is run by one goroutine at a time.
type loop struct {
	epoll    *epoll
	sockets  map[int32]*socket
	midRound bool     // more sockets have news
	later    []func() // see AfterRound
	load     load

	turns    atomic.Int64 // is odd during a reader's turn; whoever makes it even runs the loop
	looked   atomic.Int64 // turns, at the last look
	watching atomic.Bool  // watchdog is set
	watchdog *time.Timer

	// These belong to whoever runs the loop.
	events []unix.EpollEvent // that have yet to be served
	waiter waiter
}

// newSocket has the loop watch a copy of fd. It returns nil if that cannot be done.
func newSocket(fd int) *socket {
	fd, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	current.Lock()
	defer current.Unlock()
	if current.loop == nil {
		if current.loop, err = start(); err != nil {
			unix.Close(fd)
			return nil
		}
	}
	l := current.loop
	if l.epoll.add(fd) != nil {
		l.remove(fd)
		return nil
	}
	s := &socket{fd: fd, load: &l.load, writable: make(chan struct{}, 1), release: func() {
		current.Lock()
		defer current.Unlock()
		l.remove(fd)
	}}
	l.sockets[int32(fd)] = s
	return s
}

func start() (*loop, error) {
	e, err := newEpoll()
	if err != nil {
		return nil, err
	}
	l := &loop{epoll: e, sockets: map[int32]*socket{}}
	l.watchdog = time.AfterFunc(time.Hour, l.lookForStall)
	go l.run()
	return l, nil
}

// remove closes fd, and ends the loop with its last socket. It needs current's lock.
func (l *loop) remove(fd int) {
	l.epoll.remove(fd)
	unix.Close(fd)
	if delete(l.sockets, int32(fd)); len(l.sockets) == 0 {
		current.loop = nil
		l.epoll.interrupt()
	}
}

// AfterRound reports false, unless the loop is in the middle of some sockets that had news together. Then it calls f
// after their readers, as it would one of those. So they can share what f does.
func AfterRound(f func()) bool {
	current.Lock()
	defer current.Unlock()
	l := current.loop
	if l == nil || !l.midRound {
		return false
	}
	l.later = append(l.later, f)
	return true
}

// run returns when the loop ends, or has been taken over.
func (l *loop) run() {
	for {
		for len(l.events) > 0 {
			event := l.events[0]
			if l.events = l.events[1:]; !l.serve(event) {
				return
			}
		}
		for len(l.later) > 0 { // which nobody adds to between rounds
			f := l.later[0]
			if l.later = l.later[1:]; !l.takeTurn(func() { l.load.charge(f) }) {
				return
			}
		}
		if l.events = l.waiter.wait(l.epoll, &l.load); len(l.events) == 0 {
			l.watchdog.Stop()
			l.epoll.close()
			return
		}
	}
}

// serve reports whether its caller still runs the loop. An event of a closed socket may reach the next with
// that descriptor, which then only looks in vain.
func (l *loop) serve(event unix.EpollEvent) bool {
	current.Lock()
	s := l.sockets[event.Fd]
	l.midRound = len(l.events) > 0 && !l.load.isOver()
	current.Unlock()
	if s == nil {
		return true
	}
	const ends = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if event.Events&ends != 0 {
		s.hungUp.Store(true)
	}
	if event.Events&(unix.EPOLLOUT|ends) != 0 {
		s.wakeWriter()
	}
	t := s.served.Load()
	if event.Events&(unix.EPOLLIN|ends) == 0 || t == nil || !t.claim() {
		return true
	}
	// After a long sleep the hand-over is free, since Go has woken a second thread anyway, and the watchdog is not.
	if l.load.isOver() || t.isHeavy() || l.waiter.lastWait > 2*stallInterval {
		l.waiter.handedOver = true
		t.handOver()
		return true
	}
	return l.takeTurn(func() { t.resume(true) })
}

// takeTurn reports whether its caller still runs the loop after f.
func (l *loop) takeTurn(f func()) bool {
	turn := l.turns.Add(1)
	if !l.watching.Load() && !l.watching.Swap(true) {
		l.watchdog.Reset(l.untilLook())
	}
	f()
	return l.turns.CompareAndSwap(turn, turn+1)
}

// untilLook has an idle process look when it wakes anyway. Else each heartbeat would wake it twice more.
func (l *loop) untilLook() time.Duration {
	if l.load.isIdle() {
		return wait.OnBeat(wait.Beat)
	}
	return stallInterval
}

// lookForStall takes the loop over if it is in the same turn as at the last look. It looks again only
// if there has been a turn since then, so an idle process is not woken.
func (l *loop) lookForStall() {
	turn := l.turns.Load()
	unchanged := l.looked.Swap(turn) == turn
	stuck := unchanged && turn%2 == 1 && l.turns.CompareAndSwap(turn, turn+1)
	l.watching.Store(false)
	if now := l.turns.Load(); (now%2 == 1 || !unchanged) && !l.watching.Swap(true) {
		if now%2 == 1 {
			l.watchdog.Reset(stallInterval)
		} else {
			l.watchdog.Reset(l.untilLook())
		}
	}
	if stuck {
		l.run()
	}
}
