package yield

import (
	"os"

	"golang.org/x/sys/unix"
)

// WriteBack starts writing a range of f to the disk, and waits until everything before that range has been
// written. A writer that calls it as it goes never builds up dirty pages that would delay the log's syncs. A
// length of 0 means the rest of the file. WriteBack does not make the data durable: it leaves out the
// metadata and the disk's own cache.
func WriteBack(f *os.File, offset, length int64) {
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
