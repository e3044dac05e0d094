package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"
	"weak"

	"golang.org/x/sync/semaphore"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

const (
	// baseSharedFor is longer than most reads of the past take, so few bases are alive at once.
	baseSharedFor = 10 * time.Second

	// A view of the past doesn't know how many keys its reader wants, so it fetches
	// their values in batches that grow.
	firstBatchKeys = 32
	batchKeysMax   = 2048

	// Fetching a batch takes blockReadBytes for each block, compressed and decoded,
	// up to all that one reader may hold.
	blockReadBytes = 512 << 10
	readerBytesMax = ownReadAheadBytes + decodeAheadBytesMax
)

// AtHand is At if that costs nothing, and otherwise returns nil.
func (h *History) AtHand(revision int64) *store.State {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.newest.at(revision)
}

// At returns the keys at revision. It costs nothing for the newest revisions, a
// little for those still in memory, and for older ones at most a request to the
// bucket for each key that is read and has changed since; ctx bounds those too.
//
// It fails with store.FutureRevision, or store.Compacted once the data has gone.
// That may be later than the compaction, which callers check for themselves.
func (h *History) At(ctx context.Context, revision int64) (store.View, error) {
	h.mu.Lock()
	if state := cmp.Or(h.newest.at(revision), h.beforeJump.stateAt(revision)); state != nil {
		h.mu.Unlock()
		return state, nil
	}
	now, published := h.Current(), h.published
	p := h.useView(revision)
	undo, after := h.recent.since(revision + 1)
	h.mu.Unlock()

	var err error
	switch {
	case p != nil:
	case revision > now.Revision():
		err = store.FutureRevision
	case revision < entry.Origin.Revision:
		err = store.Compacted
	case len(undo) > 0:
		p, err = h.undo(ctx, after.State(), undo, published)
	default:
		if err = h.extendIndex(ctx); err == nil {
			now, published = h.shareBase(now, published, revision)
			p = h.keep(revision, now, published)
		}
	}
	if err != nil {
		return nil, err
	}
	if p.base.Revision() == revision {
		return p.base, nil
	}
	return pastView{past: p, history: h, ctx: ctx}, nil
}

// AtCompacted is At, but a compaction does not end its view while the bucket keeps that history. It searches the bucket's indexes.
func (h *History) AtCompacted(ctx context.Context, revision int64) (store.View, error) {
	view, err := h.At(ctx, revision)
	if v, ok := view.(pastView); ok {
		v.reach = skippedRevisionsMax
		return v, nil
	}
	return view, err
}

// keep returns the kept past at revision, which it makes on base unless another reader was first.
func (h *History) keep(revision int64, base *store.State, published int64) *past {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.kept.use(revision)
	if p == nil {
		p = &past{revision: revision, tenure: h.newTenure(base, published)}
		h.kept.add(p)
	}
	return p
}

// A sharedBase is the state that the latest reads of old revisions work back from.
// A base keeps alive every value that is replaced while it is in use, so under heavy
// writes a base for each reader would be a copy of the data for each.
type sharedBase struct {
	state     weak.Pointer[store.State]
	published int64
	since     time.Time
}

// shareBase returns the shared base if it will do for revision, or else makes now that.
func (h *History) shareBase(now *store.State, published, revision int64) (*store.State, int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if base := h.base.state.Value(); base != nil && base.Revision() >= revision && time.Since(h.base.since) < baseSharedFor {
		return base, h.base.published
	}
	now = now.OnlyKeys()
	h.base = sharedBase{weak.Make(now), published, time.Now()}
	return now, published
}

// A past is the keys at an old revision: those of a later state, less what
// changed in between.
type past struct {
	revision int64
	// changed is the last difference worked out. The pages of a list each read a
	// part of the range before, so the first one's serves them all.
	changed atomic.Pointer[difference]
	// readKeys and readBytes count the old versions read since the last prefetch.
	readKeys, readBytes atomic.Int64

	tenure
}

// A difference is the keys of a range that changed between a past's revision and
// its base, in order.
type difference struct {
	entry.KeyRange
	keys  []changedKey
	bytes int64
}

type changedKey struct {
	key []byte
	// at is the revision of its first change. What that replaced is the key's old
	// version, if it existed.
	at      int64
	existed bool
	// before and through count how many more keys the past has than its base,
	// without and with this one, so that counting needs no scan.
	before, through int32
}

func (c changedKey) version() missingVersion { return missingVersion{string(c.key), c.at} }

// A pastView is a past as one request reads it.
type pastView struct {
	*past
	history *History
	ctx     context.Context
	reach   int64 // how many revisions it may be before the compaction
}

func (v pastView) Revision() int64 { return v.revision }

func (v pastView) Count(r entry.KeyRange) (int, error) {
	d, err := v.differenceIn(r)
	if err != nil {
		return 0, err
	}
	changed := d.within(r)
	count, err := v.base.Count(r)
	if len(changed) > 0 {
		count += int(changed[len(changed)-1].through - changed[0].before)
	}
	return count, err
}

func (v pastView) Ascend(r entry.KeyRange, yield func(*entry.KeyValue) bool) error {
	b := batch{view: v, yield: yield, size: firstBatchKeys, unseen: &r}
	err := v.base.Ascend(r, func(kv *entry.KeyValue) bool {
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

// differenceIn returns a difference that covers r. The caller must not keep a large one while it waits.
func (v pastView) differenceIn(r entry.KeyRange) (*difference, error) {
	h := v.history
	work := func(turn *semaphore.Weighted, bytesMax int64) (*difference, error) {
		if turn != nil {
			if err := turn.Acquire(v.ctx, 1); err != nil {
				return nil, err
			}
			defer turn.Release(1)
		}
		old := v.changed.Load()
		if old != nil && covers(old.KeyRange, r) {
			return old, nil
		}
		d, err := v.subtract(r, bytesMax, turn == h.searching)
		if err == nil && (old == nil || len(d.keys) >= len(old.keys)) {
			if v.changed.Store(d); d.bytes > builtBytesSmall {
				h.shedBuilt(built{past: v.past})
			}
		}
		return d, err
	}
	// Those who need the bucket have a turn of their own, so that no other waits for it.
	d, err := work(nil, builtBytesSmall)
	if err == errLarge {
		d, err = work(h.subtracting, math.MaxInt64)
	}
	if err == errUnindexed {
		d, err = work(h.searching, math.MaxInt64)
	}
	return d, err
}

// within returns the keys in r, which d covers.
func (d *difference) within(r entry.KeyRange) []changedKey {
	rank := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(d.keys, key, func(c changedKey, key []byte) int { return bytes.Compare(c.key, key) })
		return i
	}
	start, end := rank(r.Start), len(d.keys)
	if r.End != nil {
		end = max(start, rank(r.End))
	}
	return d.keys[start:end]
}

func covers(outer, inner entry.KeyRange) bool {
	return bytes.Compare(outer.Start, inner.Start) <= 0 &&
		(outer.End == nil || inner.End != nil && bytes.Compare(inner.End, outer.End) <= 0)
}

var errLarge, errUnindexed = errors.New("the difference is large"), errors.New("the index does not go back so far")

// subtract works out the difference in r. It fails with errLarge beyond bytesMax, and with errUnindexed if it would have to search the bucket and may not.
func (v pastView) subtract(r entry.KeyRange, bytesMax int64, maySearch bool) (*difference, error) {
	keys, indexedFrom, err := v.changedInIndex(r, bytesMax, maySearch)
	if err == nil && v.revision+1 < indexedFrom {
		keys, err = v.addChangedInBucket(keys, r, indexedFrom-1)
	}
	if err != nil {
		return nil, err
	}
	d := &difference{KeyRange: entry.KeyRange{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}, keys: keys}
	var surplus int32
	for i := range keys {
		c := &keys[i]
		d.bytes += changedKeyBytes + int64(len(c.key))
		c.before = surplus
		if c.existed {
			surplus++
		}
		if v.base.Get(c.key) != nil {
			surplus--
		}
		c.through = surplus
	}
	return d, nil
}

// changedInIndex returns the keys in r that the index knows to have changed, and
// the first revision that it knows of.
func (v pastView) changedInIndex(r entry.KeyRange, bytesMax int64, maySearch bool) (keys []changedKey, from int64, err error) {
	x, oldest := &v.history.index, v.history.Oldest()
	x.mu.RLock()
	defer x.mu.RUnlock()
	switch {
	case v.revision+1 >= x.from:
	case x.damage != nil:
		return nil, 0, x.damage
	case v.revision+1 < oldest-v.reach:
		return nil, 0, store.Compacted
	case !maySearch:
		return nil, 0, errUnindexed
	}
	from = max(v.revision+1, x.from)
	for k := range x.changed(r, from) {
		if first := k.after(from - 1); first.revision <= v.base.Revision() {
			if bytesMax -= changedKeyBytes + int64(len(k.key)); bytesMax < 0 {
				return nil, 0, errLarge
			}
			keys = append(keys, changedKey{key: bytes.Clone(k.key), at: first.revision, existed: !first.created})
		}
	}
	return keys, from, nil
}

// addChangedInBucket adds the keys in r that changed up to a revision to those that
// changed later. It serves the revisions that the index has no room for. The caller holds searching.
func (v pastView) addChangedInBucket(later []changedKey, r entry.KeyRange, through int64) ([]changedKey, error) {
	h := v.history
	if through = min(through, v.base.Revision()); through <= v.revision {
		return later, nil
	}
	var first map[string]archive.Change
	// Each revision has a change. A compacted one that shows none is part of a jump, across which nothing can be worked back.
	seen := make([]bool, max(0, min(through-v.revision, v.reach)))
	note := func(key []byte, changes []archive.Change) {
		for _, change := range changes {
			if i := change.Revision - v.revision - 1; i < int64(len(seen)) {
				seen[i] = true
			}
		}
		if !r.Contains(key) {
			return
		}
		for _, change := range changes {
			if known, ok := first[string(key)]; !ok {
				first[string(key)] = change
			} else if known.Kind == archive.Created && change.Kind == archive.Deleted {
				delete(first, string(key)) // or every key that ever came and went would be kept
			}
		}
	}
	restart := func() { first = map[string]archive.Change{} }
	// The index begins at the compaction, and the revisions just before that may be in memory alone.
	flushed, unflushed := h.splitAtBucket(v.revision+1, through)
	err := h.withManifests(v.ctx, v.revision+1, flushed, restart, func(m head.Manifest, from, through int64) error {
		return h.archive.Keys(v.ctx, m, from, through, note)
	})
	if err != nil {
		return nil, err
	}
	for _, record := range unflushed {
		for i := range record.Changes {
			note(record.Changes[i].Key, []archive.Change{archive.ChangeOf(&record.Changes[i])})
		}
	}
	if slices.Contains(seen, false) {
		return nil, store.Compacted
	}
	keys := slices.DeleteFunc(later, func(c changedKey) bool { return first[string(c.key)].Revision != 0 })
	for key, change := range first {
		keys = append(keys, changedKey{key: []byte(key), at: change.Revision, existed: change.Kind != archive.Created})
	}
	slices.SortFunc(keys, func(a, b changedKey) int { return bytes.Compare(a.key, b.key) })
	return keys, nil
}

// splitAtBucket divides the revisions from one through another. It returns the last that must be
// sought in the bucket or the spill, and the records of the rest.
func (h *History) splitAtBucket(from, through int64) (flushed int64, unflushed []entry.Record) {
	spilled := h.archive.Spilled().Tip.Revision
	h.mu.Lock()
	defer h.mu.Unlock()
	flushed = min(through, max(from-1, h.recent.from-1, h.head.Manifest.Tip.Revision, spilled))
	for next := flushed + 1; next <= through; next = flushed + 1 + int64(len(unflushed)) {
		records, _ := h.recent.since(next)
		if len(records) == 0 {
			return through, nil
		}
		unflushed = append(unflushed, records[:min(int64(len(records)), through+1-next)]...)
	}
	return flushed, unflushed
}

// A batch holds back keys on their way to a reader, so that the old versions
// among them can be fetched together.
type batch struct {
	view  pastView
	yield func(*entry.KeyValue) bool
	size  int
	done  bool // the reader has had enough, or err is set
	err   error

	// A reader may wait long for the bucket, so it takes a few changed keys at a time, and lets the difference go if room is short.
	changed    []changedKey    // those that have yet to be added
	unseen     *entry.KeyRange // where there may be more
	difference weak.Pointer[difference]

	held    []heldKey
	missing map[missingVersion]int // to places in held
}

type heldKey struct {
	kv *entry.KeyValue // nil while the version is missing
	// replacedAt is 0 unless this is an old version.
	replacedAt int64
}

type missingVersion struct {
	key        string
	replacedAt int64
}

// addChanged adds the changed keys up to and including key; nil means all.
func (b *batch) addChanged(key []byte) {
	for !b.done && b.hasChanged() && (key == nil || bytes.Compare(b.changed[0].key, key) <= 0) {
		c := b.changed[0]
		b.changed = b.changed[1:]
		if c.existed {
			b.addOld(c.version())
		}
	}
}

// hasChanged reports whether any changed key is left, and takes the next few if need be.
func (b *batch) hasChanged() bool {
	if len(b.changed) > 0 || b.unseen == nil {
		return len(b.changed) > 0
	}
	d := b.difference.Value()
	if d == nil {
		if d, b.err = b.view.differenceIn(*b.unseen); b.err != nil {
			b.done = true
			return false
		}
	}
	r := *b.unseen
	if b.changed, b.unseen = d.within(r), nil; d.bytes > builtBytesSmall {
		if len(b.changed) > batchKeysMax {
			b.difference, b.unseen = weak.Make(d), &entry.KeyRange{Start: b.changed[batchKeysMax].key, End: r.End}
		}
		b.changed = slices.Clone(b.changed[:min(len(b.changed), batchKeysMax)])
	}
	return len(b.changed) > 0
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
			b.view.readBytes.Add(b.view.history.aheadBytes(k.kv))
			b.view.readKeys.Add(1)
		}
	}
	clear(b.held) // or a reader that waits its turn would keep the values
	b.held = b.held[:0]
}

func (v missingVersion) pick() chunk.Pick {
	return chunk.Pick{Revision: v.replacedAt, Keys: entry.RangeOf([]byte(v.key), nil)}
}

// query returns the one for the records that replaced the missing versions, and some more.
func (b *batch) query(more ...missingVersion) chunk.Query {
	picks := make([]chunk.Pick, 0, len(b.missing)+len(more))
	for version := range b.missing {
		picks = append(picks, version.pick())
	}
	for _, version := range more {
		picks = append(picks, version.pick())
	}
	return chunk.Picking(picks...)
}

func (b *batch) fetch() error {
	// Each reader of the bucket has buffers of its own, so readers take turns.
	h := b.view.history
	_, inMemory := h.bounds()
	if stored := b.query().Within(0, inMemory-1); !stored.Empty() {
		bytes := min(int64(len(stored.Picks))*blockReadBytes, readerBytesMax)
		done, err := h.awaitTurn(b.view.ctx, h.pastReaders, bytes, stored.From)
		if err != nil {
			return err
		}
		defer done()
	}
	b.prefetch()
	err := h.Fetch(b.view.ctx, b.query(), inOrderVisitor(func(records []entry.Record) {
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
