package protocol

import "time"

// A leader is crowded when its learners in all zones together need more than DirectBytes. Inlets are then no
// mere saving. If it served those that lag itself, its link would fill, all would lag, and none would be fit to
// be an inlet again. So each zone keeps one, and only a node that gets no further at all changes its path.
// Voters are served directly. See journal/646-ten-times-in-three-zones.md.

// crowdStall is how long such an inlet may get no further.
func (c *Config) crowdStall() time.Duration { return 4 * c.Heartbeat }

// crowdLag is how far behind it may be.
func (c *Config) crowdLag() time.Duration { return 2 * c.ProgressTimeout }

// weighCrowd reports whether the leader has lately been crowded.
func (l *leader) weighCrowd(zoned []*peer) bool {
	var learners int64
	for _, p := range zoned {
		if !l.inForce(p.member) {
			learners++
		}
	}
	if l.tooManyCopies(learners) {
		l.crowdedUntil = l.now + l.loadMemory()
	}
	return l.now < l.crowdedUntil
}

// serveCrowd is serveZone for a crowded leader.
func (l *leader) serveCrowd(nodes []*peer) {
	inlet := l.chooseCrowdInlet(nodes)
	for _, p := range nodes {
		if p.via != nil && p.via == inlet && p.heardAt >= p.movedAt+l.crowdStall() && l.waited(p.received)-l.waited(inlet.received) >= l.crowdStall() {
			l.bypass(p)
		}
		var via *peer
		if p != inlet && !l.inForce(p.member) && l.now >= p.directUntil {
			via = inlet
		}
		l.reroute(p, via, p.via == nil || l.now >= p.directUntil && l.flows(p.via))
	}
}

// flows reports whether p gets further, and is not far behind.
func (l *leader) flows(p *peer) bool {
	return l.receivesWithin(p, l.crowdLag()) && min(l.now-p.movedAt, l.waited(p.received)) < l.crowdStall()
}

// chooseCrowdInlet returns nil only if no node could serve. It prefers one that has not lately failed as the inlet, then a voter, and then the present one.
func (l *leader) chooseCrowdInlet(nodes []*peer) (inlet *peer) {
	best := -1
	for _, p := range nodes {
		if p.inlet && !l.flows(p) {
			p.failedUntil = l.now + l.loadMemory()
		}
		rank := l.inletRank(p)
		if l.now >= p.failedUntil {
			rank += 4
		}
		if rank > best && l.receivesWithin(p, 2*l.crowdLag()) && !p.ack.Restoring && !p.ack.Leaving {
			inlet, best = p, rank
		}
	}
	if inlet != nil && !inlet.inlet {
		inlet.movedAt = l.now // it may have waited for the last one
	}
	for _, p := range nodes {
		p.inlet = p == inlet
	}
	return inlet
}
