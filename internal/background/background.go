// Package background keeps bulk work out of the way of requests.
//
// On a busy machine Linux often wakes a thread on a core that is taken, though
// others are idle, and it then waits out the running thread's slice of some
// milliseconds. A write meets that chance at each of a dozen wake-ups. Giving bulk
// work a low priority would be unsafe in Go: a starved thread holds up its locks,
// and every collection. So the work offers its core, at points where it holds
// nothing. See journal/47-giving-way.md.
package background

import (
	"sync/atomic"
	"time"
)

// While yields take longer than crowded on average, the core is going to other
// bulk work. The average is over about the last memory of them.
const (
	crowded = time.Millisecond
	memory  = 256
)

var (
	began = time.Now()
	// Both are durations, and an update that is lost to a race does no harm.
	mean, resume atomic.Int64
)

// Yield lets a thread that is waiting for this core run first. Call it after each
// fraction of a millisecond of work. On a crowded machine it does nothing for as
// long as it last waited, so that work which never yields cannot starve this.
func Yield() {
	before := int64(time.Since(began))
	if before < resume.Load() {
		return
	}
	yield()
	took := int64(time.Since(began)) - before
	if mean.Add((took-mean.Load())/memory) > int64(crowded) {
		resume.Store(before + 2*took)
	}
}
