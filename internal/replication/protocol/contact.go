package protocol

import "github.com/cairn-kv/cairn/internal/format/head"

// A leader that reaches neither its voters nor the bucket may have been replaced, and
// can answer no read. It says so to its clients, and to the followers that are cut off
// with it, so that they stop waiting for it. It leads on, and no rule depends on this.

// keepContact reads the head while nothing else shows that this node still leads.
func (l *leader) keepContact() {
	if l.hearsVoters() {
		l.contactAt = l.now
	}
	if l.contactAt = max(l.contactAt, l.headSince); l.now >= l.contactAt+2*l.commonSilence {
		l.readHead(2 * l.commonSilence)
	}
	l.glance()
}

// glance reads the head alone, each second for as long as there is no sight of it. The leader's other
// reads may begin with the records and wait for each other, so a slow bucket would pass for one that is gone.
func (l *leader) glance() {
	l.headSeenAt = max(l.headSeenAt, l.headSince)
	doubted := !l.hearsVoters() || !l.vouchable() && (l.ailing() || l.putOverdue())
	if !doubted || l.now < max(l.headSeenAt, l.glanceAt)+2*l.commonSilence {
		return
	}
	l.glanceAt = l.now
	l.readCheckedHead(false, func(v head.Version, usable bool) {
		if usable {
			l.contactAt, l.headSeenAt = l.now, l.now
			l.learnHead(v)
		}
	})
}

// hearsVoters reports whether a quorum answers, whatever the state of this node's disk. Without voters the lease does as well.
func (l *leader) hearsVoters() bool {
	if l.regime() == bucketMode {
		return l.leased()
	}
	return l.quorumIs(l.live)
}

// CutOff reports whether this node leads, and no longer hears a quorum of the head's voters.
func (m *Machine) CutOff() bool { return m.leader != nil && !m.leader.hearsVoters() }

// quorumIs reports whether this leader and the voters of which that holds make a quorum.
func (l *leader) quorumIs(that func(*peer) bool) bool {
	count := l.head.Voters.Count(func(v head.Member) bool {
		p := l.peerFor(v)
		return v == l.Self || p != nil && that(p)
	})
	return count >= l.head.Quorum
}

// adrift reports whether this leader has lost touch with both its voters and the bucket.
func (l *leader) adrift() bool {
	patience := 2*l.commonSilence + l.BucketTimeout
	return l.now >= l.contactAt+patience || l.ailing() && !l.vouchable() && l.now >= l.headSeenAt+patience
}
