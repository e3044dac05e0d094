package watch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// lagRatioMax is how many times further behind than a watcher a pass may be, and still take it.
	// The passes for ever nearer watchers then read 1/16 + 1/256 + ... of what the furthest one
	// reads, which adds a fifteenth in all.
	lagRatioMax = 16
	// overlappingMax is how many passes of one rate class may read about the same stretch of
	// history, which bounds how often the bucket is read. Selective passes read only a few blocks,
	// so more of them may overlap.
	overlappingMax          = 2
	selectiveOverlappingMax = 8
	// A pass rewinds for a watcher that is behind it only until it has covered 1/rewindRatio of the
	// revisions that it has left. After that, a rewind would delay its members too much.
	rewindRatio = 8
	// replayWait is the pause before replay tries something again, and the unit of its other waits.
	replayWait = 500 * time.Millisecond
)

// A replayer assigns the watchers that are behind to passes over history.
//
// If each watcher read the bucket for itself, the same chunks would be read once for each. So
// watchers share passes, and each starts to get events when its pass reaches its cursor. But a
// single pass for all would make a watcher that is a second behind wait for one that is an hour
// behind, and a fast client wait for a slow one. So a watcher shares a pass only with watchers that
// are at most lagRatioMax times as far behind, and in the same rate class.
type replayer struct {
	hub  *Hub
	wake chan struct{}
	// longPasses counts the running passes that have read the bucket.
	longPasses atomic.Int32

	arrivedMu sync.Mutex // guards arrived; it is separate from mu because the hub takes it
	arrived   []*watcher

	mu          sync.Mutex // guards the fields below, and each pass's state
	passes      []*pass
	mayHaveRoom bool // a pass has ended or become selective, so a waiting watcher may now fit
}

// A passState is the part of a pass that the replayer reads and writes too.
type passState struct {
	// position is the revision that the pass will continue from: its next one, or an earlier one to
	// which it must rewind.
	position int64
	// covered counts the revisions that the pass has gone through, including repeats.
	covered int64
	// selective says that the pass reads only the blocks that its members need, so it can take no
	// new members.
	selective bool
	// fromMemory says that the pass's next revision is in memory, so it does not need the bucket.
	fromMemory bool
	// joining has the watchers that the replayer has assigned to the pass, until the pass accepts
	// them.
	joining []*watcher
}

func newReplayer(hub *Hub) *replayer {
	return &replayer{hub: hub, wake: make(chan struct{}, 1)}
}

// isPaced reports whether replayed events should be sent at an even rate: see sendQueue.serveReplay.
func (r *replayer) isPaced() bool { return r.longPasses.Load() > 0 }

// submit makes the replayer the owner of watchers that are behind. It never waits for a pass.
func (r *replayer) submit(watchers ...*watcher) {
	r.arrivedMu.Lock()
	r.arrived = append(r.arrived, watchers...)
	r.arrivedMu.Unlock()
	wait.Wake(r.wake)
}

// run assigns submitted watchers to passes, furthest behind first, until ctx ends.
func (r *replayer) run(ctx context.Context) {
	var (
		running sync.WaitGroup
		waiting []*watcher // watchers for which passFor has found no pass yet
	)
	defer running.Wait()
	for {
		// Passes move away from a waiting watcher as they advance, which can make room for a new
		// one without any signal. So the waiting watchers are also retried on a timer.
		var retry <-chan time.Time
		if len(waiting) > 0 {
			retry = time.After(replayWait)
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
			arrived, waiting = append(waiting, arrived...), nil
			r.mayHaveRoom = false
		}
		slices.SortFunc(arrived, func(a, b *watcher) int { return cmp.Compare(a.next, b.next) })
		for _, w := range arrived {
			if w.ended.Load() {
				continue
			}
			p, isNew := r.passFor(w)
			if p == nil {
				waiting = append(waiting, w)
				continue
			}
			p.state.position = min(p.state.position, w.next)
			p.state.joining = append(p.state.joining, w)
			if isNew {
				r.passes = append(r.passes, p)
				running.Go(func() { p.run(ctx) })
			}
		}
		r.mu.Unlock()
	}
}

// passFor chooses a pass for w. It prefers the nearest pass that has yet to reach w's cursor, then
// one that may still rewind, and then a new one. It returns nil if too many passes already read
// that stretch of history, so that w must wait. The caller must hold r.mu.
func (r *replayer) passFor(w *watcher) (best *pass, isNew bool) {
	_, inMemory := r.hub.history.Recent(w.next)
	var rewindable *pass
	overlapping, selectiveOverlapping := 0, 0
	for _, p := range r.passes {
		switch {
		case p.rateClass != w.rateClass || p.state.fromMemory != inMemory:
			// The pass is of another kind.
		case !inMemory && !(r.near(p.state.position, w.next) && r.near(w.next, p.state.position)):
			// The pass is much further behind than w, or much less.
		case p.state.selective:
			selectiveOverlapping++
		case p.state.position <= w.next:
			if best == nil || p.state.position > best.state.position {
				best = p
			}
		case p.state.covered <= r.behind(p.state.position)/rewindRatio:
			if rewindable == nil || p.state.position < rewindable.state.position { // it has the shortest way to rewind
				rewindable = p
			}
		default:
			overlapping++
		}
	}
	best = cmp.Or(best, rewindable)
	if best != nil || overlapping >= overlappingMax || selectiveOverlapping >= selectiveOverlappingMax {
		return best, false
	}
	return newPass(r, w, inMemory), true
}

// behind returns how many revisions a cursor at revision has yet to go through, and at least 1.
func (r *replayer) behind(revision int64) int64 {
	return max(1, r.hub.history.Current().Revision()+1-revision)
}

// near reports whether a pass at position is close enough that a watcher at cursor may be made to
// wait for it.
func (r *replayer) near(position, cursor int64) bool {
	return r.behind(position) <= lagRatioMax*r.behind(cursor)
}
