package watch

import (
	"context"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// overtaken holds watchers that a compaction has passed, here or between nodes, until history has told whether they
// missed anything. Only that ends a running watch as compacted. A failover brings thousands,
// so all that have gathered are looked up at once.
type overtaken struct {
	wake chan struct{}

	mu       sync.Mutex // guards watchers
	watchers []*watcher
}

// admit passes on a watcher that may be behind a compaction.
func (h *Hub) admit(w *watcher) {
	if w.next >= h.history.Oldest() {
		h.post(task{place: w})
		return
	}
	o := &h.overtakenInBucket
	if _, inMemory := h.history.Recent(w.next); inMemory {
		o = &h.overtakenInMemory // so that it does not wait behind those who need the bucket
	}
	o.mu.Lock()
	o.watchers = append(o.watchers, w)
	o.mu.Unlock()
	wait.Wake(o.wake)
}

func (o *overtaken) run(ctx context.Context, h *Hub) {
	for {
		select {
		case <-o.wake:
		case <-ctx.Done():
			return
		}
		o.mu.Lock()
		watchers := slices.DeleteFunc(o.watchers, func(w *watcher) bool { return w.ended.Load() })
		o.watchers = nil
		o.mu.Unlock()

		cursors := make([]history.Cursor, len(watchers))
		for i, w := range watchers {
			cursors[i] = history.Cursor{Range: w.Range, NoPut: w.NoPut, NoDelete: w.NoDelete, Next: w.next}
		}
		oldest, err := h.history.SkipCompacted(ctx, cursors)
		h.history.FreshenIndex()
		for i, w := range watchers {
			if w.next = cursors[i].Next; err == nil && w.next < oldest {
				w.stream.cancelWith(w, Response{CompactRevision: oldest})
			} else {
				w.next, _ = h.history.TryNextChange(w.Range, w.next, skipKeysFree) // which spares it a replay
				h.admit(w)                                                         // there may have been another compaction
			}
		}
		if err != nil && ctx.Err() == nil {
			h.options.Logger.Warn("watches that have met a compaction are waiting for the bucket", "watches", len(watchers), "error", err)
			_ = wait.Sleep(ctx, patience)
		}
	}
}
