package store

import "cmp"

// Receipts are forgotten below a revision, so those at the current revision are
// pinned: they stay until a key changes, however many there are. Any user can add
// them, by Resolve, by a repeat that changes nothing, or by a grant. So they have
// budgets, which start afresh at each revision.
const (
	// pinnedIdleMax bounds those of requests that changed nothing. It is more than all
	// the writes that can be in flight at a failover.
	pinnedIdleMax = 200_000
	// pinnedAppliedMax bounds the others, which are mostly grants and revocations.
	pinnedAppliedMax = requestsMax
)

// A pinnedCount counts one owner's pinned receipts, or everyone's.
type pinnedCount struct {
	owner         uint32
	idle, applied int
}

type pinnedReceipts struct {
	revision int64
	total    pinnedCount
	byOwner  tree[pinnedCount]
}

func (p *pinnedReceipts) of(owner uint32) pinnedCount {
	count, _ := p.byOwner.get(func(c pinnedCount) int { return cmp.Compare(c.owner, owner) })
	count.owner = owner
	return count
}

// add counts the receipt of a request that wrote no key.
func (p *pinnedReceipts) add(r *receipt) {
	if p.revision != r.revision {
		*p = pinnedReceipts{revision: r.revision}
	}
	own := p.of(r.owner)
	if r.verdict().AppliedAt() == 0 {
		own.idle++
		p.total.idle++
	} else {
		own.applied++
		p.total.applied++
	}
	if r.owner != 0 {
		p.byOwner = p.byOwner.with([]edit[pinnedCount]{{item: own}}, func(a, b pinnedCount) int { return cmp.Compare(a.owner, b.owner) }, nil)
	}
}

// hasRoom reports whether an owner may add a receipt with the verdict v, which wrote no key.
// Without users there is nobody to be fair to, and owner 0 may have a whole budget.
func (p *pinnedReceipts) hasRoom(owner uint32, v Verdict) bool {
	switch {
	case p.revision != v.Revision:
		return true
	case v.AppliedAt() == 0:
		return withinShare(p.of(owner).idle, p.total.idle, pinnedIdleMax)
	}
	return withinShare(p.of(owner).applied, p.total.applied, pinnedAppliedMax)
}

// withinShare reports whether a user may take more of a budget. They may hold as
// much as is still free, so each can use up only half of what the others have left.
func withinShare(own, total, budget int) bool { return own < budget-total }
