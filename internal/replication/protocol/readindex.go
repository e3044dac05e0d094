package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// waitersMax bounds the reads that wait at a leader. Beyond it they are refused.
const waitersMax = 1 << 16

// readState keeps promise 2: a leader answers a read only on evidence, gathered
// after the read began, that it had no successor.
type readState struct {
	probe       uint64 // the newest id; each is taken just before it is sent
	probeShared uint64 // the newest that followers are asked to answer
	probeWanted bool
	headProbe   uint64 // the newest for which the head showed this epoch
	stallProbe  uint64 // the first since a stall that is not yet cleared, or 0
	waiters     []pendingRead
	recheck     bool
}

type pendingRead struct {
	asker   head.Member
	through entry.Index
	exposed entry.Index // by the heads that had been put when it arrived
	probe   uint64      // the first one sent after it arrived
	at      MonoTime
	done    func(committed entry.Index) // nil unless a client waits
}

// ReadIndex calls done once the log is committed through an index and this leader is
// vouched for, or never if it steps down first. It reports false, and does
// nothing, if too many are waiting.
//
// The asker counts as having answered a probe. It must have sent its request
// after the read began and under its disk lease, to the leader that its Route gave.
func (m *Machine) ReadIndex(asker head.Member, through entry.Index, done func(committed entry.Index)) bool {
	l := m.leader
	w := pendingRead{asker, through, l.exposed(), l.probe + 1, l.now, done}
	vouched := l.leadershipConfirmed(&w)
	switch {
	case vouched && l.serving() && l.committed >= through:
		done(l.committed)
	case len(l.waiters) >= waitersMax:
		return false
	default:
		l.waiters = append(l.waiters, w)
		l.probeWanted = l.probeWanted || !vouched
	}
	return true
}

func (l *leader) newProbe() uint64 {
	l.probe++
	return l.probe
}

// probeToSend returns the probe for this step's Appends. Heartbeats carry a new
// one while anything waits, in case the voters have changed under it.
func (l *leader) probeToSend() uint64 {
	if n := len(l.waiters); l.probeWanted || n > 0 && l.waiters[n-1].probe > l.probeShared && l.now >= l.waiters[0].at+l.Heartbeat {
		l.probeShared, l.probeWanted = l.newProbe(), false
	}
	return l.probeShared
}

func (l *leader) confirmByHead(probe uint64) {
	l.headProbe, l.recheck = max(l.headProbe, probe), true
}

// exposed returns the last entry that a read-only node may be showing. Such a node takes
// a head's tip for committed after a lease, though this leader may never learn that the head landed.
func (l *leader) exposed() entry.Index {
	if p := l.put; p != nil && l.now >= p.firstSent+p.head.Lease {
		return p.head.Tip.Index
	}
	if c := l.unannounced; c != nil && l.now >= c.leaseEnd {
		return c.tip
	}
	return l.claimed.tip
}

// leadershipConfirmed is false while a read would lack what is exposed. Only the head can show that a put in doubt has exposed nothing.
func (l *leader) leadershipConfirmed(w *pendingRead) bool {
	landed := l.head.Tip
	if l.put.hasLanded() {
		landed = l.put.head.Tip
	}
	shown := max(l.committed, l.opening) // no read is answered before the opening entry commits
	byHead := !l.bound() && l.headProbe >= w.probe && shown >= min(w.exposed, landed.Index)
	return byHead || shown >= w.exposed && l.hasReadLease() && l.votersVouch(w)
}

func (l *leader) votersVouch(w *pendingRead) bool {
	return l.vouchedBy(l.head.Voters, w) && (!l.changeInDoubt() || l.vouchedBy(l.change.voters, w))
}

// changeInDoubt reports whether the head may name other voters than this leader knows
// of. Until then only the old ones can give it a successor, and reads need no others.
func (l *leader) changeInDoubt() bool { return l.change != nil && l.change.inDoubt }

// vouchable reports whether the voters or the head seem to be there to vouch for reads.
func (l *leader) vouchable() bool {
	byVoters := l.hasReadLease() && l.quorumBacks() && l.disksBack() && (!l.changeInDoubt() || l.quorumActiveIn(l.change.voters))
	byHead := !l.bound() && l.now < l.headReads.answered+l.BucketTimeout
	return byVoters || byHead
}

func (l *leader) vouchedBy(voters head.Voters, w *pendingRead) bool {
	if regimeOf(voters) == bucketMode {
		return l.unrivalled()
	}
	if regimeOf(voters) == onlyVoter && !l.unrivalled() {
		return false // it may have been replaced, though it has sealed nothing
	}
	answered, anyDisk := 0, w.done == nil || regimeOf(voters) == onlyVoter
	for _, v := range voters {
		switch p := l.peerFor(v); {
		case v == l.Self && !anyDisk && w.at >= l.disk.heldUntil:
		case v == l.Self, v == w.asker, p != nil && (p.diskProbe >= w.probe || anyDisk && p.probe >= w.probe):
			answered++
		}
	}
	return answered >= l.head.Quorum
}

func (l *leader) answerReads() {
	if len(l.waiters) == 0 || !l.serving() {
		return
	}
	if l.recheck {
		l.recheck = false
		l.waiters = slices.DeleteFunc(l.waiters, func(w pendingRead) bool {
			ready := l.committed >= w.through && l.leadershipConfirmed(&w)
			if ready {
				w.done(l.committed)
			}
			return ready
		})
	}
	// Where the voters do not answer, the head can.
	if len(l.waiters) == 0 || l.bound() {
		return
	}
	oldest, newest := &l.waiters[0], &l.waiters[len(l.waiters)-1]
	votersLate := !l.quorumActive() || l.now >= oldest.at+l.ProgressTimeout/2
	if votersLate && !(l.leadershipConfirmed(oldest) && l.leadershipConfirmed(newest)) {
		l.readHead(l.Heartbeat)
	}
}
