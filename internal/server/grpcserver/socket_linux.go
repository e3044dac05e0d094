package grpcserver

import (
	"syscall"
	"unsafe"
)

// writeNow writes what a socket has room for. That never waits, so Go's scheduler is not told:
// it would wake its monitor, which hands the processor to another thread if a write takes 20 us.
func writeNow(fd uintptr, p []byte) int {
	n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0
	}
	return int(n)
}
