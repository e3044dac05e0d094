package node

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func monotonic() protocol.MonoTime {
	var t unix.Timespec
	if err := readLeaseClock(&t); err != nil {
		panic("node: the monotonic clock cannot be read: " + err.Error())
	}
	// The protocol takes 0 to be long ago, which just after boot it is not.
	return 24*time.Hour + time.Duration(t.Nano())
}

const (
	// wallStepMin is the least change that counts as a jump of the wall clock.
	// Smaller ones are the corrections that any clock gets.
	wallStepMin = 100 * time.Millisecond
	// wallStepHold is how long a jump must last before it is taken for a correction.
	wallStepHold = time.Minute
)

// A steadyClock is the wall clock, except that it passes over a jump unless that
// lasts. Entries are stamped by it, so that `cairn restore --time` can believe them.
type steadyClock struct {
	offset   time.Duration // of the time that it tells, from the monotonic clock
	jumped   time.Duration // the wall clock's offset, while that is another
	jumpedAt protocol.MonoTime
}

func (c *steadyClock) now() protocol.Now { return c.at(monotonic(), time.Now()) }

func (c *steadyClock) at(instant protocol.MonoTime, wall time.Time) protocol.Now {
	offset := time.Duration(wall.UnixNano()) - instant
	switch {
	case c.offset == 0 || (offset-c.offset).Abs() < wallStepMin:
		c.offset, c.jumpedAt = offset, 0
	case c.jumpedAt == 0 || (offset-c.jumped).Abs() >= wallStepMin:
		c.jumped, c.jumpedAt = offset, instant
	case instant >= c.jumpedAt+wallStepHold:
		c.offset, c.jumpedAt = offset, 0
	default:
		c.jumped = offset
	}
	return protocol.Now{Instant: instant, Wall: (instant + c.offset).Milliseconds(), WallDoubt: max(c.offset-offset, 0)}
}
