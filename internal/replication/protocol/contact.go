package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// When a leader and its followers stop hearing each other, neither side knows which of them is
// cut off. The code in this file has each side ask the bucket. None of it bears on safety.

// mustShowLife reports whether the leader should put the head only to show that it is alive. It
// does so again and again while it does not hear a follower that seals alone: one whose seal is
// enough to close the epoch. That follower takes over if the head stands still.
func (l *leader) mustShowLife() bool {
	h := &l.m.head
	voterOverdue := h.Seals() == 1 && slices.ContainsFunc(h.Voters, func(v head.Member) bool { return v != l.m.Self && l.overdue(v) })
	standbyOverdue := h.Standby != head.Member{} && l.overdue(h.Standby)
	return (voterOverdue || standbyOverdue) && l.m.now >= l.lastPut+l.m.showLifeInterval()
}

// overdue reports whether the process has sent no Ack for showLifeInterval. One that has sent none
// in this epoch is probably the dead leader, and puts for its sake would delay the first writes. So
// it is given longer, which it can afford because it too gives a new holder longer.
func (l *leader) overdue(process head.Member) bool {
	p := l.peerFor(process)
	if p == nil {
		return l.m.now >= l.since+l.m.firstAckTimeout()
	}
	return l.m.now >= p.liveUntil-l.m.ProgressTimeout+l.m.showLifeInterval()
}

// headStandsStill reports whether a read has shown that the head has not changed for so long,
// since this node lost the leader, that the leader must be dead or unable to reach the bucket.
func (m *Machine) headStandsStill(ls *leaderless) bool {
	return m.headReads.answered >= max(ls.since, m.headSince)+m.showLifeTimeout()
}

// trackConfirmation notes whether the leader could confirm a read without the bucket. While it
// could not, it reads the head, which either confirms that it leads or shows its successor.
func (l *leader) trackConfirmation() {
	if l.hearsEnough() {
		l.confirmedAt = l.m.now
	} else if l.m.now >= l.confirmedAt+l.m.confirmInterval() {
		l.m.readHead(l.m.confirmInterval())
	}
}

// hearsEnough reports whether the leader hears a quorum of the head's voters, whatever the state
// of their disks. In bucket mode it needs the lease and the standby instead. As the only voter it
// needs the lease too.
func (l *leader) hearsEnough() bool {
	h := &l.m.head
	if len(h.Voters) == 0 {
		return l.leased() && l.standbysLive()
	}
	heard := 0
	for _, v := range h.Voters {
		if p := l.peerFor(v); v == l.m.Self || p != nil && l.live(p) {
			heard++
		}
	}
	return heard >= h.Quorum() && (len(h.Voters) > 1 || l.soleVoterCounts())
}

// unconfirmed reports whether neither the followers nor the bucket have shown, for longer than
// a takeover takes, that this process still leads. The length of the lease plays no part.
func (l *leader) unconfirmed() bool { return l.m.now >= l.confirmedAt+l.m.confirmTimeout() }
