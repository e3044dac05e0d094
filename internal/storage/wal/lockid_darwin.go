package wal

import (
	"os"

	"golang.org/x/sys/unix"
)

// createdNanos returns when f was created, or 0 if that cannot be found out.
func createdNanos(f *os.File) int64 {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return 0
	}
	return stat.Btim.Nano()
}

// bootID returns the random id that the kernel drew when it started, or "".
func bootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
