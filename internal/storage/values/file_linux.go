package values

import (
	"os"

	"golang.org/x/sys/unix"
)

// noAccessTime keeps a read from updating the inode, which could wait for the file system's journal.
const noAccessTime = unix.O_NOATIME

func withDescriptor(f *os.File, do func(fd int)) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { do(int(fd)) })
}

// stopReadAhead keeps two reads that happen to be neighbours from fetching megabytes.
func stopReadAhead(f *os.File) {
	_ = withDescriptor(f, func(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) })
}

// readNoWait fills b from the page cache. A file system that cannot do that has nothing
// at hand, except for tmpfs, which has everything.
func readNoWait(f *os.File, b []byte, offset int64) error {
	n := 0
	err := withDescriptor(f, func(fd int) {
		var err error
		var fs unix.Statfs_t
		n, err = unix.Preadv2(fd, [][]byte{b}, offset, unix.RWF_NOWAIT)
		if err == unix.EOPNOTSUPP && unix.Fstatfs(fd, &fs) == nil && fs.Type == unix.TMPFS_MAGIC {
			n, _ = unix.Pread(fd, b, offset)
		}
	})
	if err == nil && n != len(b) {
		return errWouldWait
	}
	return err
}
