// Package gctuner tunes Go's runtime for a process that runs one node or proxy. It keeps the heap within
// the process's memory, and fits GOMAXPROCS to a load that usually needs a core or two but sometimes needs
// all of them. On Linux it also has a large heap use huge pages.
//
// If GOGC, GOMEMLIMIT or GOMAXPROCS is set in the environment, the package leaves that setting alone.
package gctuner

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/base/memory"
)

const (
	// interval is how often the settings are reconsidered.
	interval = 100 * time.Millisecond
	// largeHeapBytes is where huge pages begin to be worth their cost.
	largeHeapBytes = 64 << 20
	// largeMemoryBytes is the least memory at which huge pages are used. They take memory that the runtime
	// does not count, and a smaller node cannot spare it.
	largeMemoryBytes = 4 << 30
)

// reserveOnce keeps the heap's address space from being reserved twice, if Run is called again.
var reserveOnce sync.Once

// Run tunes the whole process until ctx ends, and has the collector keep it within memoryBytes.
// mappedBytes returns the size of the buffers outside Go's heap.
func Run(ctx context.Context, memoryBytes int64, mappedBytes func() int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	percent := 0 // unknown: an earlier Run may have set it
	procs := processors{limit: runtime.GOMAXPROCS(0)}
	procs.current = procs.limit
	_, fixedGC := os.LookupEnv("GOGC")
	_, fixedLimit := os.LookupEnv("GOMEMLIMIT")
	var limit int64
	if _, fixed := os.LookupEnv("GOMAXPROCS"); fixed {
		procs.limit = 0
	} else {
		defer runtime.SetDefaultGOMAXPROCS()
	}

	ticks := time.NewTicker(interval)
	defer ticks.Stop()
	for at, used := time.Now(), cpuTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		metrics.Read(live)
		liveBytes := int64(live[0].Value.Uint64())
		if liveBytes > largeHeapBytes && memoryBytes >= largeMemoryBytes {
			reserveOnce.Do(reserveHugePages)
		}
		// Changing either setting stops the world, so small changes are not worth making.
		if next := memory.RuntimeLimit(memoryBytes, mappedBytes()); !fixedLimit && max(next-limit, limit-next) > memoryBytes/50 {
			debug.SetMemoryLimit(next)
			limit = next
		}
		if next := garbagePercent(memoryBytes, liveBytes); !fixedGC && (next < percent*9/10 || next > percent*11/10) {
			debug.SetGCPercent(next)
			percent = next
		}
		before, usedBefore := at, used
		at, used = time.Now(), cpuTime()
		if procs.limit <= processorsMin {
			continue
		}
		if changed := procs.adjust(float64(used-usedBefore) / float64(at.Sub(before))); changed {
			runtime.GOMAXPROCS(procs.current)
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

const (
	// garbageBytesMin is the garbage that a small heap is allowed, within the two percentages.
	garbageBytesMin   = 1280 << 20
	garbagePercentMin = 10
	garbagePercentMax = 400
)

// garbagePercent returns the setting of GOGC. It allows as much garbage as there is live heap, as Go
// would. A small heap is allowed more, so that it is collected less often. The garbage is limited to a
// quarter of the memory, unless that is under garbagePercentMin.
func garbagePercent(memoryBytes, liveBytes int64) int {
	garbage := min(max(liveBytes, garbageBytesMin), memoryBytes/4)
	return int(min(max(100*garbage/(liveBytes+1), garbagePercentMin), garbagePercentMax))
}

const (
	// processorsMin is the least that GOMAXPROCS is lowered to.
	processorsMin = 8
	// headroom is how many processors should be idle. With fewer, a write may have to wait for a processor
	// while watches replay history. See journal/45-the-storm.md.
	headroom = 4.5
	// busyIntervals is how many busy intervals in a row double GOMAXPROCS. Together they are longer than a
	// collection, which keeps every processor busy whatever the load.
	busyIntervals = 4
	// idleIntervals is how many intervals the mean load is taken over, before GOMAXPROCS is halved.
	idleIntervals = 20
)

// processors keeps GOMAXPROCS at a few times what the load needs, rather than at the number of cores. The
// collector marks on every idle processor, and the more of those there are, the longer requests wait while
// it does. See journal/03-the-slowest-writes.md.
type processors struct {
	limit, current int
	busy           int     // busy intervals in a row
	intervals      int     // intervals since the mean load was last checked
	cores          float64 // the sum of the cores used in those intervals
}

// adjust is given the number of cores that were used in the last interval. It reports whether p.current
// has changed.
func (p *processors) adjust(cores float64) bool {
	before := p.current
	p.busy++
	p.intervals++
	p.cores += cores
	if cores < min(0.7*float64(p.current), float64(p.current)-headroom) {
		p.busy = 0
	}
	switch {
	case p.busy >= busyIntervals:
		*p = processors{limit: p.limit, current: min(2*p.current, p.limit)}
	case p.intervals < idleIntervals:
	case p.cores/idleIntervals < 0.17*float64(p.current):
		*p = processors{limit: p.limit, current: max(p.current/2, processorsMin)}
	default:
		p.intervals, p.cores = 0, 0
	}
	return p.current != before
}
