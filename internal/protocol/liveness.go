package protocol

import "time"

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
	}
}

// The timeout adapts to each peer: it is gapFactor times the worst recent gap
// between its signs of life, from three heartbeats up to Silence.
const (
	gapFactor   = 3
	gapHalfLife = time.Minute
	// Gaps from gapWorthLogging up are logged, so that one run can judge many timeouts.
	gapWorthLogging = 70 * time.Millisecond
)

func (m *Machine) noteAlive(p *peer) {
	if m.now >= p.halvedAt+gapHalfLife {
		p.worstGap, p.halvedAt = p.worstGap/2, m.now
	}
	if gap := m.now - p.aliveAt; p.aliveAt != 0 && gap < m.Silence {
		p.worstGap = max(p.worstGap, gap)
		if gap >= gapWorthLogging {
			m.logger.Info("gap", "in", "signs-of-life", "peer", p.name, "ms", gap.Milliseconds(), "leads", m.head.Holder.Name == p.name)
		}
	}
	p.aliveAt = m.now
	p.aliveUntil = m.now + min(max(gapFactor*p.worstGap, 3*m.Heartbeat), m.Silence)
	if m.LeaderTimeout >= m.Silence { // an operator has asked for a long one
		p.aliveUntil = m.now + m.LeaderTimeout
	}
}

// silent reports whether p has stopped giving signs of life.
func (m *Machine) silent(p *peer) bool { return p != nil && p.aliveUntil != 0 && m.now >= p.aliveUntil }

// leaderSilent reports whether the leader that this node follows is silent.
func (m *Machine) leaderSilent() bool {
	return m.source != nil && m.silent(m.find(m.source.leader.Name))
}

// excusePeers takes a gap between this process's own steps, in which it was not
// listening, off the time for which the others have been quiet.
func (m *Machine) excusePeers(since Instant, gap time.Duration) {
	if gap <= m.Heartbeat {
		return
	}
	if m.source != nil {
		m.source.appendAt += gap
	}
	for _, p := range m.peers {
		if p.aliveAt != 0 {
			p.aliveAt += gap
		}
		if since < p.aliveUntil {
			p.aliveUntil += gap
		}
	}
}
