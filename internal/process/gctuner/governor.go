// Package gctuner fits Go's runtime to a node: a heap that must stay within
// its memory, and a load that usually needs a core or two but sometimes all of them.
// GOGC, GOMEMLIMIT or GOMAXPROCS in the environment turns the matching part off.
// On Linux a large heap gets huge pages, unless GODEBUG has disablethp=1.
package gctuner

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	interval = 2 * wait.Beat
	// programBytes is the executable's own pages, which the runtime does not count.
	programBytes = 32 << 20
	// largeHeapBytes is where huge pages begin to be worth their cost.
	largeHeapBytes = 32 << 20
	// largeMemoryBytes is the least memory at which huge pages are used. They and prefaulting take
	// memory that the runtime does not count, and a smaller node cannot spare it.
	largeMemoryBytes = 4 << 30
)

// reserveOnce keeps the heap's address space from being reserved twice, if Run is called again.
var reserveOnce = sync.OnceValue(reserveHugePages)

// Run governs the whole process until ctx ends, and has the collector keep it
// within memoryBytes. mappedBytes tells the size of buffers outside the heap.
func Run(ctx context.Context, memoryBytes int64, mappedBytes func() int64) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(heap)
	allocation := allocationMeter{total: heap[1].Value.Uint64()}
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

	var growth sync.WaitGroup
	defer growth.Wait()
	large := false
	var quiet atomic.Bool
	var release releaser
	for at, used := time.Now(), cpuTime(); wait.Doze(ctx, interval) == nil; {
		metrics.Read(heap)
		liveBytes := int64(heap[0].Value.Uint64())
		allocation.add(heap[1].Value.Uint64())
		if !large && liveBytes > largeHeapBytes && memoryBytes >= largeMemoryBytes {
			large = true
			reserved := reserveOnce()
			growth.Go(func() { reserved.prefault(ctx, quiet.Load) })
		}
		quiet.Store(allocation.recentBytes < quietBytes)
		if !fixedGC && release.due(quiet.Load(), liveBytes, int64(heap[2].Value.Uint64()+heap[3].Value.Uint64())) {
			growth.Go(debug.FreeOSMemory)
		}
		// Each setting stops the world, so small changes are not worth making.
		if next := runtimeLimit(memoryBytes, mappedBytes()); !fixedLimit && max(next-limit, limit-next) > memoryBytes/50 {
			debug.SetMemoryLimit(next)
			limit = next
		}
		if next := garbagePercent(memoryBytes, liveBytes, allocation.recentBytes); !fixedGC && (next < percent*9/10 || next > percent*11/10) {
			debug.SetGCPercent(next)
			percent = next
		}
		before, usedBefore := at, used
		at, used = time.Now(), cpuTime()
		if procs.limit > processorsMin && procs.adjust(float64(used-usedBefore)/float64(at.Sub(before))) {
			runtime.GOMAXPROCS(procs.current)
		}
	}
}

// runtimeLimit returns how much memory Go's runtime may take. The limit is soft, so
// it leaves a tenth for what is allocated during a collection, and for the kernel.
func runtimeLimit(memoryBytes, mappedBytes int64) int64 {
	return max(memoryBytes-memoryBytes/10-programBytes-mappedBytes, memoryBytes/2)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

const (
	// busyGarbageBytes is the room that a small heap may have if it is filled in three times meteredIntervals.
	busyGarbageBytes  = 1280 << 20
	garbageBytesMin   = 64 << 20
	garbagePercentMin = 10
	garbagePercentMax = 400
)

// meteredIntervals is the time over which a node counts as busy or quiet.
const meteredIntervals = int64(10 * time.Second / interval)

// An allocationMeter knows about how much was allocated in the last meteredIntervals.
type allocationMeter struct {
	total       uint64
	recentBytes int64
}

// add takes the total that has been allocated, after each interval.
func (m *allocationMeter) add(total uint64) {
	m.recentBytes += int64(total-m.total) - m.recentBytes/meteredIntervals
	m.total = total
}

// garbagePercent gives garbage as much room as the live heap, as Go would. It gets more while the node is busy, since each
// collection delays the writes that it meets. It takes at most a quarter of the memory.
// See journal/692-memory-follows-the-data.md and journal/1571-half-as-many-collections.md.
func garbagePercent(memoryBytes, liveBytes, allocatedBytes int64) int {
	garbage := min(max(liveBytes, garbageBytesMin, min(3*allocatedBytes, max(busyGarbageBytes, 2*liveBytes))), memoryBytes/4)
	return int(min(max(100*garbage/(liveBytes+1), garbagePercentMin), garbagePercentMax))
}

const (
	processorsMin = 8
	// headroom is how many processors should be idle, so that a write never waits
	// behind replay for one: see journal/45-the-storm.md.
	headroom = 4.5
	// busyIntervals is longer than a collection, which fills every processor.
	busyIntervals = 5
	idleIntervals = 25
	// saturated is the share of the processors beyond which the cores that a load uses do not show how many it wants.
	saturated = 0.85
)

// processors keeps GOMAXPROCS a few above what the load needs. The collector marks on every processor
// that is idle, and the more there are, the longer requests wait while it does: see journal/03-the-slowest-writes.md.
// Go also spends more on waking them: see journal/1122-as-many-processors-as-the-load-needs.md.
type processors struct {
	limit, current int
	busy           int     // intervals in a row
	least          float64 // of their cores
	intervals      int     // since the last look at the mean
	cores          float64 // their sum
}

// needed returns the processors at which so many cores begin to count as busy.
func needed(cores float64) float64 { return max(cores/0.7, cores+headroom) }

// fitting leaves one more, so that a load which wavers changes nothing.
func fitting(cores float64) int { return max(int(math.Ceil(needed(cores)))+1, processorsMin) }

// adjust takes the cores used in the last interval, and reports whether now has changed.
func (p *processors) adjust(cores float64) bool {
	before := p.current
	if p.busy == 0 || cores < p.least {
		p.least = cores
	}
	p.busy, p.intervals, p.cores = p.busy+1, p.intervals+1, p.cores+cores
	if needed(cores) < float64(p.current) {
		p.busy = 0
	}
	set := func(n int) { *p = processors{limit: p.limit, current: min(n, p.limit)} }
	switch {
	case p.busy >= busyIntervals && p.least >= saturated*float64(p.current):
		set(2 * p.current)
	case p.busy >= busyIntervals:
		set(fitting(p.least))
	case p.intervals < idleIntervals:
	case fitting(p.cores/idleIntervals) <= max(p.current*3/4, processorsMin):
		set(max(p.current/2, fitting(p.cores/idleIntervals)))
	default:
		p.intervals, p.cores = 0, 0
	}
	return p.current != before
}
