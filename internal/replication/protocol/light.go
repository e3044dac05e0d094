package protocol

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A light process follows the leader in memory, and writes nothing to its log. Two rules keep everything from resting on it:
//
//  1. It calls nothing synced, so no leader makes it a voter or a successor: see progress.remembered.
//  2. It never bids or inherits: see eligible.
//
// To every other rule it is a process whose disk hangs. So it may turn full at any moment, as such a disk may come back.
// It never turns light again. The rest of this file only decides when. See journal/1050-light-nodes.md.

// syncedToTell returns the Synced of an Ack, and how far this process has got in its own terms.
func (m *Machine) syncedToTell(s *follower) (synced, progress entry.Index) {
	if m.Light {
		return 0, s.matched // even if an earlier process has left a log
	}
	synced = min(s.matched, m.disk.synced)
	return synced, synced
}

// turnFullIfNeeded also goes by the head: after a crash of the voters, those that began as light nodes may be the only ones left.
func (m *Machine) turnFullIfNeeded() {
	recruited := m.source != nil && m.source.standing == Recruited
	switch {
	case !m.Light, !recruited && !m.head.Voters.Names(m.Self.Name), !m.shedThin():
		return
	case recruited:
		m.logger.Warn("the cluster lacks a voter, so this light node is a full one until it restarts")
	default:
		m.logger.Warn("this light node was a voter when it stopped, so it is a full one until it restarts")
	}
	m.Light, m.record.Light, m.interest = false, false, ownInterest{}
	m.record.Serial++
	// Or it would first write all that is still in its memory, though the bucket has that.
	m.disk.replace = m.disk.replace || m.disk.synced < m.disposableOnDisk()
}

// recruitAfter is long enough for a voter to restart. Without any, every write waits for the bucket, so there is more hurry.
func (l *leader) recruitAfter() time.Duration {
	if len(l.head.Voters) == 0 {
		return l.Lease
	}
	return 2 * l.Lease
}

// recruitment is a leader's watch on the seats that only a light node could fill.
type recruitment struct {
	seatedAt MonoTime // when there was last no such seat, or a node was recruited
	lacking  bool     // no light node has the room for one
}

// recruit has light nodes turn full, once it has waited in vain for full ones.
func (l *leader) recruit() {
	full, roomy, small := head.Voters{l.Self}, head.Voters{}, head.Voters{}
	for _, p := range l.peers {
		switch {
		case !l.live(p) || p.ack.Leaving:
		case !p.ack.Light:
			if l.healthy(p) || p.ack.Restoring {
				full = append(full, p.member)
			}
		case p.ack.HasRoom && l.keepsUp(p) && !l.tooSmall(p.member):
			roomy = append(roomy, p.member)
		default:
			small = append(small, p.member)
		}
	}
	seated := func(candidates ...head.Voters) head.Voters {
		return chooseVoters(slices.Concat(candidates...), l.zoneOf, l.head.Replicas, l.head.Quorum)
	}
	r, seats := &l.recruitment, len(seated(full))
	if !l.leased() || l.draining || len(seated(full, roomy, small)) <= seats && len(seated(full, roomy)) <= seats {
		*r = recruitment{seatedAt: l.now}
	}
	if l.now < max(r.seatedAt, l.since)+l.recruitAfter() {
		return
	}
	wanted := seated(full, roomy)
	if r.lacking = len(wanted) <= seats; r.lacking {
		return
	}
	r.seatedAt = l.now
	for _, v := range wanted {
		if roomy.Contains(v) {
			l.logger.Warn("a voter's seat has stayed empty; asking a light node to become a full one", "process", v)
			l.peerFor(v).recruited = true
		}
	}
}

// lightStanding is memberStateOf for a light process.
func (l *leader) lightStanding(p *peer) MemberState {
	switch {
	case p.ack.Leaving:
		return Dismissed
	case p.recruited:
		return Recruited
	case l.keepsUp(p):
		return Learner
	}
	return Joining
}
