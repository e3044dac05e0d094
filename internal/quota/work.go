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

// The kinds of work. All but Writing count cores.
const (
	Hashing  Work = iota // a password
	Decoding             // a large request
	Reading              // many keys
	Writing              // counts the operations that are on their way through the leader
	works
)

// writingMax is about a tenth of a second of a leader's time.
const writingMax = 32 << 10

type queue struct {
	size    int64
	running *semaphore.Weighted
}

type queues [works]queue

func newQueue(size int64) queue {
	size = max(size, 1)
	return queue{size, semaphore.NewWeighted(size)}
}

// newQueues returns a node's queues.
func newQueues() queues {
	cores := int64(runtime.GOMAXPROCS(0) / 2)
	return queues{Hashing: newQueue(cores), Decoding: newQueue(cores), Reading: newQueue(cores), Writing: newQueue(writingMax)}
}

// halved returns the queues of one of the node's clients.
func (q queues) halved() queues {
	for w := range q {
		q[w] = newQueue(q[w].size / 2)
	}
	return q
}

// Do runs f, which is n units of work, when its turn comes. A client may have half of
// what the node runs at once, and waits behind its own work before it waits behind
// others'. If ctx ends first, Do returns its error and does not run f.
func (a *Account) Do(ctx context.Context, w Work, n int64, f func() error) error {
	n = min(n, a.queues[w].size)
	for _, q := range [...]queue{a.queues[w], a.ledger.queues[w]} {
		if err := q.running.Acquire(ctx, n); err != nil {
			return err
		}
		defer q.running.Release(n)
	}
	return f()
}
