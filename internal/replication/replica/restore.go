package replica

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A node follows its leader while it restores, and applies those entries afterwards. What memory has no room
// for meanwhile goes to the local disk, so a restore may take any time. If the disk fails too, the
// entries are dropped, and the node restores again.

const (
	// A run is shelved once it has a part in shelveShare of the room. Encoding it takes
	// about as much again, and the next run grows meanwhile.
	shelveShare = 4
	// stepRunBytesMax is the most of a run that is applied inside a step. It takes some tens of milliseconds.
	stepRunBytesMax = 8 << 20
)

// Shelved is bytes on the local disk. One call of either method frees them.
type Shelved interface {
	// Take returns them, or nil if the disk has lost or changed them. Only the work of Compute may call it.
	Take() []byte
	Drop()
}

// deferredRuns are the entries that have left the log during a restore.
type deferredRuns struct {
	older    []*fullRun
	run      *store.Run // follows those, or is nil if there are no entries
	shelving bool       // a Compute is at work on some fullRun
	waiting  func()     // for that, or nil
}

// A fullRun takes no more entries. It is in memory or else on the disk.
type fullRun struct {
	after   entry.Position
	bytes   int64 // of memory
	run     *store.Run
	shelved Shelved
}

// Defer keeps an entry without its large values. A node has memory for two states at the
// quota. One is being loaded, and the runs get what the one that it has leaves of the other.
func (a *app) Defer(after entry.Position, e *entry.Entry) {
	d, room := &a.runs, a.Quota.MemoryBytes
	if a.committed != nil {
		if e.Index <= a.committed.Position().Index {
			return
		}
		room -= a.committed.MemoryBytes()
	}
	room = max(room, 0) + a.RecentBytes
	var unshelved int64
	if n := len(d.older); n > 0 {
		unshelved = d.older[n-1].bytes
	}
	switch {
	case d.run == nil, d.run.Last() != after:
		d.restart(after)
	case !d.shelving && unshelved == 0 && d.run.Bytes() > room/shelveShare:
		a.shelveRun()
	case d.shelving && d.run.Bytes() < a.BacklogBytes: // one flush can bring so much at once, and frees it in the log
	case unshelved+d.run.Bytes() > room && a.Quota.MemoryBytes != 0:
		d.restart(after)
	}
	d.run.Add(e)
}

// shelveRun begins a new run. If the disk does not take the old one, that stays in memory and no more are tried.
func (a *app) shelveRun() {
	d, run := &a.runs, a.runs.run
	full := &fullRun{after: run.After(), bytes: run.Bytes(), run: run}
	d.older, d.run, d.shelving = append(d.older, full), store.NewRun(run.Last()), true
	var shelved Shelved
	a.env.Compute(func() { shelved = a.env.Shelve(run.Encode()) }, func() {
		if shelved != nil && full.run == nil {
			shelved.Drop() // as the run has been meanwhile
		} else if shelved != nil {
			*full = fullRun{after: full.after, shelved: shelved}
		}
		waiting := d.waiting
		if d.shelving, d.waiting = false, nil; waiting != nil {
			waiting()
		}
	})
}

func (d *deferredRuns) restart(after entry.Position) {
	for _, r := range d.older {
		if r.shelved != nil {
			r.shelved.Drop()
		}
		*r = fullRun{}
	}
	d.older, d.run = nil, store.NewRun(after)
}

func (a *app) Load(done func(head.Version, func() entry.Position, error)) {
	a.env.Restore(a.committed, func(state *store.State, v head.Version, err error) {
		if err != nil {
			done(v, nil, err)
			return
		}
		a.catchUp(state, 0, func(state *store.State) { done(v, func() entry.Position { return a.adopt(state) }, nil) })
	})
}

func (a *app) LoadSpilled(done func(func() entry.Position, error)) {
	a.env.ReplaySpill(a.committed, func(state *store.State, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		a.catchUp(state, 0, func(state *store.State) { done(func() entry.Position { return a.adopt(state) }, nil) })
	})
}

// catchUp applies the deferred entries to state beside the steps, until no more than so many bytes of them are left.
func (a *app) catchUp(state *store.State, bytesLeft int64, done func(*store.State)) {
	switch d := &a.runs; {
	case !d.follow(state), len(d.older) == 0 && d.run.Bytes() <= bytesLeft:
		done(state)
	case d.shelving:
		d.waiting = func() { a.catchUp(state, bytesLeft, done) }
	default:
		runs := d.take()
		a.env.Compute(func() {
			// The state before each run must be free to go, or there would be three.
			from := state
			state = nil
			state = applyRuns(from, runs)
		}, func() { a.catchUp(state, stepRunBytesMax, done) })
	}
}

func (a *app) adopt(state *store.State) entry.Position {
	if a.runs.follow(state) {
		state = applyRuns(state, a.runs.take())
	}
	if a.committed == nil || state.Position().Index > a.committed.Position().Index {
		a.committed, a.published = state, false
	}
	a.staged, a.prepared = stagedLog{}, applied{}
	a.stock.Seal()
	return a.committed.Position()
}

// follow reports whether there are entries that start no later than state. If they start later, they stay for the next restore.
func (d *deferredRuns) follow(state *store.State) bool {
	if len(d.older) > 0 {
		return d.older[0].after.Index <= state.Position().Index
	}
	return d.run != nil && d.run.After().Index <= state.Position().Index
}

func (d *deferredRuns) take() []*fullRun {
	runs := append(d.older, &fullRun{run: d.run})
	d.older, d.run = nil, nil
	return runs
}

// applyRuns takes state as far as the runs lead. It passes over those that do not pass through it: the
// ones that end before it, and all after one that is lost.
func applyRuns(state *store.State, runs []*fullRun) *store.State {
	for _, r := range runs {
		run := r.run
		if r.shelved != nil {
			if encoded := r.shelved.Take(); encoded != nil {
				run = store.DecodeRun(encoded)
			}
		}
		if *r = (fullRun{}); run != nil {
			if run = run.From(state.Position()); run != nil {
				state = state.ApplyRun(run)
			}
		}
	}
	return state
}
