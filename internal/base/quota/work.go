package quota

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// A Work is a kind of task that keeps a processor busy for long. Such tasks are not
// refused, but wait: Go shares its processors equally among goroutines, so a thousand
// of them at once would keep a leader from its heartbeats. Each kind has its own
// queue, so that a short task does not wait for a long one.
type Work int

// The kinds of work. The last counts operations, and the others count tasks.
const (
	Handshaking   Work = iota // one step of TLS
	Hashing                   // a password
	Decoding                  // a large request
	Listing                   // some hundreds of keys, until they are encoded
	Reading                   // many keys
	ReadingRecent             // many keys at an old revision that the node has itself
	ReadingPast               // many keys at an old revision, which may have to wait for the bucket
	Renewing                  // key leases, which must not expire because writes are held up
	works
)

// operationsMax is about a tenth of a second of a leader's time.
const operationsMax = 32 << 10

type queue struct {
	size    int64
	running *semaphore.Weighted
}

type queues [works]queue

func newQueue(size int64) queue {
	size = max(size, 1)
	return queue{size, semaphore.NewWeighted(size)}
}

// newQueues returns a node's queues. Handshakes are how a fleet fails over, and reads of
// the past mostly wait, so one client may have a task of those for each core.
func newQueues() queues {
	cores := int64(runtime.GOMAXPROCS(0))
	return queues{
		Handshaking: newQueue(2 * cores), ReadingRecent: newQueue(2 * cores), ReadingPast: newQueue(2 * cores),
		Hashing: newQueue(cores / 2), Decoding: newQueue(cores / 2), Reading: newQueue(cores / 2),
		Listing: newQueue(cores * 3 / 2), Renewing: newQueue(operationsMax),
	}
}

// halved returns the queues of one of the node's clients.
func (q queues) halved() queues {
	for w := range q {
		q[w] = newQueue(q[w].size / 2)
	}
	return q
}

// Begin waits for the turn of n units of work, and returns what to call when they are
// done. A client may have half of what the node runs at once, and waits behind its own
// work before it waits behind others'. It fails only if ctx ends.
func (a *Account) Begin(ctx context.Context, w Work, n int64) (done func(), _ error) {
	own, all := a.queues[w], a.ledger.queues[w]
	n = min(n, own.size)
	if err := own.running.Acquire(ctx, n); err != nil {
		return nil, err
	}
	if err := all.running.Acquire(ctx, n); err != nil {
		own.running.Release(n)
		return nil, err
	}
	return release(own, all, n), nil
}

// TryBegin is Begin if that would not wait, and otherwise returns nil.
func (a *Account) TryBegin(w Work, n int64) (done func()) {
	own, all := a.queues[w], a.ledger.queues[w]
	if n = min(n, own.size); !own.running.TryAcquire(n) {
		return nil
	}
	if !all.running.TryAcquire(n) {
		own.running.Release(n)
		return nil
	}
	return release(own, all, n)
}

func release(own, all queue, n int64) func() {
	return func() {
		all.running.Release(n)
		own.running.Release(n)
	}
}

// Do runs f between Begin and its end.
func (a *Account) Do(ctx context.Context, w Work, n int64, f func() error) error {
	done, err := a.Begin(ctx, w, n)
	if err != nil {
		return err
	}
	defer done()
	return f()
}
