package store

import "github.com/cairn-kv/cairn/internal/format/entry"

// blockStatesMax is half of entry.NeighboursMax, since one state in a few hundred outlives its neighbours.
const blockStatesMax = entry.NeighboursMax / 2

// A Stock is an entry.Stock that has states too. The zero one is ready.
//
// Consecutive states share a block only while they differ in nothing but their counters. So one that is held
// for long keeps alive its block, and nothing else that it would not have.
type Stock struct {
	entry.Stock
	// SpareBytes is how much a state may keep alive in versions that have been replaced, which makes writes cheaper.
	SpareBytes int64

	states []State // the rest of last's block
	last   *State
	alike  int // how many states in a row have been like the one before. No block is longer
}

// Apply is s.Apply, with memory from the stock.
func (k *Stock) Apply(s *State, e *entry.Entry) (*State, entry.Record) {
	if s != k.last {
		k.DropStates()
	}
	if len(k.states) == 0 {
		k.states = make([]State, max(min(k.alike, blockStatesMax), 1))
	}
	next := &k.states[0]
	*next = *s
	next.keys.versions.spareBytes = k.SpareBytes
	record := s.applyTo(next, &k.Stock, e)
	if next.keepsAliveTheSameAs(s) {
		k.states, k.alike = k.states[1:], k.alike+1
	} else {
		if k.alike > 1 {
			next = new(*next)
			k.states[0] = State{}
		}
		k.DropStates()
	}
	k.last = next
	return next, record
}

// DropStates lets go of the last state that Apply returned.
func (k *Stock) DropStates() { k.states, k.last, k.alike = nil, nil, 0 }

func (s *State) keepsAliveTheSameAs(t *State) bool {
	a, b := &s.requests, &t.requests
	return s.keys.versions.generation == t.keys.versions.generation && s.keys.order == t.keys.order &&
		s.leases == t.leases && s.policy == t.policy && s.tokens == t.tokens && s.limits.Set() == t.limits.Set() &&
		a.floor == b.floor && a.open.segment == b.open.segment && a.budgets == b.budgets
}
