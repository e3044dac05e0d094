package writeback

import (
	"os"

	"golang.org/x/sys/unix"
)

// Start starts writing a range to the disk, and waits for what precedes it. A length of 0
// means the rest of the file. This is no sync: it leaves out the metadata and the disk's own cache.
func Start(f *os.File, offset, length int64) {
	raw, err := f.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SyncFileRange(int(fd), offset, length, unix.SYNC_FILE_RANGE_WRITE)
		if offset > 0 {
			_ = unix.SyncFileRange(int(fd), 0, offset, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
		}
	})
}
