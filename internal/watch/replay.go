package watch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// spread is how many times further behind than a watcher a pass may be, and
	// still take it. Passes for ever nearer watchers then add a fifteenth in all
	// to what the furthest one reads.
	spread = 16
	// rivalsMax is how many passes of one pace may read about the same stretch of
	// history, and selectiveRivalsMax how many if they read only a few blocks.
	rivalsMax          = 2
	selectiveRivalsMax = 8
	// offshootsMax is how many more passes there may be, for watchers that have left a slower one: see pass.branch.
	offshootsMax = 4
	// A pass turns back for latecomers until it has read 1/youth of what is left.
	youth = 8
	// patience is the unit of every wait in replay.
	patience = 500 * time.Millisecond
)

// A replayer puts watchers that are behind into passes over history.
//
// A watcher that read the bucket for itself would read all of it, so watchers
// share passes, and each boards where its cursor is. But one pass for everybody
// would make a watcher that is a second behind wait for one that is an hour
// behind, and a fast client for a slow one. So a watcher shares only with those
// that are at most spread times as far behind, and that keep the same pace.
type replayer struct {
	hub     *Hub
	wake    chan struct{}
	turns   turns
	running sync.WaitGroup // its couriers and passes

	arrivedMu sync.Mutex // guards arrived; the hub takes it
	arrived   []*watcher

	mu          sync.Mutex // guards the fields below, and each pass's timetable
	passes      []*pass
	mayHaveRoom bool // a pass has ended, or left room for a rival
}

// A passState is what a pass and the replayer know of each other.
type passState struct {
	// position is the revision that the pass will go on from: its next, or an
	// earlier one that it has to turn back for.
	position int64
	// covered counts the revisions that it has gone through, repeats included.
	covered int64
	// selective says that it reads only what its members need, so takes no more.
	selective bool
	// fromMemory says that it has nothing to read from the bucket.
	fromMemory bool
	joining    []*watcher
}

func newReplayer(hub *Hub) *replayer {
	return &replayer{hub: hub, wake: make(chan struct{}, 1), turns: turns{streams: make(chan *Stream, turnsMax)}}
}

// submit takes over watchers that are behind. It never waits.
func (r *replayer) submit(watchers ...*watcher) {
	r.arrivedMu.Lock()
	r.arrived = append(r.arrived, watchers...)
	r.arrivedMu.Unlock()
	wait.Wake(r.wake)
}

func (r *replayer) run(ctx context.Context) {
	var waiting []*watcher // for a vacancy
	defer r.running.Wait()
	for range turnsCouriers {
		r.running.Go(func() { r.turns.serve(ctx) })
	}
	for {
		// Passes drift apart as they go, which can also make room.
		var retry <-chan time.Time
		if len(waiting) > 0 {
			retry = time.After(patience)
		}
		var again bool
		select {
		case <-r.wake:
		case <-retry:
			again = true
		case <-ctx.Done():
			return
		}
		r.arrivedMu.Lock()
		arrived := r.arrived
		r.arrived = nil
		r.arrivedMu.Unlock()

		r.mu.Lock()
		if again || r.mayHaveRoom {
			arrived, waiting, r.mayHaveRoom = append(waiting, arrived...), nil, false
		}
		slices.SortFunc(arrived, func(a, b *watcher) int { return cmp.Compare(a.next, b.next) })
		for _, w := range arrived {
			if w.ended.Load() {
				continue
			}
			p, isNew := r.passFor(w)
			if p == nil && w.pace == trailing { // those passes may never end
				w.pace = slow
				p, isNew = r.passFor(w)
			}
			if p == nil {
				waiting = append(waiting, w)
				continue
			}
			p.position, p.joining = min(p.position, w.next), append(p.joining, w)
			if isNew {
				r.passes = append(r.passes, p)
				r.running.Go(func() { p.run(ctx) })
			}
		}
		r.mu.Unlock()
	}
}

// passFor returns the pass that w should board, or nil if it must wait.
func (r *replayer) passFor(w *watcher) (best *pass, isNew bool) {
	_, inMemory := r.hub.history.Recent(w.next)
	spilled := r.hub.history.IsSpilled(w.next)
	var young *pass
	rivals, selectiveRivals := 0, 0
	for _, p := range r.passes {
		switch {
		case p.offshoot || p.pace != w.pace || p.fromMemory != inMemory:
		case !r.near(p.position, w.next, inMemory) || !r.near(w.next, p.position, inMemory):
		case !inMemory && r.hub.history.IsSpilled(p.position) != spilled: // one of them may wait for hours for the bucket
		case p.selective:
			selectiveRivals++
		case p.position <= w.next:
			if best == nil || p.position > best.position {
				best = p
			}
		case p.covered <= r.behind(p.position)/youth:
			if young == nil || p.position < young.position { // it has least far to turn back
				young = p
			}
		default:
			rivals++
		}
	}
	if best = cmp.Or(best, young); best != nil || rivals >= rivalsMax || selectiveRivals >= selectiveRivalsMax {
		return best, false
	}
	return newPass(r, w, inMemory), true
}

func (r *replayer) behind(revision int64) int64 {
	return max(1, r.hub.history.Current().Revision()+1-revision)
}

// near reports whether a cursor may be made to wait for a pass at position.
func (r *replayer) near(position, cursor int64, inMemory bool) bool {
	behind := r.behind(position)
	return behind <= spread*r.behind(cursor) || inMemory && behind <= bulkRevisions
}
