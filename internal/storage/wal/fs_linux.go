package wal

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync leaves out the modification time, which would cost a journal commit.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync "+f.Name(), err)
		}
	}
}

// bypassCache has f's writes go straight to the disk, if its file system can do that with whole blocks.
func bypassCache(f *os.File) bool {
	var stat unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) != nil ||
		stat.Dio_offset_align == 0 || max(stat.Dio_offset_align, stat.Dio_mem_align) > blockBytes {
		return false
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}
