package protocol

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A node that takes a head gives up its own copy of all that lies before that head's tip. But a peer may have been
// let in from a clone of the store, whose heads pass every check by numbers and lack this cluster's writes.
// So a leader's word for a head counts only if the node can tell that the head goes on from its own history.
// Otherwise the node lacks entries that only the bucket has, and it reads the head there, where Env checks it.

// Continues reports whether this node can tell, without the bucket, that h's tip is on its own history.
func (m *Machine) Continues(h *head.Head) bool {
	sameAuthor := m.head.Mark().SameLeader(h) && h.Tip.Epoch == m.head.Tip.Epoch
	s := m.source
	logsAgree := s != nil && s.leader == h.Holder && s.matched >= max(m.settled, m.head.Tip.Index, 1)
	return h.Tip == m.head.Tip || m.log.contains(h.Tip) || sameAuthor || logsAgree
}

// hearHead takes in a head that a leader has sent, and reports whether it has held it back.
func (m *Machine) hearHead(v *head.Version) (heldBack bool) {
	if v == nil {
		return false
	}
	wouldAdopt := v.Counter > m.head.Counter && v.Recovered <= m.head.Recovered && m.head.Mark().Check(&v.Head) == nil
	if wouldAdopt && !m.Continues(&v.Head) {
		return true
	}
	m.learnHead(*v)
	return false
}

// hearHeadAgain is called for a head that was held back, once the entries that came with it are in the log.
func (m *Machine) hearHeadAgain(v *head.Version) {
	if m.hearHead(v) {
		m.noteSeen(v.Mark()) // so that an older head in the bucket still halts this node
		m.readHead(m.Heartbeat)
	}
}

// CommittedOtherThan reports whether the log has a committed entry in p's place that is not p.
func (m *Machine) CommittedOtherThan(p entry.Position) bool {
	return max(m.log.base.Index, 1) <= p.Index && p.Index <= min(m.settled, m.log.lastIndex()) && !m.log.contains(p)
}
