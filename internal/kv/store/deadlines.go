package store

import (
	"container/heap"
	"math"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A key lease is active or idle, and the log says which. An active lease has its deadline in the
// leader's memory, so renewing it needs no entry. An idle lease has its deadline in the log, as
// Expiry. Only an idle lease expires.
//
//  1. A grant makes a lease active, and so does the renewal of an idle one.
//  2. A renewal is confirmed only if a committed entry made the lease active, and no later one
//     in the leader's log makes it idle. The caller then confirms its leadership, as for a read.
//  3. The entry that makes a lease idle covers every renewal that its leader has confirmed.
//  4. A leader that inherits an active lease assumes that it was renewed just as it took over.
//  5. It makes that lease idle almost at once, unless a renewal comes. So a lease that nobody renews
//     gains from one failover, and not from the next.
//
// By 2, a successor finds the lease active, or made idle by a later entry. By 4 or 3, it expires nothing early.
//
// An idle lease does not age while its renewal waits for a commit. If that entry survives, the lease is active.
// If it is lost, so are all later ones, and the successor resumes the clock from before it.

// LeaseMarginMillisMax bounds a Command's Margin, since a successor must allow for it unseen.
const LeaseMarginMillisMax = 2500

const (
	// inheritMillis lets the renewals that have waited through a failover arrive before their leases are made idle,
	// so that they need no commit. A leader that lasts less than this does not log the clock either.
	inheritMillis = clockTickMillisMin
	// These bound the leases that one entry makes idle, and those that are looked at to find them.
	idleBatchMax, idleVisitsMax = 128, 2048
)

// idleAfterMillis returns how long a lease stays active without a renewal. That is also the most that it
// can gain from a failover or a restore, beside the margin. Clients renew after a third of the TTL, so a lease of up to
// a minute stays active while it is held. A longer one has time for a commit, and stays active only for a first renewal.
func idleAfterMillis(ttl int64) int64 {
	if ttl > 60 {
		return 5000
	}
	return max(10_000, ttl*1000/3+5000)
}

// Deadlines is what the leader of one epoch remembers of the active key leases. Its caller must
// append each body that it returns, as the next entry. It is not safe for concurrent use.
type Deadlines struct {
	// ClockMayGain is how many milliseconds the leader may yet move the clock on by, for time that has passed already.
	ClockMayGain int64

	began       int64 // the clock as the epoch began
	byID        map[int64]*deadline
	uncommitted []*deadline   // in the order of their entries
	timers      deadlineQueue // the rest, and some whose leases are gone

	nextInherited Lease // where the search for inherited leases goes on
	inheritedAll  bool
}

type deadline struct {
	id, ttl int64
	expiry  int64
	idleAt  int64
	checkAt int64 // its place among the timers: idleAt, as that once was

	// Until the entry that makes the lease active is committed:
	awaits       entry.Index // that entry, and then 0
	margin       int64
	loggedExpiry int64 // holds even if that entry is lost; 0 for a grant
	loggedLeft   int64 // what that left the lease at that entry, up to its TTL
}

func (d *deadline) extend(clock, margin int64) {
	d.expiry = max(d.expiry, clock+d.ttl*1000+min(margin, LeaseMarginMillisMax))
	d.idleAt = min(d.expiry, clock+idleAfterMillis(d.ttl))
}

// NewDeadlines returns the memory of a leader whose epoch begins at clock.
func NewDeadlines(clock int64) *Deadlines {
	return &Deadlines{began: clock, byID: map[int64]*deadline{}, nextInherited: Lease{Active: true, Expiry: math.MinInt64}}
}

// Decide is newest.DecideWithin for a leader. The verdict on a KindRenew or a KindClock
// depends on no entry after committed: it holds as soon as a read would.
func (ds *Deadlines) Decide(newest, committed *State, quota Quota, operands *Operands, p Proposal, now entry.Stamp) (Result, *entry.Body) {
	c := &p.Command
	if c.Kind == KindRenew {
		ds.start(committed, now)
		return ds.renew(newest, committed, c, now)
	}
	v, body := newest.DecideWithin(quota, operands, p, now)
	switch {
	case v.Refusal != Accepted:
	case c.Kind == KindGrant && body != nil:
		ds.activate(newest, Lease{ID: newest.leaseFor(&p), TTL: max(c.TTL, LeaseTTLMin)}, c.Margin)
	case c.Kind == KindClock:
		v.Leases = []LeaseResult{ds.timeLeft(newest, committed, c.Lease)}
		v.Clock += ds.ClockMayGain
	}
	return v, body
}

// timeLeft answers for a lease as it is committed. It is Pending if an end that may never commit has made ds forget its deadline.
func (ds *Deadlines) timeLeft(newest, committed *State, id int64) LeaseResult {
	l, alive := committed.Lease(id)
	latest, goesOn := newest.Lease(id)
	d := ds.byID[id]
	regranted := d != nil && d.awaits > committed.position.Index && d.loggedExpiry == 0
	switch {
	case !alive || goesOn && !regranted:
		l = latest
	case l.Active && (d == nil || regranted):
		return LeaseResult{TTL: l.TTL, Expiry: l.Expiry, Pending: true}
	}
	return LeaseResult{TTL: l.TTL, Expiry: ds.expiry(l)}
}

// expiry returns a time that covers all that has been promised for l.
func (ds *Deadlines) expiry(l Lease) int64 {
	switch d := ds.byID[l.ID]; {
	case !l.Active:
		return l.Expiry
	case d != nil:
		return max(l.Expiry, d.expiry)
	}
	return ds.began + l.TTL*1000 + LeaseMarginMillisMax
}

func (ds *Deadlines) renew(newest, committed *State, c *Command, now entry.Stamp) (Result, *entry.Body) {
	var fx effects
	// What a pending lease has left is counted from Clock.
	v := Result{Revision: committed.Revision(), Clock: now.Clock + ds.ClockMayGain, Succeeded: true, Leases: make([]LeaseResult, 0, len(c.Renewals))}
	for _, r := range c.Renewals {
		checked := map[int64]auth.Refusal{} // a check may cost a look at each of the lease's keys
		for _, id := range r.Leases {
			refusal, known := checked[id]
			if !known && committed.policy.Enabled() {
				refusal = committed.AuthorizeLease(r.Caller, auth.Write, id)
				checked[id] = refusal
			}
			result := LeaseResult{Refusal: denial(refusal)}
			switch l, alive := newest.Lease(id); {
			case refusal != auth.Allowed:
			case alive:
				result = ds.renewLease(newest, l, c.Margin, now, &fx)
			default:
				result = ds.renewEnded(committed, id, c.Margin, now)
			}
			v.Leases = append(v.Leases, result)
		}
	}
	return v, fx.leaseBody()
}

func (ds *Deadlines) renewLease(newest *State, l Lease, margin int64, now entry.Stamp, fx *effects) LeaseResult {
	d := ds.byID[l.ID]
	switch {
	case d != nil:
	case l.Active:
		d = &deadline{id: l.ID, ttl: l.TTL, expiry: ds.expiry(l)}
		ds.byID[l.ID] = d
		heap.Push(&ds.timers, d)
	default:
		d, l.Active = ds.activate(newest, l, margin), true
		d.loggedLeft = min(l.Expiry-now.Clock, l.TTL*1000)
		fx.leases = append(fx.leases, edit[Lease]{item: l})
	}
	if d.awaits != 0 {
		if d.loggedLeft > 0 {
			d.expiry = max(d.expiry, now.Clock+d.loggedLeft)
		}
		return LeaseResult{TTL: l.TTL, Expiry: d.expiry, Pending: true}
	}
	d.extend(now.Clock+ds.ClockMayGain, margin)
	return LeaseResult{TTL: l.TTL}
}

// renewEnded answers for a lease that is gone at the end of the log. Its end may never commit.
func (ds *Deadlines) renewEnded(committed *State, id, margin int64, now entry.Stamp) LeaseResult {
	l, alive := committed.Lease(id)
	if d := ds.byID[id]; alive && d != nil && d.awaits == 0 {
		d.extend(now.Clock+ds.ClockMayGain, margin) // it was active, so it is being revoked, and this renewal comes first
		return LeaseResult{TTL: l.TTL}
	}
	return LeaseResult{TTL: l.TTL, Expiry: l.Expiry, Pending: alive}
}

// activate notes that the entry after newest makes l active.
func (ds *Deadlines) activate(newest *State, l Lease, margin int64) *deadline {
	d := &deadline{id: l.ID, ttl: l.TTL, expiry: l.Expiry, awaits: newest.position.Index + 1, margin: margin, loggedExpiry: l.Expiry}
	ds.byID[l.ID], ds.uncommitted = d, append(ds.uncommitted, d)
	return d
}

// start begins the TTLs of the leases whose entries have committed. Until then their
// holders can have no answer, and a commit may take longer than a TTL.
func (ds *Deadlines) start(committed *State, now entry.Stamp) {
	for len(ds.uncommitted) > 0 && ds.uncommitted[0].awaits <= committed.position.Index {
		d := ds.uncommitted[0]
		ds.uncommitted[0], ds.uncommitted = nil, ds.uncommitted[1:]
		d.extend(now.Clock+ds.ClockMayGain, d.margin)
		d.awaits, d.checkAt = 0, d.idleAt
		heap.Push(&ds.timers, d)
	}
}

// Housekeep returns the body of an entry that makes idle some leases which have not been
// renewed in time, or nil. State.Housekeep then expires them when they are due.
func (ds *Deadlines) Housekeep(newest, committed *State, now entry.Stamp) *entry.Body {
	ds.start(committed, now)
	var fx effects
	visits := 0
	hasRoom := func() bool {
		visits++
		return visits <= idleVisitsMax && len(fx.leases) < idleBatchMax
	}
	makeIdle := func(l Lease) {
		fx.leases = append(fx.leases, edit[Lease]{item: Lease{ID: l.ID, TTL: l.TTL, Expiry: ds.expiry(l)}})
	}
	// This comes first, or it would take the leases that are forgotten below for inherited ones.
	if !ds.inheritedAll && now.Clock >= ds.began+inheritMillis {
		from := ds.nextInherited
		ds.inheritedAll = true
		newest.leases.byExpiry.ascend(func(l Lease) int { return byExpiry(l, from) }, func(l Lease) bool {
			if !hasRoom() {
				ds.nextInherited, ds.inheritedAll = l, false
			} else if ds.byID[l.ID] == nil {
				makeIdle(l)
			}
			return ds.inheritedAll
		})
	}
	for len(ds.timers) > 0 && ds.timers[0].checkAt < now.Clock && hasRoom() {
		d := heap.Pop(&ds.timers).(*deadline)
		switch l, alive := newest.Lease(d.id); {
		case ds.byID[d.id] != d: // the id has been granted again
		case d.idleAt >= now.Clock:
			d.checkAt = d.idleAt
			heap.Push(&ds.timers, d)
		default:
			if alive {
				makeIdle(l)
			}
			delete(ds.byID, d.id)
		}
	}
	return fx.leaseBody()
}

// leaseBody returns the body of an entry that only edits key leases, or nil if there are no edits.
func (fx *effects) leaseBody() *entry.Body {
	if len(fx.leases) == 0 {
		return nil
	}
	return &entry.Body{Effects: fx.append(nil)}
}

// A deadlineQueue is a heap. A renewal does not touch it: a timer that fires too soon is set again.
type deadlineQueue []*deadline

func (q deadlineQueue) Len() int           { return len(q) }
func (q deadlineQueue) Less(i, j int) bool { return q[i].checkAt < q[j].checkAt }
func (q deadlineQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *deadlineQueue) Push(d any)        { *q = append(*q, d.(*deadline)) }

func (q *deadlineQueue) Pop() any {
	last := len(*q) - 1
	d := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return d
}
