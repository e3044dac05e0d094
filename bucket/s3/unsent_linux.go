package s3

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent stops the kernel from buffering megabytes that it cannot send yet. Writes to the
// socket then proceed at the speed of the link, and show whether a put is making progress.
func limitUnsent(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		// The error is ignored. Without the option, a put on a slow link is only more likely
		// to be taken for stalled.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bufferedBytes)
	})
}
