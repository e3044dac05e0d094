package sim

import (
	"context"
	"errors"
	"syscall"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/loan"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A pass is named for the process that made it. A node keeps its pass whatever befalls its disk,
// so that guests also start on disks that are old, damaged or empty.
type pass *process

// guestState is a process's part in loans.
type guestState struct {
	pass   pass
	guest  bool       // it has yet to check the bucket
	lent   *loan.Loan // until its first restore
	lender *loan.Lender
	// lentMark is of the last head that it was lent. A real node does not sync that, so here it is lost with the process.
	lentMark head.Mark
}

var errNoAnswer = errors.New("no answer")

// borrow asks each other node for a loan, as package node does, and reports whether start now has one.
func (p *process) borrow(start *protocol.Start, cluster uint64) bool {
	b := &loan.Borrower{Name: p.node.name, Marks: []head.Mark{start.Mark(cluster), p.lentMark}, Spill: p.spill, Archive: p.archive}
	b.Accept = func(h *head.Head) error { p.lentMark = h.Mark(); return nil }
	b.CheckRoom = func() error {
		if p.node.diskFull() {
			return syscall.ENOSPC
		}
		return nil
	}
	for _, n := range p.w.others(p.node) {
		q := n.process
		if q == nil || !q.honours(p.node, p.node.pass) {
			continue
		}
		lent, err := b.Borrow(p.ctx, func(_ context.Context, question []byte) ([]byte, error) { return p.call(q, question) })
		if p.noteBorrowed(); err != nil {
			p.node.say("gets no loan from %s: %v", n.name, err)
			continue
		}
		p.node.say("STARTS AS A GUEST of %s at %v", n.name, lent.State.Position())
		start.Head, start.Guest = lent.Head, true
		p.pass, p.guest, p.lent = p.node.pass, true, lent
		for _, other := range p.w.others(p.node) {
			p.links[other.index].pass, p.links[other.index].met = q.links[other.index].pass, true
		}
		p.links[n.index].pass = q.pass
		return true
	}
	return false
}

func (p *process) noteBorrowed() {
	if last := p.archive.Spilled().Tip; last.Index > 0 {
		p.noteSpilled(last)
	}
}

// honours reports whether p lets in a process of n by that pass.
func (p *process) honours(n *node, shown pass) bool {
	return shown != nil && p.links[n.index].pass == shown && p.replica != nil && p.replica.Status().TakesGuests
}

// call must be called in a task.
func (p *process) call(q *process, question []byte) ([]byte, error) {
	p.noteBorrowed()
	w := p.w
	there, back := w.path(p.node, q.node), w.path(q.node, p.node)
	if p.sleep(p.ctx, there.about(3*w.linkLatency+there.delay+back.delay)) != nil || q.dead || q.paused || there.cuts+back.cuts > 0 {
		return nil, errNoAnswer
	}
	if q.lender == nil {
		q.lender = &loan.Lender{Cluster: q.head.Cluster, Archive: q.archive, PieceBytes: 1 << 10, BacklogBytes: w.config.CopyBytes(), Offer: q.offerLoan}
		q.lender.Records = func(after entry.Position, through entry.Index) []entry.Record {
			return q.withPrevious(q.replica.RecordsToLend(after, through))
		}
	}
	return q.lender.Answer(q.ctx, question), nil
}

func (p *process) offerLoan(borrower string) *loan.Loan {
	if v, ok := p.replica.Lends(borrower); ok {
		return &loan.Loan{Head: v, State: p.replica.Committed()}
	}
	return nil
}

// awaitAdmission ends a guest whose bucket fails the checks, and starts the node again.
func (p *process) awaitAdmission() {
	for p.sleep(p.ctx, 100*ms) == nil {
		switch v, err := p.checkedHead(p.head.Mark()); {
		case p.dead:
		case err == nil && v.Counter != 0:
			p.do(fromBucket, func() {
				p.node.say("IS ADMITTED")
				p.guest = false
				p.replica.Admit(v)
			})
			return
		case err == nil || isRefusal(err):
			p.after(0, func() {
				p.node.kill()
				p.node.pass = nil
				p.node.start()
			})
			return
		}
	}
}

// checkNoGuest is called when p does what takes a bucket that it has checked.
func (p *process) checkNoGuest(does string) {
	if p.guest {
		p.w.fail("%v %s, though it is a guest", p.self, does)
	}
}
