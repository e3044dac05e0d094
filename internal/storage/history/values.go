package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history/peers"
)

// A large value is looked for in four places: the recent record that wrote it, the local cache, the other nodes' caches,
// and the bucket. The first and the last have every value between them, since a record stays in memory until the bucket
// holds it, or the spill does in its place. (A light node's record may be thin, and the full nodes then have it whole.) The caches only save time, unless the bucket loses a value.

const (
	// diskReadsMax bounds the threads that wait for the disk, for all callers together.
	diskReadsMax = 64
	// oneLoadsDiskReadsMax is one caller's share of them.
	oneLoadsDiskReadsMax = 16
	// bytesBetweenYields takes about a quarter of a millisecond to load.
	bytesBetweenYields = 256 << 10
	// LoadInParallel deals its work out in spans of about spanBytes, to at most loadHelpersMax more cores for all callers together.
	spanBytes          = 128 << 10
	spansBetweenYields = 4
	loadHelpersMax     = 4
	// diskTimeout is how long the disk may answer nothing before the bucket is asked instead.
	diskTimeout = time.Second

	// valueReadBytes is about what it takes to get one value from the bucket: its block,
	// compressed and decoded, and its part of a span.
	valueReadBytes = 1 << 20
	// loadersMin callers can load from the bucket at once, however much each wants.
	loadersMin = 4
)

// loadBytesMax is about the most that one search of the bucket holds, beside what it has found.
func (o Options) loadBytesMax() int64 { return max(o.ReadAheadBytes, readerBytesMax) / 2 }

// Find returns a value's stored form if the record that wrote it is still in memory.
func (h *History) Find(id entry.ValueID) ([]byte, bool) {
	if id.Revision < h.forgottenBefore.Load() {
		return nil, false
	}
	if records, _ := h.Recent(id.Revision); len(records) > 0 {
		return records[0].Value(id)
	}
	return h.findBeforeJump(id)
}

// LoadNoWait returns kv with its plain value, if that takes no waiting, and otherwise without one. kv may be nil.
// The value may be in the memory of buffer, if that has room.
func (h *History) LoadNoWait(kv *entry.KeyValue, buffer []byte) *entry.KeyValue {
	plain, err := h.LoadStoredNoWait(kv, buffer).Unpacked(buffer)
	if err != nil {
		return kv.Unloaded() // Load will say what is wrong
	}
	return plain
}

// LoadStoredNoWait is LoadNoWait that leaves a value in its stored form.
func (h *History) LoadStoredNoWait(kv *entry.KeyValue, buffer []byte) *entry.KeyValue {
	if !kv.NeedsLoading() {
		return kv
	}
	value, found := h.findInMemory(kv.ValueID())
	if !found {
		h.copyLingering(kv.ValueID())
		value, found = h.options.Values.GetNoWait(kv.ValueID(), buffer)
	}
	if !found {
		return kv
	}
	return kv.WithValue(value)
}

// Loader returns Load for one request.
func (h *History) Loader(ctx context.Context) store.Loader {
	return func(kvs []*entry.KeyValue) error { return h.Load(ctx, kvs) }
}

// Load is a store.Loader for the versions that this node has shown. It fails with
// store.Compacted if one has been replaced, and the bucket no longer has it.
func (h *History) Load(ctx context.Context, kvs []*entry.KeyValue) error {
	return h.LoadInto(ctx, kvs, nil)
}

// LoadInto is Load for bulk work, which would make much garbage. It uses the memory of buffer as far as that goes.
func (h *History) LoadInto(ctx context.Context, kvs []*entry.KeyValue, buffer []byte) error {
	if err := h.loadMissing(ctx, kvs, h.loadAtHand(kvs, buffer, h.LoadNoWait)); err != nil {
		return err
	}
	return store.Unpack(kvs)
}

// LoadStored is LoadInto that leaves the values in their stored form.
func (h *History) LoadStored(ctx context.Context, kvs []*entry.KeyValue, buffer []byte) error {
	return h.loadMissing(ctx, kvs, h.loadAtHand(kvs, buffer, h.LoadStoredNoWait))
}

// loadMissing loads the stored forms of the values at those places, which were not at hand.
func (h *History) loadMissing(ctx context.Context, kvs []*entry.KeyValue, missing []int) error {
	if missing = h.loadLocalRest(ctx, kvs, missing); len(missing) == 0 {
		return nil
	}
	wanted := make([]*entry.KeyValue, len(missing))
	for j, i := range missing {
		wanted[j] = kvs[i]
	}
	caches := h.light.Load() && store.UnloadedBytes(wanted) <= cachedLoadBytesMax
	if caches {
		h.noteFetches(wanted)
	}
	rest := h.askPeers(ctx, wanted, func(j int, value []byte) {
		if kvs[missing[j]] = wanted[j].WithValue(slices.Clone(value)); caches {
			h.options.Values.Put(wanted[j].ValueID(), value)
		}
	})
	var count, oldest int64 = 0, math.MaxInt64
	for _, kv := range rest {
		if kv != nil {
			count, oldest = count+1, min(oldest, kv.ModRevision)
		}
	}
	if count == 0 {
		return nil
	}
	h.valuesFromBucket.Add(count)
	// Each reader of the bucket has buffers of its own, so readers take turns.
	done, err := h.awaitTurn(ctx, h.loaders, min(count*valueReadBytes, h.options.loadBytesMax()), oldest)
	if err != nil {
		return err
	}
	defer done()
	return h.readFromBucket(ctx, h.peers, rest, func(j int, value []byte) {
		kvs[missing[j]] = wanted[j].WithValue(slices.Clone(value))
	})
}

// LoadInParallel is LoadInto for a client that waits. Other cores help, as far as History has any to spare.
func (h *History) LoadInParallel(ctx context.Context, kvs []*entry.KeyValue, buffer []byte) error {
	type span struct {
		kvs    []*entry.KeyValue
		buffer []byte
	}
	var spans []span
	for rest := kvs; len(rest) > 0; {
		n, bytes := 0, 0
		for ; n < len(rest) && bytes < spanBytes; n++ {
			bytes += int(store.UnloadedBytes(rest[n : n+1]))
		}
		bytes = min(bytes, len(buffer))
		spans, rest, buffer = append(spans, span{rest[:n], buffer[:bytes:bytes]}), rest[n:], buffer[bytes:]
	}
	var taken atomic.Int64
	work := func() {
		for done := 1; ; done++ {
			i := int(taken.Add(1)) - 1
			if i >= len(spans) {
				return
			}
			if h.loadAtHand(spans[i].kvs, spans[i].buffer, h.LoadNoWait); done%spansBetweenYields == 0 {
				yield.Yield()
			}
		}
	}
	var helping sync.WaitGroup
	for n := 2; 2*n <= len(spans) && h.loadHelpers.TryAcquire(1); n++ {
		helping.Go(func() {
			defer h.loadHelpers.Release(1)
			work()
		})
	}
	work()
	helping.Wait()
	return h.Load(ctx, kvs)
}

// WithPrevious returns a copy of records, with those of their previous values that a chunk
// stores, as far as this node has them. It waits for the disk for so long at most. It uses the
// memory of *buffer, which it grows to fit.
func (h *History) WithPrevious(records []entry.Record, timeout time.Duration, buffer *[]byte) []entry.Record {
	return h.WithPreviousUpTo(math.MaxInt, records, timeout, buffer)
}

// WithPreviousUpTo is WithPrevious, but loads no value that is longer than bytesMax.
func (h *History) WithPreviousUpTo(bytesMax int, records []entry.Record, timeout time.Duration, buffer *[]byte) []entry.Record {
	records = slices.Clone(records)
	previous, stores := make([]*entry.KeyValue, 0, len(records)), make([]bool, len(records))
	for i, r := range records {
		if i%warmedValues == 0 {
			entry.WarmRecords(records[i:min(i+warmedValues, len(records))])
		}
		if stores[i] = r.StoresPrevious(); stores[i] {
			previous = append(previous, r.Previous...)
		}
	}
	tooLong := map[int]*entry.KeyValue{}
	for i, kv := range previous {
		if kv.NeedsLoading() && kv.Value.Len() > bytesMax {
			tooLong[i], previous[i] = kv, nil
			continue
		}
		// A busy key is written twice in one chunk, and the first write may not be published yet.
		if !kv.NeedsLoading() || kv.ModRevision < records[0].Revision {
			continue
		}
		writer := int(min(kv.ModRevision-records[0].Revision, int64(len(records)-1))) // if each record has a revision of its own
		if records[writer].Revision != kv.ModRevision || len(records[writer].Changes) == 0 {
			writer = sort.Search(len(records), func(i int) bool { return records[i].Revision >= kv.ModRevision })
		}
		if value, found := records[writer].Value(kv.ValueID()); found {
			previous[i] = kv.WithValue(value)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	*buffer = slices.Grow((*buffer)[:0], int(store.UnloadedBytes(previous)))
	h.loadLocal(ctx, previous, *buffer)
	for i, kv := range tooLong {
		previous[i] = kv
	}
	for i, r := range records {
		if stores[i] {
			records[i].Previous, previous = previous[:len(r.Previous)], previous[len(r.Previous):]
		}
	}
	return records
}

// loadLocal loads stored forms, and returns the places in kvs that still need loading.
func (h *History) loadLocal(ctx context.Context, kvs []*entry.KeyValue, buffer []byte) (missing []int) {
	return h.loadLocalRest(ctx, kvs, h.loadAtHand(kvs, buffer, h.LoadStoredNoWait))
}

// loadLocalRest is loadLocal for the places that were not at hand.
func (h *History) loadLocalRest(ctx context.Context, kvs []*entry.KeyValue, missing []int) []int {
	onDisk := missing
	select {
	case <-h.options.Values.Opened():
		onDisk = slices.DeleteFunc(slices.Clone(missing), func(i int) bool { return !h.options.Values.Has(kvs[i].ValueID()) })
	default:
	}
	if len(onDisk) > 0 && ctx.Err() == nil {
		h.loadFromDisk(ctx, kvs, onDisk)
	}
	return slices.DeleteFunc(missing, func(i int) bool { return !kvs[i].NeedsLoading() })
}

// loadAtHand is loadLocal for the values that take no waiting.
func (h *History) loadAtHand(kvs []*entry.KeyValue, buffer []byte, load func(*entry.KeyValue, []byte) *entry.KeyValue) (missing []int) {
	buffer = buffer[:cap(buffer)]
	var sinceYield int
	for i, kv := range kvs {
		if i%warmedValues == 0 && len(kvs) > 1 {
			h.warmValues(kvs[i:min(i+warmedValues, len(kvs))])
		}
		if !kv.NeedsLoading() {
			continue
		}
		if sinceYield >= bytesBetweenYields {
			yield.Yield()
			sinceYield = 0
		}
		n := min(kv.Value.Len(), len(buffer))
		if kvs[i] = load(kv, buffer[:n:n]); kvs[i].NeedsLoading() {
			missing = append(missing, i)
		}
		buffer, sinceYield = buffer[n:], sinceYield+kv.Value.Len()
	}
	return missing
}

// warmedValues is about as many reads of memory as a processor has under way at once.
const warmedValues = 32

// warmValues brings into the processor's cache what looking for a few values will read. Their waits then overlap.
func (h *History) warmValues(kvs []*entry.KeyValue) {
	ids, writers := make([]entry.ValueID, 0, warmedValues), make([]*entry.Record, 0, warmedValues)
	for _, kv := range kvs {
		if kv.NeedsLoading() {
			ids = append(ids, kv.ValueID())
		}
	}
	if forgotten := h.forgottenBefore.Load(); slices.ContainsFunc(ids, func(id entry.ValueID) bool { return id.Revision >= forgotten }) {
		h.mu.Lock()
		ids = slices.DeleteFunc(ids, func(id entry.ValueID) bool {
			records, _ := h.recent.since(id.Revision)
			if len(records) > 0 {
				writers = append(writers, &records[0])
			}
			return len(records) > 0
		})
		h.mu.Unlock()
	}
	entries := make([]*entry.Entry, 0, warmedValues)
	for _, r := range writers {
		entries = append(entries, r.Entry)
	}
	entry.Warm(entries)
	h.options.Values.Warm(ids)
}

// loadFromDisk reads several values at a time. A read of a file cannot be canceled, so
// each has a goroutine that may outlive the call.
func (h *History) loadFromDisk(ctx context.Context, kvs []*entry.KeyValue, places []int) {
	type result struct {
		place int
		kv    *entry.KeyValue
	}
	results := make(chan result, oneLoadsDiskReadsMax)
	silence := time.NewTimer(diskTimeout)
	defer silence.Stop()
	for reading := 0; reading > 0 || len(places) > 0; {
		turns := h.diskReads
		if len(places) == 0 || reading == oneLoadsDiskReadsMax {
			turns = nil
		}
		select {
		case turns <- struct{}{}:
			r := result{places[0], kvs[places[0]]}
			places, reading = places[1:], reading+1
			go func() {
				<-h.options.Values.Opened()
				if value, found := h.options.Values.Get(r.kv.ValueID()); found {
					r.kv = r.kv.WithValue(value)
				}
				<-h.diskReads
				results <- r
			}()
		case r := <-results:
			kvs[r.place], reading = r.kv, reading-1
			silence.Reset(diskTimeout)
		case <-silence.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// readValues gets values from the peers, and the rest from the bucket.
func (h *History) readValues(ctx context.Context, kvs []*entry.KeyValue, yield func(i int, value []byte)) error {
	return h.readFromBucket(ctx, h.peers, h.askPeers(ctx, kvs, yield), yield)
}

// readStoredValues reads values from the spill, and the rest from the bucket. It may yield one twice.
func (h *History) readStoredValues(ctx context.Context, kvs []*entry.KeyValue, yield func(i int, value []byte)) error {
	rest, err := h.archive.ReadSpilledValues(ctx, kvs, yield)
	var newest int64
	for _, kv := range rest {
		if kv != nil {
			newest = max(newest, kv.ModRevision)
		}
	}
	if err != nil || newest == 0 {
		return err
	}
	return h.withManifest(ctx, math.MaxInt64, newest, func(m head.Manifest) error { return h.archive.ReadValues(ctx, m, rest, yield) })
}

// readFromBucket is the archive's ReadValues, by the newest head. It skips any of kvs that is nil. If the bucket
// fails it waits for others, which may be nil: they may have been slow before, or have the last copies.
func (h *History) readFromBucket(ctx context.Context, others *peers.Fetcher, kvs []*entry.KeyValue, yield func(i int, value []byte)) error {
	found := make([]atomic.Bool, len(kvs))
	err := h.readStoredValues(ctx, kvs, func(i int, value []byte) {
		if !found[i].Swap(true) {
			yield(i, value)
		}
	})
	if err == nil || ctx.Err() != nil {
		return err
	}
	missing := slices.Clone(kvs)
	for i, kv := range kvs {
		if found[i].Load() {
			missing[i] = nil
		} else if kv != nil && isLoss(err) && h.Current().Get(kv.Key).Equal(kv) {
			h.noteLoss(h.Current().Get(kv.Key))
		}
	}
	var lacks bool
	var lost *entry.KeyValue // the first that is live
	for _, kv := range others.Fetch(ctx, peers.Patient, missing, yield) {
		if lacks = lacks || kv != nil; kv != nil && lost == nil && h.Current().Get(kv.Key).Equal(kv) {
			lost = kv
		}
	}
	switch {
	case !lacks:
		return nil
	case !errors.Is(err, archive.ErrNotRetained):
		return err
	case lost != nil:
		return fmt.Errorf("this node is so far behind that the bucket no longer has %v, which is %w", lost.ValueID(), archive.ErrNotRetained)
	}
	return store.Compacted
}
