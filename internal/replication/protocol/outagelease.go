package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// While the head names voters, a takeover has them seal the epoch and waits for no lease. So a
// commit by a quorum is safe however old the leader's last put is. It is limited in time only for
// the sake of `cairn recover`, which goes on without those seals, and so must know when the old
// leader has stopped. That limit is the outage lease, if the head has one, and otherwise the lease.
//
// The outage lease covers nothing but commits by a quorum. Bucket mode, uploads, deletes and
// changes of the voters all end with the ordinary lease.

// mayCommit reports whether the lease, or else the outage lease, lets this leader commit.
//
// The outage lease counts only while a quorum is live. Without one, a write would take a revision
// and then wait for hours, and key leases would expire although nobody could renew them.
func (l *leader) mayCommit() bool { return l.leased() || l.outageLeaseLeft() > 0 && l.quorumActive() }

// renewedAt returns when the last put of the head that landed was first sent.
func (l *leader) renewedAt() MonoTime { return l.leaseEnd - l.m.head.Lease }

// outageLeaseLeft returns how long the outage lease still runs, or 0.
func (l *leader) outageLeaseLeft() time.Duration {
	length := l.headVoters().outageLease()
	if c := l.change; c != nil && c.inDoubt {
		length = min(length, c.outageLease()) // the bucket may already have this one
	}
	return max(l.renewedAt()+length-l.m.now, 0)
}

// outageLease returns the length of the outage lease that a head with this set gives, or 0.
func (s voterSet) outageLease() time.Duration {
	// The only voter's successor waits for the ordinary lease, unless disks are trusted.
	if n := len(s.voters); n == 0 || n == 1 && !s.settings.TrustDisks {
		return 0
	}
	return s.settings.OutageLease
}

// outlastsSeal reports whether a leader that has found a seal should stay for now. Stepping down
// would bring the sealed node back only if the bucket took the put for the next epoch. In an
// outage it would instead end the writes that the other voters can still confirm.
func (l *leader) outlastsSeal() bool {
	return l.outageLeaseLeft() > 0 && l.renewedAt() < l.sealSeenAt
}

// bucketTrials returns how many puts in a row a follower must land while its leader cannot. That
// shows that the fault lies with the leader, and not with the bucket.
//
// With an outage lease no write is waiting for the answer, and a wrong one is costly: if the bucket
// was only back for a moment, the handover leaves the cluster without a leader. So more are needed.
func (m *Machine) bucketTrials() uint64 {
	if m.head.OutageLease > 0 && len(m.head.Voters) > 0 {
		return 10
	}
	return 3
}

// Outage reports whether the bucket seems to be down while a quorum may go on without it. If so it
// returns the newest head, which the driver may keep for a Start that is Offline. It reports false
// on the only voter's node, which would have no leader to follow after a restart.
func (m *Machine) Outage() (head.Version, bool) {
	h := &m.head
	survivable := voterSet{h.Voters, h.Settings}.outageLease() > 0 && !m.soleVoter(&h.Head)
	return *h, survivable && m.halt == nil && m.now >= m.headSince+outageAfter(h.Lease)
}
