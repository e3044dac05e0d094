package sim

import (
	"errors"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// checkedHead reads the head as a starting node does. It returns none beside an error.
func (p *process) checkedHead(start *protocol.Start, cluster uint64) (head.Version, error) {
	p.w.running.parallel = 8
	v, err := p.archive.CheckedHead(p.ctx, start.Mark(cluster))
	if (head.IsLoss(err) || errors.Is(err, archive.ErrWrongBucket)) && !p.w.headLost {
		p.w.fail("%v refuses to start, though nobody touched the head: %v", p.self, err)
	}
	if err != nil {
		return head.Version{}, err
	}
	return v, nil
}

// SaveLog implements protocol.Env. Every process that halts calls it, so this is
// where a false alarm is caught.
func (p *process) SaveLog(log head.SavedLog, entries []*entry.Entry, done func(error)) {
	if !p.w.headLost {
		p.w.fail("%v halts, though nobody touched the head: %v", p.self, p.replica.Halted())
	}
	ask(p, func(_ any, err error) { done(err) }, func() (any, error) { return nil, p.archive.SaveLog(p.ctx, log, entries) })
}
