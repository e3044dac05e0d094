package protocol

import (
	"slices"
	"time"
)

// A node can fail in two ways, and each has its own timeout.
//
// If its machine is dead, paused or cut off, nothing at all comes from it. That
// is noticed after Config.LeaderTimeout, by the rules in this file. Any message is
// a sign of life, and so is the transport's heartbeat, which does not wait for a
// step and does not queue behind entries. So a leader that is only busy, or whose
// link is full, is not taken for dead, and the timeout can be short.
//
// If its process lives but does not do its part, it is given the longer
// Config.Silence. See Machine.lostAt and progress.liveUntil.

// PeerAlive is the input for a heartbeat from another node's transport.
func (m *Machine) PeerAlive(name string) {
	if p := m.find(name); p != nil {
		m.noteAlive(p)
		p.pulsing = true
	}
}

// PeerSending is the input for another node's stream being busy: a long message is
// arriving, or many are. Whatever else that node has to say is queued behind them,
// for as long as a slow link takes. So every wait for it that has not yet run out
// starts again.
func (m *Machine) PeerSending(name string) {
	p := m.find(name)
	if p == nil {
		return
	}
	m.noteAlive(p)
	extend := func(deadline *MonoTime) {
		if m.now < *deadline {
			*deadline = max(*deadline, m.now+m.ProgressTimeout)
		}
	}
	extend(&p.liveUntil)
	extend(&p.stanceUntil)
	if v := m.vacancy; v != nil && v.attempt != nil && v.attempt.targetNode == name {
		extend(&v.attempt.deadline)
	}
	if s := m.source; s != nil && s.leader.Name == name && s.hearsUs {
		extend(&m.lostAt)
		s.ackDue = s.ackDue || m.now >= s.spokeAt+m.Heartbeat && !m.lostLeader()
	}
}

// noteAlive gives a silent leader its time again if all the others were silent too. The fault may then have been
// the network's, and its links do not all come back in the same instant.
func (m *Machine) noteAlive(p *peer) {
	heard := func(q *peer) bool { return m.now < q.aliveUntil }
	if v := m.vacancy; v != nil && p.pulsing && !slices.ContainsFunc(m.peers, heard) && !m.holderGone() {
		v.yieldUntil, p.pulsing = max(v.yieldUntil, m.now+min(m.LeaderTimeout, m.commonSilence)), false
	}
	p.aliveUntil = m.now + m.LeaderTimeout
}

// silent reports whether p has stopped giving signs of life.
func (m *Machine) silent(p *peer) bool { return p != nil && p.aliveUntil != 0 && m.now >= p.aliveUntil }

// leaderSilent reports whether this node votes, and its leader is silent. No
// takeover waits for a learner. One whose relays have failed must go on telling
// the leader so, which a node that has lost the leader does not do.
func (m *Machine) leaderSilent() bool {
	return m.followsAsVoter() && m.silent(m.find(m.source.leader.Name))
}

// followsAsVoter goes by the head too while the line of succession is open, since an heir calls nobody a voter for up to a second.
func (m *Machine) followsAsVoter() bool {
	return m.source != nil && (m.source.standing == Voting || m.bound() && m.head.Voters.Contains(m.Self))
}

// extendLiveness takes a gap between this process's own steps, in which it was not
// listening, off the time for which the others have been quiet.
func (m *Machine) extendLiveness(since MonoTime, gap time.Duration) {
	if gap <= m.Heartbeat {
		return
	}
	for _, p := range m.peers {
		if since < p.aliveUntil {
			p.aliveUntil += gap
		}
	}
}
