package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A paged list reads one revision for as long as minutes. So the view of that revision, which may
// have taken work to make, is kept for the next page. A kept view's state keeps alive the versions
// that are replaced meanwhile, and their large values are pinned, so that the list does not need
// the bucket. If a view is dropped, the next page makes it again like any view of the past, which
// only takes longer.

const (
	// keptViewIdle is how long an unused view is kept. It is longer than any client takes over one
	// page.
	keptViewIdle = 30 * time.Second
	// keptViewsMax is more lists than a node's cores can serve at once.
	keptViewsMax = 256
	// keptDifferencesMax bounds the kept views that are not materialized. Each of those has a list
	// of the keys that changed since its revision, and that memory is not counted anywhere.
	keptDifferencesMax = 16
)

// keptViews is sorted by the revision of each view's base, newest first. History.mu guards it.
type keptViews []*pastState

// use returns the view of revision, or nil, and notes that it has been used.
func (k keptViews) use(revision int64) *pastState {
	for _, p := range k {
		if p.revision == revision {
			p.used = time.Now()
			return p
		}
	}
	return nil
}

// add inserts p. If there are too many views of its kind, materialized or not, it first drops the
// least recently used of them.
func (k *keptViews) add(p *pastState) {
	sameKind := slices.DeleteFunc(slices.Clone(*k), func(q *pastState) bool { return q.isMaterialized() != p.isMaterialized() })
	if len(sameKind) == keptViewsMax || !p.isMaterialized() && len(sameKind) == keptDifferencesMax {
		idlest := slices.MinFunc(sameKind, func(a, b *pastState) int { return a.used.Compare(b.used) })
		*k = slices.DeleteFunc(*k, func(q *pastState) bool { return q == idlest })
	}
	p.used = time.Now()
	i, _ := slices.BinarySearchFunc(*k, p, func(a, b *pastState) int { return cmp.Compare(b.base.Revision(), a.base.Revision()) })
	*k = slices.Insert(*k, i, p)
}

// Keep makes At return state, which must be recent, for its revision. That lasts for as long as At
// is asked for it often, and it does not keep too much memory alive.
func (h *History) Keep(state *store.State) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.kept.use(state.Revision()) == nil {
		h.kept.add(&pastState{revision: state.Revision(), base: state.KeysAfter(0)})
	}
}

// walkKept calls visit for each version that a kept view has and the current state does not, newest
// view first, and returns their memory. If a view brings the total over bytesMax, it stops, and
// returns that view and the older ones as over.
func (h *History) walkKept(bytesMax int64, visit func(*entry.KeyValue)) (bytes int64, over keptViews) {
	h.mu.Lock()
	kept, newer := slices.Clone(h.kept), h.Current()
	h.mu.Unlock()
	for i, p := range kept {
		own := p.base.NotIn(newer, visit)
		if bytes+own > bytesMax {
			return bytes, kept[i:]
		}
		bytes += own
		newer = p.base
	}
	return bytes, nil
}

// expireViews drops the views that are idle. It also drops the oldest views, as needed to hold the
// memory that they keep alive below twice Options.RecentBytes. Measuring that memory is costly, so
// it is done only when keptBytesBound says that the limit may have been passed.
func (h *History) expireViews(now time.Time) {
	h.mu.Lock()
	h.kept = slices.DeleteFunc(h.kept, func(p *pastState) bool { return now.Sub(p.used) > keptViewIdle })
	due := h.keptBytesBound > 2*h.options.RecentBytes
	if due {
		h.keptBytesBound = 0
	}
	h.mu.Unlock()
	if !due {
		return
	}
	// Trimming to three quarters of the limit keeps the next measurement from being due at once.
	bytes, over := h.walkKept(h.options.RecentBytes*3/2, yielding(func(*entry.KeyValue) {}))
	h.mu.Lock()
	defer h.mu.Unlock()
	h.keptBytes = bytes
	h.keptBytesBound += bytes
	h.kept = slices.DeleteFunc(h.kept, func(p *pastState) bool { return slices.Contains(over, p) })
}
