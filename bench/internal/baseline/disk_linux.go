package baseline

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncData syncs a file's contents, without its times.
func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }
