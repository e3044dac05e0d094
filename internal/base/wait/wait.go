// Package wait holds the small pieces of concurrency that many packages need: a
// sleep that ends with its context, a signal that never blocks, a retry loop with
// exponential backoff, and a pipeline that returns parallel results in order.
package wait

import (
	"context"
	"time"
)

// Sleep waits for d. If ctx ends first, it returns ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Wake signals the goroutine that waits on c, which must have a buffer of one. It
// never blocks: if a signal is already pending, the two are merged.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
