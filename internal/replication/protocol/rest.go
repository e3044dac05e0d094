package protocol

import "time"

// Rest returns how long the driver may put off the next step, if no input comes, without slowing anything. That is
// nothing while work is under way, since many of its waits are short. Only the speed depends on it.
func (m *Machine) Rest() time.Duration {
	n := m.log.items.Len()
	justAppended := n > 0 && m.now < m.log.items.At(n-1).at+2*m.Heartbeat
	if justAppended || m.shown < m.log.last().Index || m.halt != nil {
		return 0
	}
	switch l := m.leader; {
	case l != nil && l.serving() && len(l.waiters) == 0 && l.change == nil && l.exit == nil:
		return m.Heartbeat
	case l != nil || m.source == nil || m.leaderLate():
		return 0
	}
	return min(m.lateAt()-m.now, m.Heartbeat)
}
