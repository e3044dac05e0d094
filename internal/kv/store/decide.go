package store

import (
	"encoding/binary"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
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

// Prefetch brings the first key of each of at most PrefetchMax commands into the processor's
// cache, which makes it quicker to decide them soon afterwards.
func (s *State) Prefetch(commands []*Command) {
	keys := make([][]byte, 0, PrefetchMax)
	for _, c := range commands {
		if key := c.firstKey(); key != nil {
			keys = append(keys, key)
		}
	}
	s.keys.prefetch(keys)
}

// Decide is DecideWithin for a store without a quota, and a command without operands.
func (s *State) Decide(p Proposal, now entry.Stamp) (Result, *entry.Body) {
	return s.DecideWithin(Quota{}, new(Operands), p, now)
}

// DecideWithin evaluates p against s. It returns the result, and the body of the entry that
// carries p out, or nil if there is nothing to log. The result must not be given to a client until
// that entry is committed or, if there is none, until s is.
//
// The refusal ValuesMissing is not a result. It asks the caller to load operands.Needed and try
// again.
//
// A request with an id is carried out at most once. While its dedup record lasts it gets its first
// result again, even if its caller has since lost the permission to make it. The first copy of a
// request that changes nothing is not logged. A repeat always is, because a delayed first copy
// could otherwise be applied later, and contradict the repeat's answer.
func (s *State) DecideWithin(quota Quota, operands *Operands, p Proposal, now entry.Stamp) (Result, *entry.Body) {
	var fx effects
	if !p.Command.Idempotent() {
		fx.id = p.ID
	}
	identified := !fx.id.IsZero()
	if identified {
		if result, decided := s.resultByID(fx.id); decided {
			return result, nil
		}
	}

	result, changes := s.evaluate(p.Caller, &p.Command, operands, now, &fx)
	if result.Refusal == ValuesMissing {
		return result, nil
	}
	if result.Refusal == Accepted && !quota.admits(s, p.Command.Kind, changes) {
		result = Result{Revision: result.Revision, Refusal: NoSpace}
		changes, fx.leases = nil, nil
	}
	fences := identified && (p.Repeat || p.Command.Kind == KindFence)
	unchanged := !result.Wrote && !fx.compacts && len(fx.leases) == 0 && fx.policy == nil && len(fx.tokens) == 0
	result.NoOp = identified && unchanged && result.Succeeded
	if unchanged && !fences {
		return result, nil
	}
	// Compactions and changes to users are exempt from the budgets for dedup records. Only root
	// can make them, and may be doing so to end a flood of requests.
	administers := !unchanged && (p.Command.Kind == KindCompact || p.Command.Kind == KindAuth)
	if identified && !result.Wrote && !administers && !s.requests.budgets.hasRoom(fx.id.Owner, result) {
		if fences {
			return Result{Revision: result.Revision, Refusal: TooOld}, nil
		}
		return Result{Revision: result.Revision, Refusal: Overloaded}, nil
	}
	fx.result = result
	return result, &entry.Body{Changes: changes, Effects: fx.append(make([]byte, 0, dedupRecordBytes))}
}

// Remembered returns the result that was logged for a request, if s still has its dedup record.
func (s *State) Remembered(id requestid.ID) (result Result, found bool) {
	first := s.requests.find(id)
	if first == nil {
		return result, false
	}
	result = first.result()
	if result.Refusal.Denial().Stage() == auth.DeniedIdentity {
		result.Refusal = Fenced // otherwise its sender would sign in again and repeat it for ever
	}
	return result, true
}

// Remembers reports whether s holds the result on a request.
func (s *State) Remembers(id requestid.ID) bool { return s.requests.find(id) != nil }

// resultByID returns the result that a request gets because of its id alone, if there is one.
func (s *State) resultByID(id requestid.ID) (result Result, decided bool) {
	if first, found := s.Remembered(id); found {
		return first, true
	}
	result.Revision = s.Revision()
	switch {
	case id.Since < s.requests.floor:
		result.Refusal = TooOld
	case id.Since > s.Revision():
		result.Refusal = SinceAhead
	default:
		return result, false
	}
	return result, true
}

// evaluate returns c's result and changes, and adds its other effects to fx.
func (s *State) evaluate(caller auth.Caller, c *Command, operands *Operands, now entry.Stamp, fx *effects) (result Result, changes []entry.KeyValue) {
	result.Revision = s.Revision()
	result.Refusal = denial(s.Authorize(caller, c))
	if result.Refusal != Accepted {
		return result, nil
	}
	switch c.Kind {
	case KindTxn:
		changes, result.Succeeded, result.Refusal = s.transact(c, operands)
	case KindCompact:
		result.Refusal = s.compact(c.Revision, fx)
	case KindGrant:
		result.Refusal = s.grant(c.Lease, c.TTL, now, fx)
	case KindRevoke:
		changes, result.Refusal = s.revoke(c.Lease, fx)
	case KindRenew:
		result.TTLs = s.renew(c.Leases, c.Margin, now, fx)
	case KindClock:
		result.Clock = now.Clock
	case KindFence:
		result.Refusal = Fenced
	case KindAuth:
		result.Refusal = s.administer(c.Auth, fx)
	case KindTokens:
		s.recordTokens(c, now, fx)
	default:
		panic("store: a command without a kind")
	}
	if c.Kind != KindTxn {
		result.Succeeded = result.Refusal == Accepted
	}
	result.Wrote = len(changes) > 0
	return result, changes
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

// Housekeep returns the body of an entry that time alone calls for, or nil if none is due. The
// entry expires one key lease, or raises the floor below which dedup records are forgotten, or is
// empty and only records the clock.
func (s *State) Housekeep(now entry.Stamp) *entry.Body {
	next, leased := s.leases.byExpiry.first()
	if leased && now.Clock > next.Expiry {
		var fx effects
		deletions := s.endLease(next.ID, &fx)
		return &entry.Body{Changes: deletions, Effects: fx.append(nil)}
	}
	if floor := s.requests.dueFloor(now.Clock); floor != 0 {
		fx := effects{floor: floor}
		return &entry.Body{Effects: fx.append(nil)}
	}
	if leased && s.clockIsDue(next, now) {
		return &entry.Body{}
	}
	return nil
}
