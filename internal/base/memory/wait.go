package memory

import (
	"container/list"
	"context"
	"slices"
)

// A waiter is a call of Grow that is waiting. It queues at the account whose limit it has met, so a share
// that is at its own maximum does not delay its siblings.
type waiter struct {
	account *Account
	bytes   int64
	granted chan struct{}

	at      *Account // the account in whose queue it is, or nil once it is granted
	element *list.Element
}

// Grow takes n bytes, and waits for them in order of arrival if it must. It fails only if ctx ends first. A
// request that is larger than an account's maximum is granted once that account is empty.
func (a *Account) Grow(ctx context.Context, n int64) error {
	t := a.tree
	t.mu.Lock()
	if a.blocker(n, nil) == nil {
		a.add(n, n)
		t.mu.Unlock()
		return nil
	}
	// A Shrink that misses this count has freed its bytes already, and place will see them when it checks the
	// limits again.
	t.waiters.Add(1)
	defer t.waiters.Add(-1)
	a.denials.Add(1)
	w := &waiter{account: a, bytes: n, granted: make(chan struct{})}
	t.place(w)
	t.mu.Unlock()

	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if w.at == nil {
		return nil
	}
	t.dequeue(w)
	t.dispatch()
	return ctx.Err()
}

// The methods below need the tree's mutex.

// blocker returns the account at which a request for n bytes must queue, or nil if it can be granted. at is
// nil for a new request. Otherwise the request is first in the queue of at, and so has already passed the
// queues from a up to there.
//
// A request never queues above an account with a reserve, but at that account. So a request that waits for
// the unreserved memory holds up only its own account. That account therefore empties, and then grants the
// request.
func (a *Account) blocker(n int64, at *Account) *Account {
	var reserved *Account
	for x := a; x != nil && n > 0; x = x.parent {
		committed := x.committed.Load()
		empty := committed <= x.emptyCommitted
		if at == nil && x.queue.Len() > 0 || committed+n > x.limits.Max && !empty {
			if reserved != nil {
				return reserved
			}
			return x
		}
		if x == at {
			at = nil
		}
		if x.independent && empty {
			return nil
		}
		if x.independent && reserved == nil {
			reserved = x
		}
		n = x.beyondReserve(committed, n)
	}
	return nil
}

// place grants a waiter that is new or first in its queue, or moves it to the queue that it
// belongs in. It reports whether either happened.
func (t *tree) place(w *waiter) bool {
	blocker := w.account.blocker(w.bytes, w.at)
	if w.at != nil {
		if blocker == w.at {
			return false
		}
		t.dequeue(w)
	}
	if blocker == nil {
		w.account.add(w.bytes, w.bytes)
		close(w.granted)
		return true
	}
	if blocker.queue.Len() == 0 {
		t.queued = append(t.queued, blocker)
	}
	w.at, w.element = blocker, blocker.queue.PushBack(w)
	return true
}

func (t *tree) dequeue(w *waiter) {
	w.at.queue.Remove(w.element)
	if w.at.queue.Len() == 0 {
		t.queued = slices.DeleteFunc(t.queued, func(a *Account) bool { return a == w.at })
	}
	w.at = nil
}

// dispatch grants every waiter that can be granted. Any change may unblock a queue that it has already looked
// at, so it then starts over.
func (t *tree) dispatch() {
	for i := 0; i < len(t.queued); i++ {
		changed := t.place(t.queued[i].queue.Front().Value.(*waiter))
		if changed {
			i = -1
		}
	}
}
