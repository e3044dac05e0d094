package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A winner dismisses the caretakers of all earlier epochs before it opens its own. It asks the same voters as for the
// seals, and goes by the same rules. It does so last, when it needs nothing more of the bucket.
//
// Unlike a seal, a dismissal asks nothing of a voter's log. So a process may answer for a voter that it has outlived, trusted or not.

// A dismissal is a winner's second round among the voters.
type dismissal struct {
	poll
	over   head.Head // that was bid over
	own    SealReply // this process's answer for that head
	winner entry.Epoch
	bidAt  MonoTime
	since  MonoTime // or 0, until nothing else is lacking
}

// dismiss ends this process's part in the reads of that epoch and all before it.
func (m *Machine) dismiss(through entry.Epoch) {
	m.dismissed = max(m.dismissed, through)
	if c := m.caretaker; c != nil && c.epoch <= through {
		m.caretaker = nil
	}
}

// dismissCaretakers reports whether none can answer another read, and sees to the requests.
func (l *leader) dismissCaretakers() bool {
	d := &l.dismissal
	if l.cleared == l.epoch {
		return true
	}
	if d.since == 0 {
		d.since, d.askAt = l.now, l.now
	}
	l.askForDismissals(false)
	return l.clear()
}

// clear dismisses this process too, if that is enough, and reports whether it was.
func (m *Machine) clear() bool {
	d := &m.dismissal
	if m.closes(&d.over, d.with(m.Self, d.own)) == stillOpen {
		return false
	}
	m.dismiss(d.winner - 1)
	m.cleared = d.winner
	return true
}

// finishDismissal goes on for a winner that has stepped down for lack of answers. Once it has them, its word closes its epoch.
func (m *Machine) finishDismissal() {
	d := &m.dismissal
	if m.leader == nil && m.epoch == d.winner && d.since != 0 && m.cleared != d.winner && !m.hadCaretaker() && !m.clear() {
		m.askForDismissals(true)
	}
}

func (m *Machine) askForDismissals(early bool) {
	d := &m.dismissal
	m.ask(&d.poll, &d.over, func(p *peer) Message {
		return &Dismissal{Winner: d.winner, Over: d.over.Epoch, Attempt: d.id, Voter: d.over.Voters.IncarnationOf(p.name), Early: early}
	})
}

// dismissEarly does not wait for the bucket if no caretaker has turned up. The old leader is then most likely dead,
// and if another voter restarted before it had answered, the takeover could never end.
func (m *Machine) dismissEarly() {
	d, l := &m.dismissal, m.leader
	bidding := l == nil && m.put != nil && m.put.head.Epoch == d.winner
	waiting := l != nil && l.epoch == d.winner && l.cleared != l.epoch && d.since == 0
	if !bidding && !waiting || regimeOf(d.over.Voters) != quorumMode {
		return
	}
	noCaretaker := m.now >= d.bidAt+m.quorumPatience() && !m.hadCaretaker()
	if noCaretaker && m.closes(&d.over, d.with(m.Self, d.own)) == stillOpen {
		m.askForDismissals(true)
	}
}

// hadCaretaker allows for a hiccup, and for a new caretaker's wait for its first answers.
func (m *Machine) hadCaretaker() bool {
	if c := m.caretaker; c != nil && m.now < c.since+m.quorumPatience() {
		return true
	}
	return m.ward.epoch > m.dismissed && m.now < m.ward.heardAt+m.quorumPatience()
}

func (m *Machine) receiveDismissal(from head.Member, d *Dismissal) {
	outlived := d.Voter != 0 && d.Voter == m.disk.outlived
	if !d.Early {
		m.observeEpoch(d.Winner)
	} else if m.sealed < d.Winner-1 && !outlived || m.hadCaretaker() {
		return
	}
	// A winner that cannot have a quorum would end the reads for nothing.
	outdated := max(m.sealed, m.epoch-1) >= d.Winner && m.dismissed < d.Winner-1
	if outdated && !outlived || m.guest || m.awaitsPredecessor() {
		return
	}
	m.dismiss(d.Winner - 1)
	r := m.sealReply(&Seal{Epoch: d.Over, Through: d.Winner - 1, Attempt: d.Attempt, Voter: d.Voter})
	r.Trusted = r.Trusted || outlived
	m.env.Send(from.Name, &r)
}

// dismissing reports whether this winner waits for nothing but those answers.
func (l *leader) dismissing() bool { return l.dismissal.since != 0 && l.cleared != l.epoch }

// dismissalFailed reports whether no more of them are on their way. The winner then steps down, so that the nodes can try again, or save their logs.
func (l *leader) dismissalFailed() bool {
	d := &l.dismissal
	return l.dismissing() && l.now >= d.since+l.quorumPatience() && !slices.ContainsFunc(l.peers, func(p *peer) bool {
		return d.over.Voters.Names(p.name) && l.live(p) && !p.ack.Restoring && !d.answeredBy(p.name)
	})
}
