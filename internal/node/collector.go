package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// garbageBytes is the room that garbage gets between collections, as far as
	// the percentages below allow.
	garbageBytes      = 1 << 30
	garbagePercentMin = 25
	garbagePercentMax = 400
)

// paceCollector keeps garbage to a fixed amount rather than, as Go would, to as
// much again as the live data. That data is mostly values, which hold no
// pointers, so collecting more often costs little. GOGC, if set, overrides it.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	current := 100
	every(ctx, 100*time.Millisecond, func() {
		metrics.Read(live)
		percent := int(min(max(100*garbageBytes/(live[0].Value.Uint64()+1), garbagePercentMin), garbagePercentMax))
		// Setting it stops the world, so small changes are not worth it.
		if percent < current*9/10 || percent > current*11/10 {
			debug.SetGCPercent(percent)
			current = percent
		}
	})
}
