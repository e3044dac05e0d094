package watch

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// A pass that gives way looks again after each courtesyStep. It gives way for
	// at most courtesyRatio times as long as it has just worked, so it always gets on.
	courtesyStep  = 500 * time.Microsecond
	courtesyRatio = 8
)

// A courtesy keeps a pass from using the last idle cores. Go has no priorities,
// and looks for network input only every 10 ms while all its cores are busy, so
// writes are prompt only while some are not. The pass is the tap: downloading,
// decompressing and sending all slow down with it.
type courtesy struct{ samples [2]metrics.Sample }

func newCourtesy() *courtesy {
	return &courtesy{[2]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
	}}
}

// giveWay waits while more than three quarters of the cores are wanted.
func (c *courtesy) giveWay(worked time.Duration) {
	cores := uint64(runtime.GOMAXPROCS(0))
	for start := time.Now(); time.Since(start) < courtesyRatio*min(worked, courtesyStep); time.Sleep(courtesyStep) {
		metrics.Read(c.samples[:])
		others := c.samples[0].Value.Uint64() + c.samples[1].Value.Uint64() - 1
		if others < max(1, cores*3/4-1) {
			return
		}
	}
}
