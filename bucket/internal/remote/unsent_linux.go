package remote

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent stops the kernel from taking megabytes that it cannot send yet. Our
// writes then follow the link, so that they show whether a put is moving.
func limitUnsent(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		// Without the option a put only has less time to show that it is moving.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bufferedBytes)
	})
}
