package history

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

const (
	// Measuring the index visits every block, so it is done only this many times
	// while as much as the budget is added.
	measuresPerBudget = 8
	// A batch of changes takes at most so much memory, and one part in batchShare of the index's budget.
	batchBytesMax = 16 << 20
	batchShare    = 8
	// Changes wait for their batch for batchWaitMax, if more than batchRevisionsMin have come since the last look.
	// Fewer are not worth saving on, and a watch that resumes skips only as far as the index goes.
	batchWaitMax      = 500 * time.Millisecond
	batchRevisionsMin = 1024
	// freshenWaitMax is about what the largest batch takes.
	freshenWaitMax = 100 * time.Millisecond
	// A batch takes the lock for so many keys at a time. Among thousands of readers, each time is slow.
	keysPerLock = 64
)

// A keyIndex knows which revisions changed each key. Adding a change twice is
// harmless, so a load that fails can be repeated.
//
// It reaches back to the start of history if its budget allows. Otherwise watchers
// from further back scan, and reads from there ask the bucket's indexes.
type keyIndex struct {
	mu   sync.RWMutex // guards all below; the write path never takes it
	keys keyGroups
	// It has every change from revision from through through, and perhaps others.
	from, through int64
	// damage, if not nil, is why from is later than history's start.
	damage error
	// added is about how many bytes keys has grown by since it was last measured.
	added int64

	// A sweep drops the changes before sweepBelow, and goes on at sweepKey.
	sweepBelow int64
	sweepKey   []byte // nil between sweeps
}

// addBatch adds all the changes from x.through on, up to a later revision. In the order of the keys,
// each finds its way and its block in the processor's cache, where the one before has left them.
func (x *keyIndex) addBatch(batch *archive.ChangeSet, through int64) {
	sorted, keys := batch.ByKey(), 0
	x.mu.Lock()
	for key, changes := range sorted {
		x.addLocked(key, changes)
		if keys++; keys%keysPerLock == 0 {
			if x.mu.Unlock(); keys%keysBetweenYields == 0 {
				yield.Yield()
			}
			x.mu.Lock()
		}
	}
	x.mu.Unlock()
	x.cover(0, through, nil)
}

func (x *keyIndex) addChanges(key []byte, changes []archive.Change) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.addLocked(key, changes)
}

func (x *keyIndex) addLocked(key []byte, changes []archive.Change) {
	for len(changes) > 0 && changes[0].Revision < x.from {
		changes = changes[1:]
	}
	if len(changes) == 0 {
		return
	}
	x.keys.add(key, appendKeyChanges(make([]indexedChange, 0, 16), changes)...)
	x.added += int64(len(key) + len(changes)*marksHeaderBytes)
}

// insertChanges is addChanges for changes that may be older than those it has.
func (x *keyIndex) insertChanges(key []byte, changes []archive.Change) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.keys.merge(key, appendKeyChanges(nil, changes)...)
}

func appendKeyChanges(marks []indexedChange, changes []archive.Change) []indexedChange {
	for _, c := range changes {
		marks = append(marks, indexedChange{c.Revision, c.Kind == archive.Created})
	}
	return marks
}

// cover records that the index is complete through one revision, and need not be
// before another. It returns the next revision to add.
func (x *keyIndex) cover(from, through int64, damage error) int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	if from > x.from {
		x.from, x.damage = from, damage
	}
	x.through = max(x.through, through, x.from-1)
	return x.through + 1
}

// end returns x.through.
func (x *keyIndex) end() int64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.through
}

// trim does a bounded part of forgetting the changes before oldest, and reports
// whether there was nothing left to do.
func (x *keyIndex) trim(oldest int64) (done bool) {
	x.cover(oldest, 0, nil)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.sweepKey == nil && x.sweepBelow == x.from {
		return true
	}
	if x.sweepKey == nil {
		x.sweepBelow = x.from
	}
	x.sweepKey = x.keys.trim(x.sweepBelow, x.sweepKey)
	return false
}

// shrink forgets the oldest quarter of the revisions before keep, again and again,
// until the index is within budget or has none of them left.
func (x *keyIndex) shrink(budget, keep int64) {
	x.mu.Lock()
	due := x.added > budget/measuresPerBudget
	if due {
		x.added = 0
	}
	x.mu.Unlock()
	for due {
		x.mu.RLock()
		size, from := x.keys.size(), x.from
		x.mu.RUnlock()
		if size <= budget || from >= keep {
			return
		}
		for done := false; !done; {
			done = x.trim(from + (keep-from+3)/4)
		}
	}
}

// changed yields the keys in r that changed at revision from or later. They are
// good only while the caller holds the read lock.
func (x *keyIndex) changed(r entry.KeyRange, from int64) iter.Seq[keyEntry] {
	return func(yield func(keyEntry) bool) {
		for k := range x.keys.from(r.Start) {
			if !r.Contains(k.key) || k.last >= from && !yield(k) {
				return
			}
		}
	}
}

// A Selection is the few revisions, up to Through, that changed certain keys.
type Selection struct {
	Query   chunk.Query
	Through int64
}

// Select finds the revisions, from from on, that changed a key in ranges. It
// reports false if there are more than limit, or the index cannot tell before
// ctx ends.
func (h *History) Select(ctx context.Context, ranges chunk.Ranges, from int64, limit int) (Selection, bool) {
	if h.extendIndex(ctx) != nil {
		return Selection{}, false
	}
	x := &h.index
	x.mu.RLock()
	defer x.mu.RUnlock()
	if from < x.from {
		return Selection{}, false
	}
	s, picks := Selection{Through: x.through}, []chunk.Pick(nil)
	for _, r := range ranges {
		for k := range x.changed(r, from) {
			for m := range k.all() {
				if m.revision >= from && m.revision <= s.Through {
					picks = append(picks, chunk.Pick{Revision: m.revision, Keys: r})
				}
			}
			if len(picks) > limit {
				return Selection{}, false
			}
		}
	}
	s.Query = chunk.Picking(picks...)
	return s, true
}

// NextChange returns a revision, from or later, before which none since from changed
// a key in r. It is the first that did, if the index knows and r has at most keysMax
// keys in it. It never waits for the bucket.
func (h *History) NextChange(r entry.KeyRange, from int64, keysMax int) int64 {
	next, _ := h.TryNextChange(r, from, keysMax)
	return next
}

// TryNextChange is NextChange that also reports whether r had more than keysMax keys.
func (h *History) TryNextChange(r entry.KeyRange, from int64, keysMax int) (next int64, wider bool) {
	x := &h.index
	if h.indexing.TryAcquire(1) {
		next := x.end() + 1
		h.indexFromMemory(next, next)
		h.indexing.Release(1)
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	if from < x.from || from > x.through {
		return from, false
	}
	next = x.through + 1
	for k := range x.keys.from(r.Start) {
		if !r.Contains(k.key) {
			break
		}
		if keysMax--; keysMax < 0 {
			return from, true
		}
		if k.last >= from {
			next = min(next, k.after(from-1).revision)
		}
	}
	return next, false
}

// FreshenIndex adds what the index lacks, if that is in memory. It waits a little for another who does so, if the index
// is far behind: a watcher that skipped only that far would have to replay the rest, and a failover brings thousands.
// Its caller must hold no lock that a write or a delivery needs.
func (h *History) FreshenIndex() {
	through, present := h.index.end(), h.Current().Revision()
	if through >= present {
		return
	}
	if !h.indexing.TryAcquire(1) {
		if present-through <= batchRevisionsMin || through+1 < h.forgottenBefore.Load() {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), freshenWaitMax)
		defer cancel()
		if h.indexing.Acquire(ctx, 1) != nil {
			return
		}
	}
	defer h.indexing.Release(1)
	h.indexFromMemory(h.index.end()+1, present)
}

// indexFromMemory adds a batch that starts at revision from, and ends soon after through at the latest.
// It reports false if memory does not have from. The caller holds h.indexing.
func (h *History) indexFromMemory(from, through int64) bool {
	batch, next := &h.batch, from
	for batch.Reset(); next <= through && batch.Bytes() <= min(batchBytesMax, h.options.IndexBytes/batchShare); {
		records := h.inMemoryAfter(next)
		if len(records) == 0 || records[0].Revision != next {
			break
		}
		batch.Add(records)
		next += int64(len(records))
	}
	if next == from {
		return false
	}
	h.index.addBatch(batch, next-1)
	h.batchBytes.Store(max(h.batchBytes.Load(), batch.Bytes()))
	if batch.Bytes() > 2*batchBytesMax { // a deletion of many keys
		h.dropBatch()
	}
	return true
}

// indexDue reports whether Run is to extend the index, which it last did so long ago.
func (h *History) indexDue(waited time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	indexed := h.lingering.indexed
	return waited >= batchWaitMax || h.Current().Revision()-indexed <= batchRevisionsMin || indexed+1 < h.recent.from
}

// extendIndex indexes all that has been published.
func (h *History) extendIndex(ctx context.Context) error {
	if err := h.indexing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.indexing.Release(1)
	for target := h.Current().Revision(); ; {
		next := h.index.cover(h.Oldest(), 0, nil)
		if h.takenIn(&h.lingering.indexed, next-1); next > target {
			return nil
		}
		if h.indexFromMemory(next, target) {
			_, inMemory := h.bounds() // the bucket has all before it
			h.index.shrink(h.options.IndexBytes, min(inMemory, next))
		} else if err := h.loadIndex(ctx, next); err != nil && !errors.Is(err, store.Compacted) {
			return err
		}
	}
}

// loadIndex adds what the bucket has from revision from on, and memory has not.
func (h *History) loadIndex(ctx context.Context, from int64) error {
	_, inMemory := h.bounds()
	if last := lastInBucket(h.archive.Spilled(), inMemory-1); from <= last && h.avoidsBucket.Load() {
		h.index.cover(last+1, 0, nil) // as if there were no room for them
		return nil
	}
	err := h.withManifests(ctx, from, inMemory-1, func() {}, func(m head.Manifest, from, through int64) error {
		newest := from
		return h.archive.Keys(ctx, m, from, through, func(key []byte, changes []archive.Change) {
			newest = max(newest, changes[len(changes)-1].Revision)
			h.index.addChanges(key, changes)
			h.index.shrink(h.options.IndexBytes, newest)
		})
	})
	if archive.IsDamage(err) {
		next := inMemory
		if lost, ok := errors.AsType[*archive.LostKeys](err); ok && lost.Through >= from {
			next = min(next, lost.Through+1)
		}
		h.options.Logger.Error("older revisions can be watched, but not read", "before", next, "error", err)
		h.index.cover(next, 0, err)
		return nil
	}
	if err == nil {
		h.index.cover(0, inMemory-1, nil)
	}
	return err
}

// repairIndex tries again to load the revisions that damage kept out of the index,
// since the leader rebuilds the bucket's indexes. It must not run beside trim.
func (h *History) repairIndex(ctx context.Context) {
	x, oldest := &h.index, h.Oldest()
	x.mu.RLock()
	from, damage := x.from, x.damage
	x.mu.RUnlock()
	if damage == nil || oldest >= from {
		return
	}
	if h.withManifests(ctx, oldest, from-1, func() {}, func(m head.Manifest, from, through int64) error {
		return h.archive.Keys(ctx, m, from, through, x.insertChanges)
	}) != nil {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.from == from { // else there is newer damage, or compaction has passed this
		x.from, x.damage, x.sweepKey = oldest, nil, nil
		h.options.Logger.Info("older revisions can be read again", "from", oldest)
	}
}
