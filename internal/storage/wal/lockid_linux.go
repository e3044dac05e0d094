package wal

import (
	"os"

	"golang.org/x/sys/unix"
)

// createdNanos returns when f was created, or 0 if the kernel or the file system does not say.
func createdNanos(f *os.File) int64 {
	var stat unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat); err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}

// bootID returns the random id that the kernel drew when it started, or "".
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
