package loop

import (
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// heavyReadBytes in one read are more than the loop should wait for.
const heavyReadBytes = 128 << 10

// A socket is a descriptor that the loop watches, and Go's poller does not.
type socket struct {
	load    *load
	release func() // stops the watching, and closes fd

	mu sync.RWMutex // is held to use fd, and exclusively to close it
	fd int          // is -1 once closed

	served                      atomic.Pointer[task] // is task, for others than the reader
	writable                    chan struct{}
	hungUp                      atomic.Bool // a read may bring the end without further news
	readDeadline, writeDeadline deadline

	// These are the reader's.
	task    *task // is nil unless it is being served
	emptied bool  // by the last read, so there will be news of any more bytes
}

func (s *socket) serve(reader func()) {
	s.task, s.emptied = newTask(s.load), false
	s.served.Store(s.task)
	s.task.run(reader)
	s.task = nil // whose claim is never given up
}

func (s *socket) wakeReader() {
	if t := s.served.Load(); t != nil && t.claim() {
		t.handOver()
	}
}

func (s *socket) wakeWriter() { wait.Wake(s.writable) }

func (s *socket) setReadDeadline(t time.Time)  { s.readDeadline.set(t, s.wakeReader) }
func (s *socket) setWriteDeadline(t time.Time) { s.writeDeadline.set(t, s.wakeWriter) }

func (s *socket) control(f func(fd uintptr)) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	f(uintptr(s.fd))
	return nil
}

// try makes a system call that does not wait.
func (s *socket) try(call func(fd int, p []byte) (int, error), p []byte, d *deadline) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	switch {
	case s.fd < 0:
		return 0, net.ErrClosed
	case d.hasPassed():
		return 0, os.ErrDeadlineExceeded
	}
	return call(s.fd, p)
}

func (s *socket) read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if s.task == nil {
		return s.readUnserved(p)
	}
	// On the loop, a read that would find nothing is spared. Whatever else ends the wait is news too.
	if s.emptied && s.task.onLoop && !s.hungUp.Load() {
		s.task.await()
	} else {
		s.task.keepsTurn()
	}
	for ; ; s.task.await() {
		n, err := s.try(sysRead, p, &s.readDeadline)
		switch s.emptied = err == nil && 0 < n && n < len(p); {
		case err == syscall.EAGAIN:
			continue
		case err != nil:
			return 0, err
		case n == 0:
			return 0, io.EOF
		case n >= heavyReadBytes:
			s.task.stepAside()
		}
		return n, nil
	}
}

func (s *socket) readUnserved(p []byte) (n int, err error) {
	s.serve(func() { n, err = s.read(p) })
	return n, err
}

func (s *socket) write(p []byte) (written int, _ error) {
	for written < len(p) {
		n, err := s.try(syscall.Write, p[written:], &s.writeDeadline)
		switch err {
		case nil:
			written += n
		case syscall.EAGAIN:
			<-s.writable
		default:
			return written, err
		}
	}
	return written, nil
}

func (s *socket) close() error {
	s.mu.Lock()
	open := s.fd >= 0
	s.fd = -1
	s.mu.Unlock()
	if !open {
		return net.ErrClosed
	}
	s.release()
	s.setReadDeadline(time.Time{})
	s.setWriteDeadline(time.Time{})
	s.wakeReader()
	s.wakeWriter()
	return nil
}

// A deadline wakes a reader or a writer when it passes.
type deadline struct {
	at    atomic.Int64 // since epoch, or 0
	timer *time.Timer  // Conn's lock guards it
}

var epoch = time.Now()

func (d *deadline) set(t time.Time, wake func()) {
	if t.IsZero() {
		if d.at.Store(0); d.timer != nil {
			d.timer.Stop()
		}
		return
	}
	now := time.Since(epoch)
	left := min(time.Until(t), math.MaxInt64-now)
	if d.at.Store(int64(max(1, now+left))); d.timer == nil {
		d.timer = time.AfterFunc(left, wake)
	} else {
		d.timer.Reset(left)
	}
}

func (d *deadline) hasPassed() bool {
	at := d.at.Load()
	return at != 0 && int64(time.Since(epoch)) >= at
}
