package birth

import (
	"os"

	"golang.org/x/sys/unix"
)

// Nanos returns the Unix time at which f was created, or 0 if that cannot be found out. Here some tools copy it.
func Nanos(f *os.File) int64 {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return 0
	}
	return stat.Btim.Nano()
}
