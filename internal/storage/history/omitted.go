package history

import (
	"context"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

const (
	// CacheOmitted looks ahead for about ten seconds of a busy cluster's writes.
	omittedRevisionsMax = 32 << 10
	omittedValuesMax    = 32 << 10
	omittedBytesMax     = 256 << 20
	// What the cache has no room for may take one part in omittedShare of Options.ReadAheadBytes. A scan leaves as much.
	omittedShare = 4
)

// A Lookahead is the previous values that one replay has fetched ahead. It only saves time.
type Lookahead struct {
	// Through is how far it goes.
	Through int64

	history *History
	release func()      // lets those in the cache be swept
	full    bool        // the cache had no room for some
	held    *heldValues // nil if there are none
	bytes   int64       // that those have of History's readAhead
}

// heldValues are some that the cache had no room for. They are immutable.
type heldValues struct{ byID map[entry.ValueID][]byte }

// CacheOmitted fetches the previous values of some keys that the chunks omit from revision from on. A leader whose own cache was cold
// omits nearly all. They lie all over the bucket, so a replay that fetched them as it came to them would read each block
// dozens of times. It reports no failure: whoever needs a value will ask for it again.
// It closes the replay's last Lookahead, which may be nil, and the caller must close the next.
func (h *History) CacheOmitted(ctx context.Context, from int64, keys chunk.Ranges, last *Lookahead) *Lookahead {
	last.Close()
	l, bytesMax := &Lookahead{history: h, release: h.Retain()}, int64(omittedBytesMax)
	wasFull := last != nil && last.full
	if wasFull {
		bytesMax = min(bytesMax, h.options.ReadAheadBytes/omittedShare)
	}
	var (
		omitted []*entry.KeyValue
		bytes   int64
	)
	neededAt := map[*entry.KeyValue]int64{}
	_, _ = h.Scan(ctx, from, keys, func(records []entry.Record) func() bool {
		return func() bool {
			for _, r := range records {
				if l.Through = r.Revision; !r.StoresPrevious() {
					continue
				}
				for _, kv := range r.Previous {
					if kv.NeedsLoading() && keys.Contains(kv.Key) {
						kv = kv.Clone()
						omitted, bytes, neededAt[kv] = append(omitted, kv), bytes+int64(kv.Value.Len()), r.Revision
					}
				}
			}
			return len(omitted) < omittedValuesMax && bytes < bytesMax && l.Through-from < omittedRevisionsMax
		}
	})
	// Unless all would fit in memory, only the cache can take them at once.
	missing := slices.DeleteFunc(omitted, h.keepIfLocal)
	if h.fitting(missing) < len(missing) && !wasFull && h.cacheValues(ctx, missing, h.fill) != errCacheFull {
		return l
	}
	missing = slices.DeleteFunc(missing, h.keepIfLocal)
	if n := h.fitting(missing); n < len(missing) {
		missing, l.Through, l.full = missing[:n], max(from, neededAt[missing[n]]-1), true
	}
	_ = h.cacheValues(ctx, missing, l.fillOrHold)
	return l
}

// fitting returns how many of some values, from the first, a Lookahead may hold.
func (h *History) fitting(kvs []*entry.KeyValue) int {
	room := h.options.ReadAheadBytes / omittedShare
	for i, kv := range kvs {
		if room -= heldBytes(kv); room < 0 {
			return i
		}
	}
	return len(kvs)
}

func heldBytes(kv *entry.KeyValue) int64 { return int64(versionOverheadBytes + kv.Value.Len()) }

// fillOrHold puts values from the bucket into the cache, or else holds them, unless other readers have the memory.
func (l *Lookahead) fillOrHold(ctx context.Context, kvs []*entry.KeyValue) error {
	h, held := l.history, &heldValues{map[entry.ValueID][]byte{}}
	var mu sync.Mutex // guards held and l
	err := h.readValues(ctx, kvs, func(i int, value []byte) {
		if h.options.Values.Fill(kvs[i].ValueID(), value) {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if l.full = true; h.readAhead.TryAcquire(heldBytes(kvs[i])) {
			l.bytes += heldBytes(kvs[i])
			held.byID[kvs[i].ValueID()] = slices.Clone(value)
		}
	})
	if len(held.byID) > 0 {
		l.held = held
		h.heldValues.Store(held, nil)
	}
	return err
}

// FreeMemory is for a replay that has passed Through. l may be nil.
func (l *Lookahead) FreeMemory() {
	if l != nil && l.held != nil {
		l.history.heldValues.Delete(l.held)
		l.history.readAhead.Release(l.bytes)
		l.held, l.bytes = nil, 0
	}
}

// Close also lets the cache drop the values. l may be nil.
func (l *Lookahead) Close() {
	if l != nil {
		l.FreeMemory()
		l.release()
	}
}

// findInMemory is Find that also knows the values of every Lookahead.
func (h *History) findInMemory(id entry.ValueID) ([]byte, bool) {
	if value, found := h.Find(id); found {
		return value, true
	}
	for held := range h.heldValues.Range {
		if value, found := held.(*heldValues).byID[id]; found {
			return value, true
		}
	}
	return nil, false
}
