package history

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A read of one key can make a view of the past build as much as the keys take: a difference, or a state with a large
// deletion undone. So large ones are built one at a time, and together they have Options.RecentBytes, beside the last
// that was built. Idle ones go to make room, and are built again if they are wanted.

const (
	// Up to builtBytesSmall takes about a millisecond, and is left to the limits on views and on readers.
	builtBytesSmall = 256 << 10
	// changedKeyBytes is a changedKey, beside its key.
	changedKeyBytes = 48
)

// undo returns the past that is records before after, unless another reader has made it meanwhile.
func (h *History) undo(ctx context.Context, after *store.State, records []entry.Record, published int64) (*past, error) {
	revision := records[0].Revision - 1
	if store.UndoBytes(records) > builtBytesSmall {
		if err := h.undoing.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer h.undoing.Release(1)
		h.mu.Lock()
		p := h.kept.use(revision)
		if h.mu.Unlock(); p != nil {
			return p, nil
		}
	}
	p := h.keep(revision, after.Undo(records), published)
	if p.base.UndoneBytes() > builtBytesSmall {
		h.shedBuilt(built{state: p.base})
	}
	return p, nil
}

// A built is a large difference of a past, or a large undone state.
type built struct {
	past  *past
	state *store.State
	bytes int64
	used  time.Time
}

// built returns what the kept views and the holds have, each once, and the last that was used first. The caller holds mu.
func (h *History) built() (all []built) {
	note := func(t *tenure, p *past) {
		if bytes := t.base.UndoneBytes(); bytes > builtBytesSmall {
			all = append(all, built{state: t.base, bytes: bytes, used: t.used})
		}
		if p == nil {
			return
		}
		if d := p.changed.Load(); d != nil && d.bytes > builtBytesSmall {
			all = append(all, built{past: p, bytes: d.bytes, used: t.used})
		}
	}
	for _, p := range h.kept {
		note(&p.tenure, p)
	}
	for hold := range h.holds {
		v, _ := hold.view.(pastView)
		note(&hold.tenure, v.past)
	}
	slices.SortFunc(all, func(a, b built) int { return b.used.Compare(a.used) })
	seen := map[built]bool{}
	return slices.DeleteFunc(all, func(b built) (again bool) {
		b.used = time.Time{}
		again, seen[b] = seen[b], true
		return again
	})
}

// shedBuilt lets go of what is beyond the budget, but spares the past or the state of last.
func (h *History) shedBuilt(last built) {
	h.mu.Lock()
	defer h.mu.Unlock()
	room := h.options.RecentBytes
	for _, b := range h.built() {
		switch {
		case b.past == last.past && b.state == last.state:
		case b.bytes <= room:
			room -= b.bytes
		case b.past != nil:
			b.past.changed.Store(nil)
		default:
			h.kept = slices.DeleteFunc(h.kept, func(p *past) bool { return p.base == b.state })
			for hold := range h.holds {
				if hold.base == b.state {
					hold.letGo()
				}
			}
		}
	}
}
