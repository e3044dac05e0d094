package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// If the bucket's copy of a value is damaged, the nodes' caches have the last ones. So the next
// node may go only once this one has every live value, or has read those that it has no room for.
// Each such read of a damaged object also tells the leader, who mends it.
//
// A busy node with a full cache always has values that it has yet to read, and would never be
// ready. So once it is full, a value is in doubt only after an attempt to read it has failed.

const (
	// auditInterval is the pause between markings that only the audit needs.
	auditInterval = 10 * time.Second
	// A read shows only that the value was sound then. After rereadAge it is repeated, for
	// rereadBytesMax of values at each marking.
	rereadAge      = time.Hour
	rereadBytesMax = 256 << 20
	// A listing shows far sooner that an object has gone or changed. The next follows after
	// auditInterval, or after listingRest times as long as the last one took.
	listingRest = 4
)

// An audit keeps track of that. Only tendValues changes it, but for refused and read.
type audit struct {
	skips atomic.Int64 // how often History has skipped ahead. It changes under History.mu
	// passed is skips as of the last marking, if no value is in doubt, and otherwise 0.
	passed     atomic.Int64
	unreadable atomic.Int64 // how many were still in doubt after the last refill

	marked  int64       // skips as of the last marking
	full    atomic.Bool // the last refill ran out of room, and every marking will find values missing
	doubted []*entry.KeyValue

	refused   atomic.Bool // since the last marking began, the cache had no room for a recent record's value
	inMemory  int64       // the first revision in memory as it began
	began     time.Time   // of the History
	settledAt time.Time
	rereadAt  time.Time // when the oldest read is to be repeated, or zero

	stock  archive.Stock // of the last listing
	listAt time.Time     // not before

	mu sync.Mutex // guards read
	// read has the live values that the cache lacks and that were sound in the bucket, and how long after began.
	read map[*entry.KeyValue]time.Duration
}

// auditDue reports whether a value may have left memory unread, or a read is to be repeated.
func (h *History) auditDue() bool {
	a := &h.audit
	if !h.options.Audit || time.Since(a.settledAt) < auditInterval {
		return false
	}
	_, inMemory := h.bounds()
	return a.refused.Load() && inMemory != a.inMemory || !a.rereadAt.IsZero() && time.Now().After(a.rereadAt)
}

// cacheRecent puts a recent record's value into the cache. Without room, it must be read once the record has gone.
func (h *History) cacheRecent(id entry.ValueID, value []byte) {
	if !h.options.Values.Put(id, value) {
		h.audit.refused.Store(true)
	}
}

// noteLoss takes back an earlier read of a live value that the bucket has now failed to give, or may have lost.
func (h *History) noteLoss(kv *entry.KeyValue) {
	a := &h.audit
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, wasRead := a.read[kv]; wasRead {
		delete(a.read, kv)
		h.refillDue.Store(true)
	}
}

// takeStock takes back the reads of values whose objects have gone or changed, if a listing is due.
func (h *History) takeStock(ctx context.Context) {
	a, began := &h.audit, time.Now()
	a.mu.Lock()
	relies := len(a.read) > 0
	a.mu.Unlock()
	if !relies || began.Before(a.listAt) {
		return
	}
	h.mu.Lock()
	known := h.head
	h.mu.Unlock()
	stock, doubts, err := h.archive.TakeStock(ctx, known.Cluster, known.Manifest, a.stock)
	if err != nil {
		if errors.Is(err, archive.ErrGone) {
			_ = h.readHead(ctx) // for the next attempt
		} else if ctx.Err() == nil {
			h.options.Logger.Warn("cannot check that the bucket still has the values which this node has no room for", "error", err)
		}
		a.listAt = time.Now().Add(auditInterval)
		return
	}
	a.stock, a.listAt = stock, time.Now().Add(max(auditInterval, listingRest*time.Since(began)))
	if len(doubts) == 0 {
		return
	}
	a.mu.Lock()
	read := slices.Collect(maps.Keys(a.read))
	a.mu.Unlock()
	for _, kv := range read {
		if slices.ContainsFunc(doubts, func(d archive.Doubt) bool { return d.Covers(kv) }) {
			h.noteLoss(kv)
		}
	}
}

// lacking reports whether some live value may be neither here nor sound in the bucket.
func (a *audit) lacking() bool { return a.passed.Load() != a.skips.Load() }

// doubt takes in what a marking found missing, which began after so many skips.
func (h *History) doubt(missing []*entry.KeyValue, skips int64) {
	a := &h.audit
	if h.options.Audit && (!a.full.Load() || skips != a.marked) {
		a.doubted = missing
	}
	if skips != a.marked { // the new state shares nothing with the old
		a.mu.Lock()
		clear(a.read)
		a.mu.Unlock()
	}
	a.marked = skips
	// One is enough to know. Going through the millions that an empty node lacks would put off its refill for seconds.
	state := h.Current()
	a.conclude(slices.ContainsFunc(a.doubted, func(kv *entry.KeyValue) bool { return h.lacks(state, kv) }))
}

// settleDoubts follows the refill of missing, which ended with err, and returns that or a worse error.
func (h *History) settleDoubts(ctx context.Context, missing []*entry.KeyValue, err error) error {
	a := &h.audit
	if !h.options.Audit {
		return err
	}
	if err == nil || err == errCacheFull {
		a.full.Store(err != nil)
	}
	unread := h.unread(missing)
	if err == errCacheFull && len(unread) > 0 {
		wanted := slices.Clone(unread)
		if failure := h.readFromBucket(ctx, nil, wanted, func(i int, _ []byte) {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.read[wanted[i]], unread[i] = time.Since(a.began), nil
		}); failure != nil {
			err = failure
		}
	}
	a.doubted = unread
	h.clearDoubts()
	a.schedule()
	a.unreadable.Store(int64(len(a.doubted)))
	if len(a.doubted) > 0 && isLoss(err) {
		return fmt.Errorf("%d keys have no value until it is mended, or they are put again or deleted, the first being %.200q: %w", len(a.doubted), a.doubted[0].Key, err)
	}
	return err
}

// unread returns those of missing that are to be read now, and leaves none of them in read.
func (h *History) unread(missing []*entry.KeyValue) (unread []*entry.KeyValue) {
	a, state := &h.audit, h.Current()
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.read, func(kv *entry.KeyValue, _ time.Duration) bool { return !h.lacks(state, kv) })
	old, rereadBytes := time.Since(a.began)-rereadAge, 0
	for _, kv := range missing {
		switch at, wasRead := a.read[kv]; {
		case !wasRead && h.lacks(state, kv):
			unread = append(unread, kv)
		case wasRead && at <= old && rereadBytes < rereadBytesMax:
			delete(a.read, kv)
			unread, rereadBytes = append(unread, kv), rereadBytes+kv.Value.Len()
		}
	}
	return unread
}

// schedule sets the times by which auditDue goes.
func (a *audit) schedule() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.settledAt, a.rereadAt = time.Now(), time.Time{}
	for _, at := range a.read {
		if due := a.began.Add(at + rereadAge); a.rereadAt.IsZero() || due.Before(a.rereadAt) {
			a.rereadAt = due
		}
	}
}

// lacks reports whether kv is live in state, and the cache is without its value, or is about to drop it.
func (h *History) lacks(state *store.State, kv *entry.KeyValue) bool {
	return (!h.sharing.share.Load().has(kv) || !h.options.Values.Keep(kv.ValueID())) && state.Get(kv.Key).Equal(kv)
}

// clearDoubts drops the values that the cache now has, and those that are no longer live.
func (h *History) clearDoubts() {
	a, state := &h.audit, h.Current()
	a.doubted = slices.DeleteFunc(a.doubted, func(kv *entry.KeyValue) bool { return kv == nil || !h.lacks(state, kv) })
	a.conclude(len(a.doubted) > 0)
}

func (a *audit) conclude(inDoubt bool) {
	if inDoubt {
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
