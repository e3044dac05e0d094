package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleepPrecisely sleeps in the kernel. Go's own timers wake from epoll, which counts in whole
// milliseconds, and a whole write should take no longer than that.
func sleepPrecisely(d time.Duration) {
	for left := unix.NsecToTimespec(int64(d)); d > 0 && unix.Nanosleep(&left, &left) == unix.EINTR; {
	}
}
