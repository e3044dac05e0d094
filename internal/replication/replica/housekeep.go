package replica

import (
	"cmp"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// Housekeeping is the entries that time alone calls for, and most of those end key leases. Each lease's keys
// go at a revision of their own, so a hundred thousand leases that run out together take as many entries.
//
// While any are overdue they get a stint of every step, as the writes that wait do. That alone would let
// cheap grants outrun costly expiries, so each grant then pays for more expiries than it will cause.

const (
	// expiriesPerGrant is more than one, so that the arrears shrink.
	expiriesPerGrant = 2
	// stagedEntryBytes is about what the state after an expiry keeps alive until the next entry commits.
	stagedEntryBytes = 4 << 10
	// inFlightMin is how many entries may wait to commit however small the node.
	inFlightMin = 64
	// queueDelayMax is how long those entries may queue at slow followers. Clients' writes commit behind them.
	queueDelayMax = 10 * time.Millisecond
)

// housekeeping is the leader's progress with those entries.
type housekeeping struct {
	housekeepAt protocol.MonoTime
	overdue     bool // the last stint left some undone
	inFlight    pacer
}

// A pacer tells when entries have begun to queue on their way to a commit. One that is
// sent alone shows how long the way is: a millisecond with voters, or a put without them.
type pacer struct {
	sent     []sentEntry   // those that may be uncommitted
	patience time.Duration // for the oldest, or 0 until one has committed
}

type sentEntry struct {
	index entry.Index
	at    protocol.MonoTime
	alone bool
}

func (p *pacer) add(index entry.Index, now protocol.MonoTime) {
	p.sent = append(p.sent, sentEntry{index, now, len(p.sent) == 0})
}

// hasRoom reports whether fewer than most are in flight, and none of them is late.
func (p *pacer) hasRoom(committed entry.Index, now protocol.MonoTime, most int) bool {
	for len(p.sent) > 0 && p.sent[0].index <= committed {
		if e := pop(&p.sent); e.alone {
			// It grows by steps, so that one slow commit does not let a queue build up.
			measured := (now-e.at)*3/2 + queueDelayMax
			p.patience = min(measured, cmp.Or(p.patience*3/2, measured))
		}
	}
	late := len(p.sent) > 0 && p.patience > 0 && now-p.sent[0].at > p.patience
	return !late && len(p.sent) < most
}

// housekeep does one stint of it.
func (r *Replica) housekeep() {
	// mayHousekeep comes first, so that the pacer hears of each commit at once.
	if !r.mayHousekeep() || !r.overdue && r.now.Instant < r.housekeepAt {
		return
	}
	if r.housekeepAt = r.now.Instant + r.Heartbeat/5; !r.housekeepOnce() {
		return
	}
	for end := r.env.Elapsed() + stepBudget; r.mayHousekeep() && r.housekeepOnce() && r.env.Elapsed() < end; {
	}
}

// mayHousekeep reports whether the log has room for more.
func (r *Replica) mayHousekeep() bool {
	most := max(int(r.RecentBytes/stagedEntryBytes), inFlightMin)
	return !r.computing && r.inFlight.hasRoom(r.committed.Position().Index, r.now.Instant, most)
}

// payForGrant follows the grant of a key lease.
func (r *Replica) payForGrant() {
	for i := 0; i < expiriesPerGrant && r.overdue && !r.computing; i++ {
		r.housekeepOnce()
	}
}

// housekeepOnce appends the next entry that is due, and reports whether it did. A large one is only begun, and the rest take their turn after it.
func (r *Replica) housekeepOnce() bool {
	if r.overdue = false; !r.Route().MaintainsKeyLeases {
		return false
	}
	now := r.stamp()
	body := r.deadlines.Housekeep(r.newest(), r.committed, now)
	if body == nil && r.newest().HousekeepingExceeds(now, r.StepKeys) {
		r.proposeLarge((*store.State).Housekeep, func(bool) {})
		return false
	}
	if body == nil {
		body = r.newest().HousekeepWithin(r.Quota, now)
	}
	if body != nil {
		r.Propose(*body)
		r.inFlight.add(r.newest().Position().Index, r.now.Instant)
		r.overdue = true
	}
	return r.overdue
}
