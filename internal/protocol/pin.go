package protocol

import "github.com/cairn-kv/cairn/internal/entry"

// A follower that has fallen behind the leader's log restores to the flushed tip,
// and streams from there. If writes are heavy and RecentBytes is small, the leader
// has trimmed that tip away by the time that the restore ends, and the follower can
// go round like this for as long as the load lasts.
//
// So when a vote is at stake, the leader pins its log for that follower. What is
// pinned counts against BacklogBytes, which keeps memory bounded and slows the
// writes if it must. A pin lasts one Patience at most, and the next comes no sooner
// than pinPeriods of them after it, so a node that can never catch up costs little.
const pinPeriods = 4

type pin struct {
	peer  *peer
	after entry.Index
	at    Instant
}

// pinFor is called when p has begun another restore. A pin would not outlast that
// unless the one before it was quick.
func (l *leader) pinFor(p *peer) {
	quick := l.now < p.restoreAt+l.Patience
	p.restoreAt = l.now
	wanted := len(l.head.Voters) < l.head.Replicas || l.inForce(p.member)
	if wanted && quick && l.now >= l.pin.at+pinPeriods*l.Patience {
		l.pin = pin{p, l.head.Tip.Index, l.now}
	}
}

// keptAfter returns the index after which the log must stay in memory.
func (l *leader) keptAfter() entry.Index {
	p := l.pin.peer
	if p == nil || l.now >= l.pin.at+l.Patience || !l.live(p) {
		return l.head.Tip.Index
	}
	return min(l.head.Tip.Index, max(l.pin.after, p.ack.Matched))
}
