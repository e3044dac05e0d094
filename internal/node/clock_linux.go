package node

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readLeaseClock reads a clock that goes on while the machine is suspended. Go's monotonic clock does not.
// The call never waits, so Go's scheduler is not told of it, which would wake its monitor at each step.
func readLeaseClock(t *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(t)), 0); errno != 0 {
		return errno
	}
	return nil
}
