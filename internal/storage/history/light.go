package history

import (
	"context"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// A light node caches only what it expects to need: the values that a watcher will want as previous ones, and those that small reads
// have fetched. The oldest go when the cache is full, live or not, so it is never walked or refilled. Full nodes have the rest.

const (
	// generations is into how many parts the cache is cut by age.
	generations = 8
	// The cache's index is in memory, and values may pack to almost nothing. So it holds one for so much of Options.KeysBytes.
	keysBytesPerValue = 256
	// A larger load is a page of a list, which would only push out what is needed.
	cachedLoadBytesMax = 128 << 10
)

// watchedValues wait to be copied to the cache.
type watchedValues struct {
	mu  sync.Mutex
	kvs []values.Change // that replace nothing, so that the cache keeps them all in the order of their age
}

func (w *watchedValues) take() (kvs []values.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	kvs, w.kvs = w.kvs, nil
	return kvs
}

// NoteWatched is for a change of a recent record that has a watcher who wants previous values, and so will want this one.
func (h *History) NoteWatched(kv *entry.KeyValue) {
	if h.light.Load() && kv.Value.Large() && kv.Value.Loaded() {
		h.watched.mu.Lock()
		defer h.watched.mu.Unlock()
		h.watched.kvs = append(h.watched.kvs, values.Change{New: kv})
	}
}

// noteFetches tells Options.NoteFetch of the values among kvs that came in thin records.
func (h *History) noteFetches(kvs []*entry.KeyValue) {
	for _, kv := range kvs {
		if h.options.NoteFetch != nil && kv.ModRevision >= h.forgottenBefore.Load() {
			h.options.NoteFetch(kv.Key)
		}
	}
}

// KeepEveryValue makes a light node's History a full one's, which then fetches all that it lacks.
func (h *History) KeepEveryValue() {
	h.light.Store(false)
	h.watched.take()
}

// tendLightly keeps the cache within Options.LightBytes for as long as the node is light, or until ctx ends.
func (h *History) tendLightly(ctx context.Context) {
	cache, generationBytes := h.options.Values, h.options.LightBytes/generations
	valueBytesMin := h.options.LightBytes / max(h.options.KeysBytes/keysBytesPerValue, 1)
	size := func() int64 {
		stats := cache.Stats()
		return max(stats.DiskBytes+stats.MemoryBytes, stats.Values*valueBytesMin)
	}
	var markings []*values.Marking // a sweep by the first forgets what was put before it
	var sizeAtMarking int64
	heldBytes := size() // beyond the bound, while the cache is inherited
	for h.light.Load() && wait.Doze(ctx, upkeepInterval) == nil {
		if h.Current() == nil || !h.light.Load() { // one that was a voter turns full as it starts, and needs its cache
			continue
		}
		before := size()
		if len(markings) == 0 || before-sizeAtMarking >= generationBytes {
			markings, sizeAtMarking = append(markings, cache.Mark()), before
		}
		inherited := h.options.Inherited != nil && h.options.Inherited()
		if !inherited {
			heldBytes = 0
		}
		if h.audit.refused.Swap(false) || before-heldBytes > h.options.LightBytes-generationBytes {
			if inherited {
				markings = []*values.Marking{cache.Mark()}
				eachLarge(h.Current(), func(_ int, kv *entry.KeyValue) { cache.Keep(kv.ValueID()) })
			}
			markings[0].Sweep(ctx)
			markings, sizeAtMarking, heldBytes = markings[1:], sizeAtMarking-max(before-size(), 0), size()
		}
	}
}
