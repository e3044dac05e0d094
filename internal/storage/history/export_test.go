package history

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// BaseOf returns the state that a view of an old revision keeps alive.
func BaseOf(v store.View) *store.State { return v.(pastView).base }

// LocalValues is WithLocalValues in memory of the caller's own.
func (h *History) LocalValues(ctx context.Context, kvs []*entry.KeyValue) (values [][]byte) {
	h.WithLocalValues(ctx, kvs, func(lent [][]byte) {
		for _, value := range lent {
			values = append(values, slices.Clone(value))
		}
	})
	return values
}

// HasView reports whether a list's view is kept, without using it.
func (h *History) HasView(revision int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.listed.find(revision) != nil
}

// HasEveryValue reports whether one call of ReadLiveValues reads all.
func (h *History) HasEveryValue(ctx context.Context) bool {
	rest, ok := h.ReadLiveValues(ctx, nil)
	return ok && rest == nil
}

// Mark makes a marking, and returns how many values it found missing.
func (h *History) Mark() int {
	missing, _ := h.mark(h.options.Values.Mark())
	return len(missing)
}
