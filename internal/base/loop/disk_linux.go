package loop

import (
	"encoding/binary"
	"io"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// To begin a write may wait for the file system's journal. After one that took slowSubmit, none begins on the loop for slowPause.
const (
	slowSubmit = 5 * time.Millisecond
	slowPause  = time.Second
)

// A disk makes one write at a time with Linux's asynchronous I/O. Containers mostly allow that, and forbid io_uring.
type disk struct {
	bell    *socket // is an eventfd, which the end of a write rings too
	context uintptr
	onLoop  atomic.Bool // it has stayed there since its last write, so the next begins there
	slowAt  time.Time   // when a write last took long to begin

	request    iocb
	requests   [1]*iocb
	completion ioEvent
}

// These are from linux/aio_abi.h.
type (
	iocb struct {
		_                     uint64
		keyAndFlags           uint64 // aio_rw_flags is the high half in either byte order
		opcode                uint16
		_                     int16
		fd                    uint32
		buffer, bytes, offset uint64
		_                     uint64
		flags, resultFD       uint32
	}
	ioEvent struct {
		_, _      uint64
		result, _ int64
	}
)

const (
	iocbCmdPwrite = 1
	iocbFlagResfd = 1
)

// newDisk returns nil if the system refuses any part of one.
func newDisk() *disk {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	d := &disk{bell: newSocket(fd)}
	if d.bell == nil {
		return nil
	}
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&d.context)), 0); errno != 0 {
		_ = d.bell.close()
		return nil
	}
	return d
}

func (d *disk) close() {
	_ = d.bell.close()
	_, _, _ = syscall.Syscall(unix.SYS_IO_DESTROY, d.context, 0, 0)
}

var one = binary.NativeEndian.AppendUint64(nil, 1)

func ring(fd uintptr) { writeNow(int(fd), one) }

func (d *disk) wake() {
	if d.onLoop.Load() {
		_ = d.bell.control(ring) // fails only once the work has ended
	} else {
		d.bell.wakeReader()
	}
}

func (d *disk) stepAside() {
	d.onLoop.Store(false)
	d.bell.task.stepAside()
}

func (d *disk) writeSynced(fd int, b []byte, at int64) (tried bool, err error) {
	// A thread that waits for the disk itself hears sooner than one that the loop has to tell.
	if !d.bell.load.isOver() && time.Since(d.slowAt) > slowPause && d.submit(fd, b, at) {
		d.onLoop.Store(true)
		err = d.await(len(b))
		runtime.KeepAlive(b)
		return true, err
	}
	d.stepAside()
	n, err := unix.Pwritev2(fd, [][]byte{b}, at, unix.RWF_DSYNC)
	switch {
	case err == unix.ENOSYS || err == unix.EOPNOTSUPP || err == unix.EINTR:
		return false, nil
	case err == nil && n < len(b):
		err = io.ErrShortWrite
	}
	return true, err
}

// submit reports whether the write has begun. It blocks if the file system is frozen, and then the loop is taken over.
func (d *disk) submit(fd int, b []byte, at int64) bool {
	d.request = iocb{
		opcode: iocbCmdPwrite, keyAndFlags: unix.RWF_DSYNC << 32, flags: iocbFlagResfd, resultFD: uint32(d.bell.fd),
		fd: uint32(fd), buffer: uint64(uintptr(unsafe.Pointer(&b[0]))), bytes: uint64(len(b)), offset: uint64(at),
	}
	d.requests[0] = &d.request
	began := time.Now()
	n, _, errno := syscall.Syscall(unix.SYS_IO_SUBMIT, d.context, 1, uintptr(unsafe.Pointer(&d.requests)))
	if now := time.Now(); now.Sub(began) > slowSubmit {
		d.slowAt = now
	}
	return errno == 0 && n == 1
}

// await returns once the write that has begun has ended, however long that takes: the kernel has its memory until then.
func (d *disk) await(bytes int) error {
	for {
		d.bell.task.await()
		var noWait unix.Timespec
		n, _, errno := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, d.context, 0, 1, uintptr(unsafe.Pointer(&d.completion)), uintptr(unsafe.Pointer(&noWait)), 0)
		switch result := d.completion.result; {
		case errno == unix.EINTR:
			d.bell.wakeReader() // to look again
		case errno != 0:
			return errno
		case n == 0:
		case result < 0:
			return syscall.Errno(-result)
		case result < int64(bytes):
			return io.ErrShortWrite
		default:
			return nil
		}
	}
}
