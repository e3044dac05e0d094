package protocol

import (
	"math"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// This file judges the routes that routes.go has planned. One that only saves money is judged by the clock. In all the others
// a node is judged by how far it trails the rest, so that what holds up the leader itself is held against no follower.

// inletLag is how old an entry may be that a prompt node has not acknowledged.
// A follower acknowledges at least once in a Heartbeat, whatever its disk does.
func (c *Config) inletLag() time.Duration { return 2 * c.Heartbeat }

// crowdStall is how long a relay may hold up the nodes behind it.
func (c *Config) crowdStall() time.Duration { return 4 * c.Heartbeat }

// crowdLag is how far a node may trail its zone, and still be tried as the inlet.
func (c *Config) crowdLag() time.Duration { return 2 * c.ProgressTimeout }

// routeHealth is how a follower has fared, on its route and as a relay.
type routeHealth struct {
	movedAt      MonoTime // when it last got further, or could not have
	gaps         int      // that it has reported since
	trend        lagTrend // on its present route
	choices      int      // how many feeders it could have had
	feederOffset int      // how many of those along it is from the one that it was dealt to
	failures     int      // feeders in a row that got it no further

	noRelay   ban // its usual feeders have failed it
	noCatchUp ban // and so have the voters, while it was behind
	noFeeding ban // it is a busy leader's last choice as a relay
}

// A ban lasts twice as long if it is called for again soon after it has ended.
type ban struct {
	length time.Duration
	until  MonoTime
}

func (l *leader) holds(b ban) bool { return l.now < b.until }

func (l *leader) impose(b *ban) {
	if l.now >= b.until+l.loadMemory() {
		b.length = 0
	}
	b.length = min(max(2*b.length, l.ProgressTimeout), 20*l.loadMemory())
	b.until = l.now + b.length
}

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

// prompt reports whether p has said that it has all but the newest entries.
func (l *leader) prompt(p *peer) bool { return l.onStream(p) && l.waited(p.received) < l.inletLag() }

// trails returns how far p is behind its relay or, if it has none, behind the best other node that is served directly.
func (l *leader) trails(p *peer) time.Duration {
	if p.via != nil {
		return l.waited(p.received) - l.waited(p.via.received)
	}
	return l.waited(p.received) - l.leastLag(l.peers, func(q *peer) bool { return q != p && q.via == nil })
}

// isNotBehind reports whether p is further than q, or nearly as far.
func (l *leader) isNotBehind(p, q *peer) bool {
	return l.waited(p.received)-l.waited(q.received) < l.inletLag()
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

// noteWhoIsBehind marks those that trail a busy leader's best full follower by far. They stay so until they are nearly level.
func (l *leader) noteWhoIsBehind() {
	fed, best := slices.ContainsFunc(l.peers, l.mayFeed), l.leastLag(l.peers, l.mayFeed)
	for _, p := range l.peers {
		lag := l.waited(p.received) - best
		p.behind = fed && p.able() && (p.behind && lag >= l.inletLag() || l.now < l.busyUntil && lag >= l.ProgressTimeout)
	}
}

// noteFullLink takes the link for full from when several nodes that get every value directly all lag, until one is prompt.
func (l *leader) noteFullLink() {
	whole := l.peersThat(func(p *peer) bool { return l.onStream(p) && p.via == nil && (!p.thin || p.ack.SparePercent < 50) })
	full := (len(whole) > 1 || l.furthest != nil) && !slices.ContainsFunc(whole, l.prompt)
	if l.furthest = nil; full {
		l.furthest = l.furthestFeeder()
	}
}

// judgeRelays marks those that are stuck behind the others, and those behind which every node is.
func (l *leader) judgeRelays() {
	for _, p := range l.peers {
		// On a link that is full, a node that has once fallen behind the others stays so.
		excused := l.furthest != nil && l.now < p.movedAt+l.crowdStall()
		if p.via != nil { // a node that is silent is slow itself, and a relay that lags gets the leader's orders late
			excused = l.now >= p.heardAt+l.crowdStall() || l.trails(p.via) >= l.inletLag()
		}
		if lag := l.trails(p); excused {
			p.trend = lagTrend{lag: lag, at: l.now}
		} else {
			p.trend.note(l.now, lag, l.crowdStall(), p.via == nil || p.heardAt > p.trend.at)
		}
	}
	for _, p := range l.peers {
		if p.via == nil || p.purpose == toCatchUp {
			continue
		}
		feedsAny := slices.ContainsFunc(l.peers, func(q *peer) bool { return q.via == p.via && !q.trend.stuck })
		switch b := &p.via.noFeeding; {
		case !feedsAny: // only another try can show that this is over
			b.until = max(b.until, l.now+l.loadMemory())
		case !l.holds(*b) && (p.via.trend.stuck || !l.onStream(p.via)):
			l.impose(b)
		}
	}
}

func (l *leader) hasFailedAsRelay(p *peer) bool { return l.holds(p.noFeeding) }

// judgeRoute reports whether p's relay has failed it. It then goes on to the next, or to the leader once two have.
func (l *leader) judgeRoute(p *peer) (failed bool) {
	if p.via != nil && p.behind && p.purpose == toCatchUp && p.choices > 1 && l.now >= p.routedAt+l.crowdLag() && l.trails(p) >= p.routedLag {
		p.feederOffset, p.routedAt = p.feederOffset+1, l.now // the next may have more room on its link
	}
	if p.via == nil || !l.starved(p) && p.gaps < 3 {
		return false
	}
	p.feederOffset, p.failures, p.movedAt, p.gaps = p.feederOffset+1, p.failures+1, l.now, 0
	if p.failures >= min(p.choices, 2) {
		b := &p.noRelay
		if p.purpose == toCatchUp {
			b = &p.noCatchUp
		}
		l.impose(b)
		p.failures = 0
	}
	return true
}

// starved reports whether p is not being fed. A node that is silent is slow itself. One that speaks, and gets no further, is not.
func (l *leader) starved(p *peer) bool {
	waited := p.heardAt - p.movedAt
	switch p.purpose {
	case toSaveMoney:
		return l.prompt(p.via) && l.waited(p.received) >= l.inletLag()+l.Heartbeat/2
	case toFeedAZone:
		return p.via.inlet && waited >= l.crowdStall() && l.trails(p) >= l.crowdStall()
	case toSpareTheLeader:
		return waited >= 5*l.Heartbeat/2
	}
	heldUp := p.via.trend.stuck && l.trails(p) < l.inletLag() && l.now >= p.routedAt+l.ProgressTimeout
	return heldUp || waited >= l.ProgressTimeout && p.received < p.via.received
}

// worthDraining reports whether what is on its way to p will soon have come, before p moves to the next route.
func (l *leader) worthDraining(p, next *peer, feeders []*peer) bool {
	switch {
	case p.via == nil:
		return true
	case p.purpose == toSaveMoney:
		return l.prompt(p.via) && (next != nil || !l.inForce(p.member)) // a commit may be waiting for a voter
	case p.purpose == toFeedAZone:
		return !l.hasFailedAsRelay(p.via)
	case p.purpose == toSpareTheLeader:
		return slices.Contains(feeders, p.via) || len(feeders) == 0 && l.prompt(p.via)
	}
	return l.onStream(p.via) && !l.silent(p.via) && (p.behind || l.prompt(p.via))
}

// quorumOutside reports whether entries are being committed promptly without a zone's voters.
func (l *leader) quorumOutside(zone string) bool {
	prompt := l.head.Voters.Count(func(v head.Member) bool {
		if v == l.Self && l.waited(l.disk.synced) < l.inletLag() {
			return true
		}
		p := l.peerFor(v)
		outside := p != nil && p.ack.Zone != zone
		return outside && p.able() && l.live(p) && l.waited(p.synced) < l.inletLag()
	})
	return l.change == nil && prompt >= l.head.Quorum
}
