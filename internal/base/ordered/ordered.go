// Package ordered works on items in parallel, and uses the results in order.
package ordered

import (
	"context"
	"sync"
)

// Limits bound how far work runs ahead of use.
type Limits struct {
	// Items must be at least 1. With 1, no goroutine is started.
	Items int
	// Weight bounds the sum of the items' weights. An item that weighs more runs alone.
	Weight int64
}

// Run calls work on the items in parallel, and passes the results to use in order,
// on the caller's goroutine, until either fails. If weigh is nil, items weigh nothing.
func Run[I, R any](ctx context.Context, limits Limits, items []I, weigh func(I) int64,
	work func(context.Context, I) (R, error), use func(R) error) error {
	type task struct {
		weight int64
		done   chan struct{}
		result R
		err    error
	}
	var (
		workers sync.WaitGroup
		tasks   []*task
		weight  int64
	)
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	for len(items) > 0 || len(tasks) > 0 {
		for len(items) > 0 && len(tasks) < limits.Items {
			item, t := items[0], &task{done: make(chan struct{})}
			if weigh != nil {
				t.weight = weigh(item)
			}
			if len(tasks) > 0 && weight+t.weight > limits.Weight {
				break
			}
			items, tasks, weight = items[1:], append(tasks, t), weight+t.weight
			job := func() {
				defer close(t.done)
				t.result, t.err = work(ctx, item)
			}
			if limits.Items == 1 {
				job()
			} else {
				workers.Go(job)
			}
		}
		t := tasks[0]
		<-t.done
		tasks[0], tasks, weight = nil, tasks[1:], weight-t.weight
		if t.err != nil {
			return t.err
		}
		if err := use(t.result); err != nil {
			return err
		}
	}
	return nil
}
