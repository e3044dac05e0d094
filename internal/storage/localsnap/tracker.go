package localsnap

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A Tracker can give the state at the flushed tip, which a node has normally left behind by the
// time that it learns where the tip is. It keeps one state from a flush or two ago, and the
// published entries that follow that state.
type Tracker struct {
	// BytesMax bounds the entries. Later ones are not kept, so a tip among them is out of reach.
	BytesMax int64

	base    *store.State // or nil
	entries []*entry.Entry
	bytes   int64
	// later are the states after some of the entries, in order. Each becomes base once it is flushed.
	later      []*store.State
	sinceLater int64 // the bytes of the entries since Published last added one
}

// laterStates is how many states Published keeps for BytesMax of entries. So base is never much more
// than one such share of BytesMax behind the tip, however large each flush is.
const laterStates = 16

// Reset forgets everything, and starts again from state, which may be nil.
func (t *Tracker) Reset(state *store.State) { *t = Tracker{BytesMax: t.BytesMax, base: state} }

func (t *Tracker) last() entry.Position {
	if n := len(t.entries); n > 0 {
		return t.entries[n-1].Position
	}
	return t.base.Position()
}

// Published must be called with each entry that the node publishes, and the state after it.
func (t *Tracker) Published(e *entry.Entry, state *store.State) {
	if t.base == nil || t.bytes >= t.BytesMax || !e.Follows(t.last()) {
		return
	}
	t.entries = append(t.entries, e)
	t.bytes += weigh(e)
	t.sinceLater += weigh(e)
	if t.sinceLater >= t.BytesMax/laterStates {
		t.later, t.sinceLater = append(t.later, state), 0
	}
}

func weigh(e *entry.Entry) int64 { return int64(e.Weight()) + entry.OverheadBytes }

// Flushed must be called with the tip of each new head, and the newest published state or nil.
func (t *Tracker) Flushed(tip entry.Index, current *store.State) {
	for len(t.later) > 0 && t.later[0].Position().Index <= tip {
		next := t.later[0]
		n := int(next.Position().Index - t.base.Position().Index)
		for _, e := range t.entries[:n] {
			t.bytes -= weigh(e)
		}
		t.entries = slices.Delete(t.entries, 0, n)
		t.base, t.later = next, slices.Delete(t.later, 0, 1)
	}
	complete := t.base != nil && current != nil && t.last() == current.Position()
	switch {
	case complete && len(t.later) == 0:
		t.later = append(t.later, current)
	case !complete && !t.reaches(tip):
		t.Reset(current)
	}
}

func (t *Tracker) reaches(tip entry.Index) bool {
	return t.base != nil && t.base.Position().Index <= tip && tip <= t.last().Index
}

// Take returns a function that builds the state at tip, or nil if that is out of reach. The
// function may run on any goroutine. After a success the Tracker is empty, so that it keeps
// no old state alive through a long outage.
func (t *Tracker) Take(tip entry.Index) (build func() *store.State) {
	if !t.reaches(tip) {
		return nil
	}
	state, entries := t.base, t.entries[:tip-t.base.Position().Index]
	t.Reset(nil)
	return func() *store.State {
		for _, e := range entries {
			state, _ = state.Apply(e)
		}
		return state
	}
}
