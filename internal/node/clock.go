package node

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/protocol"
)

func now() protocol.Now { return protocol.Now{Instant: monotonic(), Wall: time.Now().UnixMilli()} }

func monotonic() protocol.Instant {
	var t unix.Timespec
	if err := unix.ClockGettime(leaseClock, &t); err != nil {
		panic("node: the monotonic clock cannot be read: " + err.Error())
	}
	// The protocol takes 0 to be long ago, which just after boot it is not.
	return 24*time.Hour + time.Duration(t.Nano())
}

// unhurried returns the wall clock, except that it never gets further from now
// than time has really passed. Retention goes by it, so that a clock which jumps
// ahead does not take the history with it.
func unhurried(wall func() time.Time, elapsed func() time.Duration) func() time.Time {
	start := wall().Round(0).Add(-elapsed())
	return func() time.Time {
		now, latest := wall(), start.Add(elapsed())
		if now.After(latest) {
			return latest
		}
		return now
	}
}
