// Package governor fits Go's collector to a node's memory. GOGC or GOMEMLIMIT in
// the environment turns the matching part off.
package governor

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	interval = 100 * time.Millisecond
	// programBytes is the executable's own pages, which the runtime does not count.
	programBytes = 32 << 20
)

// Run governs the whole process until ctx ends, and has the collector keep it
// within memoryBytes.
func Run(ctx context.Context, memoryBytes int64) {
	if _, fixed := os.LookupEnv("GOMEMLIMIT"); !fixed {
		debug.SetMemoryLimit(runtimeLimit(memoryBytes))
	}
	if _, fixed := os.LookupEnv("GOGC"); fixed {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	percent := 0 // unknown: an earlier Run may have set it
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(live)
		liveBytes := int64(live[0].Value.Uint64())
		// Each setting stops the world, so small changes are not worth making.
		if next := garbagePercent(memoryBytes, liveBytes); next < percent*9/10 || next > percent*11/10 {
			debug.SetGCPercent(next)
			percent = next
		}
	}
}

// runtimeLimit returns how much memory Go's runtime may take. The limit is soft, so
// it leaves a tenth for what is allocated during a collection, and for the kernel.
func runtimeLimit(memoryBytes int64) int64 {
	return memoryBytes - memoryBytes/10 - programBytes
}

const (
	garbageBytesMin   = 1280 << 20
	garbagePercentMin = 10
	garbagePercentMax = 400
)

// garbagePercent gives garbage as much room as the live heap, as Go would, but more to
// a small heap, which is then collected less often. It takes at most a quarter of the memory.
func garbagePercent(memoryBytes, liveBytes int64) int {
	garbage := min(max(liveBytes, garbageBytesMin), memoryBytes/4)
	return int(min(max(100*garbage/(liveBytes+1), garbagePercentMin), garbagePercentMax))
}
