package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

const (
	// housekeepingBurst bounds the entries that time alone adds in one go, so that
	// thousands of key leases expiring together do not hold up clients' writes.
	housekeepingBurst = 32
	// stepBudget bounds the time that one step spends on deciding writes, and so how long they can
	// hold up an acknowledgement, a heartbeat or a read.
	stepBudget = time.Millisecond
	// waitingMax bounds the leader's queue of writes; further writes are rejected. It is what two
	// forwarders can hold.
	waitingMax = 1 << 17
)

// A Request asks the leader of Epoch to decide a Proposal. Without a Proposal it asks for the
// index that a linearizable read must wait for, like Raft's ReadIndex.
type Request struct {
	Epoch  entry.Epoch
	Serial uint64 // the Reply repeats it
	// Age is how long ago the sender received the request from its client.
	Age      time.Duration
	Proposal *store.Proposal
}

// A Reply answers a Request. The leader sends none if it logs the request's id in an entry. The
// sender then finds the result in that entry, whichever leader commits it.
type Reply struct {
	Serial uint64
	// Busy says that the leader did not decide the request, and that the sender should try again.
	Busy bool
	// Parked says that the write is waiting for a large value to be loaded. Another reply may
	// follow.
	Parked bool
	// Committed is a committed index that covers every entry which the request read or wrote.
	Committed entry.Index
	Result    store.Result
}

// proposer is the leader's half of a request: it queues writes, decides them, and proposes their
// entries.
type proposer struct {
	clock       time.Duration // the key leases' clock: see entry.Stamp.Clock
	clockEpoch  entry.Epoch   // the epoch for which clock was resumed
	housekeepAt protocol.MonoTime
	waiting     writeQueue[arrival]
	reorderAt   protocol.MonoTime
}

// An arrival is a Request that has reached the leader.
type arrival struct {
	*Request
	from  head.Member
	at    protocol.MonoTime // when it reached the leader
	since protocol.MonoTime // when its sender received it from the client
}

func (r *Replica) stamp() entry.Stamp { return (*app)(r).Stamp() }

// advanceLeaseClock advances the clock by which key leases expire. The clock runs only while this
// node could renew them, and a long pause of the process counts for no more than ProgressTimeout.
func (r *Replica) advanceLeaseClock(elapsed time.Duration) {
	if !r.Route().MaintainsKeyLeases {
		return
	}
	r.clock += min(elapsed, r.ProgressTimeout)
	r.housekeep()
}

// housekeep proposes the entries that time alone calls for, such as the expiry of a key lease.
func (r *Replica) housekeep() {
	if r.now.Mono < r.housekeepAt || r.computing {
		return
	}
	r.housekeepAt = r.now.Mono + r.housekeepInterval()
	for i := 0; i < housekeepingBurst && r.Route().MaintainsKeyLeases; i++ {
		if r.newest().HousekeepingExceeds(r.stamp(), r.StepKeys) {
			r.proposeLarge((*store.State).Housekeep, func(bool) {})
			return
		}
		body := r.newest().Housekeep(r.stamp())
		if body == nil {
			return
		}
		r.Propose(*body)
	}
}

// urgent reports whether p, which is nil for a read, bypasses the queues of writes. A read is
// cheap, and key leases must not expire because their renewals were queued.
func urgent(p *store.Proposal) bool { return p == nil || p.Command.Idempotent() }

// renews reports whether p renews key leases. A renewal and its reply are sent ahead of the
// entries and writes between two nodes, which on a full link may take half a minute to drain.
func renews(p *store.Proposal) bool { return p != nil && p.Command.Kind == store.KindRenew }

// onlyReads reports whether p is nil, for a read, or asks only for the key leases' clock. Such a
// request needs no room in the log, and depends on no entry that is still uncommitted.
func onlyReads(p *store.Proposal) bool { return p == nil || p.Command.Kind == store.KindClock }

// hasRoomFor reports whether a leader on route may decide p, which is nil for a read.
func hasRoomFor(route protocol.Route, p *store.Proposal) bool {
	return onlyReads(p) || route.Accepting || urgent(p) && route.MaintainsKeyLeases
}

// admit decides an urgent request at once, and queues any other.
func (r *Replica) admit(from head.Member, req *Request) {
	switch a := (arrival{req, from, r.now.Mono, r.now.Mono - req.Age}); {
	case req.Proposal == nil, urgent(req.Proposal) && !r.computing:
		r.decide(a, nil)
	case urgent(req.Proposal) && len(r.deferred) < waitingMax:
		r.deferred = append(r.deferred, a)
	case r.waiting.len() >= waitingMax:
		r.reject(a)
	default:
		r.waiting.push(a)
	}
}

// decideWaiting rejects the writes that have waited too long, and then decides others until
// stepBudget is spent.
func (r *Replica) decideWaiting() {
	r.reorderWaiting()
	for r.longestWait() >= r.rejectAfter() {
		r.reject(r.waiting.pop(false))
	}
	if !r.mayDecide() {
		return
	}
	for n, end := 0, r.env.Elapsed()+stepBudget; ; n++ {
		congested := r.longestWait() >= r.congestedAfter()
		if n%store.PrefetchMax == 0 && r.waiting.len() > 1 && r.committed != nil {
			r.prefetch(congested)
		}
		if len(r.loaded) > 0 {
			p := pop(&r.loaded)
			r.operandBytes -= p.bytes()
			r.decide(p.arrival, r.withSuccessors(p.versions))
		} else {
			r.decide(r.waiting.pop(congested), nil)
		}
		if !r.mayDecide() || r.env.Elapsed() >= end {
			return
		}
	}
}

// prefetch brings the keys of the next few writes into the processor's cache. The caller checks
// that there is a state, because writes may reach a node before its first restore has ended.
func (r *Replica) prefetch(congested bool) {
	commands := make([]*store.Command, 0, store.PrefetchMax)
	for _, run := range r.waiting.next(store.PrefetchMax, congested) {
		for _, a := range run {
			commands = append(commands, &a.Proposal.Command)
		}
	}
	r.newest().Prefetch(commands)
}

// reorderWaiting maintains the queue while the backlog is full. A full backlog should delay writes
// and not refuse them, so those that have waited long are handed back to their senders as Busy.
// When they come again, their Age puts them back in their old places. Otherwise luck would decide
// which are served.
func (r *Replica) reorderWaiting() {
	now := r.now.Mono
	if now < r.reorderAt || r.waiting.len() == 0 || !r.Route().Queueing {
		return
	}
	r.reorderAt = now + r.Heartbeat
	r.waiting.items = slices.DeleteFunc(r.waiting.items, func(a arrival) bool {
		late := now-a.at >= r.handBackAfter()
		if late {
			r.reply(a.from, a.Request, Reply{Busy: true})
		}
		return late
	})
	slices.SortStableFunc(r.waiting.items, func(a, b arrival) int { return cmp.Compare(a.since, b.since) })
}

// mayDecide reports whether a write is waiting and could be decided now.
func (r *Replica) mayDecide() bool {
	return r.waiting.len()+len(r.loaded) > 0 && !r.computing && !r.Route().Queueing
}

// longestWait returns how long the write at the front of the queue has been there.
func (r *Replica) longestWait() time.Duration {
	if r.waiting.len() == 0 {
		return 0
	}
	return r.now.Mono - r.waiting.items[0].at
}

// reject refuses the first copy of a write as Overloaded. A repeat gets Busy instead, so that its
// sender tries again: an earlier copy may have been applied, so a refusal would tell the client
// nothing.
func (r *Replica) reject(a arrival) {
	if a.Proposal.Repeat {
		r.reply(a.from, a.Request, Reply{Busy: true})
	} else {
		r.reply(a.from, a.Request, Reply{Result: store.Result{Refusal: store.Overloaded}})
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

// decide evaluates a request against the newest state, proposes its entry if it has one, and
// answers it. loaded has the values that were loaded for it while it was parked, if any.
func (r *Replica) decide(a arrival, loaded []*entry.KeyValue) {
	from, req, route := a.from, a.Request, r.Route()
	if route.Leader != r.Self.Name || route.Epoch != req.Epoch || !hasRoomFor(route, req.Proposal) {
		r.reply(from, req, Reply{Busy: true})
		return
	}
	switch p := req.Proposal; {
	case p == nil:
		r.answer(from, req, store.Result{}, false)
	case r.newest().Exceeds(&p.Command, r.StepKeys):
		r.decideLarge(a, loaded)
	default:
		r.operands.Loaded = loaded
		result, body := r.newest().DecideWithin(r.Quota, &r.operands, *p, r.stamp())
		needed := r.operands.Needed
		r.operands = store.Operands{Find: r.operands.Find}
		if result.Refusal == store.ValuesMissing {
			r.park(a, needed)
			return
		}
		if body != nil {
			r.Propose(*body)
		}
		r.answer(from, req, result, body != nil)
	}
}

// answer replies once the entries that result depends on are committed, and this node has
// confirmed that it still leads. It sends nothing for a logged request with an id, whose entry
// carries the result.
func (r *Replica) answer(from head.Member, req *Request, result store.Result, logged bool) {
	var through entry.Index
	if p := req.Proposal; !onlyReads(p) {
		if logged && !p.ID.IsZero() {
			return
		}
		// Even a compare that fails has read entries that may never commit.
		through = r.newest().Position().Index
	}
	if !renews(req.Proposal) {
		req = &Request{Serial: req.Serial} // so that the wait does not keep a large proposal in memory
	}
	waiting := r.ReadIndex(from, through, func(committed entry.Index) {
		r.reply(from, req, Reply{Committed: committed, Result: result})
	})
	if !waiting && !logged {
		r.reply(from, req, Reply{Busy: true})
	}
}
