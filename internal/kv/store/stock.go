package store

import "github.com/cairn-kv/cairn/internal/format/entry"

// seriesMax entries are still in the processor's cache when the last of them has been published.
const seriesMax = 256

// A Stock is an entry.Stock that also saves states. The zero one is ready.
//
// Most entries are plain updates (see update.go), which change nothing in a state but some counters. A series
// of such entries has one state, which is modified in place until it is sealed. The few who want a state from
// within a series get it by counting backwards: see State.Before and KeySet.Before.
type Stock struct {
	entry.Stock
	// SpareBytes is how much a state may keep alive in versions that have been replaced, which makes writes cheaper.
	SpareBytes int64

	open   *State // or nil
	length int    // of its series
}

// Apply is s.Apply, with memory from the stock. If it returns s itself, e has joined the series of s.
// Until Seal, only Apply's caller may read the result, and must keep no other pointer to it.
func (k *Stock) Apply(s *State, e *entry.Entry) (*State, entry.Record) {
	mustFollow(e, s.position)
	next := s
	if s != k.open || k.length == seriesMax {
		next, k.length = k.successorOf(s), 0
	}
	if old := next.applyUpdate(e, &k.Stock); old != nil {
		record := entry.Record{Entry: e, Previous: k.Previous(e)}
		record.Previous[0], k.open, k.length = old, next, k.length+1
		return next, record
	}
	if k.Seal(); next == s {
		next = k.successorOf(s)
	}
	return next, s.applyTo(next, &k.Stock, e)
}

func (k *Stock) successorOf(s *State) *State {
	next := *s
	next.keys.versions.spareBytes = k.SpareBytes
	return &next
}

// Seal makes every state that Apply has returned immutable.
func (k *Stock) Seal() { k.open = nil }

// Before returns the state after the first n records of a series, given all of them. s is the state after the last, and n is not 0.
func (s *State) Before(series []entry.Record, n int) *State {
	past, last, undone := *s, series[n-1], len(series)-n
	past.position, past.stamp = last.Position, last.WithoutTiming()
	past.keys.versions.writes -= uint64(undone)
	for _, r := range series[n:] {
		past.count(&r.Changes[0], r.Previous[0])
	}
	receipts := &past.requests
	receipts.count, receipts.open.to, receipts.changedAt = receipts.count-undone, receipts.open.to-int32(undone), last.Clock
	receipts.open.lastRevision = receipts.open.at(int(receipts.open.to) - 1).revision
	return &past
}

// Before returns the keys as they were so many revisions earlier, within one series.
func (k KeySet) Before(revisions int) KeySet {
	k.revision -= int64(revisions)
	k.keys.versions.writes -= uint64(revisions)
	return k
}
