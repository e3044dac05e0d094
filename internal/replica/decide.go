package replica

import (
	"time"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/internal/store"
)

// housekeepingBurst bounds the entries that time alone adds in one go, so that
// thousands of key leases expiring together do not hold up clients' writes.
const housekeepingBurst = 32

// A Request asks the leader of Epoch to decide a proposal or, without one, to
// say what a linearizable read must wait for.
type Request struct {
	Epoch    entry.Epoch
	Serial   uint64
	Proposal *store.Proposal
}

// A Reply answers a Request. There is none if the leader logs the request's id:
// the sender finds the verdict in the entry, whichever leader commits it.
type Reply struct {
	Serial uint64
	// Busy says that the request was not looked at.
	Busy bool
	// Committed is an index that covers all that the request saw and did.
	Committed entry.Index
	Verdict   store.Verdict
}

// decider is the leader's half of a request.
type decider struct {
	clock       time.Duration // entry.Stamp's
	clockEpoch  entry.Epoch
	housekeepAt time.Duration
}

func (r *Replica) accepting() bool {
	route := r.Route()
	return route.Leader == r.Self.Name && route.Accepting
}

func (r *Replica) stamp() entry.Stamp { return (*app)(r).Stamp() }

// keepTime runs the key leases' clock, but only while they could be renewed.
func (r *Replica) keepTime(elapsed time.Duration) {
	if !r.accepting() {
		return
	}
	r.clock += min(elapsed, r.Silence)
	if r.now.Instant < r.housekeepAt {
		return
	}
	r.housekeepAt = r.now.Instant + r.Heartbeat/5
	for i := 0; i < housekeepingBurst && r.accepting(); i++ {
		body := r.newest().Housekeep(r.stamp())
		if body == nil {
			return
		}
		r.Propose(*body)
	}
}

func (r *Replica) decide(from head.Member, req *Request, reply func(*Reply)) {
	route := r.Route()
	if route.Leader != r.Self.Name || route.Epoch != req.Epoch || req.Proposal != nil && !route.Accepting {
		reply(&Reply{Serial: req.Serial, Busy: true})
		return
	}
	var (
		verdict store.Verdict
		body    *entry.Body
		through entry.Index
	)
	if p := req.Proposal; p != nil {
		if verdict, body = r.newest().Decide(*p, r.stamp()); body != nil {
			r.Propose(*body)
			if !p.ID.IsZero() {
				return
			}
		}
		// Even a compare that fails has read entries that may never commit.
		through = r.newest().Position().Index
	}
	serial := req.Serial
	waiting := r.Vouch(from, through, func(committed entry.Index) {
		reply(&Reply{Serial: serial, Committed: committed, Verdict: verdict})
	})
	if !waiting && body == nil {
		reply(&Reply{Serial: serial, Busy: true})
	}
}
