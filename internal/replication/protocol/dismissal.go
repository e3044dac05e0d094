package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A winner dismisses the caretakers of all earlier epochs before it opens its own. It asks the same voters as for the
// seals, and goes by the same rules. It does so last, when it needs nothing more of the bucket.

// A dismissal is a winner's second round among the voters.
type dismissal struct {
	poll
	over  head.Head // that was bid over
	own   SealReply // this process's answer for that head
	since MonoTime  // or 0, until it begins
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
	d := &l.win.dismissal
	if l.cleared == l.epoch {
		return true
	}
	if d.since == 0 {
		d.since = l.now
	}
	l.ask(&d.poll, &d.over, func(p *peer) Message {
		return &Dismissal{Winner: l.epoch, Over: d.over.Epoch, Attempt: d.id, Voter: d.over.Voters.IncarnationOf(p.name)}
	})
	// This process goes last, and only if that is enough.
	if l.closes(&d.over, d.with(l.Self, d.own)) == stillOpen {
		return false
	}
	l.dismiss(l.epoch - 1)
	l.cleared = l.epoch
	return true
}

func (m *Machine) receiveDismissal(from head.Member, d *Dismissal) {
	m.observeEpoch(d.Winner)
	// A winner that cannot have a quorum would end the reads for nothing.
	outdated := max(m.sealed, m.epoch-1) >= d.Winner && m.dismissed < d.Winner-1
	if outdated || m.guest || m.awaitsPredecessor() {
		return
	}
	m.dismiss(d.Winner - 1)
	r := m.sealReply(&Seal{Epoch: d.Over, Through: d.Winner - 1, Attempt: d.Attempt, Voter: d.Voter})
	m.env.Send(from.Name, &r)
}

// dismissing reports whether this winner waits for nothing but those answers.
func (l *leader) dismissing() bool { return l.win.dismissal.since != 0 && l.cleared != l.epoch }

// dismissalFailed reports whether no more of them are on their way. The winner then steps down, so that the nodes can try again, or save their logs.
func (l *leader) dismissalFailed() bool {
	d := &l.win.dismissal
	return l.dismissing() && l.now >= d.since+l.quorumPatience() && !slices.ContainsFunc(l.peers, func(p *peer) bool {
		return d.over.Voters.Names(p.name) && l.live(p) && !p.ack.Restoring && !d.answeredBy(p.name)
	})
}
