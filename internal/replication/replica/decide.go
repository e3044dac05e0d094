package replica

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A Request asks the leader of Epoch to decide a proposal or, without one, to
// say what a linearizable read must wait for.
type Request struct {
	Epoch  entry.Epoch
	Serial uint64
	// Age is how long the sender has had the request.
	Age      time.Duration
	Proposal *store.Proposal
	// Diskless says that the sender has no disk lease, so that the request does not vouch for the leader.
	Diskless bool
}

// A Reply answers a Request. There is none if the leader logs the request's id:
// the sender finds the verdict in the entry, whichever leader commits it.
type Reply struct {
	Serial uint64
	// Busy says that the request was not looked at. With no Serial, it says to hold writes until Committed is shown: see behind.go.
	Busy bool
	// Parked says that the write has arrived, and waits for a value. Another reply may follow.
	Parked bool
	// Mixed answers no request. It says that the leader's callers are: see fair.Company.
	Mixed bool
	// Committed is an index that covers all that the request saw and did.
	Committed entry.Index
	Verdict   store.Result
}

// proposer is the leader's half of a request.
type proposer struct {
	clock      time.Duration // entry.Stamp's
	clockEpoch entry.Epoch
	deadlines  *store.Deadlines   // of clockEpoch
	renewals   unansweredRenewals // of clockEpoch
	absence    absence            // of clockEpoch
	closed     bool               // see StopLeaseClock
	openUntil  protocol.MonoTime  // see AnotherServed

	tellBehindAt protocol.MonoTime
}

// unansweredRenewals counts the renewals that wait for this leader to be confirmed. A
// stream sends no more while it waits, so if they are stuck, no key lease may age.
type unansweredRenewals struct {
	count   int
	movedAt protocol.MonoTime // when the first arrived, or one was last answered
}

func (u *unansweredRenewals) add(n int, now protocol.MonoTime) {
	if u.count == 0 || n < 0 {
		u.movedAt = now
	}
	u.count += n
}

type arrival struct {
	*Request
	from  head.Member
	at    protocol.MonoTime
	since protocol.MonoTime // when its sender took it in

	cost       int64 // of its turn
	wasScanned bool
	ranges     store.Ranges // in the newest state
}

// stamp returns the time. The first call in an epoch sets the clock, and starts the deadlines afresh.
func (r *Replica) stamp() entry.Stamp { return (*app)(r).Stamp() }

// Propose takes the place of the Machine's, whose entries have no salt.
func (r *Replica) Propose(body entry.Body) {
	r.ProposeEntry(r.Salt.Next(r.newest().Position(), r.Route().Epoch, r.stamp(), body))
}

// StopLeaseClock is the input for this node having closed its doors to clients, as all the others may have.
func (r *Replica) StopLeaseClock() { r.closed = true }

// AnotherServed is the input for another node's doors having been open so long ago. That lets the clock run for a moment.
func (r *Replica) AnotherServed(ago time.Duration) {
	r.openUntil = max(r.openUntil, r.now.Instant-ago+r.ProgressTimeout)
}

// advanceLeaseClock runs the key leases' clock, but only while they could be renewed.
// A leader cannot see the renewals that wait at a follower which has sealed its epoch, nor at any while it is cut off: see absence.go.
func (r *Replica) advanceLeaseClock(elapsed time.Duration) {
	stuck := r.renewals.count > 0 && r.now.Instant-r.renewals.movedAt > r.ProgressTimeout
	allClosed := r.closed && r.now.Instant >= r.openUntil
	if stuck || allClosed || r.AwaitsTakeover() || !r.Route().MaintainsKeyLeases {
		r.overdue = false
		return
	}
	if r.CutOff() {
		r.overdue = false
		r.noteAbsence(min(elapsed, r.ProgressTimeout))
		return
	}
	r.settleAbsence()
	r.clock += min(elapsed, r.ProgressTimeout)
	r.housekeep()
}

// urgent reports whether p goes before the writes that wait. A read is cheap, and
// key leases must not expire for want of room to renew them.
func urgent(p *store.Proposal) bool {
	return p == nil || p.Command.Idempotent() && p.Command.Kind != store.KindImport
}

// renews reports whether p renews key leases. It and its reply overtake the entries
// and writes between two nodes, which on a full link may be half a minute's worth.
func renews(p *store.Proposal) bool { return p != nil && p.Command.Kind == store.KindRenew }

// onlyReads reports whether p is nil, for a read, or asks only for the leader's clock.
// That needs no room in the log, and depends on no entry that is still uncommitted.
func onlyReads(p *store.Proposal) bool { return p == nil || p.Command.Kind == store.KindClock }

// hasRoomFor reports whether a leader on route may decide p, which is nil for a read. A renewal needs
// the leader lease even if it logs nothing: after a lapse a recovered cluster may be expiring the same key leases.
// While writes queue for the backlog, the line gives out only those that its spare room can take.
func hasRoomFor(route protocol.Route, p *store.Proposal) bool {
	return onlyReads(p) || route.Accepting || urgent(p) && route.MaintainsKeyLeases || !urgent(p) && route.Queueing
}

func (r *Replica) admit(from head.Member, req *Request) {
	switch a := (arrival{Request: req, from: from, at: r.now.Instant, since: r.now.Instant - req.Age}); {
	case r.answerAsCaretaker(from, req):
	case req.Proposal == nil, urgent(req.Proposal) && !r.computing:
		r.decide(a, nil)
	case urgent(req.Proposal) && len(r.deferred) < waitingMax:
		r.deferred = append(r.deferred, a)
	default:
		r.enqueue(a)
	}
}

func (r *Replica) reply(to head.Member, req *Request, reply Reply) {
	reply.Serial = req.Serial
	switch {
	case to == r.Self:
		r.receiveReply(&reply)
	case renews(req.Proposal):
		r.env.SendAhead(to.Name, &reply)
	default:
		r.env.Send(to.Name, &reply)
	}
}

// decide decides a request, given the values that were loaded for it, if any.
func (r *Replica) decide(a arrival, loaded []*entry.KeyValue) {
	from, req, route := a.from, a.Request, r.Route()
	if route.Leader != r.Self.Name || route.Epoch != req.Epoch || !hasRoomFor(route, req.Proposal) {
		r.reply(from, req, Reply{Busy: true})
		return
	}
	switch p := req.Proposal; {
	case p == nil:
		r.answer(from, req, store.Result{}, false)
	case p.Command.Kind == store.KindTxn && r.LastRevisions.Contains(r.unsealed().Revision()):
		r.turnAway(a)
	case a.ranges == store.RangesUnknown && r.unsealed().Exceeds(&p.Command, r.StepKeys):
		r.decideBeside(a, loaded)
	case p.Command.Kind == store.KindImport:
		r.decideImport(a)
	default:
		r.operands.Loaded, r.operands.Ranges, a.ranges = loaded, a.ranges, store.RangesUnknown
		now, newest := r.stamp(), r.unsealed()
		if p.Command.Kind != store.KindTxn {
			newest = r.newest()
		}
		verdict, body := r.deadlines.Decide(newest, r.committed, r.Quota, &r.operands, *p, now)
		if body != nil {
			r.ProposeEntry(r.stock.Next(newest.Position(), route.Epoch, now, body, r.Salt))
		}
		needed := r.operands.Needed
		r.operands.Reset()
		if verdict.Refusal == store.ValuesMissing {
			r.park(a, needed)
			return
		}
		r.answer(from, req, verdict, body != nil)
		if p.Command.Kind == store.KindGrant {
			r.payForGrant()
		}
	}
}

// decideUpdate is decide for a plain update that succeeds, and reports whether a was one. It sets now, if that is zero.
func (r *Replica) decideUpdate(a *arrival, route protocol.Route, now *entry.Stamp) bool {
	newest := r.unsealed()
	if route.Leader != r.Self.Name || a.Epoch != route.Epoch || !route.Accepting || r.LastRevisions.Contains(newest.Revision()) {
		return false
	}
	body := newest.DecideUpdate(&r.Quota, &r.operands, a.Proposal)
	if body == nil {
		return false
	}
	if now.Wall == 0 {
		*now = r.stamp()
	}
	r.ProposeEntry(r.stock.Next(newest.Position(), route.Epoch, *now, body, r.Salt))
	return true
}

// answer replies once the verdict holds, unless the entry that was logged will tell it.
func (r *Replica) answer(from head.Member, req *Request, verdict store.Result, logged bool) {
	var through entry.Index
	if p := req.Proposal; !onlyReads(p) && !renews(p) {
		if logged && !p.ID.IsZero() {
			return
		}
		// Even a compare that fails has read entries that may never commit.
		through = r.unsealed().Position().Index
	}
	asker := from
	if req.Diskless {
		asker = head.Member{}
	}
	renewal := renews(req.Proposal)
	if !renewal {
		req = &Request{Serial: req.Serial} // so that the wait does not keep a large proposal in memory
	}
	waiting := r.ReadIndex(asker, through, func(committed entry.Index) {
		if renewal {
			r.renewals.add(-1, r.now.Instant)
		}
		r.reply(from, req, Reply{Committed: committed, Verdict: verdict})
	})
	if waiting && renewal {
		r.renewals.add(+1, r.now.Instant)
	}
	if !waiting && !logged {
		r.reply(from, req, Reply{Busy: true})
	}
}

// IsOrdinaryWrite reports whether c is neither a read nor a write that goes ahead of others.
func (c *Call) IsOrdinaryWrite() bool { return isOrdinaryWrite(c.proposal) }

// IsOrdinaryWrite is the same for a call that another node has forwarded.
func (r *Request) IsOrdinaryWrite() bool { return isOrdinaryWrite(r.Proposal) }

func isOrdinaryWrite(p *store.Proposal) bool { return p != nil && !urgent(p) }
