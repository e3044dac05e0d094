package protocol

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
}

// hearsVoters reports whether a quorum answers, whatever the state of this node's disk. Without voters the lease does as well.
func (l *leader) hearsVoters() bool {
	if len(l.head.Voters) == 0 {
		return l.leased()
	}
	heard := 0
	for _, v := range l.head.Voters {
		if p := l.follower(v); v == l.Self || p != nil && l.live(p) {
			heard++
		}
	}
	return heard >= l.head.Quorum
}

// adrift reports whether this leader has lost touch with both its voters and the bucket.
func (l *leader) adrift() bool {
	return l.now >= l.contactAt+2*l.commonSilence+l.Patience || l.ailing() && !l.vouchable()
}
