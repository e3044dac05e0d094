package store

import "cmp"

// Any user can add dedup records without writing a key: by Resolve, by a repeat that changes
// nothing, or by granting a key lease. Records are forgotten below a revision, so while no key
// changes these would pile up for ever. While keys do change, they would push out other users'
// records. So their number is limited.
const (
	// unappliedRecordsMax bounds the records of requests that changed nothing. One user's share of
	// it is more than all the writes that can be waiting for a leader at a failover.
	unappliedRecordsMax = requestsMax / 2
	// keylessRecordsMax bounds the records of requests that changed something other than a key,
	// which are mostly grants and revocations. Those are real work, so only the ones at the
	// current revision count.
	keylessRecordsMax = requestsMax
)

// dedupBudgets counts the dedup records of requests that wrote no key.
type dedupBudgets struct {
	unapplied ownerCounts // signed-in users' records, for as long as those are remembered

	// The remaining counts cover only the records at this revision. Without authentication, the
	// sender of a flood cannot be told from other clients, so any write to a key must be enough to
	// end the flood's effect.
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

// forget stops counting the oldest n of t's dedup records.
func (b *dedupBudgets) forget(t *requestTable, n int) {
	if b.unapplied.total == 0 {
		return
	}
	forgotten := map[uint32]int{}
	for r := range t.all() {
		n--
		if n < 0 {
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

// hasRoom reports whether an owner may add a dedup record with a result that wrote no key.
func (b *dedupBudgets) hasRoom(owner uint32, result Result) bool {
	switch unapplied := result.AppliedAt() == 0; {
	case unapplied && owner != 0:
		return withinShare(b.unapplied.of(owner), b.unapplied.total, unappliedRecordsMax)
	case b.revision != result.Revision:
		return true
	case unapplied:
		return b.unappliedAnonymous < unappliedRecordsMax
	}
	return withinShare(b.keyless.of(owner), b.keyless.total, keylessRecordsMax)
}

// withinShare reports whether a user who holds own of a budget, of which total is in use, may take
// more. A user may hold as much as is still free, and so can use up only half of what the others
// have left.
func withinShare(own, total, budget int) bool { return own < budget-total }

// ownerCounts is a count for each user. Owner 0 counts only in the total, and so may
// have a whole budget.
type ownerCounts struct {
	total   int
	byOwner tree[ownerCount]
}

type ownerCount struct {
	owner uint32
	count int
}

func (c *ownerCounts) of(owner uint32) int {
	found, _ := c.byOwner.get(func(o ownerCount) int { return cmp.Compare(o.owner, owner) })
	return found.count
}

func (c *ownerCounts) add(owner uint32, n int) {
	c.total += n
	if owner != 0 {
		count := c.of(owner) + n
		change := edit[ownerCount]{item: ownerCount{owner, count}, remove: count == 0}
		c.byOwner = c.byOwner.with([]edit[ownerCount]{change}, func(a, b ownerCount) int { return cmp.Compare(a.owner, b.owner) }, nil)
	}
}
