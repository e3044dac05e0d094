package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

const (
	// stepBudget bounds the time that a step spends on writes that wait, and so how
	// long they can hold up an acknowledgement, a heartbeat or a read.
	stepBudget = time.Millisecond
	// A run of writes keeps a newcomer waiting. So it ends once it has runCostMax, and the next is shorter if it takes runTimeMax.
	runCostMax = 96
	runTimeMax = 250 * time.Microsecond
	// waitingMax bounds those writes, to over a second of a leader's work. A caller that then has its share is turned away.
	waitingMax = 1 << 18
	// While the backlog is full, a caller may take one part in spareShare of what is left of its spare room, and one write an eighth of that.
	spareShare = 4
	// A node that sends writes hears each mixedInterval whether to make room for other nodes' callers.
	mixedInterval = 500 * time.Millisecond
)

// line is the writes that wait at the leader: for its time, or for room in the backlog. Callers share both by package fair's rule.
// It decides only when a write is looked at. One that is dropped from it has not been.
type line struct {
	waiting   fair.Queue[arrival]
	busySince protocol.MonoTime // when it was last empty
	runLength int               // see decideRun
	tendAt    protocol.MonoTime
	sparing   bool // callers hold spare room of the backlog, or have been passed over for want of it

	company fair.Company
	told    []string // the nodes that have heard since toldAt that it is mixed
	toldAt  protocol.MonoTime
}

func (r *Replica) enqueue(a arrival) {
	if r.waiting.Len() >= waitingMax && r.waiting.Exceeds(a.caller(), waitingMax) {
		r.turnAway(a)
		return
	}
	if r.waiting.Len() == 0 {
		r.busySince = r.now.Instant
	}
	a.joins(&r.waiting)
	r.noteCompany(&a)
}

func (r *Replica) noteCompany(a *arrival) {
	now := r.now.Instant
	if a.Proposal.Claim.Cost == 0 { // it is no client's
		return
	}
	if r.company.Note(a.Proposal.Claim, now); now-r.toldAt >= mixedInterval {
		r.told, r.toldAt = r.told[:0], now
	}
	if r.company.IsMixed(now) && !slices.Contains(r.told, a.from.Name) {
		r.told = append(r.told, a.from.Name)
		r.reply(a.from, new(Request), Reply{Mixed: true})
	}
}

// caller gives each a line for every node, or its writes at the leader would always be the newest.
func (a *arrival) caller() fair.Caller {
	c := a.Proposal.Claim.Caller
	c.Member ^= uint64(a.from.Incarnation)
	return c
}

func (a *arrival) joins(queue *fair.Queue[arrival]) {
	if a.cost = a.Proposal.Claim.Cost; a.cost == 0 {
		a.cost = 1 + int64(a.Proposal.Command.Size()/fair.BytesPerCost)
	}
	queue.Push(a.caller(), a.cost, *a)
}

// decideWaiting works through the line for one stint.
func (r *Replica) decideWaiting() {
	r.tendLine()
	if !r.mayDecide() {
		return
	}
	crowded := r.now.Instant-r.busySince >= r.Heartbeat/10
	elapsed := r.env.Elapsed()
	for end := elapsed + stepBudget; ; {
		began := elapsed
		switch {
		case r.Route().Queueing:
			r.decideFromSpare()
		case r.scanned:
			r.decideScanned()
		case len(r.loaded) > 0:
			p := pop(&r.loaded)
			r.unpark(p)
			r.decide(p.arrival, r.withSuccessors(p))
		default:
			r.decideRun(crowded)
		}
		if !r.mayDecide() {
			return
		}
		if elapsed = r.env.Elapsed(); elapsed-began < runTimeMax {
			r.runLength = min(max(2*r.runLength, 2), prefetchWrites)
		} else {
			r.runLength /= 2
		}
		if elapsed >= end {
			return
		}
	}
}

// decideRun decides the next few writes, after looking their keys up together. The run ends with one that may stop the line, by its
// size or by filling the backlog. Any behind that would have had their turns for nothing, and it could be the same ones each time.
func (r *Replica) decideRun(crowded bool) {
	run, newest := make([]arrival, 0, prefetchWrites), r.unsealed()
	left := min(runCostMax, r.BacklogRoom()/2/fair.BytesPerCost) // an entry is larger than its write
	for {
		a, share := r.waiting.Pop(fair.Unlimited, crowded)
		if share == nil {
			break
		}
		run, left = append(run, a), left-a.cost
		if len(run) >= r.runLength || left <= 0 || newest == nil || newest.Exceeds(&a.Proposal.Command, r.StepKeys) {
			break
		}
	}
	r.prefetchRun(run)
	var now entry.Stamp // which holds for a whole run
	for i := range run {
		a, route := &run[i], r.Route()
		switch {
		case i > 0 && (r.computing || route.Queueing):
			a.joins(&r.waiting)
		case a.isLate(r.now.Instant) || !r.decideUpdate(a, route, &now):
			r.decideInTime(*a)
		}
	}
}

// decideFromSpare serves a caller that has added little to the backlog since that became full. So only those that fill it wait for the bucket.
func (r *Replica) decideFromSpare() {
	spare := r.SpareBacklogBytes()
	r.sparing = true
	a, share := r.waiting.Pop(fair.Limit{Held: spare / spareShare, Cost: spare / spareShare / 8 / fair.BytesPerCost}, false)
	if share != nil {
		r.decideInTime(a)
		taken := max(spare-r.SpareBacklogBytes(), 0)
		share.Hold(taken, taken)
	}
}

func (r *Replica) decideInTime(a arrival) {
	if a.isLate(r.now.Instant) {
		r.turnAway(a)
	} else {
		r.decide(a, nil)
	}
}

// mayDecide reports whether a write waits, and for nothing but its turn.
func (r *Replica) mayDecide() bool {
	if r.waiting.Len()+len(r.loaded) == 0 && !r.scanned || r.computing {
		return false
	}
	return !r.Route().Queueing || r.waiting.HasTurns()
}

// tendLine sends back the writes that have waited long, well before their senders would give up on them and send others.
// When they come again their Age gives them their old places, or luck would decide who is served.
func (r *Replica) tendLine() {
	now := r.now.Instant
	if r.sparing && !r.Route().Queueing {
		r.waiting.ReleaseAll()
		r.sparing = false
	}
	if now < r.tendAt {
		return
	}
	r.tendAt = now + r.Heartbeat
	backlogIsFull := r.Route().Queueing
	sendBack := func(a *arrival) bool {
		switch {
		case a.isLate(now), now-a.at >= r.BucketTimeout/2:
			r.turnAway(*a)
		case backlogIsFull && now-a.at >= r.BucketTimeout/4: // which delays writes, and refuses none
			r.reply(a.from, a.Request, Reply{Busy: true})
		default:
			return false
		}
		return true
	}
	r.waiting.Remove(sendBack)
	r.unscanned.Remove(sendBack)
	if backlogIsFull || now-r.busySince >= r.BucketTimeout/2 {
		r.waiting.Sort(func(a, b *arrival) int { return cmp.Compare(a.since, b.since) })
	}
}

// isLate reports whether the write's caller is about to give up.
func (a *arrival) isLate(now protocol.MonoTime) bool { return a.Proposal.Claim.IsLate(now - a.since) }

// turnAway refuses a first copy, unless its caller is known to have time for another. To refuse
// a repeat would tell its client nothing. The sender goes on holding those that are not refused.
func (r *Replica) turnAway(a arrival) {
	if a.Proposal.Repeat || a.Proposal.Claim.Left > 0 && !a.isLate(r.now.Instant) {
		r.reply(a.from, a.Request, Reply{Busy: true})
	} else {
		r.reply(a.from, a.Request, Reply{Verdict: store.Result{Refusal: store.Overloaded}})
	}
}

func pop[T any](queue *[]T) T {
	var none T
	item := (*queue)[0]
	(*queue)[0], *queue = none, (*queue)[1:]
	return item
}
