package history

import (
	"context"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/history/peers"
)

// localBatchBytes is how much is read from the cache at a time for other nodes' sake.
const localBatchBytes = 2 << 20

// SetPeers must be called before Run, if at all. They answer by WithLocalValues.
func (h *History) SetPeers(nodes peers.Nodes) { h.peers = peers.New(nodes, h.options.Logger) }

// AvoidBucket is for a node that has started without the bucket. It waits for the peers' values however long they take,
// and the index leaves out the revisions that only the bucket has.
func (h *History) AvoidBucket(avoid bool) { h.avoidsBucket.Store(avoid) }

// localBuffers holds the memory of WithLocalValues.
var localBuffers = sync.Pool{New: func() any { return new([]byte) }}

// WithLocalValues lends use the stored form of each of kvs, or nil where this node lacks it. It asks neither the bucket nor a peer.
func (h *History) WithLocalValues(ctx context.Context, kvs []*entry.KeyValue, use func(values [][]byte)) {
	buffer := localBuffers.Get().(*[]byte)
	defer localBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(min(store.UnloadedBytes(kvs), localBatchBytes)))
	kvs = slices.Clone(kvs)
	h.loadLocal(ctx, kvs, *buffer)
	values := make([][]byte, len(kvs))
	for i, kv := range kvs {
		if !kv.NeedsLoading() {
			values[i] = kv.Value.Stored()
		}
	}
	use(values)
}

// SpilledValues returns the stored form of each of kvs that the spill has, or else nil: in the entry that wrote it, or
// in the one that replaced it. A light node's own spill lacks most of the latter.
func (h *History) SpilledValues(ctx context.Context, kvs []*entry.KeyValue) [][]byte {
	values, spilled := make([][]byte, len(kvs)), h.archive.Spilled()
	if len(spilled.Chunks) == 0 || h.Current() == nil {
		return values
	}
	done, err := h.awaitTurn(ctx, h.loaders, min(int64(len(kvs))*valueReadBytes, h.options.loadBytesMax()), spilled.Tip.Revision)
	if err != nil {
		return values
	}
	defer done()
	var mu sync.Mutex // guards values
	keep := func(i int, value []byte) {
		mu.Lock()
		defer mu.Unlock()
		values[i] = slices.Clone(value)
	}
	// An error only leaves values out, and the reader has reported any damage.
	rest, _ := h.archive.ReadSpilledValues(ctx, kvs, keep)
	var picks []chunk.Pick
	places := map[entry.ValueID]int{}
	for i, kv := range rest {
		if kv == nil {
			continue
		}
		key := entry.RangeOf(kv.Key, nil)
		if next := h.NextChange(key, max(kv.ModRevision, spilled.Floor.Revision)+1, 1); next <= spilled.Tip.Revision {
			picks, places[kv.ValueID()] = append(picks, chunk.Pick{Revision: next, Keys: key}), i
		}
	}
	_ = h.Fetch(ctx, chunk.Picking(picks...), inOrderVisitor(func(records []entry.Record) {
		for _, r := range records {
			for _, kv := range r.Previous {
				if kv == nil || !kv.Value.Large() || kv.NeedsLoading() {
					continue
				}
				if i, wanted := places[kv.ValueID()]; wanted {
					keep(i, kv.Value.Stored())
				}
			}
		}
	}))
	return values
}

// askPeers passes yield the values that the peers give at once, and returns kvs with nil in their places.
func (h *History) askPeers(ctx context.Context, kvs []*entry.KeyValue, yield func(i int, value []byte)) (rest []*entry.KeyValue) {
	manner := peers.Hurried
	if h.avoidsBucket.Load() {
		manner = peers.Patient
	}
	return h.peers.Fetch(ctx, manner, kvs, yield)
}
