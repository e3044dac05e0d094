package protocol

import "time"

// A node can fail in two ways, and each has its own timeout.
//
// If its machine is dead, paused or cut off, nothing at all comes from it, and after
// Config.LeaderTimeout it is "silent". Any message is a sign of life. So is the
// transport's heartbeat, which does not wait for a step and does not queue behind
// entries. A leader that is only busy, or whose link is full, therefore never becomes
// silent, and the timeout can be short.
//
// If its process is alive but does not do its part in the protocol, it is given the
// longer Config.ProgressTimeout. A follower tracks that in Machine.leaderDeadline, and
// a leader in progress.liveUntil.

// PeerAlive is the input for a heartbeat from another node's transport.
func (m *Machine) PeerAlive(name string) {
	if p := m.find(name); p != nil {
		m.noteAlive(p)
	}
}

// PeerSending is the input that says that the stream from the named node is busy, with
// one long message or with many. That node's other messages are queued behind them, for
// a long time on a slow link. So every wait for it that has not yet expired starts again.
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
	extend(&p.statusUntil)
	if ls := m.leaderless; ls != nil && ls.attempt != nil && ls.attempt.targetNode == name {
		extend(&ls.attempt.deadline)
	}
	if f := m.follower; f != nil && f.leader.Name == name && f.hearsUs {
		extend(&m.leaderDeadline)
		// No heartbeat can arrive to prompt an Ack, but the leader must go on hearing this node.
		if m.now >= f.ackedAt+m.Heartbeat && !m.lostLeader() {
			f.ackDue = true
		}
	}
}

func (m *Machine) noteAlive(p *peer) { p.aliveUntil = m.now + m.LeaderTimeout }

// silent reports whether p has stopped giving signs of life.
func (m *Machine) silent(p *peer) bool { return p != nil && p.aliveUntil != 0 && m.now >= p.aliveUntil }

// leaderSilent reports whether this node is a voter or the standby, and its leader is silent.
// Learners get only the longer timeout, which costs nothing because no takeover waits for them.
// A learner whose relay has failed must keep sending Acks so that the leader notices,
// and it would stop if it lost the leader.
func (m *Machine) leaderSilent() bool {
	return m.follower != nil && (m.follower.state == Voting || m.isStandby()) && m.silent(m.find(m.follower.leader.Name))
}

// extendLiveness postpones the time at which each peer becomes silent by the gap between
// this process's last two steps. The process was not listening during that gap.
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

// restartWaits gives a whole new ProgressTimeout to the leader and to each follower that
// still had time left at since, when this process stopped listening.
func (m *Machine) restartWaits(since MonoTime) {
	if since < m.leaderDeadline {
		m.leaderDeadline = max(m.leaderDeadline, m.now+m.ProgressTimeout)
	}
	for _, p := range m.peers {
		if since < p.liveUntil {
			p.liveUntil = m.now + m.ProgressTimeout
			p.progressAt = m.now
		}
	}
}
