package replica

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// One entry may delete a million keys. Deciding or applying it then takes longer than the other
// nodes wait for a heartbeat. So work on more than Config.StepKeys keys is done on another
// goroutine, against an immutable state. A later step uses the result if that state is still the
// newest.
//
// One such job runs at a time, and no entry is staged while it runs: a leader holds back other
// writes, and a follower holds back the entries that follow. Heartbeats, acknowledgements, reads
// and uploads go on.

// largeWork is the state of the job that runs outside the steps.
type largeWork struct {
	computing bool      // a job is running
	deferred  []arrival // urgent requests, which are decided as soon as the job ends
	prepared  staged    // the job's result, which Stage uses instead of applying the entry again
}

// compute runs work on the newest state, outside the steps. It then tells done whether that state
// is still the newest.
func (r *Replica) compute(work func(base *store.State), done func(current bool)) {
	base := r.newest()
	r.computing = true
	r.env.Compute(func() { work(base) }, func() {
		r.computing = false
		done(r.newest() == base)
		deferred := r.deferred
		r.deferred = nil
		for _, a := range deferred {
			r.admit(a.from, a.Request)
		}
		// Without this, large writes in a row could keep key leases from expiring.
		r.housekeep()
	})
}

// proposeLarge calls build outside the steps, and proposes the body that it returns, if any. It
// tells done whether this node still leads the same epoch with the same newest state. If not,
// nothing was proposed.
func (r *Replica) proposeLarge(build func(*store.State, entry.Stamp) *entry.Body, done func(holds bool)) {
	epoch, stamp := r.Route().Epoch, r.stamp()
	var next staged
	r.compute(func(base *store.State) {
		if body := build(base, stamp); body != nil {
			next.state, next.record = base.Apply(entry.Next(base.Position(), epoch, stamp, *body))
		}
	}, func(current bool) {
		// There is no need to ask whether the backlog has room. It had when the job
		// began, and no entry has been added since.
		route := r.Route()
		holds := current && route.MaintainsKeyLeases && route.Epoch == epoch
		if holds && next.state != nil {
			r.prepared = next
			r.ProposeEntry(next.record.Entry)
		}
		done(holds)
	})
}

// decideLarge is decide for a command that visits too many keys for a step.
func (r *Replica) decideLarge(a arrival, loaded []*entry.KeyValue) {
	var (
		result store.Result
		logged bool
	)
	proposal, quota, entries := *a.Proposal, r.Quota, slices.Clone(r.staged)
	operands := store.Operands{Loaded: loaded, Find: func(id entry.ValueID) ([]byte, bool) { return r.findIn(entries, id) }}
	r.proposeLarge(func(s *store.State, now entry.Stamp) (body *entry.Body) {
		result, body = s.DecideWithin(quota, &operands, proposal, now)
		logged = body != nil
		return body
	}, func(holds bool) {
		switch {
		case !holds:
			r.reply(a.from, a.Request, Reply{Busy: true})
		case result.Refusal == store.ValuesMissing:
			r.park(a, operands.Needed)
		default:
			r.answer(a.from, a.Request, result, logged)
		}
	})
}

// isOf reports whether s is the result of applying e.
func (s staged) isOf(e *entry.Entry) bool { return s.state != nil && s.state.Position() == e.Position }

func (a *app) Prepare(e *entry.Entry) (ready bool) {
	r := (*Replica)(a)
	if len(e.Changes) <= r.StepKeys || r.prepared.isOf(e) {
		return true
	}
	if !r.computing {
		var next staged
		r.compute(func(base *store.State) { next.state, next.record = base.Apply(e) }, func(current bool) {
			if current {
				r.prepared = next
			}
		})
	}
	return false
}
