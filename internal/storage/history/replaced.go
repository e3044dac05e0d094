package history

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// A marking keeps the live values, and those that recent records have replaced. A view also needs those that were replaced
// after its revision, and earlier than that. They are noted as their records go, so no sweep walks a view, or waits for one.

// idleShare bounds the values that are kept for views which nobody is reading, as a part of the live data.
const idleShare, idleBytesMin = 4, 256 << 20

// replacedValues are the large values that some view may have, and the present state has not. History's lock guards them.
type replacedValues struct {
	runs       [][]replacedValue // one list would be copied as it grew, while the writes waited
	newestBase int64             // of any view so far
}

type replacedValue struct {
	id entry.ValueID
	at int64 // the revision that replaced it
}

func (r *replacedValues) add(records []entry.Record) {
	var run []replacedValue
	for _, record := range records {
		for _, kv := range record.Previous {
			if kv != nil && kv.ModRevision <= r.newestBase && kv.Value.Large() {
				run = append(run, replacedValue{kv.ValueID(), record.Revision})
			}
		}
	}
	if len(run) > 0 {
		r.runs = append(r.runs, run)
	}
}

// isIn reports whether v is live at any of some revisions, which are in order.
func (v replacedValue) isIn(revisions []int64) bool {
	i, _ := slices.BinarySearch(revisions, v.id.Revision)
	return i < len(revisions) && revisions[i] < v.at
}

// keepReplaced protects the views' values from a sweep, and forgets the values that no view has.
// A cache that is short of room keeps only those of the views that are being read.
func (h *History) keepReplaced(marking *values.Marking, short bool) {
	var read, idle []int64
	h.mu.Lock()
	for _, t := range h.tenures() {
		if t.paged && time.Since(t.used) <= keptViewIdle || time.Since(t.used) <= 2*tellInterval {
			read = append(read, t.base.Revision())
		} else {
			idle = append(idle, t.base.Revision())
		}
	}
	runs := h.replaced.runs
	h.replaced.runs = nil
	h.mu.Unlock()
	slices.Sort(read)
	slices.Sort(idle)

	room := max(h.Current().Bytes()/idleShare, idleBytesMin)
	if short {
		room = 0
	}
	var kept []replacedValue
	for i, v := range slices.Concat(runs...) {
		if i%keysBetweenYields == 0 {
			yield.Yield()
		}
		switch {
		case v.isIn(read):
		case room >= int64(v.id.Size) && v.isIn(idle):
			room -= int64(v.id.Size)
		default:
			continue
		}
		marking.Keep(v.id)
		kept = append(kept, v)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.replaced.runs = append(h.replaced.runs, kept)
}
