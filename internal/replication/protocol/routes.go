package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// The leader plans by which route each follower gets its entries: directly, or from a follower that relays them (relay.go).
// Its own link is the busiest there is, and bytes between zones are billed. So:
//
//   - It sends its entries to one node of each other zone, the zone's inlet, which feeds the rest.
//   - If its own zone's learners would need too much, that zone has an inlet too, and voters feed those that have no zone.
//   - A node that is behind costs its link no more than when it was current: a voter feeds it.
//
// routehealth.go says when a route has failed. No rule for safety depends on any of this.
// See journal/646-ten-times-in-three-zones.md, 1100-three-copies.md and 1500-a-follower-that-is-behind-gains.md.

// A purpose is why a follower is relayed to. It decides how soon the leader gives the relay up.
type purpose uint8

const (
	// toSaveMoney gives way to all else, since the leader could serve the node itself.
	toSaveMoney purpose = iota
	// toFeedAZone is for a leader that is crowded. If it served all who lag, its link would fill, all would lag, and none would be fit to relay again.
	toFeedAZone
	// toSpareTheLeader is the same for a learner without a zone, which has a choice of voters.
	toSpareTheLeader
	// toCatchUp is for a node that needs more than a stream's worth, whose zone has its stream already, or that its inlet has failed.
	toCatchUp
)

// routeState is a leader's part.
type routeState struct {
	planRoutesAt MonoTime
	// Until then, more than DirectBytes would be needed for two copies, for the learners that no other zone serves, and for those with a zone.
	busyUntil, heavyUntil, crowdedUntil MonoTime
	// While the leader's link is full, this is the full node that is furthest on. It is its zone's inlet even if light nodes are
	// further, since no commit can pass it, and a second stream into that zone would keep the link full.
	furthest *peer
}

// A route is how Appends reach one follower.
type route struct {
	via       *peer // or nil
	purpose   purpose
	routedAt  MonoTime
	routedLag time.Duration // by which it then trailed
	changing  bool          // it gets no entries until it has its next route
	inlet     bool          // it serves the rest of its zone
	needed    bool          // by a node of its zone that is catching up, so it must have every value
	behind    bool
	// directRound must be acknowledged before it is relayed to: see doubtStream.
	directRound uint64
	thin        bool // it may be sent thin entries

	restoredTo      entry.Index // it may have no entries through this one
	thinThrough     entry.Index // the last that may have been
	thinUntil       MonoTime
	needsInletUntil MonoTime // it was among learners that needed more than one whole copy
}

// A zone is the followers that have named it, and how they are served.
type zone struct {
	nodes []*peer
	inlet *peer // or nil
	// relayed says that its learners get their entries from the inlet, and votersToo that its other voters do.
	relayed, votersToo bool
	crowded            bool
}

func (l *leader) planRoutes() {
	if l.now < l.planRoutesAt {
		return
	}
	l.planRoutesAt = l.now + l.Heartbeat/5
	l.weighLink()
	l.noteFullLink()
	l.judgeRelays()
	l.noteWhoIsBehind()
	l.noteLaggards()
	zones := l.planZones()
	full := l.peersThat(func(p *peer) bool { return l.mayFeed(p) && !zones[p.ack.Zone].displaces(p) })
	if last := l.furthestFeeder(); len(full) == 0 && last != nil { // only one, or two could be told to feed each other
		full = []*peer{last}
	}
	dealt := 0
	for _, p := range l.peers {
		if !p.able() {
			p.via, p.changing, p.inlet = nil, false, false
			continue
		}
		failed := l.judgeRoute(p)
		why, feeders := l.feedersOf(p, zones[p.ack.Zone], full)
		place := 0
		if p.ack.Zone == "" && !l.inForce(p.member) {
			place, dealt = dealt, dealt+1
		} else if why != toCatchUp {
			p.feederOffset = 0
		}
		var via *peer
		if p.choices = len(feeders); p.choices > 0 {
			via = feeders[(place+p.feederOffset)%p.choices]
		}
		l.reroute(p, via, why, !failed && l.worthDraining(p, via, feeders))
	}
	l.chooseThin()
}

func (l *leader) peersThat(are func(*peer) bool) []*peer { return only(l.peers, are) }

func only(all []*peer, wanted func(*peer) bool) []*peer {
	return slices.DeleteFunc(slices.Clone(all), func(p *peer) bool { return !wanted(p) })
}

// able reports whether p has answered in this epoch, and may be running.
func (p *peer) able() bool { return p.ack.Epoch != 0 && !p.refused }

// weighLink notes how many copies of the latest entries would come to more than DirectBytes a second.
func (l *leader) weighLink() {
	var near, zoned int64
	for _, p := range l.peers {
		if p.able() && !l.inForce(p.member) {
			if p.ack.Zone == "" || p.ack.Zone == l.Zone {
				near++
			}
			if p.ack.Zone != "" {
				zoned++
			}
		}
	}
	rate := 2 * l.log.bytesSince(l.now-time.Second/2)
	weigh := func(until *MonoTime, copies int64) {
		if rate*copies > l.DirectBytes {
			*until = l.now + l.loadMemory()
		}
	}
	weigh(&l.busyUntil, 2)
	weigh(&l.heavyUntil, near)
	weigh(&l.crowdedUntil, zoned)
}

// planZones chooses the inlets. Followers that name no zone are in none.
func (l *leader) planZones() map[string]zone {
	zones := map[string]zone{}
	for _, p := range l.peers {
		name := p.ack.Zone
		if _, planned := zones[name]; planned || name == "" || !p.able() {
			continue
		}
		z, far := zone{nodes: l.peersThat(func(q *peer) bool { return q.able() && q.ack.Zone == name })}, name != l.Zone
		z.relayed = far || l.now < l.heavyUntil && l.needAnInlet(z.nodes, 100)
		z.crowded = z.relayed && l.now < l.crowdedUntil
		// No commit waits for an inlet that dies or stalls, unless a node of another zone fails with it.
		z.votersToo = far && !z.crowded && l.quorumOutside(name)
		z.inlet = l.chooseInlet(z)
		// While its full nodes are out, a zone is not sent a whole copy only for most of that to be thinned away.
		lights := only(z.nodes, func(q *peer) bool { return q.ack.Light })
		if z.crowded && z.inlet != nil && z.inlet.ack.Light && (z.inlet.behind || l.hasFullNode(name)) && !l.needAnInlet(lights, 75) {
			z.inlet = nil
		}
		for _, q := range z.nodes {
			q.inlet = q == z.inlet
			q.needed = q.inlet && z.crowded && slices.ContainsFunc(z.nodes, func(r *peer) bool { return r.behind && r != q || z.displaces(r) })
		}
		zones[name] = z
	}
	return zones
}

func (l *leader) hasFullNode(zone string) bool {
	return slices.ContainsFunc(l.peers, func(p *peer) bool { return p.ack.Zone == zone && !p.ack.Light })
}

// needAnInlet reports whether these nodes would be sent more than so much of a whole copy between them, or lately would.
func (l *leader) needAnInlet(nodes []*peer, percentMax uint64) (worth bool) {
	var percent uint64
	for _, p := range nodes {
		percent += 100 - min(p.ack.SparePercent, 100)
	}
	needed := len(l.spill.chunks) > 0 || percent > percentMax || slices.ContainsFunc(nodes, func(p *peer) bool { return l.inForce(p.member) })
	for _, p := range nodes {
		if needed {
			p.needsInletUntil = l.now + l.loadMemory()
		}
		worth = worth || l.now < p.needsInletUntil
	}
	return worth
}

// chooseInlet returns a node that keeps up, or nil. It prefers one that has not lately failed as a relay, and is level with the best
// of those. Then it prefers a voter, since commits wait for one, then a node that needs every value anyway, and then the present inlet.
// A crowd that is all behind has a light one, since no other node's link could feed each of them.
func (l *leader) chooseInlet(z zone) *peer {
	running := func(p *peer) bool { return l.onStream(p) && !p.ack.Restoring && !p.ack.Leaving }
	least := l.leastLag(z.nodes, running)
	leastSound := l.leastLag(z.nodes, func(p *peer) bool { return running(p) && !l.hasFailedAsRelay(p) })
	var candidates []*peer
	for _, p := range z.nodes {
		if z.crowded && p == l.furthest {
			return p
		}
		fit := l.waited(p.received)-least < l.crowdLag()
		if !z.crowded {
			if p.inlet && !l.prompt(p) {
				l.impose(&p.noRelay)
			}
			fit = l.prompt(p) && !l.holds(p.noRelay)
		}
		if fit && running(p) && (!p.behind || z.crowded && p.ack.Light && len(z.nodes) > 1) {
			candidates = append(candidates, p)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	rank := func(p *peer) (rank int) {
		sound := !z.crowded || !l.hasFailedAsRelay(p)
		level := !z.crowded || sound && l.waited(p.received)-leastSound < l.inletLag()
		for _, has := range [...]bool{!p.behind, level, sound, l.inForce(p.member), !p.ack.Light, p.inlet} {
			if rank *= 2; has {
				rank++
			}
		}
		return rank
	}
	return slices.MaxFunc(candidates, func(p, q *peer) int { return cmp.Compare(rank(p), rank(q)) })
}

// displaces reports whether p is a full node whose zone's share of the leader's link goes to light ones.
func (z zone) displaces(p *peer) bool {
	return z.crowded && !p.ack.Light && (z.inlet == nil || z.inlet.ack.Light)
}

// mayFeed reports whether p is a full node that has the entries from the leader itself. It keeps those that a laggard lacks: see laggards.go.
func (l *leader) mayFeed(p *peer) bool {
	return !p.ack.Light && p.via == nil && !p.behind && l.onStream(p) && !l.silent(p) && !p.ack.Restoring
}

// hasEntriesFor reports whether p, as far as the leader knows, has the entries that q needs next.
func (p *peer) hasEntriesFor(q *peer) bool {
	return p.restoredTo <= q.received && (q.thin || p.thinThrough <= q.received)
}

func (l *leader) furthestFeeder() *peer {
	if feeders := l.peersThat(l.mayFeed); len(feeders) > 0 {
		return slices.MaxFunc(feeders, func(p, q *peer) int { return cmp.Compare(p.received, q.received) })
	}
	return nil
}

// feedersOf returns the followers of which one is to feed p. There are none if the leader is to.
func (l *leader) feedersOf(p *peer, z zone, full []*peer) (purpose, []*peer) {
	why, usual := l.usualFeeders(p, z, full)
	// Its inlet has failed it, or lacks what it needs.
	stranded := z.crowded && z.inlet != nil && z.inlet != p && !l.inForce(p.member) && (l.holds(p.noRelay) || !z.inlet.hasEntriesFor(p))
	wellFed := why != toSaveMoney && len(usual) > 0 && !usual[0].ack.Light && !l.hasFailedAsRelay(usual[0])
	if !stranded && (wellFed || p == z.inlet || !p.behind && !z.displaces(p)) {
		return why, usual
	} else if l.holds(p.noCatchUp) {
		return why, nil
	}
	can := func(f *peer) bool {
		return f != p && f.hasEntriesFor(p) && l.isNotBehind(f, p) && !(stranded && f == z.inlet)
	}
	feeders := preferring(only(full, can), func(f *peer) bool { return f.ack.Zone == p.ack.Zone })
	// A light inlet is the best of all, once it has every value that p needs: it is near, and no commit waits for its link.
	if i := z.inlet; i != nil && i.ack.Light && i.via == nil && can(i) && !l.hasFailedAsRelay(i) {
		feeders = slices.Insert(feeders, 0, i)
	}
	if len(feeders) == 0 && !stranded {
		return why, usual
	}
	return toCatchUp, feeders
}

// usualFeeders is feedersOf for a follower that is current.
func (l *leader) usualFeeders(p *peer, z zone, full []*peer) (purpose, []*peer) {
	votes := l.inForce(p.member)
	switch {
	case l.holds(p.noRelay):
	case p.ack.Zone == "" && !votes && l.now < l.heavyUntil:
		level := only(full, func(v *peer) bool { return l.inForce(v.member) && !v.trend.stuck && l.trails(v) < l.crowdStall() })
		return toSpareTheLeader, preferring(level, func(v *peer) bool { return !l.hasFailedAsRelay(v) })
	case z.inlet == nil || z.inlet == p || !z.relayed || votes && !z.votersToo:
	case z.crowded:
		return toFeedAZone, []*peer{z.inlet}
	case p.via == z.inlet || l.prompt(p):
		return toSaveMoney, []*peer{z.inlet}
	}
	return toSaveMoney, nil
}

// preferring returns those that are better, or all if none is.
func preferring(all []*peer, better func(*peer) bool) []*peer {
	if !slices.ContainsFunc(all, better) {
		return all
	}
	return only(all, better)
}

// doubtStream has p relayed to no more until it answers a round that only the leader's own stream has carried.
// Replies to its requests go by that stream alone, so with a relay it would seem to serve, and hang its clients.
func (p *peer) doubtStream() {
	p.round++
	p.via, p.directRound = nil, p.round
}

// reroute moves p to a relay, or to none. What is on its way arrives first if that is worth the wait, and is otherwise sent again.
func (l *leader) reroute(p, via *peer, why purpose, drain bool) {
	switch {
	case !l.live(p) || p.ack.Round < p.directRound:
		p.via, p.changing = nil, via != nil
	case via == p.via:
		p.purpose, p.changing = why, false
	case p.streaming && p.received < p.sent && drain:
		p.changing = true
	default:
		if p.streaming {
			p.sent = p.received
		}
		p.via, p.purpose, p.changing, p.routedAt, p.movedAt, p.gaps = via, why, false, l.now, l.now, 0
		p.trend, p.routedLag = lagTrend{lag: l.trails(p), at: l.now}, l.trails(p)
	}
}
