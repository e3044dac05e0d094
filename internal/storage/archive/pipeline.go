package archive

import (
	"context"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// start runs job in a goroutine of group. With a Parallelism of 1, it runs job before it
// returns instead.
func (a *Archive) start(group *sync.WaitGroup, job func()) {
	if a.opts.Parallelism == 1 {
		job()
	} else {
		group.Go(job)
	}
}

// pipeline runs work on the items in parallel, and passes the results to use in
// order, on the caller's goroutine. It stops at the first error from either.
//
// It runs at most Parallelism items ahead of use. If weigh is not nil, the items in
// flight also weigh at most transferBytes, and are charged to Options.Transfers.
// The exception is an item that starts when no other is in flight. It always runs,
// because the call that holds the memory may be waiting for this one. It is not
// charged, because thousands of calls may each have such an item, which holds no
// memory while it waits for its turn to download.
func pipeline[I, R any](ctx context.Context, a *Archive, items []I, weigh func(I) int64,
	work func(context.Context, I) (R, error), use func(R) error) error {
	type cost struct{ weight, charged int64 }
	var (
		running wait.Pipeline[R]
		costs   []cost // of each item that has been started and not yet used
		weight  int64  // the sum of their weights
	)
	account := a.opts.Transfers
	defer func() {
		running.Drain()
		for _, c := range costs {
			account.Shrink(c.charged)
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	for len(items) > 0 || running.Len() > 0 {
		for len(items) > 0 && running.Len() < a.opts.Parallelism {
			item := items[0]
			var c cost
			if weigh != nil {
				c.weight = weigh(item)
			}
			if running.Len() > 0 && c.weight > 0 {
				if weight+c.weight > a.opts.transferBytes() || !account.TryGrow(c.weight) {
					break
				}
				c.charged = c.weight
			}
			items = items[1:]
			costs = append(costs, c)
			weight += c.weight
			job := func() (R, error) { return work(ctx, item) }
			if a.opts.Parallelism == 1 {
				running.Run(job)
			} else {
				running.Go(job)
			}
		}
		result, _, err := running.Next()
		if err != nil {
			return err
		}
		if err := use(result); err != nil {
			return err
		}
		account.Shrink(costs[0].charged)
		weight -= costs[0].weight
		costs = costs[1:]
	}
	return nil
}

// collect runs work on the items in parallel, and returns all the results in order.
func collect[I, R any](ctx context.Context, a *Archive, items []I, work func(context.Context, I) (R, error)) ([]R, error) {
	results := make([]R, 0, len(items))
	err := pipeline(ctx, a, items, nil, work, func(r R) error {
		results = append(results, r)
		return nil
	})
	return results, err
}
