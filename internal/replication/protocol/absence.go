package protocol

// A leader that has heard no quorum learns, as its voters come back, whether they were stalled or cut off.
// No rule of the protocol depends on that. The key leases' clock does.

// returns has when a voter last came back to a leader that lacked a quorum.
type returns struct{ fromStall, fromElsewhere MonoTime }

// noteReturn comes before the leader takes in an Ack.
func (l *leader) noteReturn(p *peer, a *Ack) {
	switch {
	case l.live(p) || l.hearsVoters() || !l.head.Voters.Contains(p.member):
	case l.now-p.heardAt <= a.StalledFor-p.ack.StalledFor+l.ProgressTimeout:
		l.returns.fromStall = l.now
	default:
		l.returns.fromElsewhere = l.now
	}
}

// VotersWereStalled reports whether some voters have come back to this leader since a time, and each had been silent only because it was stalled.
func (m *Machine) VotersWereStalled(since MonoTime) bool {
	return m.leader != nil && m.leader.returns.fromStall >= since && m.leader.returns.fromElsewhere < since
}

// HeadSeenAt returns when this node, as the leader, last saw the head in the bucket. It looks each second while it is CutOff.
func (m *Machine) HeadSeenAt() MonoTime {
	if m.leader == nil {
		return 0
	}
	return m.leader.headSeenAt
}
