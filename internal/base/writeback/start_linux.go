package writeback

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Start starts writing a range to the disk, and waits for what precedes it. A length of 0
// means the rest of the file. This is no sync: it leaves out the metadata and the disk's own cache.
//
// An error may be of any earlier write to f. Linux reports it only once, so a later Sync would succeed.
func Start(f *os.File, offset, length int64) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		if err = unix.SyncFileRange(int(fd), offset, length, unix.SYNC_FILE_RANGE_WRITE); err == nil && offset > 0 {
			err = unix.SyncFileRange(int(fd), 0, offset, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
		}
	})
	// A sandbox or a file system that refuses the call says nothing of the data. A failed write can have many numbers, so those are not listed.
	if err == nil || errors.Is(err, errors.ErrUnsupported) || err == unix.EPERM || err == unix.EINVAL {
		return closed
	}
	return &os.PathError{Op: "sync_file_range", Path: f.Name(), Err: err}
}

// Uncache has the kernel forget a file that has been synced, so that the next read shows what the disk has.
func Uncache(path string) {
	if fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil { // the read meets any error again
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
		_ = unix.Close(fd)
	}
}
