package node

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// monotonic reads the clock by which the leader lease is timed.
func monotonic() protocol.MonoTime {
	var t unix.Timespec
	if err := unix.ClockGettime(leaseClock, &t); err != nil {
		panic("node: the monotonic clock cannot be read: " + err.Error())
	}
	// The protocol takes time 0 to be long ago. Just after a boot it would not be, so a day is added.
	return 24*time.Hour + time.Duration(t.Nano())
}

const (
	// wallStepMin is the least change that counts as a jump of the wall clock.
	// Smaller ones are the corrections that any clock gets.
	wallStepMin = 100 * time.Millisecond
	// wallStepHold is how long a jump must last before it is accepted as a correction.
	wallStepHold = time.Minute
)

// A steadyClock follows the wall clock, but ignores a jump until the jump has lasted for wallStepHold.
// Entries are stamped by it, so that a brief jump cannot mislead `cairn restore --time`.
type steadyClock struct {
	offset   time.Duration     // the time that it reports, minus the monotonic time
	jumped   time.Duration     // the wall clock's offset, during a jump
	jumpedAt protocol.MonoTime // when that jump began, or 0 if there is none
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
	return protocol.Now{Mono: instant, Wall: (instant + c.offset).Milliseconds()}
}
