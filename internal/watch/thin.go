package watch

import (
	"context"
	"errors"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A light node's recent records may be thin: they lack the large values that no watcher wanted when they were sent. A watcher that is owed
// one all the same, because it is new or starts in the past, gets it in replay. So the hub never waits for a value.

// thinLoadBytesMax is how much a pass fetches at a time, with up to one record more.
const thinLoadBytesMax = 4 << 20

// eachLacking passes do each change of record that is without its value, and each member that is owed it.
func (g *group) eachLacking(record entry.Record, do func(change int, m *member)) {
	if !record.Thin() {
		return
	}
	for i := range record.Changes {
		kv := &record.Changes[i]
		if !kv.NeedsLoading() {
			continue
		}
		g.hits = g.ranges.containing(kv.Key, g.hits[:0])
		for _, in := range g.hits {
			for _, m := range in.members {
				if record.Revision >= m.from && !m.filters(kv) {
					do(i, m)
				}
			}
		}
	}
}

// owedLacking returns those members for several records, each once.
func (g *group) owedLacking(records []entry.Record) map[*member]bool {
	owed := map[*member]bool{}
	for _, record := range records {
		g.eachLacking(record, func(_ int, m *member) { owed[m] = true })
	}
	return owed
}

// deliverable returns the records before the first that lacks a value which a member is owed.
func (g *group) deliverable(records []entry.Record) []entry.Record {
	for n, record := range records {
		lacks := false
		if g.eachLacking(record, func(int, *member) { lacks = true }); lacks {
			return records[:n]
		}
	}
	return records
}

// deliverable is that of one of the hub's own groups, but never empty: those who are owed what the first record lacks go to replay.
func (h *Hub) deliverable(g *group, records []entry.Record) []entry.Record {
	if ready := g.deliverable(records); len(ready) > 0 {
		return ready
	}
	for m := range g.owedLacking(records[:1]) {
		if g.live {
			m.stream.setLive(m.watcher, false)
		}
		h.replay.submit(g.release(m))
	}
	return g.deliverable(records)
}

// withValues returns one or more of the records, with the values that the members are owed. It returns none if it has failed to get those.
func (p *pass) withValues(ctx context.Context, thin []entry.Record) []entry.Record {
	var (
		records = thin
		places  []*entry.KeyValue // in the copies
		bytes   int
	)
	for n := 0; n < len(records); n++ {
		var copied *entry.Entry
		p.eachLacking(records[n], func(i int, _ *member) {
			if len(places) == 0 {
				records = slices.Clone(records)
			}
			if copied == nil {
				copied = new(*records[n].Entry)
				copied.Changes, records[n].Entry = slices.Clone(copied.Changes), copied
			}
			if kv := &copied.Changes[i]; len(places) == 0 || places[len(places)-1] != kv {
				places, bytes = append(places, kv), bytes+kv.Value.Len()
			}
		})
		if bytes >= thinLoadBytesMax {
			records = records[:n+1]
		}
	}
	if len(places) == 0 {
		return records
	}
	loaded := make([]*entry.KeyValue, len(places))
	for i, kv := range places {
		loaded[i] = new(*kv) // a question that was put to a second peer may outlive the load
	}
	switch err := p.load(ctx, loaded); {
	case err == nil:
		for i, kv := range loaded {
			*places[i] = *kv
		}
		return records
	case ctx.Err() != nil:
	case isLost(err):
		return p.passLoss(ctx, thin, err)
	case p.pace < slow: // the other members need not wait
		for m := range p.owedLacking(thin[:len(records)]) {
			m.pace = slow
			p.submit(p.release(m))
		}
		return thin[:len(records)]
	default:
		p.hub.options.Logger.Warn("replay is waiting for values from the other nodes or the bucket", "revision", p.next, "error", err)
		_ = wait.Sleep(ctx, patience)
	}
	return nil
}

// load gives up soon, unless the pass is a slow one anyway.
func (p *pass) load(ctx context.Context, kvs []*entry.KeyValue) error {
	if p.pace < slow {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	return p.hub.history.LoadStored(ctx, kvs, nil)
}

// passLoss is withValues once one of the values is known to be gone for good. It ends only the members that are owed that record.
func (p *pass) passLoss(ctx context.Context, records []entry.Record, loss error) []entry.Record {
	if ready := p.deliverable(records); len(ready) > 0 {
		return ready
	}
	if len(records) > 1 {
		return p.withValues(ctx, records[:1])
	}
	p.hub.options.Logger.Warn("a watch needs a value that is gone", "error", loss)
	last := Response{CompactRevision: max(p.hub.history.Oldest(), records[0].Revision+1)}
	if damage, ok := errors.AsType[*archive.DamageError](loss); ok {
		last = Response{Damage: damage}
	}
	for m := range p.owedLacking(records) {
		m.stream.cancelWith(p.release(m), last)
	}
	return records
}
