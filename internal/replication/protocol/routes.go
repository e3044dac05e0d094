package protocol

import (
	"cmp"
	"slices"
	"time"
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
	// toCatchUp is for a node that needs more than a stream's worth, or whose zone has its stream already.
	toCatchUp
)

// routeState is a leader's part.
type routeState struct {
	planRoutesAt  MonoTime
	ownInletUntil MonoTime
	// Until then, more than DirectBytes would be needed for two copies, for the learners that no other zone serves, and for those with a zone.
	busyUntil, heavyUntil, crowdedUntil MonoTime
}

// A route is how Appends reach one follower.
type route struct {
	via      *peer // or nil
	purpose  purpose
	changing bool // it gets no entries until it has its next route
	inlet    bool // it serves the rest of its zone
	behind   bool
	thin     bool // it may be sent thin entries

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
	l.judgeRelays()
	l.noteWhoIsBehind()
	l.noteLaggards()
	zones := l.planZones()
	voters := l.peersThat(func(p *peer) bool { return l.mayFeed(p) && !zones[p.ack.Zone].displaces(p) })
	dealt := 0
	for _, p := range l.peers {
		if !p.able() {
			p.via, p.changing, p.inlet = nil, false, false
			continue
		}
		failed := l.judgeRoute(p)
		why, feeders := l.feedersOf(p, zones[p.ack.Zone], voters)
		var via *peer
		if p.choices = len(feeders); p.choices > 0 {
			via = feeders[(dealt+p.feederOffset)%p.choices]
		}
		if p.ack.Zone == "" && !l.inForce(p.member) {
			dealt++
		}
		l.reroute(p, via, why, !failed && l.worthDraining(p, via, feeders))
	}
	l.chooseThin()
}

func (l *leader) peersThat(are func(*peer) bool) []*peer {
	return slices.DeleteFunc(slices.Clone(l.peers), func(p *peer) bool { return !are(p) })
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
		z.relayed = far || l.now < l.heavyUntil && l.worthAnInlet(z.nodes)
		z.crowded = z.relayed && l.now < l.crowdedUntil
		// No commit waits for an inlet that dies or stalls, unless a node of another zone fails with it.
		z.votersToo = far && !z.crowded && l.quorumOutside(name)
		z.inlet = l.chooseInlet(z)
		// While its full nodes are out, a zone is not sent a whole copy only for that to be thinned.
		lights := slices.DeleteFunc(slices.Clone(z.nodes), func(q *peer) bool { return !q.ack.Light })
		if z.crowded && z.inlet != nil && z.inlet.ack.Light && l.hasFullNode(name) && !l.needAnInlet(lights) {
			z.inlet = nil
		}
		for _, q := range z.nodes {
			q.inlet = q == z.inlet
		}
		zones[name] = z
	}
	return zones
}

func (l *leader) hasFullNode(zone string) bool {
	return slices.ContainsFunc(l.peers, func(p *peer) bool { return p.ack.Zone == zone && !p.ack.Light })
}

// needAnInlet reports whether one whole copy is less than what these nodes would be sent between them, or lately was.
func (l *leader) needAnInlet(nodes []*peer) (worth bool) {
	var percent uint64
	for _, p := range nodes {
		percent += 100 - min(p.ack.SparePercent, 100)
	}
	needed := len(l.spill.chunks) > 0 || percent > 100 || slices.ContainsFunc(nodes, func(p *peer) bool { return l.inForce(p.member) })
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
func (l *leader) chooseInlet(z zone) *peer {
	running := func(p *peer) bool { return l.onStream(p) && !p.ack.Restoring && !p.ack.Leaving }
	least := l.leastLag(z.nodes, running)
	leastSound := l.leastLag(z.nodes, func(p *peer) bool { return running(p) && !l.hasFailedAsRelay(p) })
	var candidates []*peer
	for _, p := range z.nodes {
		fit := l.waited(p.received)-least < l.crowdLag()
		if !z.crowded {
			if p.inlet && !l.prompt(p) {
				l.impose(&p.noRelay)
			}
			fit = l.prompt(p) && !l.holds(p.noRelay)
		}
		if fit && running(p) && !p.behind {
			candidates = append(candidates, p)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	rank := func(p *peer) (rank int) {
		sound := !z.crowded || !l.hasFailedAsRelay(p)
		level := !z.crowded || sound && l.waited(p.received)-leastSound < l.inletLag()
		for _, has := range [...]bool{level, sound, l.inForce(p.member), !p.ack.Light, p.inlet} {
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

// mayFeed reports whether p is a voter that has the entries from the leader itself. It keeps those that a laggard lacks: see laggards.go.
func (l *leader) mayFeed(p *peer) bool {
	return l.inForce(p.member) && p.via == nil && !p.behind && l.onStream(p) && !l.silent(p) && !p.ack.Restoring
}

// feedersOf returns the followers of which one is to feed p. There are none if the leader is to.
func (l *leader) feedersOf(p *peer, z zone, voters []*peer) (purpose, []*peer) {
	why, usual := l.usualFeeders(p, z, voters)
	wellFed := why != toSaveMoney && len(usual) > 0 && !usual[0].ack.Light && !l.hasFailedAsRelay(usual[0])
	if wellFed || !p.behind && !z.displaces(p) || l.holds(p.noCatchUp) {
		return why, usual
	}
	ahead := slices.DeleteFunc(slices.Clone(voters), func(v *peer) bool { return l.waited(v.received)-l.waited(p.received) >= l.inletLag() })
	if len(ahead) == 0 {
		return why, usual
	}
	return toCatchUp, preferring(ahead, func(v *peer) bool { return v.ack.Zone == p.ack.Zone })
}

// usualFeeders is feedersOf for a follower that is current.
func (l *leader) usualFeeders(p *peer, z zone, voters []*peer) (purpose, []*peer) {
	votes := l.inForce(p.member)
	switch {
	case l.holds(p.noRelay):
	case p.ack.Zone == "" && !votes && l.now < l.heavyUntil:
		level := slices.DeleteFunc(slices.Clone(voters), func(v *peer) bool { return v.trend.stuck || l.trails(v) >= l.crowdStall() })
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
	return slices.DeleteFunc(all, func(p *peer) bool { return !better(p) })
}

// reroute moves p to a relay, or to none. What is on its way arrives first if that is worth the wait, and is otherwise sent again.
func (l *leader) reroute(p, via *peer, why purpose, drain bool) {
	switch {
	case !l.live(p):
		p.via, p.changing = nil, via != nil
	case via == p.via:
		p.purpose, p.changing = why, false
	case p.streaming && p.received < p.sent && drain:
		p.changing = true
	default:
		if p.streaming {
			p.sent = p.received
		}
		p.via, p.purpose, p.changing, p.movedAt, p.gaps = via, why, false, l.now, 0
		p.trend = lagTrend{lag: l.trails(p), at: l.now}
	}
}
