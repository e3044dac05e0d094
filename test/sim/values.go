package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// This file stands in for package history. A process has a large value in the record
// that wrote it, in its cache, or in the bucket. The real cache checks all that it
// returns, so the only thing that can go wrong with it is that it lacks a value.

// valuesInterval is how often the values of some process are looked for.
const valuesInterval = 2 * second

var errLoadFailed = errors.New("the value could not be loaded")

// noteValues keeps the large values of an entry that has joined the history.
func (w *world) noteValues(e *entry.Entry) {
	for i := range e.Changes {
		if kv := &e.Changes[i]; kv.Value.Large() {
			w.values[kv.ValueID()] = kv.Value.Bytes()
		}
	}
}

// valueOf returns the value of a version, loaded or not.
func (w *world) valueOf(kv *entry.KeyValue) []byte {
	if !kv.NeedsLoading() {
		return kv.Value.Bytes()
	}
	value, written := w.values[kv.ValueID()]
	if !written {
		w.fail("%s has %v, which is not in the history", kv.Key, kv.ValueID())
	}
	return value
}

// keepRecent adds a published record, and forgets those that the bucket or the spill is known to hold.
func (p *process) keepRecent(record entry.Record) {
	flushed := sort.Search(len(p.recent), func(i int) bool { return p.recent[i].Index > p.stored() })
	p.recent = append(p.recent[flushed:], record)
}

// Find implements replica.Env.
func (p *process) Find(id entry.ValueID) ([]byte, bool) {
	if i := sort.Search(len(p.recent), func(i int) bool { return p.recent[i].Revision >= id.Revision }); i < len(p.recent) {
		return p.recent[i].Value(id)
	}
	return nil, false
}

// loadAtHand loads those of kvs that a recent record or the cache has.
func (p *process) loadAtHand(kvs []*entry.KeyValue) {
	for i, kv := range kvs {
		if !kv.NeedsLoading() {
			continue
		}
		if value, found := p.Find(kv.ValueID()); found {
			kvs[i] = kv.WithValue(value)
		} else if value, written := p.w.values[kv.ValueID()]; written && !p.node.luck.values.chance(p.w.lostShare) {
			kvs[i] = kv.WithValue(value)
		}
	}
}

// withPrevious loads the previous values that are at hand, which are others at each call.
func (p *process) withPrevious(records []entry.Record) []entry.Record {
	records = slices.Clone(records)
	for i := range records {
		records[i].Previous = slices.Clone(records[i].Previous)
		p.loadAtHand(records[i].Previous)
	}
	return records
}

// Load implements replica.Env.
func (p *process) Load(versions []*entry.KeyValue, done func(error)) {
	w := p.w
	w.loads++
	ask(p, func(_ any, err error) { done(err) }, func() (any, error) {
		if p.sleep(p.ctx, max(0, w.loadsHang-w.now)+p.node.luck.values.about(w.loadTime)) != nil || p.node.luck.values.chance(w.failedLoadShare) {
			return nil, errLoadFailed
		}
		if err := p.loadValues(p.ctx, versions); err != nil {
			return nil, err
		}
		return nil, store.Unpack(versions)
	})
}

// loadValues must be called in a task.
func (p *process) loadValues(ctx context.Context, kvs []*entry.KeyValue) error {
	p.loadAtHand(kvs)
	p.loadSpilled(kvs)
	if store.UnloadedBytes(kvs) == 0 {
		return nil
	}
	wanted := slices.Clone(kvs)
	err := p.archive.LoadValues(ctx, p.head.Manifest, kvs)
	if damage := (*archive.DamageError)(nil); errors.As(err, &damage) && !p.dead {
		p.w.fail("%v finds damage that nobody did: %v", p.self, err)
	}
	if err == nil {
		p.w.checkLoaded(p.node.name, wanted, kvs)
	}
	return err
}

func (w *world) checkLoaded(who string, wanted, loaded []*entry.KeyValue) {
	for i, kv := range wanted {
		if kv.NeedsLoading() && (loaded[i].NeedsLoading() || !bytes.Equal(loaded[i].Value.Bytes(), w.valueOf(kv))) {
			w.fail("%s does not get %v from the bucket", who, kv.ValueID())
		}
	}
}

// checkValuesOfOne checks that a process could lose its whole cache. That is not
// asked of one which has fallen behind all that the bucket retains.
func (w *world) checkValuesOfOne() {
	p := w.nodes[int(w.now/valuesInterval)%len(w.nodes)].process
	if p != nil && p.shown != nil && p.shown.Position().Index >= w.head.Floor.Index && !w.headLost {
		w.checkValues(p.node.name, p.shown, p.findWithoutCache)
	}
}

// checkValues checks that the bucket has each large value of s that find lacks.
func (w *world) checkValues(who string, s *store.State, find func(entry.ValueID) ([]byte, bool)) {
	var wanted []*entry.KeyValue
	_ = s.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		if _, found := find(kv.ValueID()); kv.NeedsLoading() && !found {
			wanted = append(wanted, kv)
		}
		return true
	})
	if len(wanted) == 0 {
		return
	}
	loaded := slices.Clone(wanted)
	if err := w.auditor().LoadValues(context.Background(), w.head.Manifest, loaded); err != nil {
		w.fail("lost value: %s has %v, and of that %v", who, s.Position(), err)
	}
	w.checkLoaded(who, wanted, loaded)
}
