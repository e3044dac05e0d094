package store

import (
	"cmp"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
)

const (
	// Requests are remembered for requestMillis, unless that would be more than
	// requestsMax of them. The floor rises in steps of about a tenth of either.
	requestMillis = 10 * 60_000
	requestsMax   = 1_000_000

	segmentReceiptsMin = 8
	segmentReceiptsMax = 8192
)

// nonceSeed keeps clients from choosing ids that collide. It only moves receipts among slots, so no answer depends on it.
var nonceSeed = maphash.MakeSeed()

// A dedupRecord is what is remembered of a request. It holds no pointers, so the
// collector never looks inside a million of them.
type dedupRecord struct {
	nonce     [16]byte
	revision  int64
	clock     int64
	owner     uint64
	digest    Digest
	wrote     bool
	succeeded bool
	noOp      bool
	refusal   Refusal
}

func newDedupRecord(id RequestID, v Result, clock int64) dedupRecord {
	return dedupRecord{id.Nonce, v.Revision, clock, id.Owner, 0, v.Wrote, v.Succeeded, v.NoOp, v.Refusal}
}

func (r *dedupRecord) isFor(id RequestID) bool {
	return r.owner == id.Owner || r.owner == 0 || id.Owner == 0
}

func (r *dedupRecord) result() Result {
	return Result{Revision: r.revision, Wrote: r.wrote, Succeeded: r.succeeded, NoOp: r.noOp, Refusal: r.refusal}
}

// A requestTable is the receipts at or above the floor, oldest first.
//
// Nearly every write adds one, and a second path copy would double Apply's cost.
// So states share append-only segments, and each sees only its own run of each.
// A request cannot be decided before the revision that its sender had seen, so
// a lookup stops at the first run older than that: for a fresh id, the second.
type requestTable struct {
	floor   int64
	closed  []span // shared between states
	open    span
	count   int
	budgets dedupBudgets
}

// A span is the receipts [from, to) of a segment.
type span struct {
	*segment
	from, to int
}

// A segment's receipts are each written once, by the state that claims the
// place. A state that finds its next place taken (by an entry that was since
// truncated, say) starts another segment.
type segment struct {
	claimed  atomic.Int32
	receipts []dedupRecord
	slots    []atomic.Uint32 // open addressing: a receipt's index plus 1, or 0
}

func newSegment(wanted int) *segment {
	size := 1 << bits.Len(uint(min(max(wanted, segmentReceiptsMin), segmentReceiptsMax)-1))
	return &segment{receipts: make([]dedupRecord, size), slots: make([]atomic.Uint32, 2*size)}
}

func (s *segment) slot(probe uint64) *atomic.Uint32 {
	return &s.slots[probe&uint64(len(s.slots)-1)]
}

func (r span) len() int { return r.to - r.from }

// claim reserves the place after r's last receipt, if it can.
func (r span) claim() bool {
	return r.segment != nil && r.to < len(r.receipts) && r.claimed.CompareAndSwap(int32(r.to), int32(r.to+1))
}

func (r span) find(id RequestID, hash uint64, wanted func(*dedupRecord) bool) *dedupRecord {
	for probe := hash; ; probe++ {
		i := int(r.slot(probe).Load()) - 1
		if i < 0 {
			return nil
		}
		if i < r.from || r.to <= i {
			continue
		}
		if found := &r.receipts[i]; found.nonce == id.Nonce && found.revision >= id.Since && wanted(found) {
			return found
		}
	}
}

// find returns the receipt that speaks for id's owner: their first, or else a fence that holds for others too.
func (t *requestTable) find(id RequestID) *dedupRecord {
	var forAll *dedupRecord
	own := t.findAmongAll(id, func(r *dedupRecord) bool {
		if r.refusal == FencedForAll || r.fencesUnnamed() && r.isFor(id) {
			forAll = r
			return false
		}
		return r.isFor(id)
	})
	return cmp.Or(own, forAll)
}

// findAmongAll returns a wanted receipt for id, whoever its owner is.
func (t *requestTable) findAmongAll(id RequestID, wanted func(*dedupRecord) bool) *dedupRecord {
	hash := maphash.Bytes(nonceSeed, id.Nonce[:])
	for r, older := t.open, t.closed; r.len() > 0 && r.receipts[r.to-1].revision >= id.Since; {
		if found := r.find(id, hash, wanted); found != nil || len(older) == 0 {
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
	t.open.receipts[t.open.to] = r
	t.open.to++
	t.count++
	probe := maphash.Bytes(nonceSeed, r.nonce[:])
	for t.open.slot(probe).Load() != 0 {
		probe++
	}
	t.open.slot(probe).Store(uint32(t.open.to))
}

// at returns the i'th oldest receipt.
func (t *requestTable) at(i int) *dedupRecord {
	for _, r := range t.closed {
		if i < r.len() {
			return &r.receipts[r.from+i]
		}
		i -= r.len()
	}
	return &t.open.receipts[t.open.from+i]
}

func (t *requestTable) all() iter.Seq[*dedupRecord] {
	return func(yield func(*dedupRecord) bool) {
		for _, r := range append(slices.Clip(t.closed), t.open) {
			for i := r.from; i < r.to; i++ {
				if !yield(&r.receipts[i]) {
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
	t.floor, t.count = floor, t.count-drop
	closed := t.closed
	for len(closed) > 0 && drop >= closed[0].len() {
		drop, closed = drop-closed[0].len(), closed[1:]
	}
	if t.closed = append([]span(nil), closed...); len(closed) > 0 {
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
