package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// Bytes between zones are billed. So a leader sends its entries to one node of each other zone, the
// zone's inlet, which relays them to the rest. That only saves money, and so it gives way to all else:
//
//   - A voter is relayed to only while the voters outside its zone are a quorum, and keep up. So no
//     commit waits for an inlet that dies or stalls, unless a node of another zone fails with it.
//   - An inlet that falls behind loses its place, and a node that falls behind a sound
//     inlet is served directly. Each stays so for longer if it happens again: see bypass.
//
// A leader that could not serve everyone itself has other rules: see crowd.go.

// inletLag is how old an entry may be that an inlet, or a node behind one, has not acknowledged.
// A follower acknowledges at least once in a Heartbeat, whatever its disk does.
func (c *Config) inletLag() time.Duration { return 2 * c.Heartbeat }

// assignInlets sets the path of each follower that has a zone. The leader serves its own zone, unless its link is heavily used.
func (l *leader) assignInlets(heavy bool) {
	var zoned []*peer
	for _, p := range l.peers {
		if p.able() && p.ack.Zone != "" {
			zoned = append(zoned, p)
		}
	}
	slices.SortStableFunc(zoned, func(p, q *peer) int { return cmp.Compare(p.ack.Zone, q.ack.Zone) })
	for crowded := l.weighCrowd(zoned); len(zoned) > 0; {
		zone, n := zoned[0].ack.Zone, 1
		for n < len(zoned) && zoned[n].ack.Zone == zone {
			n++
		}
		far := zone != l.Zone
		relayed := far || heavy && l.worthAnInlet(zoned[:n])
		if crowded && relayed {
			l.serveCrowd(zoned[:n])
		} else {
			l.serveZone(zoned[:n], relayed, far && l.quorumOutside(zone))
		}
		zoned = zoned[n:]
	}
}

// serveZone has an inlet serve a zone's learners, its other voters, both or neither.
func (l *leader) serveZone(nodes []*peer, learners, voters bool) {
	inlet := l.chooseInlet(nodes)
	for _, p := range nodes {
		sound := p.via == nil || l.receivesWithin(p.via, l.inletLag())
		if sound && p.via != nil && l.waited(p.received) >= l.inletLag()+l.Heartbeat/2 {
			l.bypass(p)
			sound = false
		}
		var via *peer
		votes := l.inForce(p.member)
		relayed := votes && voters || !votes && learners
		eligible := relayed && p != inlet && l.now >= p.directUntil
		if eligible && (p.via == inlet || l.receivesWithin(p, l.inletLag())) {
			via = inlet
		}
		if p.via != nil && via == nil && (votes || !sound) {
			// What was relayed may never arrive, and a round trip to learn that would be time lost.
			p.via, p.changing, p.sent = nil, false, min(p.sent, p.received)
		} else {
			l.reroute(p, via, sound)
		}
	}
}

// chooseInlet returns a node that keeps up, or nil. It prefers a voter, since commits wait for one, then a node that needs every value anyway, and then the present inlet.
func (l *leader) chooseInlet(nodes []*peer) (inlet *peer) {
	best := -1
	for _, p := range nodes {
		prompt := l.receivesWithin(p, l.inletLag())
		if p.inlet && !prompt {
			l.bypass(p)
		}
		rank := l.inletRank(p)
		fit := prompt && l.now >= p.directUntil && !p.ack.Restoring && !p.ack.Leaving
		if p.inlet = false; fit && rank > best {
			inlet, best = p, rank
		}
	}
	if inlet != nil {
		inlet.inlet = true
	}
	return inlet
}

func (l *leader) inletRank(p *peer) (rank int) {
	if p.inlet {
		rank++
	}
	if !p.ack.Light {
		rank += 2
	}
	if l.inForce(p.member) {
		rank += 4
	}
	return rank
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
