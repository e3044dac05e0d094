package record

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Writes returns the confirmed writes that were sent from one time up to another.
func (r *Record) Writes(from, until Time) []*Op {
	var writes []*Op
	for _, op := range r.Ops {
		if op.Wrote() && from <= op.Call && op.Call < until {
			writes = append(writes, op)
		}
	}
	return writes
}

// Forever is later than everything in a record.
const Forever = Time(1<<63 - 1)

// Summary says how much a run did and how it fared. It judges nothing.
func (r *Record) Summary() string {
	var confirmations []Time
	for _, op := range r.Writes(0, Forever) {
		confirmations = append(confirmations, op.Return)
	}
	slices.Sort(confirmations)
	var gap, gapFrom Time
	// The last write only marks the end, after a wait for key leases to expire.
	for i := 1; i < len(confirmations)-1; i++ {
		if d := confirmations[i] - confirmations[i-1]; d > gap {
			gap, gapFrom = d, confirmations[i-1]
		}
	}
	events := 0
	for _, w := range r.Watches {
		for _, d := range w.Deliveries {
			events += len(d.Events)
		}
	}
	var s strings.Builder
	fmt.Fprintf(&s, "began at %s: %d operations, %d confirmed writes, %d watches, %d events; longest gap between writes %v, from %v",
		r.Began.Format("15:04:05.000"), len(r.Ops), len(confirmations), len(r.Watches), events,
		gap.Round(time.Millisecond), gapFrom.Round(time.Millisecond))
	failures := map[string]int{}
	for _, op := range r.Ops {
		if op.Outcome != Confirmed {
			failures[fmt.Sprintf("%s: %.110s", op.Outcome, op.Error)]++
		}
	}
	for _, failure := range slices.Sorted(maps.Keys(failures)) {
		fmt.Fprintf(&s, "\n%7d %s", failures[failure], failure)
	}
	return s.String()
}
