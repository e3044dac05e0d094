package store

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// These limits are promised. So the floor rises only when one is exceeded by about a tenth, and only as far as the limit.
const (
	// Requests are remembered for requestMillis, or until there are requestsKept newer ones.
	requestMillis = 10 * 60_000
	requestsKept  = 1_000_000
	// However many they are, they are remembered for retryMillis if the memory allows. That covers
	// the 20 s for which a node repeats a write, and the 10 s by which its id's revision may be older.
	retryMillis = 30_000
	// requestsMemoryShare is the part of a Quota's memory that they may then take beside it.
	requestsMemoryShare = 8
)

// A dedupRecord is what is remembered of a request.
type dedupRecord struct {
	nonce     [16]byte
	revision  int64
	clock     int64
	owner     uint64
	digest    Digest
	sight     sight
	wrote     bool
	succeeded bool
	noOp      bool
	refusal   Refusal
}

func newDedupRecord(id RequestID, v Result, clock int64) dedupRecord {
	return dedupRecord{id.Nonce, v.Revision, clock, id.Owner, 0, sight{}, v.Wrote, v.Succeeded, v.NoOp, v.Refusal}
}

func (r *dedupRecord) isFor(id RequestID) bool {
	return r.owner == id.Owner || r.owner == 0 || id.Owner == 0
}

func (r *dedupRecord) result() Result {
	return Result{Revision: r.revision, Wrote: r.wrote, Succeeded: r.succeeded, NoOp: r.noOp, Refusal: r.refusal}
}

// A requestTable is the receipts at or above the floor, oldest first.
//
// Nearly every write adds one, and copying a path of a tree would cost more than the rest of Apply.
// So states share append-only segments, and each sees only its own run of each.
// A request cannot be decided before the revision that its sender had seen, so
// a lookup stops at the first run older than that: for a fresh id, the second.
type requestTable struct {
	floor   int64
	closed  []span // shared between states
	open    span
	count   int
	budgets dedupBudgets
	// changedAt is the clock when a key last changed, up to which receipts age. It is not stored, and so may be too early.
	changedAt int64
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
	hash := hashNonce(id.Nonce)
	for r, older := t.open, t.closed; r.len() > 0 && r.lastRevision >= id.Since; {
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
	for !t.open.add(&r) {
		if t.open.len() > 0 {
			t.closed = append(slices.Clip(t.closed), t.open)
		}
		t.open = span{segment: newSegment(t.count/4, &r)}
	}
	t.count++
}

// at returns the i'th oldest receipt.
func (t *requestTable) at(i int) dedupRecord {
	for _, r := range t.closed {
		if i < r.len() {
			return r.at(int(r.from) + i)
		}
		i -= r.len()
	}
	return t.open.at(int(t.open.from) + i)
}

func (t *requestTable) all() iter.Seq[dedupRecord] {
	return func(yield func(dedupRecord) bool) {
		for _, r := range append(slices.Clip(t.closed), t.open) {
			for i := r.from; i < r.to; i++ {
				if !yield(r.at(int(i))) {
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
		t.closed[0].from += int32(drop)
	} else {
		t.open.from += int32(drop)
	}
}

// bytesEach returns about how much memory a receipt takes.
func (t *requestTable) bytesEach() int64 {
	var pages, receipts int64
	for _, r := range t.closed {
		pages, receipts = pages+int64(r.sightPages.Load()), receipts+int64(r.to)
	}
	return receiptMemoryBytes + pages*columnPageCells*int64(len(sight{}))/max(receipts, 1)
}

// crowded reports whether there are so many receipts that they must go though no key changes. That is so
// if they are more than is promised, or if some user may have used up their budget.
func (t *requestTable) crowded() bool {
	return t.count > requestsKept || t.budgets.unapplied.total >= idleReceiptsMax/2
}

// dueFloor returns the revision to raise the floor to, or 0 if it can stay.
func (t *requestTable) dueFloor(clock int64, quota Quota) int64 {
	if t.count == 0 {
		return 0
	}
	if !t.crowded() {
		clock = t.changedAt
	}
	aged := clock-t.at(0).clock > requestMillis+requestMillis/10
	if !aged && t.count <= requestsKept {
		return 0
	}
	newerThan := func(millis int64) int {
		return t.count - sort.Search(t.count, func(i int) bool { return clock-t.at(i).clock <= millis })
	}
	affordable := int(quota.MemoryBytes / requestsMemoryShare / t.bytesEach())
	keep := max(requestsKept, min(newerThan(retryMillis), affordable-affordable/10))
	if !aged && t.count <= keep+keep/9 {
		return 0
	}
	last := t.at(t.count - min(keep, newerThan(requestMillis)) - 1)
	if floor := last.result().RevisionAfter(); floor > t.floor {
		return floor
	}
	return 0
}
