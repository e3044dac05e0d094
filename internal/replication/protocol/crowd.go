package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A leader is crowded when its learners in all zones together need more than DirectBytes. Relays are then no
// mere saving. If it served those that lag itself, its link would fill, all would lag, and none would be fit to
// relay again. So each zone keeps an inlet, and a node is judged by how far it trails the others, never by the clock alone.
// Voters are served directly. See journal/646-ten-times-in-three-zones.md and 1100-three-copies.md.

// crowdStall is how long a relay may hold up the nodes behind it.
func (c *Config) crowdStall() time.Duration { return 4 * c.Heartbeat }

// crowdLag is how far a node may trail its zone, and still be tried as the inlet.
func (c *Config) crowdLag() time.Duration { return 2 * c.ProgressTimeout }

// A lagTrend tells a node that stays behind from one that is catching up.
type lagTrend struct {
	lag   time.Duration
	at    MonoTime
	stuck bool
}

// note takes in the present lag. It is compared with an earlier one, if the node has had its say since.
func (t *lagTrend) note(now MonoTime, lag, limit time.Duration, answered bool) {
	switch {
	case lag < limit/2:
		*t = lagTrend{lag, now, false}
	case answered && now >= t.at+limit/2:
		*t = lagTrend{lag, now, lag >= limit*3/4 && lag > t.lag-limit/10}
	}
}

// onStream reports whether p is being sent entries.
func (l *leader) onStream(p *peer) bool { return p.able() && l.live(p) && p.streaming }

// trails returns how far p is behind its relay or, if it has none, behind the best other node that is served directly.
// What holds up the leader itself is thus held against no follower.
func (l *leader) trails(p *peer) time.Duration {
	if p.via != nil {
		return l.waited(p.received) - l.waited(p.via.received)
	}
	return l.waited(p.received) - l.leastLag(l.peers, func(q *peer) bool { return q != p && q.via == nil })
}

// leastLag returns the lag of the best node that is on the stream and counts, or 0 if there is none.
func (l *leader) leastLag(nodes []*peer, counts func(*peer) bool) time.Duration {
	least, found := time.Duration(math.MaxInt64), false
	for _, p := range nodes {
		if l.onStream(p) && counts(p) {
			least, found = min(least, l.waited(p.received)), true
		}
	}
	if !found {
		return 0
	}
	return least
}

// judgeRelays marks those that are stuck behind the others, and those behind which every node is.
func (l *leader) judgeRelays() {
	for _, p := range l.peers {
		if lag := l.trails(p); p.via != nil && l.now >= p.heardAt+l.crowdStall() { // a node that is silent is slow itself
			p.trend = lagTrend{lag: lag, at: l.now}
		} else {
			p.trend.note(l.now, lag, l.crowdStall(), p.via == nil || p.heardAt > p.trend.at)
		}
	}
	for _, p := range l.peers {
		if p.via == nil {
			continue
		}
		feedsAny := slices.ContainsFunc(l.peers, func(q *peer) bool { return q.via == p.via && !q.trend.stuck })
		if !feedsAny || p.via.trend.stuck || !l.onStream(p.via) {
			p.via.failedUntil = l.now + l.loadMemory()
		}
	}
}

func (l *leader) hasFailedAsRelay(p *peer) bool { return l.now < p.failedUntil }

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
		if p.via != nil && p.via == inlet && p.heardAt >= p.movedAt+l.crowdStall() && l.trails(p) >= l.crowdStall() {
			l.bypass(p)
		}
		var via *peer
		if p != inlet && !l.inForce(p.member) && l.now >= p.directUntil {
			via = inlet
		}
		l.reroute(p, via, p.via == nil || l.now >= p.directUntil && !l.hasFailedAsRelay(p.via))
	}
}

// chooseCrowdInlet returns nil only if no node could serve. It prefers one that has not lately failed as the
// inlet, then one that is level with the best of those, and then goes by inletRank.
func (l *leader) chooseCrowdInlet(nodes []*peer) (inlet *peer) {
	fit := func(p *peer) bool { return l.onStream(p) && !p.ack.Restoring && !p.ack.Leaving }
	least := l.leastLag(nodes, fit)
	leastSound := l.leastLag(nodes, func(p *peer) bool { return fit(p) && !l.hasFailedAsRelay(p) })
	rank := func(p *peer) int {
		rank := l.inletRank(p)
		if l.hasFailedAsRelay(p) {
			return rank
		} else if l.waited(p.received)-leastSound >= l.crowdStall()/2 {
			return rank + 8
		}
		return rank + 16
	}
	candidates := slices.DeleteFunc(slices.Clone(nodes), func(p *peer) bool { return !fit(p) || l.waited(p.received)-least >= l.crowdLag() })
	if len(candidates) > 0 {
		inlet = slices.MaxFunc(candidates, func(p, q *peer) int { return cmp.Compare(rank(p), rank(q)) })
	}
	for _, p := range nodes {
		p.inlet = p == inlet
	}
	return inlet
}
