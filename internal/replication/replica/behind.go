package replica

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A write is answered once its node shows it. One that a node forwarded from far behind would be applied at once, and
// answered too late. So such a node holds its writes, and those whose time runs out are known not to have been applied.
// It would have had to come as far before it answered them, so one that catches up loses nothing by that.

// tellThoseBehind goes around the streams, which may have seconds of entries in them.
func (r *Replica) tellThoseBehind() {
	if r.now.Instant < r.tellBehindAt {
		return
	}
	r.tellBehindAt = r.now.Instant + 2*r.Heartbeat
	names, due := r.FarBehind()
	for _, name := range names {
		r.env.SendAhead(name, &Reply{Busy: true, Committed: due})
	}
}

// saysBehind reports whether tellThoseBehind made the reply. No request has that serial.
func (reply *Reply) saysBehind() bool { return reply.Busy && reply.Serial == 0 }

// IsFarBehind reports whether this node has yet to show what its leader says is overdue.
func (r *Replica) IsFarBehind() bool { return r.due != 0 && !r.hasPublished(r.due) }

// TurnAway ends as Overloaded the held writes that no leader can have decided. Renewals of key leases are not among them.
func (r *Replica) TurnAway() {
	r.held.Items = slices.DeleteFunc(r.held.Items, func(c *Call) bool {
		if !c.ended && c.attemptsInDoubt == 0 {
			c.Verdict = store.Result{Refusal: store.Overloaded}
			r.finish(c)
		}
		return c.ended
	})
}
