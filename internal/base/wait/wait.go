// Package wait has the sleep that ends with its context, the signal that never blocks, and the wait for a disk that may hang.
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

// Wake signals whoever waits on c, which has room for one. It never blocks: if a
// signal is there already, that one serves for both.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
