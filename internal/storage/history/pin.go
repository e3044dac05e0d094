package history

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A sweep of the value cache does not wait for readers. So a reader that will need values which
// have been replaced pins them, and each marking keeps the values that are pinned.

// pinLowPriorityAfter is the age from which a pin is ignored while the cache is full. Some pins
// last as long as a client likes, and the current values matter more.
const pinLowPriorityAfter = 5 * time.Minute

// A pin is a set of versions whose values the cache should keep. Its function each lists them.
type pin struct {
	each  func(visit func(*entry.KeyValue))
	since time.Time
}

func (h *History) pin(each func(visit func(*entry.KeyValue))) (release func()) {
	p := &pin{each, time.Now()}
	h.cache.pins.Store(p, nil)
	return func() { h.cache.pins.Delete(p) }
}

// Pin keeps the values of kvs in the cache, once they are there. The caller must not change kvs.
func (h *History) Pin(kvs []*entry.KeyValue) (release func()) {
	return h.pin(func(visit func(*entry.KeyValue)) {
		for _, kv := range kvs {
			visit(kv)
		}
	})
}

// PinState is Pin for all the keys of a recent state, for a caller that reads them in order.
// Calling release(n) unpins the first n keys. The last call must have n at least the number of
// keys.
func (h *History) PinState(state *store.State) (release func(keys int)) {
	var rest atomic.Pointer[store.State]
	rest.Store(state.KeysAfter(0))
	unpin := h.pin(func(visit func(*entry.KeyValue)) { rest.Load().NotIn(h.Current(), visit) })
	all := state.Keys()
	return func(keys int) {
		before := rest.Load()
		rest.Store(before.KeysAfter(keys - (all - before.Keys())))
		if keys >= all {
			unpin()
		}
	}
}

// pinViews adds a permanent pin that covers whichever views are kept at the time of each marking.
func (h *History) pinViews() {
	h.pin(func(visit func(*entry.KeyValue)) { h.walkKept(math.MaxInt64, visit) })
}

// keepPinned marks the pinned values as in use.
func (h *History) keepPinned() {
	cache := h.options.Values
	keep := yielding(func(kv *entry.KeyValue) {
		if kv.Value.Large() {
			cache.Keep(kv.ValueID())
		}
	})
	for key := range h.cache.pins.Range {
		if p := key.(*pin); !cache.Full() || time.Since(p.since) < pinLowPriorityAfter {
			p.each(keep)
		}
	}
}
