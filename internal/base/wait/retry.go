package wait

import (
	"context"
	"time"
)

// A Backoff is the schedule of delays between the attempts of an operation. The
// delay starts at First, and doubles after each attempt until it reaches Max.
type Backoff struct {
	First, Max time.Duration
	// Sleep, if not nil, replaces this package's Sleep. A simulation sets it.
	Sleep func(context.Context, time.Duration) error
}

// Delay returns how long to wait after the given number of failed attempts.
func (b Backoff) Delay(attempts int) time.Duration {
	delay := b.First
	for ; attempts > 1 && delay < b.Max; attempts-- {
		delay *= 2
	}
	return min(delay, b.Max)
}

// Retry calls try until it succeeds, and sleeps between the attempts. After each
// failure it passes the error and the number of attempts so far to shouldRetry.
// If shouldRetry returns false, or ctx ends during the sleep, Retry returns the
// error of the last attempt.
func (b Backoff) Retry(ctx context.Context, try func() error, shouldRetry func(err error, attempts int) bool) error {
	sleep := b.Sleep
	if sleep == nil {
		sleep = Sleep
	}
	for attempts := 1; ; attempts++ {
		err := try()
		if err == nil || !shouldRetry(err, attempts) {
			return err
		}
		if interrupted := sleep(ctx, b.Delay(attempts)); interrupted != nil {
			return err
		}
	}
}
