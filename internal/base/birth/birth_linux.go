package birth

import (
	"os"

	"golang.org/x/sys/unix"
)

// Nanos returns the Unix time at which f was created, or 0 if the kernel or the file system does not say.
func Nanos(f *os.File) int64 {
	var stat unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat); err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}
