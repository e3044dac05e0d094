package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// pendingReadsMax bounds the reads that wait at a leader, and so their memory while it can
// confirm none. Further reads are refused.
const pendingReadsMax = 1 << 16

// readState is the part of a leader that makes reads linearizable, like etcd's ReadIndex. A
// leader answers a read only on evidence, gathered after the read began, that it has no
// successor (invariant 10).
//
// Probes put the evidence in order. A probe is a number that the leader takes just before it
// sends Appends, or a read or put of the head. An answer to a probe confirms every read that
// arrived before the probe was taken.
type readState struct {
	probe       uint64        // the newest probe
	probeShared uint64        // the newest that was sent to the followers
	probeWanted bool          // this step's Appends must carry a new one
	headProbe   uint64        // the newest for which the bucket's head showed this epoch
	stallProbe  uint64        // the first after a stall that is not yet cleared, or 0
	reads       []pendingRead // oldest first
	recheck     bool          // something has happened that may let a read be answered
}

// A pendingRead is a call of ReadIndex that has not been answered.
type pendingRead struct {
	asker   head.Member
	through entry.Index
	probe   uint64 // the first probe to be taken after the read arrived
	at      MonoTime
	done    func(committed entry.Index)
}

// ReadIndex calls done with the committed index, once that has reached through and this
// process has confirmed that it still leads. It never calls done if the process steps down
// first. It reports false, and does nothing, if too many reads are waiting. It must be
// called only on the leader.
//
// The asker counts as having answered a probe. So it must have sent its request after the
// read began, and to the leader that its Route gave.
func (m *Machine) ReadIndex(asker head.Member, through entry.Index, done func(committed entry.Index)) bool {
	l := m.leader
	r := pendingRead{asker: asker, through: through, probe: l.probe + 1, at: m.now, done: done}
	confirmed := l.leadershipConfirmed(&r)
	switch {
	case confirmed && l.serving() && l.committed >= through:
		done(l.committed)
	case len(l.reads) >= pendingReadsMax:
		return false
	default:
		l.reads = append(l.reads, r)
		l.probeWanted = l.probeWanted || !confirmed
	}
	return true
}

func (l *leader) newProbe() uint64 {
	l.probe++
	return l.probe
}

// probeToSend returns the probe for this step's Appends. A read that needed no probe when it
// arrived may need one after the voters have changed. So a new probe is also sent if reads
// have waited for a heartbeat, and the newest of them is not covered by one.
func (l *leader) probeToSend() uint64 {
	n := len(l.reads)
	overdue := n > 0 && l.reads[n-1].probe > l.probeShared && l.m.now >= l.reads[0].at+l.m.Heartbeat
	if l.probeWanted || overdue {
		l.probeShared = l.newProbe()
		l.probeWanted = false
	}
	return l.probeShared
}

// confirmByHead records that a read or put of the head, sent at probe, showed this epoch.
func (l *leader) confirmByHead(probe uint64) {
	l.headProbe = max(l.headProbe, probe)
	l.confirmedAt = l.m.now
	l.recheck = true
}

// leadershipConfirmed reports whether the head, or else every voter set and standby in force,
// has shown that this leader had no successor when r arrived.
func (l *leader) leadershipConfirmed(r *pendingRead) bool {
	return l.headProbe >= r.probe ||
		l.confirmedBy(l.headVoters(), r) && (l.change == nil || l.confirmedBy(l.change.voterSet, r)) && l.confirmedByStandbys(r)
}

// confirmedBy reports whether a quorum of voters had not sealed the epoch when r began. With no
// voters the lease must do instead. One voter needs the lease as well, since it can be replaced
// without having sealed anything.
func (l *leader) confirmedBy(set voterSet, r *pendingRead) bool {
	if len(set.voters) == 0 {
		return l.leased()
	}
	if len(set.voters) == 1 && !l.soleVoterCounts() {
		return false
	}
	answered := 0
	for _, v := range set.voters {
		if l.answered(v, r) {
			answered++
		}
	}
	return answered >= set.settings.Quorum()
}

// answered reports whether the process has shown that it had not sealed the epoch when r began.
func (l *leader) answered(process head.Member, r *pendingRead) bool {
	p := l.peerFor(process)
	return process == l.m.Self || process == r.asker || p != nil && p.probe >= r.probe
}

// answerReads answers the reads that are ready. If the voters are not confirming the rest, it
// reads the head, which can confirm them instead.
func (l *leader) answerReads() {
	if len(l.reads) == 0 || !l.serving() {
		return
	}
	if l.recheck {
		l.recheck = false
		l.reads = slices.DeleteFunc(l.reads, func(r pendingRead) bool {
			ready := l.committed >= r.through && l.leadershipConfirmed(&r)
			if ready {
				r.done(l.committed)
			}
			return ready
		})
	}
	if len(l.reads) == 0 {
		return
	}
	oldest, newest := &l.reads[0], &l.reads[len(l.reads)-1]
	votersLate := !l.inContact() || !l.hearsEnough() || l.m.now >= oldest.at+l.m.quorumWait()
	if votersLate && (!l.leadershipConfirmed(oldest) || !l.leadershipConfirmed(newest)) {
		l.m.readHead(l.m.Heartbeat)
	}
}
