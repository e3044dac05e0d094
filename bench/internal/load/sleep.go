package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// SleepPrecisely sleeps in the kernel. Go's own timers wake from epoll, which
// counts in whole milliseconds: as long as a whole write should take.
func SleepPrecisely(d time.Duration) {
	for left := unix.NsecToTimespec(int64(d)); d > 0 && unix.Nanosleep(&left, &left) == unix.EINTR; {
	}
}
