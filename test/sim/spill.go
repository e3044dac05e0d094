package sim

import (
	"errors"
	"slices"
	"syscall"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// SpillChunk implements protocol.Env. The spill shares the disk, and so its faults, with the log.
func (p *process) SpillChunk(after entry.Position, records []entry.Record, done func(head.Chunk, error)) {
	w, n := p.w, p.node
	last := records[len(records)-1].Position
	if p.spilling != nil {
		w.fail("%v has two writes of its spill in flight", p.self)
	}
	if last.Index > w.shown || w.states[last.Index].Position() != last {
		w.fail("%v spills %v, which is not committed", p.self, last)
	}
	w.spilled = max(w.spilled, last.Index)
	p.spilling = func() (head.Chunk, error) {
		return p.archive.SpillChunk(p.head.Cluster, after, p.withPrevious(records))
	}
	w.after(max(0, n.diskHangs-w.now)+w.about(w.diskLatency), func() {
		if p.dead {
			return
		}
		if n.diskFails {
			n.failDiskAfter(w.IntN(10))
		}
		c, err := p.spilling()
		p.spilling = nil
		n.disk.Inject(nil)
		full := (w.diskBytes > 0 || n.diskResized) && errors.Is(err, syscall.ENOSPC)
		if err != nil && !n.diskFails && !full {
			w.fail("%v cannot spill to a sound disk: %v", p.self, err)
		}
		p.do(fromDisk, func() { done(c, err) })
	})
}

// abandonSpill leaves the spill as a process does that dies in mid-write.
func (p *process) abandonSpill() {
	if p.spilling != nil {
		p.node.failDiskAfter(p.w.IntN(10))
		_, _ = p.spilling()
		p.node.disk.Inject(nil)
	}
}

// ReadSpilled implements protocol.Env.
func (p *process) ReadSpilled(c head.Chunk, after entry.Index, done func([]entry.Record, error)) {
	w := p.w
	ask(p, done, func() ([]entry.Record, error) {
		if err := p.sleep(p.ctx, max(0, p.node.diskHangs-w.now)+w.about(w.diskLatency)); err != nil {
			return nil, err
		}
		records, err := p.archive.ReadChunk(p.ctx, c, after)
		if err != nil && !errors.Is(err, archive.ErrSpillTrimmed) && !p.node.damaged {
			w.fail("%v cannot read its spill from a sound disk: %v", p.self, err)
		}
		return records, err
	})
}

// stored returns the last entry that the process can read from the bucket or from its spill.
func (p *process) stored() entry.Index { return max(p.head.Tip.Index, p.archive.Spilled().Tip.Index) }

// loadSpilled loads those of kvs that spilled entries wrote.
func (p *process) loadSpilled(kvs []*entry.KeyValue) {
	wanted := slices.Clone(kvs)
	_, err := p.archive.ReadSpilledValues(p.ctx, wanted, func(i int, stored []byte) {
		kvs[i] = wanted[i].WithValue(wanted[i].ValueID().AppendPlain(nil, stored))
	})
	if err != nil && !p.dead && !p.node.damaged {
		p.w.fail("%v cannot read values from its spill: %v", p.self, err)
	}
}

// findWithoutCache looks for a value in the recent records, and then in the spill.
func (p *process) findWithoutCache(id entry.ValueID) ([]byte, bool) {
	if value, found := p.Find(id); found {
		return value, true
	}
	chunks := p.spill.Chunks()
	i := slices.IndexFunc(chunks, func(c head.Chunk) bool { return c.After.Revision < id.Revision && id.Revision <= c.Last.Revision })
	if i < 0 {
		return nil, false
	}
	records, _ := p.archive.ReadChunk(p.ctx, chunks[i], 0)
	for _, r := range records {
		if value, found := r.Value(id); found {
			return value, true
		}
	}
	return nil, false
}
