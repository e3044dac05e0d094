package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/archive"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/store"
)

// If the bucket's copy of a value is damaged, the nodes' caches have the last ones. So the next
// node may go only once this one has every live value, or has read those that it has no room for.
// Each such read of a damaged object also tells the leader, who mends it.

// An audit keeps track of that. Only tendValues changes it.
type audit struct {
	skips atomic.Int64 // how often History has skipped ahead. It changes under History.mu
	// passed is skips as of the last marking, if no value is in doubt, and otherwise 0.
	passed     atomic.Int64
	unreadable atomic.Int64 // how many were still in doubt after the last refill

	marked  int64 // skips as of the last marking
	full    bool  // the last refill ran out of room, and every marking will find values missing
	doubted []*entry.KeyValue
}

// lacking reports whether some live value may be neither here nor sound in the bucket.
func (a *audit) lacking() bool { return a.passed.Load() != a.skips.Load() }

// doubt takes in what a marking found missing, which began after so many skips.
func (h *History) doubt(missing []*entry.KeyValue, skips int64) {
	a := &h.audit
	if h.options.Audit && (!a.full || skips != a.marked) {
		a.doubted = slices.Clone(missing)
	}
	a.marked = skips
	h.clearDoubts()
}

// settleDoubts follows the refill after a marking, which ended with err, and returns that or a worse error.
func (h *History) settleDoubts(ctx context.Context, err error) error {
	a := &h.audit
	h.clearDoubts()
	if err == nil || err == errCacheFull {
		a.full = err != nil
	}
	if err == errCacheFull && len(a.doubted) > 0 {
		unread := slices.Clone(a.doubted)
		if failure := h.readValues(ctx, a.doubted, func(i int, _ []byte) { unread[i] = nil }); failure != nil {
			err = failure
		}
		a.doubted = unread
		h.clearDoubts()
	}
	a.unreadable.Store(int64(len(a.doubted)))
	if len(a.doubted) > 0 && isLoss(err) {
		return fmt.Errorf("%d keys have no value until it is mended, or they are put again or deleted, the first being %.200q: %w", len(a.doubted), a.doubted[0].Key, err)
	}
	return err
}

// clearDoubts drops the values that the cache now has, and those that are no longer live.
func (h *History) clearDoubts() {
	a, state := &h.audit, h.Current()
	a.doubted = slices.DeleteFunc(a.doubted, func(kv *entry.KeyValue) bool {
		return kv == nil || h.options.Values.Keep(kv.ValueID()) || !state.Get(kv.Key).Equal(kv)
	})
	if len(a.doubted) > 0 {
		a.passed.Store(0)
		return
	}
	a.doubted = nil
	a.passed.Store(a.marked)
}

// isLoss reports whether an error of readValues says that the bucket lacks a value, and not that it failed.
func isLoss(err error) bool {
	return errors.As(err, new(*archive.DamageError)) || errors.Is(err, archive.ErrNotRetained) || errors.Is(err, store.Compacted)
}
