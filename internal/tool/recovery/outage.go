package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A quorum that is cut off from the bucket goes on confirming writes until its outage lease ends, and answering reads
// until its read lease does. From here it looks the same as one that is dead. Nodes that stop, or stand still
// for a leader lease, do neither without the bucket: see outage.go and readlease.go in package protocol.

// mayRun returns the unheard nodes, and those that may still be serving with them. A log that a later process
// saved does not show that the first has ended: its disk may be a snapshot of one that is still in use.
func (r *roll) mayRun() []string {
	unheard := r.unheard()
	if len(unheard) == 0 {
		return nil
	}
	return slices.DeleteFunc(r.names(), func(name string) bool {
		n := r.record(name)
		stopped := n.Left // without the head nothing tells whether one that has halted was the voter
		if r.sound {
			stopped = !r.head.Voters.Names(name) || r.head.Voters.Contains(n.Member)
		}
		return stopped && !slices.Contains(unheard, name)
	})
}

// outageLease returns for how long after their last put those nodes may go on confirming writes, if they can serve at all.
func (r *roll) outageLease() (_ time.Duration, mayServe bool) {
	running, longest := r.mayRun(), r.head.Keep.OutageLease
	for _, n := range r.records {
		longest = max(longest, n.Settings.OutageLease)
	}
	if !r.sound {
		if len(running) < 2 { // which is the smallest quorum
			return 0, false
		}
		return max(longest, protocol.DefaultOutageLease), true
	}
	leads := slices.Contains(running, r.head.Holder.Name) || r.head.Award.ID != 0 // any voter may be an heir
	voters := slices.DeleteFunc(running, func(name string) bool { return !r.head.Voters.Names(name) })
	switch {
	case len(voters) < max(r.head.Quorum, 2): // an only voter stops with its leader lease
		return 0, false
	case leads:
		return longest, true
	}
	return 0, r.head.Tip.Epoch != r.head.Epoch // the holder may never have dismissed its predecessor, which answers reads
}

// awaitOutageLease returns once the nodes that are given up can serve no more, but for what the operator accepts.
func (p *Plan) awaitOutageLease(ctx context.Context, o Options) error {
	writes, mayServe := p.roll.outageLease()
	reads, unheard := protocol.DefaultConfig().ReadLease(writes), p.roll.unheard()
	lease, advice := reads, "If you have seen that they are stopped or destroyed, give --assume-stopped"
	switch {
	case !mayServe:
		return nil
	case o.AssumeStopped:
		p.accepted = fmt.Sprintf("With --assume-stopped, nothing waits for %v. If they are in fact running, and only cut off from the bucket, "+
			"they go on confirming writes for up to %v, and all of those are LOST too. They answer STALE reads for up to %v.\n", unheard, writes, reads)
		return nil
	case writes == reads:
	case o.AcceptStaleReads:
		lease = writes
		p.accepted = fmt.Sprintf("With --accept-stale-reads, %v may answer STALE reads for up to %v, if they are only cut off from the bucket.\n", unheard, reads)
	default:
		advice += ". To wait only for their writes, which end with --outage-lease, give --accept-stale-reads"
	}
	o.Logger.Warn("the nodes that are given up may only be cut off, and still be serving, so this waits until they must have stopped. "+advice, "nodes", unheard, "or_earlier_processes_of", slices.DeleteFunc(p.roll.mayRun(), func(name string) bool { return slices.Contains(unheard, name) }), "for", outlast(lease))
	return watchHead(ctx, p.archive, p.head, outlast(lease))
}
