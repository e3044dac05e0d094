package store

import (
	"encoding/binary"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// A command that would exceed either bound is refused as TooLarge.
const (
	// ChangeBytesMax bounds the encoded changes of one entry.
	ChangeBytesMax = 47 << 20
	// PreviousBytesMax bounds the keys and values that one entry replaces, which
	// a client that asks for prev_kv gets in one response.
	PreviousBytesMax = 256 << 20
)

// entrySize adds up an entry against its bounds.
type entrySize struct{ changes, previous int64 }

// add counts one change, and reports whether the entry still fits.
func (s *entrySize) add(change, previous *entry.KeyValue) bool {
	const deletionOverhead, putOverhead = 8, 5 * binary.MaxVarintLen64
	if change.Deleted() {
		s.changes += keyValueBytes(change) + deletionOverhead
	} else {
		s.changes += keyValueBytes(change) + putOverhead
	}
	s.previous += keyValueBytes(previous)
	return s.fits()
}

func (s entrySize) fits() bool { return s.changes <= ChangeBytesMax && s.previous <= PreviousBytesMax }

func (s entrySize) plus(t entrySize) entrySize {
	return entrySize{s.changes + t.changes, s.previous + t.previous}
}

func (s entrySize) minus(t entrySize) entrySize {
	return entrySize{s.changes - t.changes, s.previous - t.previous}
}

// deletionSize returns what deleting kv adds to an entry.
func deletionSize(kv *entry.KeyValue) (size entrySize) {
	size.add(&entry.KeyValue{Key: kv.Key}, kv)
	return size
}

// Decide is DecideWithin for a store without a quota, and a command without operands.
func (s *State) Decide(p Proposal, now entry.Stamp) (Result, *entry.Body) {
	return s.DecideWithin(Quota{}, new(Operands), p, now)
}

// DecideWithin evaluates p. It returns the body of the entry that carries p out, or
// nil if there is nothing to log. The verdict holds once that entry, or without
// one s itself, is committed. ValuesMissing is no verdict: it asks the caller to load
// the operands that are Needed, and to try again.
//
// A request with an id is carried out at most once, and a remembered one gets
// its first verdict again, even if its caller has since lost the right to make
// it. The first copy of a request that changes nothing leaves no trace. A repeat
// must, or a first copy that arrived after it could contradict its answer.
func (s *State) DecideWithin(quota Quota, operands *Operands, p Proposal, now entry.Stamp) (Result, *entry.Body) {
	var fx effects
	if operands.unfolder.Unfold(&p.Command); !p.Command.Idempotent() {
		fx.id = p.ID
	}
	identified := !fx.id.IsZero()
	if identified {
		if v, settled := s.resultByID(fx.id); settled && !s.widensFence(&p, v) {
			return v, nil
		}
		if refusal := s.refusalByOthers(&p); refusal != Accepted {
			return Result{Revision: s.Revision(), Refusal: refusal}, nil
		}
	}

	p.Command.Lease = s.leaseFor(&p)
	v, changes := s.evaluate(quota, p.Caller, &p.Command, operands, now, &fx)
	if v.Refusal == ValuesMissing || v.Refusal == Overtaken {
		return v, nil
	}
	if c := &p.Command; c.Kind == KindJump && v.Refusal == Accepted && c.Revision > s.Revision() {
		return v, &entry.Body{JumpTo: c.Revision}
	}
	if passed, lacks := s.lacksRoom(quota, p.Command.Kind, changes); lacks && v.Refusal == Accepted && (passed != 0 || !quota.admitsNamedLock(s, &p.Command, changes)) {
		v, changes, fx.leases = Result{Revision: v.Revision, Refusal: NoSpace, Limit: passed}, nil, nil
	}
	fences := identified && (p.Repeat || p.Command.Kind == KindFence)
	unchanged := !v.Wrote && !fx.changeState()
	v.NoOp = identified && unchanged && v.Succeeded
	if unchanged && !fences {
		return v, nil
	}
	// Only root can compact, or change users, limits or settings, and may be doing so to end a flood.
	administers := !unchanged && p.Command.Kind.administers()
	if identified && !v.Wrote && !administers && !s.requests.budgets.hasRoom(fx.id.Owner, v) {
		if fences {
			return Result{Revision: v.Revision, Refusal: TooOld}, nil
		}
		return Result{Revision: v.Revision, Refusal: Overloaded}, nil
	}
	if p.Command.Kind != KindImport { // whose caller only repeats what etcd's users have done
		fx.author = []byte(p.Caller.Name)
	}
	if identified {
		fx.verdict, fx.digest, fx.sight = v, p.Digest, sightOf(&p, v)
	}
	d := &operands.decision
	d.body = entry.Body{Changes: changes, Effects: fx.append(d.effects[:0])}
	return v, &d.body
}

// Remembered returns the verdict that was logged for a request, if s still has it.
func (s *State) Remembered(id RequestID) (v Result, found bool) {
	first := s.requests.find(id)
	if first == nil {
		return v, false
	}
	v = first.result()
	if v.Refusal == FencedForAll {
		v.Refusal = Fenced
	}
	if v.Refusal.Denial().Stage() == auth.DeniedIdentity {
		v.Refusal = Fenced // or its sender would sign in and repeat it for ever
	}
	return v, true
}

// Remembers reports whether s holds the verdict on a request.
func (s *State) Remembers(id RequestID) bool { return s.requests.find(id) != nil }

// IsOpen reports whether a request under id could still be carried out.
func (s *State) IsOpen(id RequestID) bool {
	_, settled := s.resultByID(id)
	return !settled
}

// resultByID returns the verdict that a request gets for its id alone, if any.
func (s *State) resultByID(id RequestID) (v Result, settled bool) {
	if first, found := s.Remembered(id); found {
		return first, true
	}
	v.Revision = s.Revision()
	switch {
	case id.Since < s.requests.floor:
		v.Refusal = TooOld
	case id.Since > s.Revision():
		v.Refusal = SinceAhead
	default:
		return v, false
	}
	return v, true
}

// evaluate returns c's verdict and changes, and adds its other effects to fx.
func (s *State) evaluate(quota Quota, caller auth.Caller, c *Command, operands *Operands, now entry.Stamp, fx *effects) (v Result, changes []entry.KeyValue) {
	v.Revision = s.Revision()
	if v.Refusal = denial(s.Authorize(caller, c)); v.Refusal != Accepted {
		return v, nil
	}
	switch c.Kind {
	case KindTxn:
		if !s.overtakes(c) {
			changes, v.Succeeded, v.Refusal = s.transact(quota, c, operands)
		} else if len(c.Txn.Compare) == 0 {
			v.Refusal = Overtaken
		}
	case KindJump: // which has no effects, but a body of its own
	case KindCompact:
		v.Refusal = s.compact(c.Revision, fx)
	case KindGrant:
		if s.shutOut(caller) {
			v.Refusal = denial(auth.PermissionDenied)
		} else {
			v.Refusal = s.grant(c.Lease, c.TTL, c.Margin, now, fx)
		}
	case KindRevoke:
		changes, v.Refusal = s.revoke(c.Lease, fx)
	case KindRenew, KindClock: // the rest is up to Deadlines
		v.Clock = now.Clock
	case KindFence:
		v.Refusal = s.fence(caller)
	case KindAuth:
		v.Refusal = s.administer(quota, c.Auth, fx)
	case KindLimit:
		v.Refusal = s.changeLimit(c.Limit, now, fx)
	case KindSet:
		s.override(c.Set, fx)
	case KindTokens:
		s.recordTokens(c, now, fx)
	case KindImport:
		changes, v.Refusal = s.follow(quota, c.Import, now, fx)
	default:
		panic("store: a command without a kind")
	}
	if c.Kind != KindTxn {
		v.Succeeded = v.Refusal == Accepted
	}
	v.Wrote = len(changes) > 0
	return v, changes
}

func (s *State) compact(revision int64, fx *effects) Refusal {
	switch {
	case revision <= s.compacted:
		return Compacted
	case revision > s.Revision():
		return FutureRevision
	}
	fx.compacts, fx.compactTo = true, revision
	return Accepted
}

// Housekeep is HousekeepWithin for a store that has no memory to spare for request ids.
func (s *State) Housekeep(now entry.Stamp) *entry.Body { return s.HousekeepWithin(Quota{}, now) }

// HousekeepWithin returns the body of an entry that the passing of time calls for, or
// nil: one key lease's expiry, a higher floor for request ids, a change to a limit, or just the clock.
func (s *State) HousekeepWithin(quota Quota, now entry.Stamp) *entry.Body {
	next, leased := s.leases.nextToExpire()
	if leased && now.Clock > next.Expiry {
		fx := effects{expires: true}
		deletions := s.endLease(next.ID, &fx)
		return &entry.Body{Changes: deletions, Effects: fx.append(nil)}
	}
	if floor := s.requests.dueFloor(now.Clock, quota); floor != 0 {
		fx := effects{floor: floor}
		return &entry.Body{Effects: fx.append(nil)}
	}
	if l, due := s.dueLimit(now); due {
		fx := effects{limits: []limit.Limit{l}}
		return &entry.Body{Effects: fx.append(nil)}
	}
	if leased && s.clockIsDue(next, now) {
		return &entry.Body{}
	}
	return nil
}
