// Package store is the replicated state: keys and their revisions, key leases,
// the compaction point, the requests that are remembered by id, the users and the limits.
//
// A write has three steps. The leader turns a Command into a Verdict and the
// body of an entry (Decide). Every node applies the entry (Apply). The node that
// the client asked builds etcd's response from the Verdict and its own copy of
// the keys that the command saw (Answer), away from the write path.
//
// A state holds the keys and their small values. It only names the large ones: see values.go.
//
// The package is deterministic: it has no clock, randomness, I/O or goroutine.
package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/setting"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// A View is the keys at one revision. Only a view of the past can fail.
type View interface {
	Revision() int64
	// Count returns the number of keys in r.
	Count(r entry.KeyRange) (int, error)
	// Ascend yields the keys in r, in order. They must not be modified.
	Ascend(r entry.KeyRange, yield func(*entry.KeyValue) bool) error
}

// A State is the store after some entry. It is immutable, and all its methods
// are safe for concurrent use.
type State struct {
	position   entry.Position
	stamp      entry.Stamp
	epochBegan int64 // the clock at the first entry of position's epoch
	compacted  int64
	keys       keyTable
	bytes      int64 // of the keys and values
	resident   int64 // the same, without the large values
	memory     int64 // what the keys count as against Quota.MemoryBytes
	places     int64 // the placeBytes of all
	limits     *limit.Table
	overrides  *setting.Values
	leases     leaseTable
	requests   requestTable
	vacancies  vacancyTable
	deleted    recentDeletions
	policy     *auth.Policy
	tokens     tokenTable
	source     Source
}

// neverCompacted is below 0 because etcd accepts one compaction at revision 0.
const neverCompacted = -1

// Empty returns the state before the first entry.
func Empty() *State {
	return &State{position: entry.Origin, compacted: neverCompacted, policy: auth.Initial()}
}

// Position returns the position of the last entry applied.
func (s *State) Position() entry.Position { return s.position }

// Stamp returns the stamp of the last entry applied.
func (s *State) Stamp() entry.Stamp { return s.stamp }

// Revision returns the revision of the last change to a key.
func (s *State) Revision() int64 { return s.position.Revision }

// Compacted returns the oldest revision that may be read, or 0 if all may.
func (s *State) Compacted() int64 { return max(s.compacted, 0) }

// Bytes returns the size of the live keys and their values.
func (s *State) Bytes() int64 { return s.bytes }

// MemoryBytes estimates the memory that s takes for its keys, key leases, users and roles.
func (s *State) MemoryBytes() int64 { return s.usage().memory }

// OutlineBytes estimates how much of Bytes is keys and small values.
func (s *State) OutlineBytes() int64 { return min(s.memory-int64(s.Keys())*keyOverheadBytes, s.bytes) }

// Keys returns the number of live keys.
func (s *State) Keys() int { return s.keys.len() }

// Get returns the key's live version, or nil.
func (s *State) Get(key []byte) *entry.KeyValue {
	_, kv := s.keys.find(key)
	return kv
}

// Count implements View, without visiting the keys. It never fails.
func (s *State) Count(r entry.KeyRange) (int, error) {
	_, keys := s.keys.span(r)
	return keys, nil
}

// Ascend implements View. It never fails.
func (s *State) Ascend(r entry.KeyRange, yield func(*entry.KeyValue) bool) error {
	s.keys.ascend(r, yield)
	return nil
}

// Versions yields the version of each key, in order. Unlike Ascend it reads none of them, which is quicker for a caller that does not either.
func (s *State) Versions(yield func(*entry.KeyValue) bool) {
	if s.keys.len() == 0 {
		return
	}
	s.keys.order.root.ascendLeaves(0, func(slots []slot) bool {
		return !slices.ContainsFunc(slots, func(i slot) bool { return !yield(s.keys.versions.at(i)) })
	})
}

func byKey(a, b *entry.KeyValue) int { return bytes.Compare(a.Key, b.Key) }

// Apply returns the state after e, which must follow s, and e's record. The state
// keeps none of e's memory, and has no large value loaded.
//
// An entry can change one key twice (etcd's check for that has gaps). As in
// etcd's watches, each change's Previous is then the version before the entry,
// or nil if the change creates the key.
func (s *State) Apply(e *entry.Entry) (*State, entry.Record) {
	next := *s
	return &next, s.applyTo(&next, nil, e)
}

// applyTo applies e to a copy of s, which nobody else has seen yet.
func (s *State) applyTo(next *State, stock *entry.Stock, e *entry.Entry) entry.Record {
	mustFollow(e, s.position)
	record := entry.Record{Entry: e}
	step := runEntry{e.Position, e.WithoutTiming(), e.JumpTo, e.Effects}
	if len(e.Changes) == 0 {
		next.advance(step, nil)
		return record
	}
	record.Previous = stock.Previous(e)
	// The table reports what it replaces in key order. A single change and a range's deletions
	// are in that order already, so their previous versions need not be looked up.
	inOrder := strictlyAscending(e.Changes)
	edits := slices.Grow(make([]keyEdit, 0, 1), len(e.Changes))
	for i := range e.Changes {
		kv := &e.Changes[i]
		if kv.Version != 1 && !inOrder {
			record.Previous[i] = s.Get(kv.Key)
		}
		if !kv.Deleted() {
			kv = stock.Unloaded(kv)
		}
		edits = append(edits, keyEdit{kv, kv.Deleted()})
	}
	replaced, growth := record.Previous, leaseGrowth{}
	if !inOrder {
		edits, replaced = lastKeyEdits(edits), nil
	}
	next.editKeys(e.Revision, edits, replaced, growth)
	next.advance(step, growth)
	return record
}

func strictlyAscending(changes []entry.KeyValue) bool {
	for i := 1; i < len(changes); i++ {
		if byKey(&changes[i-1], &changes[i]) >= 0 {
			return false
		}
	}
	return true
}

// advance, like editKeys, modifies s, which nobody else has seen yet.
func (s *State) advance(e runEntry, growth leaseGrowth) {
	var fx effects
	if err := fx.decode(e.effects); err != nil {
		panic(fmt.Sprintf("store: entry %v: %v", e.Position, err))
	}
	if e.Epoch != s.position.Epoch {
		s.epochBegan = e.Clock
		// A jump that opens an epoch begins another history, which cannot know what became of earlier requests.
		fx.floor = max(fx.floor, e.jumpTo)
	}
	if e.Revision != s.Revision() {
		s.requests.changedAt = e.Clock
	}
	s.position, s.stamp = e.Position, e.Stamp
	if e.jumpTo != 0 {
		fx.compacts, fx.compactTo = true, e.jumpTo
	}
	s.applyEffects(&fx)
	if len(fx.leases)+len(growth) > 0 {
		s.leases.apply(fx.leases, grantOf(fx.id, e.Index), growth)
	}
}

// editKeys makes edits, which are in key order, one to a key. It fills replaced, unless
// that is nil, with the old version of each. It leaves the leases' growth for its caller to apply.
func (s *State) editKeys(revision int64, edits []keyEdit, replaced []*entry.KeyValue, growth leaseGrowth) {
	var vacated []edit[vacancy]
	s.keys.edit(edits, s.resident, func(old, current *entry.KeyValue) {
		if len(replaced) > 0 {
			replaced[0], replaced = old, replaced[1:]
		}
		s.count(old, current)
		s.limits = s.limits.Changed(old, current)
		if len(growth) == 0 && old != nil && old.Lease != 0 && current == nil {
			growth[old.Lease] = leaseChange{moves: make([]keyMove, 0, len(edits))} // it may be a whole lease's keys
		}
		growth.add(old, current)
		if old != nil && current == nil {
			s.deleted.add(old.Key, revision)
		}
		if old != nil && current == nil && mayBePlace(old) {
			vacated = append(vacated, edit[vacancy]{item: vacancy{xxhash.Sum64(old.Key), revision}})
		}
	})
	s.vacancies.add(vacated, revision)
}

// count follows a key from one version to the next, of which either may be nil.
func (s *State) count(old, current *entry.KeyValue) {
	s.bytes += keyValueBytes(current) - keyValueBytes(old)
	s.resident += residentBytes(current) - residentBytes(old)
	s.memory += memoryBytes(current) - memoryBytes(old)
	s.places += placeBytes(current) - placeBytes(old)
}

// keyValueBytes returns the size of a key and its value.
func keyValueBytes(kv *entry.KeyValue) int64 {
	if kv == nil {
		return 0
	}
	return int64(len(kv.Key) + kv.Value.Len())
}

// residentBytes returns the part of kv's weight that a state keeps in memory.
func residentBytes(kv *entry.KeyValue) int64 {
	if kv != nil && kv.Value.Large() {
		return int64(len(kv.Key))
	}
	return keyValueBytes(kv)
}

// Undo returns the keys as they were before records, which are the newest that
// were applied to s, oldest first. The result is good only as a View, and to
// undo further.
func (s *State) Undo(records []entry.Record) *State {
	past := s.KeySet().State() // whose memory will do for an estimate
	edits := make([]keyEdit, 0, changesIn(records))
	for _, record := range slices.Backward(records) {
		for i, previous := range slices.Backward(record.Previous) {
			if previous != nil {
				edits = append(edits, keyEdit{item: previous})
			} else {
				edits = append(edits, keyEdit{item: &record.Changes[i], remove: true})
			}
			past.position.Revision = record.Revision - 1
		}
	}
	past.keys = s.keys.viewWith(edits)
	return past
}

// undoneChangeBytes is about what Undo keeps for each change, beside the old version: a slot, and a place in the order.
const undoneChangeBytes = 64

func changesIn(records []entry.Record) (changes int) {
	for i := range records {
		changes += len(records[i].Changes)
	}
	return changes
}

// UndoBytes returns the most that UndoneBytes will, once records are undone.
func UndoBytes(records []entry.Record) int64 { return int64(changesIn(records)) * undoneChangeBytes }

// UndoneBytes estimates the memory that Undo has built for s. It is 0 for any other state.
func (s *State) UndoneBytes() int64 { return int64(len(s.keys.versions.undone)) * undoneChangeBytes }
