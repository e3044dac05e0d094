package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A large value is looked for in three indexes, in this order: the recent record that wrote it, the
// value cache, and the bucket. Recent records and the bucket have every value between them, since a
// record stays in memory until the bucket holds it, or the spill does in its place. The cache only
// saves time.

const (
	// diskReadsMax bounds the threads that wait for the disk, for all callers together.
	diskReadsMax = 64
	// diskReadsPerLoadMax is one caller's share of diskReadsMax.
	diskReadsPerLoadMax = 16
	// bytesBetweenYields takes about a quarter of a millisecond to load.
	bytesBetweenYields = 256 << 10
	// diskTimeout is how long a load waits for any of its disk reads to finish, before it turns to
	// the bucket.
	diskTimeout = time.Second
)

// Find returns the stored form of a value, if the record that wrote it is still in memory.
func (h *History) Find(id entry.ValueID) ([]byte, bool) {
	if records, _ := h.Recent(id.Revision); len(records) > 0 {
		return records[0].Value(id)
	}
	return nil, false
}

// LoadNoWait returns a copy of kv with its value, if it can get the value without waiting for the
// disk or the bucket. Otherwise it returns kv itself, which may be nil. The value may still be
// packed, and it uses the memory of buffer if that is large enough.
func (h *History) LoadNoWait(kv *entry.KeyValue, buffer []byte) *entry.KeyValue {
	if !kv.NeedsLoading() {
		return kv
	}
	value, found := h.Find(kv.ValueID())
	if !found {
		value, found = h.options.Values.GetNoWait(kv.ValueID(), buffer)
	}
	if !found {
		return kv
	}
	return kv.WithValue(value)
}

// Loader returns a store.Loader that calls Load with ctx.
func (h *History) Loader(ctx context.Context) store.Loader {
	return func(kvs []*entry.KeyValue) error { return h.Load(ctx, kvs) }
}

// Load replaces each of kvs that needs loading with a copy that has its unpacked value. The
// versions must come from states or records that this History has published. Load fails with
// store.Compacted if a version has been replaced and the bucket no longer has it.
func (h *History) Load(ctx context.Context, kvs []*entry.KeyValue) error {
	// scratch holds one packed value at a time. Without it, a list would make half as much garbage
	// again.
	var scratch []byte
	var yielder byteYielder
	for i, kv := range kvs {
		if !kv.NeedsLoading() {
			continue
		}
		yielder.before(kv)
		scratch = slices.Grow(scratch, kv.Value.Len())
		kv = h.LoadNoWait(kv, scratch)
		if !kv.NeedsLoading() {
			kvs[i] = kv.WithValue(kv.Value.AppendTo(nil))
		}
	}
	err := h.LoadInto(ctx, kvs, nil)
	for i, kv := range kvs {
		if kv != nil && kv.Value.Packed() {
			yielder.before(kv)
			kvs[i] = kv.Unpacked(nil)
		}
	}
	return err
}

// A byteYielder counts the bytes that a loop has loaded since it last yielded to requests.
type byteYielder int

func (p *byteYielder) before(kv *entry.KeyValue) {
	if *p >= bytesBetweenYields {
		yield.Yield()
		*p = 0
	}
	*p += byteYielder(kv.Value.Len())
}

// LoadInto is Load for bulk work, where Load would make too much garbage. It puts the values in
// buffer as far as they fit, and leaves packed values packed.
func (h *History) LoadInto(ctx context.Context, kvs []*entry.KeyValue, buffer []byte) error {
	missing := h.loadLocal(ctx, kvs, buffer)
	if len(missing) == 0 {
		return nil
	}
	wanted := make([]*entry.KeyValue, len(missing))
	for j, i := range missing {
		wanted[j] = kvs[i]
	}
	h.cache.valuesFromBucket.Add(int64(len(wanted)))
	return h.readValues(ctx, wanted, func(j int, value []byte) {
		kvs[missing[j]] = wanted[j].WithValue(slices.Clone(value))
	})
}

// WithPrevious returns a copy of records in which the previous values that a chunk stores are
// loaded, as far as this node has them locally. It never reads the bucket, and waits at most
// timeout for the disk. The values use the memory of *buffer, which it grows to fit.
func (h *History) WithPrevious(records []entry.Record, timeout time.Duration, buffer *[]byte) []entry.Record {
	records = slices.Clone(records)
	var previous []*entry.KeyValue
	for _, r := range records {
		if r.StoresPrevious() {
			previous = append(previous, r.Previous...)
		}
	}
	// If a key is written twice in one chunk, the first write may not be published yet. Its value
	// is then only in records.
	for i, kv := range previous {
		if !kv.NeedsLoading() {
			continue
		}
		writer := sort.Search(len(records), func(i int) bool { return records[i].Revision >= kv.ModRevision })
		if value, found := records[writer].Value(kv.ValueID()); found {
			previous[i] = kv.WithValue(value)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	*buffer = slices.Grow((*buffer)[:0], int(store.UnloadedBytes(previous)))
	h.loadLocal(ctx, previous, *buffer)
	for i, r := range records {
		if r.StoresPrevious() {
			records[i].Previous, previous = previous[:len(r.Previous)], previous[len(r.Previous):]
		}
	}
	return records
}

// loadLocal loads the values that are in recent records or the value cache. It returns the indexes
// of the kvs that still need loading.
func (h *History) loadLocal(ctx context.Context, kvs []*entry.KeyValue, buffer []byte) (missing []int) {
	buffer = buffer[:cap(buffer)]
	var yielder byteYielder
	for i, kv := range kvs {
		if !kv.NeedsLoading() {
			continue
		}
		yielder.before(kv)
		n := min(kv.Value.Len(), len(buffer))
		kvs[i] = h.LoadNoWait(kv, buffer[:n:n])
		if kvs[i].NeedsLoading() {
			missing = append(missing, i)
		}
		buffer = buffer[n:]
	}
	if len(missing) > 0 && ctx.Err() == nil {
		h.loadFromDisk(ctx, kvs, missing)
	}
	return slices.DeleteFunc(missing, func(i int) bool { return !kvs[i].NeedsLoading() })
}

// loadFromDisk loads kvs[i] from the value cache for each i in indexes, several at a time. A read
// of a file cannot be canceled, so each read has a goroutine that may outlive the call.
func (h *History) loadFromDisk(ctx context.Context, kvs []*entry.KeyValue, indexes []int) {
	type result struct {
		index int
		kv    *entry.KeyValue
	}
	results := make(chan result, diskReadsPerLoadMax)
	stalled := time.NewTimer(diskTimeout)
	defer stalled.Stop()
	for reading := 0; reading > 0 || len(indexes) > 0; {
		slots := h.diskReads
		if len(indexes) == 0 || reading == diskReadsPerLoadMax {
			slots = nil
		}
		select {
		case slots <- struct{}{}:
			r := result{indexes[0], kvs[indexes[0]]}
			indexes = indexes[1:]
			reading++
			go func() {
				<-h.options.Values.Opened()
				if value, found := h.options.Values.Get(r.kv.ValueID()); found {
					r.kv = r.kv.WithValue(value)
				}
				<-h.diskReads
				results <- r
			}()
		case r := <-results:
			kvs[r.index] = r.kv
			reading--
			stalled.Reset(diskTimeout)
		case <-stalled.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// readValues calls yield once with each value of kvs, from the spill or the bucket. If the bucket no
// longer has one, it fails with store.Compacted, unless this node still shows that version as current.
// That means that the node is far behind, and not that the reader asked for a compacted revision.
func (h *History) readValues(ctx context.Context, kvs []*entry.KeyValue, yield func(i int, value []byte)) error {
	found := make([]atomic.Bool, len(kvs))
	yieldOnce := func(i int, value []byte) {
		if !found[i].Swap(true) {
			yield(i, value)
		}
	}
	rest, err := h.archive.ReadSpilledValues(ctx, kvs, yieldOnce)
	var newest int64
	for _, kv := range rest {
		if kv != nil {
			newest = max(newest, kv.ModRevision)
		}
	}
	if err != nil || newest == 0 {
		return err
	}
	err = h.withManifest(ctx, math.MaxInt64, newest, func(m head.Manifest) error {
		return h.archive.ReadValues(ctx, m, rest, yieldOnce)
	})
	if !errors.Is(err, archive.ErrNotRetained) {
		return err
	}
	for i, kv := range kvs {
		if !found[i].Load() && h.Current().Get(kv.Key).Equal(kv) {
			return fmt.Errorf("this node is so far behind that the bucket no longer has %v", kv.ValueID())
		}
	}
	return store.Compacted
}
