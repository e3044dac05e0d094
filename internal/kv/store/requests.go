package store

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/format/requestid"
)

const (
	// A request is remembered for requestMillis, unless that would keep more than requestsMax of
	// them. The floor rises in steps of about a tenth of either limit, so that few entries are
	// spent on it.
	requestMillis = 10 * 60_000
	requestsMax   = 1_000_000

	// A new segment is about as large as the table, within these bounds. An index into it must fit
	// in 16 bits.
	segmentRecordsMin = 8
	segmentRecordsMax = 8192
	// dedupMemoryBytes is the memory of a dedupRecord and of its places in slots and older.
	dedupMemoryBytes = 48
)

// A dedupRecord remembers the result of a request with an id, so that a repeat gets the same
// result and is not applied again. It holds no pointers, so the garbage collector need not scan a
// million of them.
type dedupRecord struct {
	nonce     [16]byte
	revision  int64
	clock     int64
	owner     uint32
	wrote     bool
	succeeded bool
	noOp      bool
	refusal   Refusal
}

func newDedupRecord(id requestid.ID, result Result, clock int64) dedupRecord {
	return dedupRecord{id.Nonce, result.Revision, clock, id.Owner, result.Wrote, result.Succeeded, result.NoOp, result.Refusal}
}

func (r *dedupRecord) isFor(id requestid.ID) bool {
	return r.nonce == id.Nonce && r.revision >= id.Since && (r.owner == id.Owner || r.owner == 0 || id.Owner == 0)
}

func (r *dedupRecord) result() Result {
	return Result{Revision: r.revision, Wrote: r.wrote, Succeeded: r.succeeded, NoOp: r.noOp, Refusal: r.refusal}
}

// A requestTable holds the dedup records at or above the revision floor, oldest first.
//
// Nearly every write adds a record, and keeping them in a second immutable tree would double the
// cost of Apply. Instead, states share append-only segments, and each state sees only its own span
// of each. A request cannot have been decided before the revision that its sender had seen, so a
// lookup goes from the newest span back, and stops at the first that is older than that revision.
// For a fresh id it searches one span.
type requestTable struct {
	floor   int64
	closed  []span // shared between states
	open    span
	count   int
	budgets dedupBudgets
}

// RequestsBytes estimates the memory of the requests that s remembers. No quota counts it.
func (s *State) RequestsBytes() int64 { return int64(s.requests.count) * dedupMemoryBytes }

// A span is the records [from, to) of a segment.
type span struct {
	*segment
	from, to int
}

// A segment is a fixed array of dedup records with a hash index. Each record is written once, by
// the state that claims its place. A state that finds its next place taken, as by an entry that
// has since been dropped from the log, starts a new segment.
type segment struct {
	claimed atomic.Int32
	records []dedupRecord
	// The records whose nonces hash to one slot form a chain, newest first: slots has the heads,
	// and older has each record's link. Both hold a record's index plus 1, or 0 for none. With
	// open addressing, one nonce that was used many times would lengthen the search for all the
	// others.
	slots []atomic.Uint32
	older []uint16
}

func newSegment(wanted int) *segment {
	size := 1 << bits.Len(uint(min(max(wanted, segmentRecordsMin), segmentRecordsMax)-1))
	return &segment{records: make([]dedupRecord, size), slots: make([]atomic.Uint32, size), older: make([]uint16, size)}
}

// nonceSeed keeps clients from choosing nonces that collide. No result depends on it.
var nonceSeed = maphash.MakeSeed()

func (s *segment) slot(hash uint64) *atomic.Uint32 {
	return &s.slots[hash&uint64(len(s.slots)-1)]
}

func (r span) len() int { return r.to - r.from }

// claim reserves the place after r's last dedup record, if it can.
func (r span) claim() bool {
	return r.segment != nil && r.to < len(r.records) && r.claimed.CompareAndSwap(int32(r.to), int32(r.to+1))
}

// find returns the oldest dedup record for id.
func (r span) find(id requestid.ID, hash uint64) (found *dedupRecord) {
	for i := int(r.slot(hash).Load()) - 1; i >= r.from; i = int(r.older[i]) - 1 {
		if i < r.to && r.records[i].isFor(id) {
			found = &r.records[i]
		}
	}
	return found
}

func (t *requestTable) find(id requestid.ID) *dedupRecord {
	hash := maphash.Comparable(nonceSeed, id.Nonce)
	for r, older := t.open, t.closed; r.len() > 0 && r.records[r.to-1].revision >= id.Since; {
		if found := r.find(id, hash); found != nil || len(older) == 0 {
			return found
		}
		r, older = older[len(older)-1], older[:len(older)-1]
	}
	return nil
}

func (t *requestTable) add(r dedupRecord) {
	if !r.wrote {
		t.budgets.add(&r)
	}
	for !t.open.claim() {
		if t.open.len() > 0 {
			t.closed = append(slices.Clip(t.closed), t.open)
		}
		t.open = span{segment: newSegment(t.count)}
	}
	slot := t.open.slot(maphash.Comparable(nonceSeed, r.nonce))
	t.open.records[t.open.to] = r
	t.open.older[t.open.to] = uint16(slot.Load())
	t.open.to++
	t.count++
	slot.Store(uint32(t.open.to))
}

// at returns the i'th oldest dedup record.
func (t *requestTable) at(i int) *dedupRecord {
	for _, r := range t.closed {
		if i < r.len() {
			return &r.records[r.from+i]
		}
		i -= r.len()
	}
	return &t.open.records[t.open.from+i]
}

func (t *requestTable) all() iter.Seq[*dedupRecord] {
	return func(yield func(*dedupRecord) bool) {
		for _, r := range append(slices.Clip(t.closed), t.open) {
			for i := r.from; i < r.to; i++ {
				if !yield(&r.records[i]) {
					return
				}
			}
		}
	}
}

// raiseFloor forgets the requests that were decided below floor.
func (t *requestTable) raiseFloor(floor int64) {
	drop := sort.Search(t.count, func(i int) bool { return t.at(i).revision >= floor })
	t.budgets.forget(t, drop)
	t.floor = floor
	t.count -= drop
	closed := t.closed
	for len(closed) > 0 && drop >= closed[0].len() {
		drop, closed = drop-closed[0].len(), closed[1:]
	}
	t.closed = append([]span(nil), closed...)
	if len(closed) > 0 {
		t.closed[0].from += drop
	} else {
		t.open.from += drop
	}
}

// dueFloor returns the revision to raise the floor to, or 0 if it can stay.
func (t *requestTable) dueFloor(clock int64) int64 {
	if t.count == 0 || t.count <= requestsMax && clock-t.at(0).clock <= requestMillis+requestMillis/10 {
		return 0
	}
	stale := sort.Search(t.count, func(i int) bool { return clock-t.at(i).clock <= requestMillis })
	last := t.at(max(stale, t.count-(requestsMax-requestsMax/10)) - 1)
	if floor := last.result().RevisionAfter(); floor > t.floor {
		return floor
	}
	return 0
}
