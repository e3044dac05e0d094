package sim

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/loan"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// drawOutages has dice of its own, like drawValues. Two runs in five get long outages,
// and so little memory that the backlog soon moves to the disks.
func (p *plan) drawOutages(d dice) {
	c := &p.config
	p.outageLease = pick(d, 0, 2*c.Lease, p.outageLease, p.outageLease)
	if !d.chance(0.4) {
		return
	}
	p.longOutages, p.outageLease = true, max(p.outageLease, 2*c.Lease)
	c.BacklogBytes, c.RecentBytes = pick[int64](d, 4<<10, 16<<10, 64<<10), pick[int64](d, 1<<10, 16<<10)
	p.memoryBytes = p.memoryNeeded()
}

// beginOutages takes the bucket away again and again while the faults last, so that they strike in outages and in drains.
func (w *world) beginOutages() {
	if !w.longOutages || len(w.kinds) == 0 {
		return
	}
	var end func()
	heal := bucketOutage(w, nil)
	end = func() {
		end = func() {}
		heal()
	}
	w.active = append(w.active, &end)
	w.later(w.between(3*second, 15*second), func() {
		end()
		w.later(w.between(200*ms, 5*second), w.beginOutages)
	})
}

// SpillChunks implements protocol.Env. The spill shares the disk, and so its faults, with the log.
func (p *process) SpillChunks(after entry.Position, chunks [][]entry.Record, done func([]head.Chunk, error)) {
	w, n := p.w, p.node
	records := chunks[len(chunks)-1]
	last := records[len(records)-1].Position
	if p.spilling != nil {
		w.fail("%v has two writes of its spill in flight", p.self)
	}
	for _, r := range slices.Concat(chunks...) {
		p.checkWhole("spills", r.Entry)
	}
	p.noteSpilled(last)
	p.spilling = func() ([]head.Chunk, error) {
		return p.archive.SpillChunks(p.head.Cluster, after, chunks, func(records []entry.Record, pack func([]entry.Record)) {
			pack(p.withPrevious(records))
		})
	}
	w.after(max(0, n.diskHangs-w.now)+n.luck.disk.about(w.diskLatency)+w.spillTime, func() {
		if p.dead {
			return
		}
		if n.diskFails {
			n.failDiskAfter(n.luck.disk.IntN(6))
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

func (p *process) noteSpilled(last entry.Position) {
	w := p.w
	if last.Index > w.shown || w.states[last.Index].Position() != last {
		w.fail("%v spills %v, which is not committed", p.self, last)
	}
	w.spilled = max(w.spilled, last.Index)
}

// abandonSpill leaves the spill as a process does that dies in mid-write.
func (p *process) abandonSpill() {
	if p.spilling != nil {
		p.node.failDiskAfter(p.node.luck.disk.IntN(8))
		_, _ = p.spilling()
		p.node.disk.Inject(nil)
	}
}

// trimSpill deletes, in a while, the spilled chunks that the process's head has flushed.
func (p *process) trimSpill() {
	if len(p.spill.Chunks()) > 0 {
		p.after(p.node.luck.disk.about(p.w.diskLatency), func() { _ = p.spill.Trim(p.head.Tip.Index) })
	}
}

// diskFull reports whether the backlog would take the room that the log needs, as package node reckons it.
func (n *node) diskFull() bool {
	return n.diskCapacity > 0 && n.diskCapacity-n.disk.UsedBytes() < n.w.diskReserveBytes
}

// CopySpilled implements protocol.Env.
func (p *process) CopySpilled(from string, after entry.Position, done func([]head.Chunk, bool, error)) func() {
	w, n := p.w, p.node
	w.spillReads++
	ctx, cancel := context.WithCancel(p.ctx)
	var more bool
	ask(p, func(copied []head.Chunk, err error) { done(copied, more, err) }, func() (copied []head.Chunk, err error) {
		defer cancel()
		lender := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == from })]
		copied, more, err = loan.CopyBacklog(ctx, p.archive, p.head.Cluster, after, func(_ context.Context, question []byte) ([]byte, error) {
			n.disk.Inject(nil)
			q := lender.process
			if q == nil || q.replica == nil {
				return nil, errors.Join(errNoAnswer, p.sleep(p.ctx, w.linkLatency))
			}
			answer, err := p.call(q, question)
			if err == nil {
				err = p.sleep(p.ctx, max(0, n.diskHangs-w.now, lender.diskHangs-w.now)+n.luck.disk.about(w.diskLatency))
			}
			if err == nil && n.diskFails {
				n.failDiskAfter(n.luck.disk.IntN(6))
			}
			return answer, err
		})
		if !p.dead {
			n.disk.Inject(nil)
			p.noteBorrowed()
		}
		return copied, err
	})
	return cancel
}

// ReplaySpill implements replica.Env.
func (p *process) ReplaySpill(from *store.State, done func(*store.State, error)) {
	ask(p, done, func() (*store.State, error) {
		if err := p.sleep(p.ctx, max(0, p.node.diskHangs-p.w.now)+p.node.luck.disk.about(p.w.diskLatency)); err != nil {
			return nil, err
		}
		state, err := p.archive.ReplaySpill(p.ctx, from)
		if err != nil && !errors.Is(err, archive.ErrSpillTrimmed) && !p.node.damaged {
			p.w.fail("%v cannot read its spill from a sound disk: %v", p.self, err)
		}
		return state, err
	})
}

// PutSpilled implements protocol.Env.
func (p *process) PutSpilled(epoch entry.Epoch, after entry.Position, c head.Chunk, built func(int64), done func(head.Chunk, error)) func() {
	return p.upload(epoch, built, done, func(ctx context.Context) (*archive.BuiltChunk, error) {
		return p.archive.BuildSpilled(ctx, epoch, after, c, func(context.Context, []string, entry.Position, entry.Position) ([]entry.Record, error) {
			return nil, errNoAnswer // no run loses every copy, so mendSpill finds one
		})
	})
}

// stored returns the last entry that the process can read from the bucket or from its spill.
func (p *process) stored() entry.Index { return max(p.head.Tip.Index, p.archive.Spilled().Tip.Index) }

// loadSpilled loads those of kvs that spilled entries wrote.
func (p *process) loadSpilled(kvs []*entry.KeyValue) {
	wanted := make([]*entry.KeyValue, len(kvs))
	for i, kv := range kvs {
		if kv.NeedsLoading() { // one that is loaded may be of an entry that has since been dropped
			wanted[i] = kv
		}
	}
	_, err := p.archive.ReadSpilledValues(p.ctx, wanted, func(i int, value []byte) { kvs[i] = wanted[i].WithValue(slices.Clone(value)) })
	if err != nil && !p.dead && !p.node.damaged {
		p.w.fail("%v cannot read values from its spill: %v", p.self, err)
	}
}

// findWithoutCache looks for a value in the recent records, and then in the spill.
func (p *process) findWithoutCache(id entry.ValueID) ([]byte, bool) {
	if value, found := p.Find(id); found || p.cameThin(id) {
		return value, true
	}
	for _, c := range p.spill.Chunks() {
		if id.Revision <= c.After.Revision || id.Revision > c.Last.Revision {
			continue
		}
		records, _ := p.archive.ChunkRecords(p.ctx, c, 0)
		for _, e := range records {
			if value, found := e.Value(id); found {
				return value, true
			}
		}
	}
	return nil, false
}

// mendSpill runs until the files that were damaged at the start are sound, or flushed.
func (p *process) mendSpill() {
	for p.archive.SpillDamage() != nil && p.sleep(p.ctx, second) == nil {
		var lenders []loan.Ask
		for _, n := range p.w.nodes {
			if q := n.process; q != nil && q != p && q.replica != nil {
				lenders = append(lenders, func(_ context.Context, question []byte) ([]byte, error) { return p.call(q, question) })
			}
		}
		loan.Mend(p.ctx, p.archive, lenders)
	}
}
