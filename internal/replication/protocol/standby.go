package protocol

import "slices"

// A node cannot hear a leader of an earlier release. So it stands by: it follows the bucket, and leaves that leader in
// peace until it is the last of its release. It then petitions, as any nodes do that cannot reach their leader, and has
// little left to load when it wins. That leader reads petitions only if it knew of two such nodes by then. This only decides when.
// See docs/operate/upgrade.md.

// standsBy reports whether a leader of an earlier release goes on without this node.
func (m *Machine) standsBy() bool {
	h := &m.head
	earlierLeads := h.Earlier && !h.Released && m.now < m.headSince+h.Lease
	return earlierLeads && h.Holder.Name != m.Self.Name && !h.Voters.Names(m.Self.Name)
}

// earlierLeaderIsAlone reports whether no other node of its release is left, which would take over if it gave way.
func (m *Machine) earlierLeaderIsAlone() bool {
	return m.regime() == bucketMode && !slices.ContainsFunc(m.peers, func(p *peer) bool {
		return p.name != m.head.Holder.Name && !p.refused && !m.hasStatus(p, true)
	})
}

// followBucket keeps the state a few seconds behind the bucket, and as near as it can once the takeover is near.
func (m *Machine) followBucket() {
	pause := m.head.Lease / 3
	if m.regime() == bucketMode {
		pause = 0
		m.readHead(2 * m.Heartbeat)
	}
	r := &m.restore
	if r.needed {
		r.followedAt = m.now
		return
	}
	// No client is let in, but a node fetches the values only of a state that it has shown.
	if m.head.Confirms(r.reached) {
		m.app.Publish(r.reached)
	}
	r.needed = !m.holdsTip(m.head.Tip) && m.now >= r.followedAt+pause
}
