package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// This file says when an epoch is closed, so that nothing more can be confirmed in it, and what a node does and reports when it
// is asked to seal one. All of it bears on safety, but for receiveSeal's reasons to stay silent.
//
// Of n voters, w confirm a write, so any r = n-w+1 (Head.Seals) include one of every quorum. docs/design/protocol.md
// and the planted mistakes name the rules by letter:
//
//   - (a) byVoters: r of the very incarnations that the head names have sealed the epoch.
//   - (b) byHolder: the process that led it has stopped. It must have announced its own win and dismissed its
//     predecessors, and must not be bound by the line of succession, or another might have served.
//   - (c) byDisks: every voter's node has answered this attempt, and r of their disks remember the incarnation that the
//     head names. An empty node may answer for a machine that is gone. This assumes that fewer than w disks were
//     rolled back or emptied at once.
//   - (d) byBucketOnly: there are no voters, and the head is released or has stood for 1.1 leases.
//   - (e) byOwnDisk: see alone.go. No other node can take this one's word, since only its own bid tests the head that it judged by.
//   - (f) byTrust: as (a), but a later process counts too if it has Config.TrustDisks and its disk remembers the voter.

// A poll is one round of questions to a head's voters and its holder.
type poll struct {
	id      uint64
	askAt   MonoTime
	reports []reply
}

func (m *Machine) newPoll() poll {
	m.attempts++
	return poll{id: m.attempts}
}

// ask repeats the question at each heartbeat.
func (m *Machine) ask(q *poll, h *head.Head, question func(*peer) Message) {
	if m.now < q.askAt {
		return
	}
	q.askAt = m.now + m.Heartbeat
	for _, p := range m.peers {
		if h.Voters.Names(p.name) || p.name == h.Holder.Name {
			m.env.Send(p.name, question(p))
		}
	}
}

// with returns the reports, with this one in place of any from the same node.
func (q *poll) with(from head.Member, r SealReply) []reply {
	others := slices.DeleteFunc(slices.Clone(q.reports), func(old reply) bool { return old.from.Name == from.Name })
	return append(others, reply{from, r})
}

func (q *poll) answeredBy(name string) bool {
	return slices.ContainsFunc(q.reports, func(r reply) bool { return r.from.Name == name })
}

type reply struct {
	from head.Member
	SealReply
}

// A rule is one of the ways in which an epoch can be closed.
type rule string

const (
	stillOpen    rule = ""
	byVoters     rule = "enough voters sealed it"
	byHolder     rule = "its leader stopped"
	byDisks      rule = "every voter's node answered, and enough disks remember"
	byTrust      rule = "enough voters sealed it, or left a trusted disk"
	byBucketOnly rule = "it had no voters, and its lease is over"
	byLine       rule = "a quorum in the line of succession sealed it"
	byOwnDisk    rule = "its only voter ran on this disk, and its lease is over"
)

func (m *Machine) sealFor(name string, a *attempt) *Seal {
	s := &Seal{Epoch: m.epoch, Attempt: a.id, Tip: m.head.Tip, Through: m.head.LastEpoch(), Voter: m.head.Voters.IncarnationOf(name)}
	s.Final = m.Lease < m.head.Lease // a recovery would then wait for less than a caretaker may sleep
	if a.turn != 0 {
		s.Through, s.Line, s.Final = a.turn-1, m.head.Award.ID, true
	}
	return s
}

func (m *Machine) askForSeals(a *attempt) {
	m.ask(&a.poll, &m.head.Head, func(p *peer) Message {
		s := m.sealFor(p.name, a)
		s.LostAt = p.stance.LostAt
		return s
	})
}

// obey seals as it is asked. It does so for good if the winner may not find this process again, or has nobody else to dismiss.
func (m *Machine) obey(s *Seal) {
	m.seal(s.Through, s.Final || m.departure.requested || m.speaksFor(s.Epoch) && m.caretaker == nil)
}

// speaksFor reports whether this process led that epoch, no other has served in it, and no earlier one has a caretaker.
func (m *Machine) speaksFor(epoch entry.Epoch) bool {
	return m.led == epoch && m.sole == epoch && m.cleared == epoch && !m.bound()
}

// seal ends this process's part in the writes of those epochs, and in their reads too if it is final.
func (m *Machine) seal(through entry.Epoch, final bool) {
	m.sealed, m.source = max(m.sealed, m.epoch, through), nil
	if final {
		m.dismiss(max(m.epoch, through))
	}
}

func (m *Machine) sealReply(s *Seal) SealReply {
	led := m.speaksFor(s.Epoch)
	return SealReply{
		Attempt:   s.Attempt,
		Led:       led,
		Final:     m.dismissed >= s.Through || !led && s.Voter != m.Self.Incarnation, // no caretaker counts a later process
		Remembers: slices.Contains(m.remembered, s.Voter),
		Trusted:   m.TrustDisks,
		HoldsTip:  m.holdsTip(s.Tip),
		Last:      m.lastWhole(),
	}
}

func (m *Machine) receiveSeal(from head.Member, s *Seal) {
	m.observeEpoch(s.Epoch)
	// This log could not show that it passes through that tip, and would be passed over. A bid
	// from that head should lose, but would win if the head had been put back.
	if s.Tip.Index < m.heldAfter() {
		return
	}
	if m.guest || m.disowned() || m.awaitsPredecessor() || s.Line != 0 && s.Line != m.inLine() {
		return
	}
	// A request from before the last flush, or from an earlier loss of the leader, may have
	// spent seconds in a slow stream, and its sender's trial is as old.
	current := s.Tip.Index >= m.head.Tip.Index && s.LostAt != 0 && s.LostAt == m.leaderLostAt()
	if s.Epoch == m.epoch && m.lostLeader() && (current || s.Line != 0 || m.maySeal()) {
		m.obey(s)
		m.standBack()
		m.yieldToHeir(s)
		r := m.sealReply(s)
		m.env.Send(from.Name, &r)
	}
}

func (m *Machine) receiveSealReply(from head.Member, r *SealReply) {
	if a := m.attempt(r.Attempt); a != nil {
		a.reports = a.with(from, *r)
	} else if d := &m.dismissal; d.id == r.Attempt {
		d.reports = d.with(from, *r)
	}
}

// closedBy returns the rule by which no more can be confirmed in the head's
// epoch, and by which the reports or the bucket hold all that was.
func (m *Machine) closedBy(a *attempt, reports []reply) rule {
	if a.turn != 0 {
		return m.closedForHeir(reports)
	}
	return m.closes(&m.head.Head, reports)
}

func (m *Machine) closes(h *head.Head, reports []reply) rule {
	if regimeOf(h.Voters) == bucketMode && m.leaseOver() {
		return byBucketOnly
	}
	var sealed, answered, remembered, trusted int
	for _, r := range reports {
		if r.from == h.Holder && r.Led {
			return byHolder
		}
		if h.Voters.Contains(r.from) {
			sealed++
		} else if r.Remembers && r.Trusted {
			trusted++ // this process has the voter's directory, so the voter is dead, and has left all that it acknowledged
		}
		if h.Voters.Names(r.from.Name) {
			answered++
			if r.Remembers {
				remembered++
			}
		}
	}
	switch {
	case regimeOf(h.Voters) == bucketMode:
	case sealed >= h.Seals():
		return byVoters
	case regimeOf(h.Voters) == onlyVoter:
		if m.succeedsOnlyVoter() {
			return byOwnDisk
		}
	case m.awaitsPredecessor():
	case answered == len(h.Voters) && remembered >= h.Seals():
		return byDisks
	case sealed+trusted >= h.Seals():
		return byTrust
	}
	return stillOpen
}
