package history

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// beforeJump is what was in memory when the revision jumped. A leader jumps without waiting for the bucket, so
// this may have values that are nowhere else at hand, and the states from which the last writes are answered.
type beforeJump struct {
	to     int64 // the revision jumped to, or 0 once the bucket has passed it
	recent recent
	newest newestStates
}

func (h *History) publishJump(state *store.State) {
	h.mu.Lock()
	h.beforeJump = beforeJump{state.Revision(), h.recent, h.newest}
	h.beforeJump.recent.pages = slices.Clone(h.recent.pages) // which a new head may trim before Reset
	h.mu.Unlock()
	h.Reset(state)
}

func (h *History) findBeforeJump(id entry.ValueID) ([]byte, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if records, _ := h.beforeJump.recent.since(id.Revision); len(records) > 0 {
		return records[0].Value(id)
	}
	return nil, false
}

func (b *beforeJump) stateAt(revision int64) *store.State {
	if b.to == 0 {
		return nil
	}
	return b.newest.at(revision)
}
