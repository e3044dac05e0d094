package loop

import (
	"sync/atomic"
	"time"
)

const (
	// loadInterval is the time over which the tasks' work is added up.
	loadInterval = 50 * time.Millisecond
	// Below idlePercent the tasks have little but heartbeats.
	idlePercent = 2
	// From busyPercent of one thread's time the loop is busy, and from overPercent it is overloaded.
	busyPercent = 25
	overPercent = 90
	// The loop is behind once it has worked for behindAfter without having to wait.
	behindAfter = 400 * time.Microsecond
)

// A load says how much work the tasks have had lately, on the loop or off it.
type load struct {
	work    atomic.Int64 // their time, since then
	since   time.Time    // the loop's
	percent atomic.Int64
}

func (l *load) add(took time.Duration) { l.work.Add(int64(took)) }

func (l *load) charge(f func()) {
	began := time.Now()
	f()
	l.add(time.Since(began))
}

func (l *load) isIdle() bool { return l.percent.Load() < idlePercent }
func (l *load) isBusy() bool { return l.percent.Load() >= busyPercent }
func (l *load) isOver() bool { return l.percent.Load() >= overPercent }

// review is for the loop to call, often.
func (l *load) review(now time.Time) {
	if passed := now.Sub(l.since); passed >= loadInterval {
		l.percent.Store(l.work.Swap(0) / int64(passed/100))
		l.since = now
	}
}

// workingSince is when the loop last had to wait for events, since epoch. It is 0 while it waits, and if there is no loop.
var workingSince atomic.Int64

// IsBehind reports whether sockets are probably waiting for the loop. Work that could be done in place to save a
// wake-up should then go to another goroutine. See journal/1220-the-slowest-writes-again.md.
func IsBehind() bool {
	since := time.Duration(workingSince.Load())
	return since != 0 && time.Since(epoch)-since > behindAfter
}
