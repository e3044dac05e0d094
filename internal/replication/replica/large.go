package replica

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// One entry may delete a million keys, and deciding or applying it then takes
// longer than the other nodes wait for a heartbeat. So work on more than
// Config.StepKeys keys is done beside the steps, on an immutable state, and a later
// step takes in the result if that state is still the newest.
//
// One such job runs at a time, and the log waits for it. A leader holds other
// writes back, and a follower holds the entries that follow. Heartbeats,
// acknowledgements, reads and uploads go on.

// largeWork is the state of that job.
type largeWork struct {
	computing bool
	deferred  []arrival // renewals of key leases, which are decided as soon as it ends
	prepared  applied   // what the next Stage would make, if it is of this entry
}

// compute runs work on the newest state beside the steps. It tells done whether
// that state is still the newest.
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
		// Or a run of large writes could keep key leases from expiring.
		r.housekeep()
	})
}

// proposeLarge appends the entry whose body build returns, if it returns one. It
// tells done whether what build saw still holds. If not, nothing was appended.
func (r *Replica) proposeLarge(build func(*store.State, entry.Stamp) *entry.Body, done func(holds bool)) {
	epoch, stamp := r.Route().Epoch, r.stamp()
	var next applied
	r.compute(func(base *store.State) {
		if body := build(base, stamp); body != nil {
			next = stageLarge(base, r.Salt.NextInPlace(base.Position(), epoch, stamp, *body))
		}
	}, func(current bool) {
		// The backlog had room when this began, and has not grown since.
		route := r.Route()
		holds := current && route.MaintainsKeyLeases && route.Epoch == epoch
		if holds && next.state != nil {
			r.prepared = next
			r.ProposeEntry(next.record.Entry)
		}
		done(holds)
	})
}

func (r *Replica) decideLarge(a arrival, loaded []*entry.KeyValue) {
	var (
		verdict store.Result
		logged  bool
	)
	proposal, quota, entries := *a.Proposal, r.Quota, slices.Clone(r.staged.records)
	operands := store.Operands{Loaded: loaded, Find: func(id entry.ValueID) ([]byte, bool) { return r.findIn(entries, id) }}
	r.proposeLarge(func(s *store.State, now entry.Stamp) (body *entry.Body) {
		verdict, body = s.DecideWithin(quota, &operands, proposal, now)
		logged = body != nil
		return body
	}, func(holds bool) {
		switch {
		case !holds:
			r.reply(a.from, a.Request, Reply{Busy: true})
		case verdict.Refusal == store.ValuesMissing:
			r.park(a, operands.Needed)
		default:
			r.answer(a.from, a.Request, verdict, logged)
		}
	})
}

// applied is an entry's record, and the state after it.
type applied struct {
	state  *store.State
	record entry.Record
}

func stageLarge(base *store.State, e *entry.Entry) applied {
	state, record := base.Apply(e)
	return applied{state, record.Weighed()}
}

func (s applied) isOf(e *entry.Entry) bool { return s.state != nil && s.state.Position() == e.Position }

func (a *app) Prepare(e *entry.Entry) (ready bool) {
	r := (*Replica)(a)
	if len(e.Changes) <= r.StepKeys || r.prepared.isOf(e) {
		return true
	}
	if !r.computing {
		var next applied
		r.compute(func(base *store.State) { next = stageLarge(base, e) }, func(current bool) {
			if current {
				r.prepared = next
			}
		})
	}
	return false
}
