package wal

import (
	"os"
	"syscall"
)

// Sync leaves out the modification time, which would cost a journal commit.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync "+f.Name(), err)
		}
	}
}
