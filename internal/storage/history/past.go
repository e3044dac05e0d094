package history

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	// A view of the past does not know how many keys its reader wants. So it fetches old versions
	// in batches that grow from firstBatchKeys to batchKeysMax.
	firstBatchKeys = 32
	batchKeysMax   = 2048
)

// At returns a view of the keys at revision. For the newest revisions that is a stored state, and
// for others in memory it undoes at most one page of records. For older revisions, reading the view
// costs at most one request to the bucket for each key that has changed since. ctx also bounds
// those later requests.
//
// At fails with store.FutureRevision, or with store.Compacted once the data is gone. The data may
// outlast the compaction, so callers must check the compaction revision themselves.
func (h *History) At(ctx context.Context, revision int64) (store.View, error) {
	h.mu.Lock()
	if state := h.newest.at(revision); state != nil {
		h.mu.Unlock()
		return state, nil
	}
	now := h.Current()
	p := h.kept.use(revision)
	undo, after := h.recent.since(revision + 1)
	h.mu.Unlock()

	if p == nil {
		switch {
		case revision > now.Revision():
			return nil, store.FutureRevision
		case revision < entry.Origin.Revision:
			return nil, store.Compacted
		case after != nil:
			now = after.Undo(undo)
		default:
			if err := h.extendIndex(ctx); err != nil {
				return nil, err
			}
		}
		p = &pastState{revision: revision, base: now.KeysAfter(0)}
		h.mu.Lock()
		h.kept.add(p)
		for _, record := range undo {
			h.keptBytesBound += displacedBytes(record)
		}
		h.mu.Unlock()
	}
	if p.isMaterialized() {
		return p.base, nil
	}
	return pastView{p, h, ctx}, nil
}

// A pastState represents the keys at an old revision as a later state, its base, minus the changes
// in between.
type pastState struct {
	revision int64
	base     *store.State
	// changed caches the largest difference that has been computed. Each page of a list reads a
	// part of the previous page's range, so the first page's difference serves them all.
	changed atomic.Pointer[difference]
	// readKeys and readBytes count the old versions read since the last prefetch.
	readKeys, readBytes atomic.Int64

	used time.Time // guarded by History's lock
}

// isMaterialized reports whether p's base is the state at p's own revision, so that no change has
// to be undone.
func (p *pastState) isMaterialized() bool { return p.base.Revision() == p.revision }

// A difference lists, in key order, the keys of a range that changed between a pastState's revision
// and its base.
type difference struct {
	entry.KeyRange
	keys []changedKey
}

type changedKey struct {
	key []byte
	// at is the revision of the key's first change after the pastState's. If the key existed before
	// it, that change's previous version is the one that the pastState needs.
	at      int64
	existed bool
	// before and through are running totals of how many more keys the pastState has than its base:
	// before this key, and including it. They let Count answer without a scan.
	before, through int32
}

func (c changedKey) version() missingVersion { return missingVersion{string(c.key), c.at} }

// A pastView is a pastState together with the context of the request that reads it.
type pastView struct {
	*pastState
	history *History
	ctx     context.Context
}

func (v pastView) Revision() int64 { return v.revision }

func (v pastView) Count(r entry.KeyRange) (int, error) {
	changed, err := v.changedIn(r)
	if err != nil {
		return 0, err
	}
	count, err := v.base.Count(r)
	if len(changed) > 0 {
		count += int(changed[len(changed)-1].through - changed[0].before)
	}
	return count, err
}

func (v pastView) Ascend(r entry.KeyRange, yield func(*entry.KeyValue) bool) error {
	changed, err := v.changedIn(r)
	if err != nil {
		return err
	}
	b := batch{view: v, yield: yield, size: firstBatchKeys, changed: changed}
	err = v.base.Ascend(r, func(kv *entry.KeyValue) bool {
		b.addChanged(kv.Key)
		if !b.done && kv.ModRevision <= v.revision {
			b.add(heldKey{kv: kv})
		}
		return !b.done
	})
	b.addChanged(nil)
	b.flush()
	return cmp.Or(err, b.err)
}

// changedIn returns the keys in r that changed after the view's revision.
func (v pastView) changedIn(r entry.KeyRange) ([]changedKey, error) {
	d := v.changed.Load()
	if d == nil || !covers(d.KeyRange, r) {
		wider, err := v.subtract(r)
		if err != nil {
			return nil, err
		}
		if d == nil || len(wider.keys) >= len(d.keys) {
			v.changed.Store(wider)
		}
		d = wider
	}
	rank := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(d.keys, key, func(c changedKey, key []byte) int { return bytes.Compare(c.key, key) })
		return i
	}
	start, end := rank(r.Start), len(d.keys)
	if r.End != nil {
		end = max(start, rank(r.End))
	}
	return d.keys[start:end], nil
}

func covers(outer, inner entry.KeyRange) bool {
	return bytes.Compare(outer.Start, inner.Start) <= 0 &&
		(outer.End == nil || inner.End != nil && bytes.Compare(inner.End, outer.End) <= 0)
}

// subtract computes the difference for the range r.
func (v pastView) subtract(r entry.KeyRange) (*difference, error) {
	keys, indexedFrom, err := v.changedInIndex(r)
	if err == nil && v.revision+1 < indexedFrom {
		keys, err = v.addChangedInBucket(keys, r, indexedFrom-1)
	}
	if err != nil {
		return nil, err
	}
	var surplus int32
	for i := range keys {
		c := &keys[i]
		c.before = surplus
		if c.existed {
			surplus++
		}
		if v.base.Get(c.key) != nil {
			surplus--
		}
		c.through = surplus
	}
	return &difference{entry.KeyRange{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}, keys}, nil
}

// changedInIndex returns the keys in r that changed after the view's revision, according to the key
// index. from is the first revision that it could look at, which is later than needed if the index
// does not reach back far enough.
func (v pastView) changedInIndex(r entry.KeyRange) (keys []changedKey, from int64, err error) {
	x := &v.history.index
	x.mu.RLock()
	defer x.mu.RUnlock()
	if v.revision+1 < x.from && x.damage != nil {
		return nil, 0, x.damage
	}
	from = max(v.revision+1, x.from)
	for k := range x.changed(r, from) {
		if first := k.after(from - 1); first.revision <= v.base.Revision() {
			keys = append(keys, changedKey{key: bytes.Clone(k.key), at: first.revision, existed: !first.created})
		}
	}
	return keys, from, nil
}

// addChangedInBucket extends later, the result of changedInIndex, with the keys in r that changed
// between the view's revision and through. It reads the bucket's indexes, and is for the revisions
// that the key index has no room for.
func (v pastView) addChangedInBucket(later []changedKey, r entry.KeyRange, through int64) ([]changedKey, error) {
	h := v.history
	if v.revision+1 < h.Oldest() {
		return nil, store.Compacted
	}
	through = min(through, v.base.Revision())
	if through <= v.revision {
		return later, nil
	}
	if err := h.searching.Acquire(v.ctx, 1); err != nil {
		return nil, err
	}
	defer h.searching.Release(1)
	first := map[string]archive.Change{}
	note := func(key []byte, changes []archive.Change) {
		if !r.Contains(key) {
			return
		}
		for _, change := range changes {
			if known, ok := first[string(key)]; !ok {
				first[string(key)] = change
			} else if known.Kind == archive.Created && change.Kind == archive.Deleted {
				// Forget a key that was created and then deleted, or the map would keep every key
				// that ever existed.
				delete(first, string(key))
			}
		}
	}
	err := h.withManifests(v.ctx, v.revision+1, through, func() { clear(first) }, func(m head.Manifest, from, through int64) error {
		return h.archive.Keys(v.ctx, m, from, through, note)
	})
	if err != nil {
		return nil, err
	}
	keys := slices.DeleteFunc(later, func(c changedKey) bool { return first[string(c.key)].Revision != 0 })
	for key, change := range first {
		keys = append(keys, changedKey{key: []byte(key), at: change.Revision, existed: change.Kind != archive.Created})
	}
	slices.SortFunc(keys, func(a, b changedKey) int { return bytes.Compare(a.key, b.key) })
	return keys, nil
}

// A batch holds back the keys on their way to a reader, so that the old versions among them can be
// fetched together.
type batch struct {
	view  pastView
	yield func(*entry.KeyValue) bool
	size  int
	done  bool // the reader has had enough, or err is set
	err   error

	changed []changedKey // the changed keys that have not been added yet
	held    []heldKey
	missing map[missingVersion]int // the versions to fetch, each with its index in held
}

type heldKey struct {
	kv *entry.KeyValue // nil while the version is missing
	// replacedAt is 0 unless this is an old version.
	replacedAt int64
}

// A missingVersion identifies an old version of a key by the revision that replaced it. That
// revision's record has the version as its previous one.
type missingVersion struct {
	key        string
	replacedAt int64
}

// addChanged adds the changed keys up to and including key; nil means all.
func (b *batch) addChanged(key []byte) {
	for !b.done && len(b.changed) > 0 && (key == nil || bytes.Compare(b.changed[0].key, key) <= 0) {
		c := b.changed[0]
		b.changed = b.changed[1:]
		if c.existed {
			b.addOld(c.version())
		}
	}
}

func (b *batch) addOld(version missingVersion) {
	kv := b.view.history.prefetched.take(version)
	if kv == nil {
		if b.missing == nil {
			b.missing = make(map[missingVersion]int)
		}
		b.missing[version] = len(b.held)
	}
	b.add(heldKey{kv, version.replacedAt})
}

func (b *batch) add(k heldKey) {
	b.held = append(b.held, k)
	if len(b.missing) == 0 {
		b.flush()
	} else if len(b.held) == b.size {
		b.flush()
		b.size = min(4*b.size, batchKeysMax)
	}
}

func (b *batch) flush() {
	if !b.done && len(b.missing) > 0 {
		b.err = b.fetch()
		b.done = b.err != nil
	}
	for _, k := range b.held {
		b.done = b.done || !b.yield(k.kv)
		switch {
		case k.replacedAt == 0 || k.kv == nil:
		case b.done:
			// The next page starts with the key at which this one stopped.
			b.view.history.prefetched.put(missingVersion{string(k.kv.Key), k.replacedAt}, k.kv)
		default:
			b.view.readBytes.Add(versionBytes(k.kv))
			b.view.readKeys.Add(1)
		}
	}
	// Without this, a reader that waits for memory would keep the values alive.
	clear(b.held)
	b.held = b.held[:0]
}

// revisions returns the revisions that replaced the missing versions, in order.
func (b *batch) revisions() []int64 {
	revisions := make([]int64, 0, len(b.missing))
	for version := range b.missing {
		revisions = append(revisions, version.replacedAt)
	}
	slices.Sort(revisions)
	return slices.Compact(revisions)
}

// fetch fills in all the batch's missing versions, from recent records or the bucket.
func (b *batch) fetch() error {
	// Each reader of the bucket has buffers of its own, so it first waits until there is memory for
	// them.
	h, revisions := b.view.history, b.revisions()
	_, inMemory := h.bounds()
	if blocks, _ := slices.BinarySearch(revisions, inMemory); blocks > 0 {
		bytes := h.readerBytes(blocks)
		if err := h.pastReaders.Grow(b.view.ctx, bytes); err != nil {
			return err
		}
		defer h.pastReaders.Shrink(bytes)
	}
	b.prefetch()
	err := h.fetch(b.view.ctx, b.revisions(), inOrderVisitor(func(records []entry.Record) {
		for version, kv := range replaced(records) {
			b.fill(version, kv)
		}
	}))
	if err == nil && len(b.missing) > 0 {
		return fmt.Errorf("%w: the chunks lack versions at revision %d that their index lists", codec.ErrCorrupt, b.view.revision)
	}
	return err
}

// fill takes a copy of kv if that version is missing.
func (b *batch) fill(version missingVersion, kv *entry.KeyValue) {
	if i, ok := b.missing[version]; ok {
		b.held[i].kv = kv.Clone()
		delete(b.missing, version)
	}
}

// replaced yields the versions that the records replaced.
func replaced(records []entry.Record) iter.Seq2[missingVersion, *entry.KeyValue] {
	return func(yield func(missingVersion, *entry.KeyValue) bool) {
		for _, record := range records {
			for _, previous := range record.Previous {
				if previous != nil && !yield(missingVersion{string(previous.Key), record.Revision}, previous) {
					return
				}
			}
		}
	}
}
