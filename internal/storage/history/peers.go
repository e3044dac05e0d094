package history

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// When the bucket has lost a value, the other nodes' caches have the last copies. They are asked only then, or after AvoidBucket.

// Peers are the cluster's other nodes.
type Peers interface {
	// Names returns those that are worth asking, best first.
	Names() []string
	// Values returns what that node's LocalValues does. It need not check them.
	Values(ctx context.Context, name string, kvs []*entry.KeyValue) ([][]byte, error)
}

const (
	// peerBatchBytes is how much one question asks for, with up to one value more.
	peerBatchBytes = 2 << 20
	// peerCallsMax bounds the questions in flight, for all callers together.
	peerCallsMax = 4
)

// SetPeers must be called before Run, if at all.
func (h *History) SetPeers(p Peers) { h.peers = p }

// AvoidBucket is for a node that has started without the bucket. The peers are asked for values first,
// and the index leaves out the revisions that only the bucket has.
func (h *History) AvoidBucket(avoid bool) { h.avoidsBucket.Store(avoid) }

// LocalValues returns the value of each of kvs, or nil where this node lacks it. It asks neither the bucket nor a peer.
func (h *History) LocalValues(ctx context.Context, kvs []*entry.KeyValue) [][]byte {
	kvs = slices.Clone(kvs)
	h.loadLocal(ctx, kvs, nil)
	values := make([][]byte, len(kvs))
	for i, kv := range kvs {
		if !kv.NeedsLoading() {
			values[i] = kv.Value.Stored()
		}
	}
	return values
}

// HasEveryValue reports whether it has read all the live values from this node's cache before ctx ended. A disk
// can rot, fail or hang, so the index proves nothing. Nor does a recent record, which will soon leave memory.
func (h *History) HasEveryValue(ctx context.Context) bool {
	has := true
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
		if bytes += kv.Value.Len(); bytes >= peerBatchBytes {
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

// askPeersFirst returns kvs, with nil for each whose value a peer has given. It asks only after AvoidBucket.
func (h *History) askPeersFirst(ctx context.Context, peers Peers, kvs []*entry.KeyValue, yield func(i int, value []byte)) []*entry.KeyValue {
	if !h.avoidsBucket.Load() {
		return kvs
	}
	rest := slices.Clone(kvs)
	h.askPeers(ctx, peers, kvs, everyPlace(kvs), func(i int, value []byte) {
		rest[i] = nil
		yield(i, value)
	})
	return rest
}

// askPeers passes yield the values at those places of kvs that some peer has, checked
// against their names. It reports whether that was all of them.
func (h *History) askPeers(ctx context.Context, peers Peers, kvs []*entry.KeyValue, places []int, yield func(i int, value []byte)) bool {
	if peers == nil {
		return len(places) == 0
	}
	for _, name := range peers.Names() {
		var left []int
		for len(places) > 0 {
			n := 0
			for bytes := 0; n < len(places) && bytes < peerBatchBytes; n++ {
				bytes += kvs[places[n]].Value.Len()
			}
			lacking, err := h.askPeer(ctx, peers, name, kvs, places[:n], yield)
			if err != nil {
				h.options.Logger.Debug("cannot fetch values from a peer", "peer", name, "error", err)
				break
			}
			left, places = append(left, lacking...), places[n:]
		}
		places = append(left, places...)
	}
	return len(places) == 0
}

// askPeer is one question of askPeers.
func (h *History) askPeer(ctx context.Context, peers Peers, name string, kvs []*entry.KeyValue, places []int, yield func(int, []byte)) (lacking []int, _ error) {
	if err := h.peerCalls.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.peerCalls.Release(1)
	wanted := make([]*entry.KeyValue, len(places))
	for j, i := range places {
		wanted[j] = kvs[i]
	}
	values, err := peers.Values(ctx, name, wanted)
	if err != nil {
		return nil, err
	}
	for j, i := range places {
		if j < len(values) && kvs[i].ValueID().Matches(values[j]) {
			yield(i, values[j])
		} else {
			lacking = append(lacking, i)
		}
	}
	return lacking, nil
}
