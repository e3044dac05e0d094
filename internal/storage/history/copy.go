package history

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

const (
	// copyInterval is the pause between copies while there are writes. It keeps each small.
	copyInterval = 10 * time.Millisecond
	// copiedAtOnce records are enough to fill the cache's writes.
	copiedAtOnce = 2048
)

// copyValues puts the values of each published record into the cache, until ctx ends.
func (h *History) copyValues(ctx context.Context) {
	var next int64
	h.repeat(ctx, func() time.Duration {
		pause := upkeepInterval
		for more := true; more && ctx.Err() == nil; {
			var (
				large []values.Change
				taken int
				whole = true // every value since the last pass is among them
			)
			for more && taken < copiedAtOnce {
				_, from := h.bounds()
				records := h.inMemoryAfter(next)
				if more = len(records) > 0; more {
					from = records[0].Revision
				}
				if from > next { // the node has skipped ahead, or this loop has fallen far behind
					next, whole = from, false
					h.refillDue.Store(true)
				}
				if more {
					large, whole = h.appendValuesToCopy(large, records, whole)
					next, taken = next+int64(len(records)), taken+len(records)
				}
			}
			if len(large) > 0 {
				pause = copyInterval
			}
			if !h.options.Values.PutAll(large) {
				h.audit.refused.Store(true)
				whole = false
			}
			if !whole {
				h.allCopiedFrom.Store(next)
			}
			if taken > 0 {
				h.takenIn(&h.lingering.copied, next-1)
			}
		}
		return pause
	})
}

// appendValuesToCopy appends the records' large values that are in this node's share or, on a light node,
// those that its watchers will want. It returns whole too, or false if it leaves any out.
func (h *History) appendValuesToCopy(large []values.Change, records []entry.Record, whole bool) ([]values.Change, bool) {
	if h.light.Load() {
		return append(large, h.watched.take()...), false
	}
	share := h.sharing.share.Load()
	for n, record := range records {
		entry.WarmKeysAt(records, n)
		for i := range record.Changes {
			switch kv := &record.Changes[i]; {
			case !kv.Value.Large():
			case kv.NeedsLoading(): // it came while this node was light
				h.refillDue.Store(true)
				whole = false
			case share.has(kv):
				large = append(large, values.Change{New: kv, Replaced: record.Previous[i]})
			default:
				h.audit.refused.Store(true)
				whole = false
			}
		}
	}
	return large, whole
}

// Copied returns the first and the last of the newest revisions whose large values have all been put into the cache.
func (h *History) Copied() (first, last int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.allCopiedFrom.Load(), h.lingering.copied
}
