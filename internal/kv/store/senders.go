package store

import "github.com/cairn-kv/cairn/internal/kv/auth"

// With users, each has their own request ids. This file has the cases in which one user's record speaks for another.
//
// A request that has not arrived has left no trace of its sender, and "never" must be true whoever is told it. So:
//
//   - If the id names its sender, only that user and root can call the request off.
//   - If it names nobody, whoever knows it can, and that calls off every user's copies that name nobody.
//     Those copies, and such a fence, are the ones proposed with a Digest.

// fence returns the verdict on an id that has none.
func (s *State) fence(caller auth.Caller) Refusal {
	if s.policy.HasRole(caller.Name, auth.Root) {
		return FencedForAll
	}
	return Fenced
}

// fencesUnnamed reports whether r calls off every user's copies that name nobody.
func (r *dedupRecord) fencesUnnamed() bool { return r.refusal == Fenced && r.digest != 0 }

// UnnamedIsFenced reports whether no user's request can be applied under id any more, unless the id names that user.
func (s *State) UnnamedIsFenced(id RequestID) bool {
	return s.requests.findAmongAll(id, func(r *dedupRecord) bool {
		return r.fencesUnnamed() || r.refusal == FencedForAll || r.owner == 0
	}) != nil
}

// ShowsSender reports whether whoever has the verdict v under an id has sent a request under it.
// A fence alone gets no verdict but these.
func (v Result) ShowsSender() bool {
	return v.Refusal != Fenced && v.Refusal.Denial() == auth.Allowed
}

// widensFence reports whether p is a fence that must be logged though its owner already has the verdict
// v, because that verdict holds for no other user.
func (s *State) widensFence(p *Proposal, v Result) bool {
	return p.Command.Kind == KindFence && p.Digest != 0 && !v.ShowsSender() && !s.UnnamedIsFenced(p.ID)
}

// refusalByOthers returns what other users' records mean for p, which has none of its owner's.
func (s *State) refusalByOthers(p *Proposal) Refusal {
	switch {
	case p.ID.Owner == 0 || p.Digest == 0 || p.Command.Kind == KindFence:
		return Accepted
	case s.requests.findAmongAll(p.ID, p.mayBeCopyOf) != nil:
		return OtherSender
	case s.requests.findAmongAll(p.ID, (*dedupRecord).fencesUnnamed) != nil:
		return Fenced
	}
	return Accepted
}

// mayBeCopyOf reports whether r, which is another user's, may be the record of a copy of p.
// A stranger who knows the id can leave a record too. So unless the id is private, one counts only if it
// is for the very same request, and its owner had the right to make that.
func (p *Proposal) mayBeCopyOf(r *dedupRecord) bool {
	// A private id is shown when its call fails, and may then be used for a repeat.
	same := r.digest == p.Digest || p.Repeat && r.digest == p.Digest|digestPrivate
	return p.Digest&digestPrivate != 0 || same && r.refusal.Denial() == auth.Allowed
}

// CheckUnapplied is for an id under which some user had nothing applied. It returns why s cannot say the same
// of all other users, or that it will stay so for the id's Owner, if that is known: ErrOtherUsers or TooOld.
func (s *State) CheckUnapplied(id RequestID) error {
	switch {
	case s.requests.findAmongAll(id, func(r *dedupRecord) bool { return !r.unapplied() }) != nil:
		return ErrOtherUsers
	case id.Since < s.requests.floor && s.policy.Enabled():
		return TooOld
	case id.Owner != 0 && !s.Remembers(id):
		return ErrOtherUsers
	}
	return nil
}

// MarkOf makes, of random bits, a Digest for a copy under a private id, which no other copy has.
func MarkOf(bits uint64) Digest { return Digest(bits) | 2 | digestPrivate }

// HasMark reports whether the verdict that s remembers for id is that of the copy with this mark. A verdict alone does not show that.
func (s *State) HasMark(id RequestID, mark Digest) bool {
	first := s.requests.find(id)
	return first != nil && first.digest == mark
}
