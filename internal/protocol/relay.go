package protocol

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
)

// When copies of its entries for every learner would fill a leader's link, its
// voters send them instead. The leader still makes each Append and gets each Ack:
// a voter only fills in the entries, from its own log, and passes the Append on.
// Equal positions mean equal logs, so what arrives is what the leader would have
// sent. To the rules for safety a relay is just a network, which may lose messages
// or change their order.

// relaying is a leader's part.
type relaying struct {
	assignAt   Instant
	heavyUntil Instant
}

// A path is how Appends reach one follower.
type path struct {
	via      *peer   // or nil
	changing bool    // it gets no entries until it has those that were sent
	movedAt  Instant // when it last got further
	// After a relay has failed it, it is served directly for a while.
	directFor   time.Duration
	directUntil Instant
}

// assignRelays deals the learners out among the voters that keep up.
func (l *leader) assignRelays() {
	if l.now < l.assignAt {
		return
	}
	l.assignAt = l.now + l.Heartbeat/5
	var voters, learners []*peer
	for _, p := range l.peers {
		switch {
		case !p.ack.Relays || p.refused:
			p.via, p.changing = nil, false
		case !l.inForce(p.member):
			learners = append(learners, p)
		default:
			if p.via, p.changing = nil, false; l.live(p) && p.streaming && l.waited(p.received) < l.Silence {
				voters = append(voters, p)
			}
		}
	}
	if l.log.bytesSince(l.now-time.Second/2)*2*int64(len(learners)) > l.DirectBytes {
		l.heavyUntil = l.now + l.Patience
	}
	for i, p := range learners {
		if p.via != nil && l.stuck(p) && p.ack.Matched < p.sent {
			l.bypass(p)
		}
		var via *peer
		sound := l.live(p) && p.streaming && !l.stuck(p)
		if sound && l.now < l.heavyUntil && l.now >= p.directUntil && len(voters) > 0 {
			via = voters[i%len(voters)]
		}
		// What is on its way by a working path must arrive first, or it would be sent twice.
		working := sound && (p.via == nil || slices.Contains(voters, p.via))
		if p.changing = via != p.via && working && p.received < p.sent; !p.changing {
			p.via = via
		}
	}
}

// stuck reports whether p speaks, and yet gets no further. One that is silent is
// slow itself, and to serve it directly would only burden the leader.
func (l *leader) stuck(p *peer) bool { return p.heardAt >= p.movedAt+5*l.Heartbeat/2 }

// starved reports whether this learner must speak unasked, so that the leader sees
// its relay fail well before it would lose the leader.
func (m *Machine) starved(s *source) bool {
	return s.standing != Voting && m.now >= s.spokeAt+3*m.Heartbeat
}

// bypass serves p directly, and for twice as long if relaying failed again at once.
func (l *leader) bypass(p *peer) {
	if l.now >= p.directUntil+l.Patience {
		p.directFor = 0
	}
	p.directFor = min(max(2*p.directFor, l.Silence), 20*l.Patience)
	p.directUntil = l.now + p.directFor
}

// reach returns the last entry that can be sent to p: a voter can pass on only
// what it has been sent itself.
func (l *leader) reach(p *peer) entry.Index {
	switch {
	case p.changing:
		return p.sent
	case p.via != nil:
		return p.via.sent
	}
	return l.log.last().Index
}

// sendAppend sends p an Append with the entries after a.After, through p.sent.
func (l *leader) sendAppend(p *peer, a *Append) {
	if p.via != nil {
		l.env.Send(p.via.name, &Relay{To: p.name, Append: *a, Through: l.log.position(p.sent)})
		return
	}
	a.Entries = l.log.entries(a.After.Index, p.sent)
	l.env.Send(p.name, a)
}

func (m *Machine) receiveRelay(leader head.Member, r *Relay) {
	passed := &Relayed{Leader: leader, Append: r.Append}
	if r.Through.Index > r.After.Index {
		if !m.log.contains(r.After) || !m.log.contains(r.Through) {
			return
		}
		passed.Entries = m.log.entries(r.After.Index, r.Through.Index)
	}
	m.env.Send(r.To, passed)
}
