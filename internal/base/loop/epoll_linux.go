package loop

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls never wait, so Go's scheduler is not told of them: it would wake its monitor,
// which hands the processor to another thread if a call takes 20 us. The race detector must be told, though,
// that a read fills its buffer and comes after the write whose bytes it gets.

func sysRead(fd int, p []byte) (int, error) {
	if raceDetector {
		return syscall.Read(fd, p)
	}
	n, _, errno := syscall.RawSyscall(syscall.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// writeNow writes what a socket has room for.
func writeNow(fd int, p []byte) int {
	if raceDetector {
		n, _ := syscall.Write(fd, p)
		return max(n, 0)
	}
	n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0
	}
	return int(n)
}

// yieldCore lets a thread run that Linux has woken on this core.
func yieldCore() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }

// An epoll is a set of sockets, which one goroutine waits for.
type epoll struct {
	fd int
	// Go's poller watches gate, which is a set that has only this one in it. That is armed only
	// for a sleep, or else each packet would wake one of Go's threads too.
	gate   *os.File
	gateFD int
	gated  syscall.RawConn
	events [128]unix.EpollEvent
}

func newEpoll() (_ *epoll, err error) {
	e := new(epoll)
	if e.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if e.gateFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		unix.Close(e.fd)
		return nil, err
	}
	err = errors.Join(unix.SetNonblock(e.gateFD, true), unix.EpollCtl(e.gateFD, unix.EPOLL_CTL_ADD, e.fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	e.gate = os.NewFile(uintptr(e.gateFD), "epoll")
	e.gated, _ = e.gate.SyscallConn() // fails only without a file
	// A deadline can be set only if Go's poller has taken the file.
	if err = errors.Join(err, e.gate.SetReadDeadline(time.Time{})); err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *epoll) add(fd int) error {
	return unix.EpollCtl(e.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

// remove must precede the closing of fd, since another process may have the socket too.
func (e *epoll) remove(fd int) { _ = unix.EpollCtl(e.fd, unix.EPOLL_CTL_DEL, fd, nil) }

// poll keeps its processor while it waits, so that no other thread is woken to take that over. The runtime's
// signals end the wait, so a collection is not held up. The events are valid until the next call.
func (e *epoll) poll(timeout time.Duration) []unix.EpollEvent {
	return pollSet(e.fd, e.events[:], timeout)
}

func pollSet(fd int, events []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	n, _, errno := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeout.Milliseconds()), 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:n]
}

// sleep waits for events as any goroutine would. It returns none only after interrupt.
func (e *epoll) sleep() (events []unix.EpollEvent) {
	armed := false
	_ = e.gated.Read(func(gate uintptr) bool {
		if armed {
			pollSet(int(gate), e.events[:1], 0) // which disarms it
		}
		if events = e.poll(0); len(events) == 0 {
			// This fails only on a bad argument.
			_ = unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, e.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
			armed = true
		}
		return len(events) > 0
	})
	return events
}

// interrupt ends the present sleep, and every later one.
func (e *epoll) interrupt() { _ = e.gate.SetReadDeadline(epoch) }

func (e *epoll) close() {
	e.gate.Close()
	unix.Close(e.fd)
}
