package protocol

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A guest is a process that has started in an outage, with a head and a state that a follower lent it. It has
// checked nothing against the bucket. So it only follows: it seals nothing, asks the bucket for nothing, and is
// given no vote.
//
// It is a new incarnation, so no quorum counts it, and it holds nothing that a learner could not. The borrowed head must
// pass the marks on its disk, as the bucket's would have to. That disk keeps every committed entry that it had, so a later
// takeover may still count it. When the bucket answers, the guest makes every check of an ordinary start.

// settleGuest is all that a guest does.
func (m *Machine) settleGuest() {
	m.acknowledge()
	m.copySpill()
	m.maybeSpill()
	m.trimLog()
	if r := &m.restore; r.lent {
		r.lent, r.loading = false, true
		m.app.Load(func(_ head.Version, adopt func() entry.Position, err error) {
			if r.loading = false; err == nil && !m.superseded && m.halt == nil {
				m.rebase(adopt(), "loan")
			}
		})
	}
	if m.spillFollowsState() {
		m.maybeRestore()
	}
}

// Admit makes a guest a process like any other. Its bucket must have passed all the checks of a start, with the head v.
func (m *Machine) Admit(v head.Version) {
	m.guest = false
	m.learnHead(v)
}

// takesGuests reports whether the head has missed a renewal, in a cluster that is meant to outlast that.
func (m *Machine) takesGuests() bool {
	h := &m.head
	outlasts := m.Succession != SuccessionOff && regimeOf(h.Voters) == quorumMode
	return outlasts && m.halt == nil && (m.guest || m.now >= m.headSince+h.Lease/3+m.lateAfter(0))
}

// Lends returns the head for a guest of that name, if this node may lend it a state. A leader has other work, and
// a follower if it serves. A name that still speaks is refused, or a copy of its disk would displace a voter.
func (m *Machine) Lends(name string) (v head.Version, ok bool) {
	p := m.find(name)
	speaks := p != nil && !p.refused && p.aliveUntil != 0 && !m.silent(p)
	follows := m.leader == nil && m.Route().Leader != ""
	return m.head, m.lastWhole() == m.log.last() && m.takesGuests() && follows && !speaks
}

// RecordsToLend returns up to a spilled chunk's worth of the committed records between two entries, if they are in memory.
func (m *Machine) RecordsToLend(after entry.Position, through entry.Index) []entry.Record {
	if m.restore.needed || !m.log.contains(after) || through <= after.Index || through > m.settled || m.log.hasThin(after.Index, through) {
		return nil
	}
	return m.log.records(after.Index, m.chunkEnd(after.Index, through, m.spillChunkBytes()))
}
