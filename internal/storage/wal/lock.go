package wal

import (
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A Lock is held on a directory until it is closed, or the process ends.
type Lock interface {
	io.Closer
	ID() head.Lock
}

type osLock struct {
	*os.File
	id head.Lock
}

func (l osLock) ID() head.Lock { return l.id }

// lockFile locks f. A kernel grants that lock to one process at a time, and gives no other file
// f's device and inode while f is open. So whoever gets the same id knows that this lock is gone.
func lockFile(f *os.File) (Lock, error) {
	switch err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
	case err == syscall.EWOULDBLOCK:
		return nil, ErrInUse
	case err != nil:
		return nil, os.NewSyscallError("flock", err)
	}
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	// A copy that replaces a deleted file may get that file's inode, but not its time of creation.
	// The device is left out of File, because its number may change when the machine restarts.
	id := head.Lock{File: xxhash.Sum64(fmt.Append(nil, stat.Ino, createdNanos(f)))}
	if boot := bootID(); boot != "" {
		id.Boot = xxhash.Sum64(fmt.Append(nil, boot, stat.Dev))
	}
	return osLock{f, id}, nil
}
