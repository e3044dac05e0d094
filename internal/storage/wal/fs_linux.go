package wal

import (
	"os"
	"syscall"
)

// Sync uses fdatasync, because syncing the modification time too would cost a commit of the
// file system's journal.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync "+f.Name(), err)
		}
	}
}
