// Package yield keeps bulk work out of the way of requests.
//
// On a busy machine Linux often wakes a thread on a core that is taken, though
// others are idle, and it then waits out the running thread's slice of some
// milliseconds. A write meets that chance at each of a dozen wake-ups. Giving bulk
// work a low priority would be unsafe in Go: a starved thread holds up its locks,
// and every collection. So the work offers its core, at points where it holds
// nothing that a request needs.
//
// Go has the same fault in its own way: it looks at the network only when a
// processor is idle, or else every 10 ms. See journal/47-giving-way.md.
package yield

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

// Yield lets whatever waits for this processor or core run first. Call it after
// each fraction of a millisecond of work. Work that never yields cannot starve it:
// where it has had to wait long, it does nothing for as long again.
func Yield() {
	yieldProcessor()
	yieldCore()
}

func now() int64 { return int64(time.Since(began)) }

func yieldCore() {
	before := now()
	if before < resume.Load() {
		return
	}
	yield()
	took := now() - before
	if mean.Add((took-mean.Load())/memory) > int64(crowded) {
		resume.Store(before + 2*took)
	}
}
