package history

import (
	"context"
	"errors"
	"runtime"

	"github.com/cairn-kv/cairn/internal/base/ordered"
	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// vouchedBatches are picked from the state at a time, and then read side by side.
const vouchedBatches = 64

var errValueUnread = errors.New("a value could not be read")

// ReadLiveValues reads the live values from this node's cache, from a key on, until ctx ends. It returns the key
// to go on from, or nil if it has read all. It fails if one is lacking, or if it got nowhere.
//
// A disk can rot, fail or hang, so the index proves nothing. Nor does a recent record, which will soon leave memory.
func (h *History) ReadLiveValues(ctx context.Context, from []byte) (rest []byte, ok bool) {
	if h.sharing.share.Load() != nil {
		return nil, false
	}
	limits := ordered.Limits{Items: max(runtime.GOMAXPROCS(0)/2, 1)} // the writes keep the other half
	for {
		batches := h.pickBatches(from)
		err := ordered.Run(ctx, limits, batches, nil, h.readBatch, func(next []byte) error {
			from, rest = next, next
			return nil
		})
		switch {
		case err != nil:
			return rest, rest != nil && ctx.Err() != nil
		case rest == nil:
			return nil, true
		}
	}
}

// A valueBatch is about localBatchBytes of large values, and the key of the next, or nil if there is none.
type valueBatch struct {
	versions []*entry.KeyValue
	next     []byte
}

// pickBatches returns at least one.
func (h *History) pickBatches(from []byte) (batches []valueBatch) {
	var last valueBatch
	var bytes, walked int
	_ = h.Current().Ascend(entry.KeyRange{Start: from}, func(kv *entry.KeyValue) bool {
		if walked++; walked%keysBetweenYields == 0 {
			yield.Yield()
		}
		if !kv.Value.Large() {
			return true
		}
		if bytes >= localBatchBytes {
			if last.next = kv.Key; len(batches) == vouchedBatches-1 {
				return false
			}
			batches, last, bytes = append(batches, last), valueBatch{}, 0
		}
		last.versions, bytes = append(last.versions, kv), bytes+kv.Value.Len()
		return true
	})
	return append(batches, last)
}

func (h *History) readBatch(ctx context.Context, b valueBatch) (next []byte, _ error) {
	defer yield.Yield()
	var buffer []byte
	var onDisk []*entry.KeyValue
	for _, kv := range b.versions {
		id := kv.ValueID()
		if value, found := h.Find(id); found { // copyValues may not have come to it
			h.cacheRecent(id, value)
		} else {
			h.copyLingering(id)
		}
		if value, found := h.options.Values.GetNoWait(id, buffer); found {
			buffer = value
		} else {
			onDisk = append(onDisk, kv.Unloaded())
		}
	}
	h.loadFromDisk(ctx, onDisk, everyPlace(onDisk))
	for _, kv := range onDisk {
		if kv.NeedsLoading() && h.Current().Get(kv.Key).Equal(kv) {
			return nil, errValueUnread
		}
	}
	return b.next, ctx.Err()
}

func everyPlace(kvs []*entry.KeyValue) []int {
	places := make([]int, len(kvs))
	for i := range places {
		places[i] = i
	}
	return places
}
