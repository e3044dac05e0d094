package history

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	// Measuring the index visits every block, so it is measured only measuresPerFill times while it
	// grows from empty to full.
	measuresPerFill = 8
)

// A keyIndex lists the revisions that changed each key. Adding a change twice is harmless, so a
// load that fails halfway can be repeated.
//
// The index reaches back to the start of history if its account has room. If it does not, watches
// from before its start scan the chunks, and reads from before its start use the bucket's indexes.
type keyIndex struct {
	account *memory.Account
	// measureDue says that the index has shrunk, or that its account has been asked to give up
	// memory.
	measureDue atomic.Bool

	mu   sync.RWMutex // guards all below; the write path never takes it
	keys keyGroups
	// The index has every change in the revisions [from, through], and may have others.
	from, through int64
	// damage, if not nil, is why from is later than history's start.
	damage error
	// added is about how many bytes keys has grown by since it was last measured.
	added int64

	// trim works through the keys a group at a time. It is removing the changes before trimBelow,
	// and will continue at trimKey.
	trimBelow int64
	trimKey   []byte // nil if no trim is in progress
}

func (x *keyIndex) addRecords(records []entry.Record) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, record := range records {
		for i := range record.Changes {
			x.keys.add(record.Changes[i].Key, keyChange{record.Revision, record.Previous[i] == nil})
			x.added += int64(len(record.Changes[i].Key) + entryHeaderBytes)
		}
		x.through = record.Revision
	}
}

// addChanges adds changes of key that were read from the bucket's indexes, and are newer than those
// that the index has for it.
func (x *keyIndex) addChanges(key []byte, changes []archive.Change) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for len(changes) > 0 && changes[0].Revision < x.from {
		changes = changes[1:]
	}
	if len(changes) == 0 {
		return
	}
	x.keys.add(key, appendKeyChanges(make([]keyChange, 0, 16), changes)...)
	x.added += int64(len(key) + len(changes)*entryHeaderBytes)
}

// insertChanges is addChanges for changes that may be older than those that the index has.
func (x *keyIndex) insertChanges(key []byte, changes []archive.Change) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.keys.merge(key, appendKeyChanges(nil, changes)...)
}

func appendKeyChanges(dst []keyChange, changes []archive.Change) []keyChange {
	for _, c := range changes {
		dst = append(dst, keyChange{c.Revision, c.Kind == archive.Created})
	}
	return dst
}

// cover advances x.from and x.through to from and through, where those are later. If x.from
// advances, damage is recorded as the reason. cover returns the next revision to add.
func (x *keyIndex) cover(from, through int64, damage error) int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	if from > x.from {
		x.from, x.damage = from, damage
	}
	x.through = max(x.through, through, x.from-1)
	return x.through + 1
}

// trim does one bounded step of removing the changes before oldest. It reports true if there was
// nothing left to do.
func (x *keyIndex) trim(oldest int64) (done bool) {
	x.cover(oldest, 0, nil)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.trimKey == nil && x.trimBelow == x.from {
		return true
	}
	if x.trimKey == nil {
		x.trimBelow = x.from
	}
	x.trimKey = x.keys.trim(x.trimBelow, x.trimKey)
	if x.trimKey == nil {
		x.measureDue.Store(true)
	}
	return false
}

// shrink measures the index, if that is due. While the index is too large for its account, shrink
// removes the oldest quarter of the revisions before keep, until none of those is left. The caller
// must hold History.indexing.
func (x *keyIndex) shrink(keep int64) {
	x.mu.Lock()
	due := x.measureDue.Swap(false) || x.added > (x.account.Used()+x.account.Room())/measuresPerFill
	if due {
		x.added = 0
	}
	x.mu.Unlock()
	for due {
		x.mu.RLock()
		size, from := x.keys.size(), x.from
		x.mu.RUnlock()
		x.account.Set(size)
		if x.account.Room() >= 0 || from >= keep {
			return
		}
		for done := false; !done; {
			done = x.trim(from + (keep-from+3)/4)
		}
	}
}

// changed yields the keys in r that changed at revision from or later. The entries are valid only
// while the caller holds the read lock.
func (x *keyIndex) changed(r entry.KeyRange, from int64) iter.Seq[keyEntry] {
	return func(yield func(keyEntry) bool) {
		for k := range x.keys.from(r.Start) {
			if !r.Contains(k.key) || k.last >= from && !yield(k) {
				return
			}
		}
	}
}

// A Selection lists all the revisions, up to Through, that changed certain keys.
type Selection struct {
	Revisions []int64 // ascending
	Through   int64
}

// Select returns the revisions, starting at from, that changed a key in ranges. It reports false if
// there are more than limit, if the index does not reach back to from, or if the index cannot be
// brought up to date before ctx ends.
func (h *History) Select(ctx context.Context, ranges []entry.KeyRange, from int64, limit int) (Selection, bool) {
	if err := h.extendIndex(ctx); err != nil {
		return Selection{}, false
	}
	x := &h.index
	x.mu.RLock()
	defer x.mu.RUnlock()
	if from < x.from {
		return Selection{}, false
	}
	s := Selection{Through: x.through}
	for _, r := range ranges {
		for k := range x.changed(r, from) {
			for m := range k.all() {
				if m.revision >= from && m.revision <= s.Through {
					s.Revisions = append(s.Revisions, m.revision)
				}
			}
			if len(s.Revisions) > limit {
				return Selection{}, false
			}
		}
	}
	slices.Sort(s.Revisions)
	s.Revisions = slices.Compact(s.Revisions)
	return s, true
}

// NextChange returns a revision n, at least from, such that no key in r changed in [from, n). If
// the index covers from and has at most keysMax keys in r, then n is the first revision that
// changed one, or else the first that is not indexed. Otherwise n is from. NextChange never waits
// for the bucket.
func (h *History) NextChange(r entry.KeyRange, from int64, keysMax int) int64 {
	h.tryExtendIndex()
	x := &h.index
	x.mu.RLock()
	defer x.mu.RUnlock()
	if from < x.from || from > x.through {
		return from
	}
	next := x.through + 1
	for k := range x.keys.from(r.Start) {
		if !r.Contains(k.key) {
			break
		}
		keysMax--
		if keysMax < 0 {
			return from
		}
		if k.last >= from {
			next = min(next, k.after(from-1).revision)
		}
	}
	return next
}

// tryExtendIndex indexes the next page of recent records, unless another goroutine is extending
// the index. It never waits for the bucket.
func (h *History) tryExtendIndex() {
	if !h.indexing.TryAcquire(1) {
		return
	}
	defer h.indexing.Release(1)
	x := &h.index
	x.mu.RLock()
	through := x.through
	x.mu.RUnlock()
	if records, _ := h.Recent(through + 1); len(records) > 0 {
		x.addRecords(records)
	}
}

// extendIndex indexes every revision that had been published when it began.
func (h *History) extendIndex(ctx context.Context) error {
	if err := h.indexing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.indexing.Release(1)
	for target := h.Current().Revision(); ; {
		next := h.index.cover(h.Oldest(), 0, nil)
		_, inMemory := h.bounds() // the bucket has all before it
		h.index.shrink(min(inMemory, next))
		if next > target {
			return nil
		}
		if records, ok := h.Recent(next); ok {
			h.index.addRecords(records)
		} else if err := h.loadIndex(ctx, next); err != nil && !errors.Is(err, store.Compacted) {
			return err
		}
	}
}

// loadIndex adds the revisions that are only in the bucket, starting at from. If the bucket's
// indexes are damaged, it gives those revisions up, and the index starts at the first revision in
// memory.
func (h *History) loadIndex(ctx context.Context, from int64) error {
	_, inMemory := h.bounds()
	err := h.withManifests(ctx, from, inMemory-1, func() {}, func(m head.Manifest, from, through int64) error {
		newest := from
		return h.archive.Keys(ctx, m, from, through, func(key []byte, changes []archive.Change) {
			newest = max(newest, changes[len(changes)-1].Revision)
			h.index.addChanges(key, changes)
			h.index.shrink(newest)
		})
	})
	if damage := new(archive.DamageError); errors.As(err, &damage) {
		h.options.Logger.Error("older revisions can be watched, but not read", "before", inMemory, "error", err)
		h.index.cover(inMemory, 0, err)
		return nil
	}
	if err == nil {
		h.index.cover(0, inMemory-1, nil)
	}
	return err
}

// repairIndex tries again to load the revisions that damage kept out of the index, since the leader
// rebuilds the bucket's damaged indexes. It must not run at the same time as trim.
func (h *History) repairIndex(ctx context.Context) {
	x, oldest := &h.index, h.Oldest()
	x.mu.RLock()
	from, damage := x.from, x.damage
	x.mu.RUnlock()
	if damage == nil || oldest >= from {
		return
	}
	err := h.withManifests(ctx, oldest, from-1, func() {}, func(m head.Manifest, from, through int64) error {
		return h.archive.Keys(ctx, m, from, through, x.insertChanges)
	})
	if err != nil {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.from == from { // else there is newer damage, or compaction has passed this
		x.from, x.damage = oldest, nil
		x.trimKey = nil
		h.options.Logger.Info("older revisions can be read again", "from", oldest)
	}
}
