package recovery

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A quorum that is cut off from the bucket goes on confirming writes until its outage lease ends, and
// from here it looks the same as one that is dead. Nodes that stop, or stand still for a leader lease,
// confirm nothing more without the bucket: see protocol/outage.go.

// outageLease returns for how long after their last put the unheard nodes may go on confirming writes, or 0 if they cannot.
func (r *roll) outageLease() time.Duration {
	unheard, longest := r.unheard(), r.head.Keep.OutageLease
	for _, n := range r.records {
		longest = max(longest, n.Settings.OutageLease)
	}
	if !r.sound {
		if len(unheard) < 2 { // which is the smallest quorum
			return 0
		}
		return max(longest, protocol.DefaultOutageLease)
	}
	leads := slices.Contains(unheard, r.head.Holder.Name) || r.head.Award.ID != 0 // any voter may be an heir
	voters := slices.DeleteFunc(unheard, func(name string) bool { return !r.head.Voters.Names(name) })
	if !leads || len(voters) < max(r.head.Quorum, 2) { // an only voter stops with its leader lease
		return 0
	}
	return longest
}

// awaitOutageLease returns once the nodes that are given up can confirm no more writes.
func (p *Plan) awaitOutageLease(ctx context.Context, o Options) error {
	lease := p.roll.outageLease()
	switch {
	case lease == 0:
		return nil
	case o.AssumeStopped:
		p.assumedStopped = true
		return nil
	}
	o.Logger.Warn("the nodes that are given up may only be cut off, and still be confirming writes, so this waits for their --outage-lease to end. "+
		"If you have seen that they are stopped or destroyed, give --assume-stopped", "nodes", p.roll.unheard(), "for", outlast(lease))
	return watchHead(ctx, p.archive, p.head, outlast(lease))
}
