package protocol

import "github.com/cairn-kv/cairn/internal/format/head"

// In bucket mode a write is confirmed by a conditional put, which a deposed leader cannot
// land. So a successor waits out the lease only for the sake of the old leader's reads.
//
// To spare it that wait, the head may name one follower as the standby. The leader then
// answers a read only once the standby has confirmed it, as voters would. The standby's own
// seal therefore closes the epoch. It counts toward no write, and the lease still binds the
// leader, so any other node may still take over once the lease has run out.

// isStandby reports whether the newest head names this process as the standby.
func (m *Machine) isStandby() bool { return m.head.Standby == m.Self }

// wantedStandby returns the standby for a head with these voters, or the zero Member for none.
// It keeps the present one if it can.
func (l *leader) wantedStandby(voters head.Voters) (standby head.Member) {
	if len(voters) > 0 {
		return standby
	}
	for _, p := range l.m.peers {
		able := l.live(p) && !l.overdue(p.member) && l.keepsUp(p) && !l.m.tooSmall(p.member)
		if able && (standby == head.Member{} || p.member == l.m.head.Standby) {
			standby = p.member
		}
	}
	return standby
}

// standbys returns the standbys in force. One is in force from when a put that names it is sent,
// since that put may land unnoticed, until a head without it is known to have landed.
func (l *leader) standbys() (standbys []head.Member) {
	if s := l.m.head.Standby; s != (head.Member{}) {
		standbys = append(standbys, s)
	}
	if p := l.m.put; p != nil && p.head.Standby != (head.Member{}) {
		standbys = append(standbys, p.head.Standby)
	}
	return standbys
}

// confirmedByStandbys reports whether no standby in force had sealed the epoch when r began.
func (l *leader) confirmedByStandbys(r *pendingRead) bool {
	for _, standby := range l.standbys() {
		if !l.answered(standby, r) {
			return false
		}
	}
	return true
}

// standbysLive reports whether every standby in force is live.
func (l *leader) standbysLive() bool {
	for _, standby := range l.standbys() {
		if p := l.peerFor(standby); p == nil || !l.live(p) {
			return false
		}
	}
	return true
}
