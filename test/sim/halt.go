package sim

import (
	"errors"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// checkedHead reads the head as a starting node does. It returns none beside an error.
func (p *process) checkedHead(marks ...head.Mark) (head.Version, error) {
	p.w.running.parallel = 8
	v, err := p.archive.CheckedHead(p.ctx, marks...)
	if isRefusal(err) && !p.w.headLost {
		p.w.fail("%v refuses to start, though nobody touched the head: %v", p.self, err)
	}
	if err != nil {
		return head.Version{}, err
	}
	return v, nil
}

func isRefusal(err error) bool { return head.IsLoss(err) || errors.Is(err, archive.ErrWrongBucket) }

// SaveLog implements protocol.Env. Every process that halts calls it, so this is
// where a false alarm is caught.
func (p *process) SaveLog(log head.SavedLog, entries []*entry.Entry, done func(error)) {
	if !log.Sealed && !p.w.headLost {
		p.w.fail("%v halts, though nobody touched the head: %v", p.self, p.replica.Halted())
	}
	if p.checkWhole("saves", entries...); log.Sealed {
		p.final = max(log.Seen.Epoch, p.head.Award.Last)
	}
	ask(p, func(_ any, err error) { done(err) }, func() (any, error) { return nil, p.archive.SaveLog(p.ctx, log, entries) })
}

// checkFinal is given each message that p sends. A recovery takes a sealed log for all that its node can have confirmed.
func (p *process) checkFinal(m protocol.Message) {
	if ack, ok := m.(*protocol.Ack); ok && ack.Epoch <= p.final {
		p.w.fail("%v acknowledges entries of epoch %d, after it saved its log as final", p.self, ack.Epoch)
	}
	if v, ok := m.(*protocol.Vouch); ok && v.Epoch <= p.final {
		p.w.fail("%v vouches for the caretaker of epoch %d, after it saved its log as final", p.self, v.Epoch)
	}
}
