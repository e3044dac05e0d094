package protocol

import (
	"slices"
	"time"
)

// While the head names several voters, a takeover has them seal the epoch and waits for no lease. So a
// commit by a quorum is safe however old the leader's last put is. It is limited in time only for
// the sake of `cairn recover`, which goes on without those seals, and so must know when the old
// leader has stopped. That limit is the outage lease.
//
// The outage lease covers nothing but commits by a quorum. Bucket mode, uploads and deletes
// all end with the leader lease.
//
// It runs from when the last put of the head was sent, and if a put in doubt names a shorter one, that counts. A leader that has
// heard no quorum for a lease has none until a later put lands. A recovery takes longer than that, so nodes that sleep through one commit nothing.

// DefaultOutageLease outlasts the longest outages that the large object stores have had.
const DefaultOutageLease = 6 * time.Hour

// outageState is what a leader needs to tell whether it has forfeited the outage lease.
type outageState struct {
	quorumAt     MonoTime // when a quorum of the voters had last been heard
	gapAt        MonoTime // the last time at which that was a whole leader lease ago
	inheritedEnd MonoTime // of an heir's outage lease, until it has claimed the head
}

// mayCommit reports whether the leader lease, or else the outage lease, lets this leader commit.
//
// The outage lease counts only while a quorum is live. Without one, a write would take a revision
// and then wait for hours, and key leases would expire although nobody could renew them.
func (l *leader) mayCommit() bool { return l.leased() || l.outageLeaseLeft() > 0 && l.quorumActive() }

// renewedAt returns when the last put of the head that landed was first sent.
func (l *leader) renewedAt() MonoTime { return l.leaseEnd - l.head.Lease }

// outageLeaseLeft returns how long the outage lease still runs, or 0.
//
// A recovery takes longer than a leader lease. So if the quorum has been away for that long, an
// operator may have given its nodes up, and only a put from after the gap shows that none has.
func (l *leader) outageLeaseLeft() time.Duration {
	if l.unclaimed() {
		return l.inheritedLeaseLeft()
	}
	if l.regime() != quorumMode || l.inGap() || l.renewedAt() < l.outage.gapAt {
		return 0
	}
	length := l.head.Keep.OutageLease
	if l.put != nil {
		length = min(length, l.put.head.Keep.OutageLease) // a recovery may find that head
	}
	return max(l.renewedAt()+length-l.now, 0)
}

func (l *leader) inGap() bool { return l.now >= l.outage.quorumAt+l.head.Lease }

// noteQuorum looks for a gap before it counts this step's answers, which may have waited out a pause in a socket.
func (l *leader) noteQuorum() {
	if l.inGap() {
		l.outage.gapAt = l.now
	}
	if l.regime() == bucketMode {
		l.outage.quorumAt = l.now
		return
	}
	if l.now < l.outage.quorumAt+l.Heartbeat {
		return
	}
	heard := make([]MonoTime, len(l.head.Voters))
	for i, v := range l.head.Voters {
		if p := l.peerFor(v); p != nil {
			heard[i] = p.heardAt
		} else if v == l.Self {
			heard[i] = l.now
		}
	}
	slices.Sort(heard)
	l.outage.quorumAt = max(l.outage.quorumAt, heard[len(heard)-l.head.Quorum])
}

// keepsVoters reports whether the voters must stay as they are. In an outage no change can land, and
// one that waited in force would hold up the writes whenever either set lacked a quorum. It could
// not even be abandoned if the outage's first put of the head named it, so failing uploads count too.
// It would also shut the line of succession, just when that is needed.
func (l *leader) keepsVoters() bool {
	goesOnWithoutBucket := len(l.spill.chunks) > 0 || l.bound()
	out := !l.leased() || goesOnWithoutBucket && l.bucketLate() || l.uploads.Oldest().Failures > 1
	return out && !l.draining && l.outageLeaseLeft() > 0 && l.quorumActiveIn(l.head.Voters)
}

// bucketTrials returns how many puts in a row a follower must land, while its leader
// cannot, to show that the trouble is the leader's and not the bucket's.
//
// While the leader takes writes nobody waits for the answer, and a wrong one is costly: if the
// bucket was back only for a moment, the handover leaves the cluster without a leader.
func (m *Machine) bucketTrials(accepting bool) uint64 {
	if m.head.Keep.OutageLease > 0 && m.regime() != bucketMode && accepting {
		return 10
	}
	return 3
}
