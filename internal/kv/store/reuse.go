package store

import (
	"cmp"
	"slices"

	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A repeat's response is built from the copy at hand, at the revision that the first copy saw, even if that has been
// compacted. But a user can send another request under an old id, and must not read by it what was compacted before they had
// the right. Two things speak for a repeat, and neither is enough alone:
//
//   - The rights that its user had at the first copy. No snapshot has those, so states may differ in what they know, and no verdict may depend on it.
//   - The digest in the first copy's receipt. Not every receipt has one, and it is short enough for a user to prepare two requests that share it.

// erasMax bounds the policies that a state keeps. Each may have its own copy of a large role, which takes megabytes.
const erasMax = 16

// An era is the time for which a policy holds. It ends where the next begins.
type era struct {
	policy                     *auth.Policy
	revision, clock, compacted int64 // when it began
}

// beginEra follows a change of the policy. It modifies s, which nobody else has seen yet.
func (s *State) beginEra() {
	s.eras = slices.Concat(s.eras[max(0, len(s.eras)+1-erasMax):], []era{{s.policy, s.Revision(), s.stamp.Clock, s.Compacted()}})
}

// compare orders e's beginning and r. It returns 0 if either may have been first.
func (e *era) compare(r *dedupRecord) int {
	return cmp.Or(cmp.Compare(e.revision, r.revision), cmp.Compare(e.clock, r.clock))
}

// allows goes by the user's name alone, since their password and the keys of leases may have changed.
func (e *era) allows(p *Proposal) bool {
	then := State{policy: e.policy}
	return then.Authorize(auth.Caller{Name: p.Caller.Name}, &p.Command) == auth.Allowed
}

// receiptDigest returns the digest to store with the verdict v on p.
func (p *Proposal) receiptDigest(v Result) Digest {
	c := &p.Command
	if p.Digest != 0 || p.ID.Owner == 0 || c.Kind != KindTxn || v.Refusal != Accepted || ShowsNoValues(c.Txn, v) {
		return p.Digest
	}
	return ^c.Digest(false) // inverted, so that mayBeCopyOf takes it for no other user's copy
}

// hasDigestOf reports whether r has a digest that receiptDigest may give for c.
func (r *dedupRecord) hasDigestOf(c *Command) bool {
	d := c.Digest(false)
	return r.digest&^digestPrivate == d || r.digest == ^d
}

// OldestShown returns the oldest revision that the response to p may show, which is Compacted at most.
// p is a transaction with an id, whose caller may make it now, and s has come as far as its verdict.
func (s *State) OldestShown(p *Proposal) int64 {
	first := s.requests.find(p.ID)
	switch {
	case !s.policy.Enabled(), first == nil && p.ID.Since >= s.requests.floor: // without a receipt, the verdict was on this very copy
		return 0
	case first == nil:
		return s.Compacted()
	}
	oldest, same := s.Compacted(), first.hasDigestOf(&p.Command)
	rightsKnown, allowed := s.eras[0].compare(first) < 0, true
	for i, e := range s.eras {
		switch {
		case e.compare(first) > 0, i+1 < len(s.eras) && s.eras[i+1].compare(first) < 0: // the first copy was not in it
		case !e.allows(p):
			allowed = false
		case same:
			oldest = min(oldest, e.compacted)
		}
	}
	if rightsKnown && allowed || !rightsKnown && same {
		return min(oldest, first.revision)
	}
	return oldest
}
