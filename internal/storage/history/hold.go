package history

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A Hold is the keys at one revision, for a reader that goes at its client's pace.
//
// A view keeps alive every version that is replaced while it exists, up to a copy of
// the keys and their small values. A Hold lets go of its view once there is no room for that, or it is costly and idle, and then reads
// on as any read of an old revision does.
type Hold struct {
	history  *History
	revision int64

	// History's lock guards these.
	view store.View // nil once it has been let go
	tenure
}

// Hold takes over a view, which is a recent state or has come from At. The caller
// must keep no reference to it, and must call Release.
func (h *History) Hold(view store.View) *Hold {
	hold := &Hold{history: h, revision: view.Revision()}
	hold.keep(view)
	return hold
}

func (hold *Hold) keep(view store.View) {
	h := hold.history
	h.mu.Lock()
	defer h.mu.Unlock()
	hold.view = view
	if v, ok := view.(pastView); ok {
		hold.tenure = h.newTenure(v.base, v.published)
	} else {
		hold.tenure = h.newTenure(view.(*store.State), h.published)
		hold.view = hold.base
	}
	h.holds[hold] = struct{}{}
}

// View returns the keys, for use until the caller next waits for its client. It fails as At does.
func (hold *Hold) View(ctx context.Context) (store.View, error) {
	h := hold.history
	h.mu.Lock()
	view := hold.view
	if hold.use(); view != nil && time.Since(hold.began) >= streamToldAfter {
		h.tellOfList(&hold.tenure, hold.revision)
	}
	h.mu.Unlock()
	if view != nil {
		return view, nil
	}
	view, err := h.At(ctx, hold.revision)
	if err == nil {
		hold.keep(view)
	}
	return view, err
}

// Release ends the hold.
func (hold *Hold) Release() {
	hold.history.mu.Lock()
	defer hold.history.mu.Unlock()
	hold.history.tellOfEnd(&hold.tenure, hold.revision)
	hold.letGo()
}

// letGo needs History's lock.
func (hold *Hold) letGo() {
	hold.view, hold.base = nil, nil
	delete(hold.history.holds, hold)
}
