package store

import "cmp"

// Any user can add receipts without writing a key: by Resolve, by a repeat that changes
// nothing, or by a grant. Receipts are forgotten below a revision, so while no key changes
// those would pile up for ever. While keys do change, they would push out other users'.
// So they have budgets.
const (
	// idleReceiptsMax bounds those of requests that changed nothing. A user's share is
	// more than all the writes that can wait for a leader at a failover.
	idleReceiptsMax = requestsKept / 2
	// keylessReceiptsMax bounds the others, which are mostly grants and revocations. They
	// are real work, and are bounded only at the current revision.
	keylessReceiptsMax = requestsKept
)

// dedupBudgets counts the receipts of requests that wrote no key.
type dedupBudgets struct {
	unapplied ownerCounts // of users, for as long as they are remembered

	// These count only the receipts at one revision. Without users a flood's sender cannot
	// be told from anyone else, so a write must be enough to end its effect.
	revision           int64
	unappliedAnonymous int
	keyless            ownerCounts
}

func (r *dedupRecord) unapplied() bool { return r.result().AppliedAt() == 0 }

func (b *dedupBudgets) add(r *dedupRecord) {
	if b.revision != r.revision {
		*b = dedupBudgets{unapplied: b.unapplied, revision: r.revision}
	}
	switch {
	case !r.unapplied():
		b.keyless.add(r.owner, 1)
	case r.owner == 0:
		b.unappliedAnonymous++
	default:
		b.unapplied.add(r.owner, 1)
	}
}

// forget stops counting the oldest n of t's receipts.
func (b *dedupBudgets) forget(t *requestTable, n int) {
	if b.unapplied.total == 0 {
		return
	}
	forgotten := map[uint64]int{}
	for r := range t.all() {
		if n--; n < 0 {
			break
		}
		if !r.wrote && r.owner != 0 && r.unapplied() {
			forgotten[r.owner]++
		}
	}
	for owner, count := range forgotten {
		b.unapplied.add(owner, -count)
	}
}

// hasRoom reports whether an owner may add a receipt with the verdict v, which wrote no key.
func (b *dedupBudgets) hasRoom(owner uint64, v Result) bool {
	switch idle := v.AppliedAt() == 0; {
	case idle && owner != 0:
		return withinShare(b.unapplied.of(owner), b.unapplied.total, idleReceiptsMax)
	case b.revision != v.Revision:
		return true
	case idle:
		return b.unappliedAnonymous < idleReceiptsMax
	}
	return withinShare(b.keyless.of(owner), b.keyless.total, keylessReceiptsMax)
}

// withinShare reports whether a user may take more of a budget. They may hold as
// much as is still free, so each can use up only half of what the others have left.
func withinShare(own, total, budget int) bool { return own < budget-total }

// ownerCounts is a count for each user. Owner 0 counts only in the total, and so may
// have a whole budget.
type ownerCounts struct {
	total   int
	byOwner tree[ownerCount]
}

type ownerCount struct {
	owner uint64
	count int
}

func (c *ownerCounts) of(owner uint64) int {
	found, _ := c.byOwner.get(func(o ownerCount) int { return cmp.Compare(o.owner, owner) })
	return found.count
}

func (c *ownerCounts) add(owner uint64, n int) {
	c.total += n
	if owner != 0 {
		count := c.of(owner) + n
		change := edit[ownerCount]{item: ownerCount{owner, count}, remove: count == 0}
		c.byOwner = c.byOwner.with([]edit[ownerCount]{change}, func(a, b ownerCount) int { return cmp.Compare(a.owner, b.owner) }, nil)
	}
}
