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
