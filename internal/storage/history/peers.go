package history

import (
	"context"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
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

// HasEveryValue reports whether it has read all the live values from this node's cache before ctx ended. A disk
// can rot, fail or hang, so the index proves nothing. Nor does a recent record, which will soon leave memory.
func (h *History) HasEveryValue(ctx context.Context) bool {
	has := h.sharing.share.Load() == nil
	var buffer []byte
	var batch []*entry.KeyValue // of those that are not at hand
	var bytes int
	readBatch := func() {
		h.loadFromDisk(ctx, batch, everyPlace(batch))
		for _, kv := range batch {
			has = has && !(kv.NeedsLoading() && h.Current().Get(kv.Key).Equal(kv))
		}
		has, batch, bytes = has && ctx.Err() == nil, batch[:0], 0
		yield.Yield()
	}
	eachLarge(h.Current(), func(_ int, kv *entry.KeyValue) {
		if !has {
			return
		}
		id := kv.ValueID()
		if value, found := h.Find(id); found { // copyValues may not have come to it
			h.cacheRecent(id, value)
		} else {
			h.copyLingering(id)
		}
		if value, found := h.options.Values.GetNoWait(id, buffer); found {
			buffer = value
		} else {
			batch = append(batch, kv.Unloaded())
		}
		if bytes += kv.Value.Len(); bytes >= localBatchBytes {
			readBatch()
		}
	})
	readBatch()
	return has
}

func everyPlace(kvs []*entry.KeyValue) []int {
	places := make([]int, len(kvs))
	for i := range places {
		places[i] = i
	}
	return places
}

// askPeers passes yield the values that the peers give at once, and returns kvs with nil in their places.
func (h *History) askPeers(ctx context.Context, kvs []*entry.KeyValue, yield func(i int, value []byte)) (rest []*entry.KeyValue) {
	manner := peers.Hurried
	if h.avoidsBucket.Load() {
		manner = peers.Patient
	}
	return h.peers.Fetch(ctx, manner, kvs, yield)
}
