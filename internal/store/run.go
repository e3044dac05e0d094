package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/entry"
)

// A Run is what some consecutive entries do, less the changes that later ones
// replace. Making one needs no state and is most of the work of applying them, so
// a restore makes many at once.
type Run struct {
	after   entry.Position
	steps   []step
	changes map[string]*entry.KeyValue // each key's last
	bytes   int64
}

// A step is all of an entry but its changes, on which the rest never depends.
type step struct {
	entry.Position
	entry.Stamp
	jumpTo  int64
	effects []byte
}

// What a run holds beside keys, values and effects.
const (
	stepOverheadBytes   = 96
	changeOverheadBytes = 192
)

// NewRun returns the run of no entries.
func NewRun(after entry.Position) *Run {
	return &Run{after: after, changes: map[string]*entry.KeyValue{}}
}

// After returns the position that r starts from.
func (r *Run) After() entry.Position { return r.after }

// Last returns the position that r leads to.
func (r *Run) Last() entry.Position {
	if len(r.steps) == 0 {
		return r.after
	}
	return r.steps[len(r.steps)-1].Position
}

// Bytes estimates r's memory.
func (r *Run) Bytes() int64 { return r.bytes }

// Add adds the next entry, of whose memory it keeps none.
func (r *Run) Add(e *entry.Entry) {
	mustFollow(e, r.Last())
	r.addStep(step{e.Position, e.Stamp, e.JumpTo, slices.Clone(e.Effects)})
	for i := range e.Changes {
		r.addChange(string(e.Changes[i].Key), e.Changes[i].Unloaded())
	}
}

// From returns the rest of r after p, or nil if r does not pass through p. The rest keeps
// r's changes. Those from before p are still their keys' last, so they alter no state at p.
func (r *Run) From(p entry.Position) *Run {
	if p == r.after {
		return r
	}
	i := slices.IndexFunc(r.steps, func(s step) bool { return s.Position == p })
	if i < 0 {
		return nil
	}
	return &Run{after: p, steps: r.steps[i+1:], changes: r.changes, bytes: r.bytes}
}

// Extend adds the next run.
func (r *Run) Extend(next *Run) {
	mustStartAt(next, r.Last())
	for _, s := range next.steps {
		r.addStep(s)
	}
	for key, kv := range next.changes {
		r.addChange(key, kv)
	}
}

func (r *Run) addStep(s step) {
	r.steps, r.bytes = append(r.steps, s), r.bytes+stepOverheadBytes+int64(len(s.effects))
}

func (r *Run) addChange(key string, kv *entry.KeyValue) {
	old := r.changes[key]
	if old == nil {
		r.bytes += changeOverheadBytes
	}
	r.changes[key], r.bytes = kv, r.bytes+residentBytes(kv)-residentBytes(old)
}

// ApplyRun returns the state after r, which must start at s.
func (s *State) ApplyRun(r *Run) *State {
	mustStartAt(r, s.position)
	next := *s
	for _, step := range r.steps {
		next.advance(step)
	}
	edits := make([]keyEdit, 0, len(r.changes))
	for _, key := range slices.Sorted(maps.Keys(r.changes)) {
		kv := r.changes[key]
		edits = append(edits, keyEdit{kv, kv.Deleted()})
	}
	next.editKeys(edits, nil)
	return &next
}

func mustFollow(e *entry.Entry, p entry.Position) {
	if !e.Follows(p) {
		panic(fmt.Sprintf("store: entry %v does not follow %v", e.Position, p))
	}
}

func mustStartAt(r *Run, p entry.Position) {
	if r.after != p {
		panic(fmt.Sprintf("store: a run after %v does not follow %v", r.after, p))
	}
}
