//go:build !linux

package grpcserver

import "syscall"

// writeNow writes what a socket has room for.
func writeNow(fd uintptr, p []byte) int {
	n, _ := syscall.Write(int(fd), p)
	return max(n, 0)
}
