package protocol

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A node that lacks entries which have left the others' memory catches up by a restore, from chunks (restore.go). Those
// that the bucket lacks too, it first copies from another node's spill to its own. So its disk never has a hole, and it
// goes on counting for a quorum.
//
// Spilled entries are committed, so every later leader has them too, and a node may take them whatever it has sealed.

// spillCopy is the copying of another node's spill.
type spillCopy struct {
	from    string // the node, or "" if no more is wanted
	epoch   entry.Epoch
	cancel  func() // of the request in flight, or nil
	retryAt MonoTime
	warned  bool
	arrived []head.Chunk // on the disk, but not yet taken in
}

// catchUp is called while the leader's log starts after the end of this one.
func (m *Machine) catchUp(s *follower, a *Append) {
	if a.After.Index <= a.Spilled && m.holdsTip(m.head.Tip) {
		m.copySpillOf(s.leader.Name)
	} else {
		m.fallBehind(a.After)
	}
}

func (m *Machine) copySpillOf(name string) {
	c := &m.copying
	if c.cancel != nil && c.from != name {
		c.cancel()
	}
	if c.from, c.epoch = name, m.epoch; name != "" {
		m.spill.through = max(m.spill.through, m.settled)
	}
}

// ownEntriesGoFirst reports whether this node has committed entries to spill. A copy is checked only against
// the position that it follows, so one from a clone's leader could otherwise take their place.
func (m *Machine) ownEntriesGoFirst() bool {
	stored := m.storedTip()
	return !m.restore.needed && m.log.contains(stored) && stored.Index < min(m.spill.through, m.settled, m.log.wholeThrough(stored.Index))
}

// copySpill takes in the chunks that have arrived, and asks for the next.
func (m *Machine) copySpill() {
	c := &m.copying
	if c.from != "" && (c.epoch != m.epoch || m.leader != nil) {
		m.copySpillOf("")
	}
	if bidding := m.put != nil && m.leader == nil; bidding { // which has chosen its log
		return
	}
	if arrived := c.arrived; len(arrived) > 0 {
		c.arrived, m.spill.writing = nil, false
		m.takeCopied(arrived)
	}
	if c.from == "" || m.now < c.retryAt || !m.maySpill() || m.ownEntriesGoFirst() {
		return
	}
	from, epoch := c.from, c.epoch
	m.spill.writing = true
	c.cancel = m.env.CopySpilled(from, m.storedTip(), func(copied []head.Chunk, more bool, err error) {
		c.cancel, c.arrived, m.spill.writing = nil, copied, len(copied) > 0
		if c.from != from || c.epoch != epoch { // it was cancelled
			return
		}
		if err != nil && !c.warned {
			m.logger.Warn("cannot copy the backlog from another node, and will try again", "node", from, "error", err)
		}
		if c.warned = err != nil; err != nil {
			c.retryAt = m.now + m.ProgressTimeout
		}
		if !more || err != nil { // whatever called for this copy calls again, if it must
			c.from = ""
		}
	})
}

// takeCopied adds chunks to the spill, and makes the log go on from them.
func (m *Machine) takeCopied(chunks []head.Chunk) {
	after, last := chunks[0].After, chunks[len(chunks)-1].Last
	m.observeEpoch(last.Epoch) // the sender may have spilled them after it followed a later leader
	if m.log.contains(last) {
		m.publish(last.Index)
	} else if m.log.contains(after) {
		m.publish(after.Index) // so that the restore needs nothing from the bucket
	}
	for _, c := range chunks {
		m.spill.addFile(c)
	}
	m.spill.trim(m.head.Tip.Index)
	if last.Index <= max(m.settled, m.head.Tip.Index) || m.log.contains(last) {
		return
	}
	if m.leader != nil {
		m.leader.stepDown("another node has committed entries that it lacks")
	}
	if !m.restore.needed {
		m.logger.Info("too far behind the others; catching up from a copy of the backlog", "last", m.log.last())
	}
	m.restartLog(last)
	m.restore.needed = true
	if m.source != nil {
		m.source.ackDue = true
	}
	if m.vacancy != nil {
		m.vacancy.attempt = nil // the next one starts from the longer log
	}
}

// recentBytes bounds the log in memory. While a follower copies the spill, the leader keeps the
// entries that it will need next. They take the room that spilling has made for the backlog.
func (m *Machine) recentBytes() int64 {
	if l := m.leader; l != nil && len(m.spill.chunks) > 0 {
		for _, p := range m.peers {
			if l.live(p) && p.ack.Matched < m.storedTip().Index {
				return max(m.RecentBytes, m.BacklogBytes)
			}
		}
	}
	return m.RecentBytes
}
