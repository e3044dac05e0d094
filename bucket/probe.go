package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// ErrUnsafe says that a store's conditional puts cannot be trusted to choose one
// leader.
var ErrUnsafe = errors.New("the store does not honour conditional puts atomically, and Cairn cannot run safely on it")

const (
	probePrefix = "probes/"
	// probeRacers is the number of puts in each race. More would detect a shorter window of
	// unsafety, but every node's start would wait for the slowest of them.
	probeRacers      = 6
	probeAttemptsMax = 5
	probeFirstDelay  = 50 * time.Millisecond // doubles each time
)

// Probe checks that b exists, and that exactly one of several puts that race on the same
// condition succeeds. It returns ErrNoBucket or ErrUnsafe only if it has proof. Any other
// error means that it could not tell. A store that is only rarely wrong can pass.
//
// Probe takes three round trips, and any number of probes may run at once. It writes a small
// object under probes/, and deletes it unless it is interrupted.
func Probe(ctx context.Context, b Bucket) error {
	var names []string
	result := retry(ctx, func() error {
		// Each attempt uses a new name, because a put from the previous attempt may still be
		// in flight.
		names = append(names, probePrefix+rand.Text())
		return probe(ctx, b, names[len(names)-1])
	})
	failures := make([]error, len(names))
	var deletes sync.WaitGroup
	for i, name := range names {
		deletes.Go(func() { failures[i] = retry(ctx, func() error { return b.Delete(ctx, name) }) })
	}
	deletes.Wait()
	if result == nil {
		result = errors.Join(failures...)
	}
	if result != nil {
		return fmt.Errorf("probe the bucket: %w", result)
	}
	return nil
}

// retry calls try until it gives a definite answer, at most probeAttemptsMax times.
func retry(ctx context.Context, try func() error) error {
	backoff := wait.Backoff{First: probeFirstDelay, Max: probeFirstDelay << probeAttemptsMax}
	return backoff.Retry(ctx, try, func(err error, attempts int) bool {
		return attempts < probeAttemptsMax && !errors.Is(err, ErrUnsafe) && !errors.Is(err, ErrNoBucket)
	})
}

// probe runs one race to create an object, and another to replace it. The second race starts
// as soon as the first has a winner, because the first race's other puts must fail whenever
// they arrive.
func probe(ctx context.Context, b Bucket, name string) error {
	var replaced error
	var second sync.Once
	created := race(ctx, b, name, "If-None-Match", Condition{Absent: true}, func(etag string) {
		second.Do(func() { replaced = race(ctx, b, name, "If-Match", Condition{ETag: etag}, func(string) {}) })
	})
	if created == nil || errors.Is(replaced, ErrUnsafe) && !errors.Is(created, ErrUnsafe) {
		return replaced
	}
	return created
}

// race sends competing puts with a condition that holds at first, and calls won for each that
// succeeds. It returns nil only if it saw exactly one succeed and at least one fail its
// condition. A put that fails in any other way proves nothing.
func race(ctx context.Context, b Bucket, name, header string, cond Condition, won func(etag string)) error {
	var outcomes [probeRacers]error
	var racers sync.WaitGroup
	for i := range outcomes {
		racers.Go(func() {
			// Each put has different contents, so that the ETags differ.
			etag, err := b.Put(ctx, name, fmt.Appendf(nil, "%s %d\n", header, i), cond)
			outcomes[i] = err
			if err == nil {
				won(etag)
			}
		})
	}
	racers.Wait()

	var winners, losers int
	var unknown error
	for _, err := range outcomes {
		switch {
		case err == nil:
			winners++
		case errors.Is(err, ErrConditionFailed):
			losers++
		default:
			unknown = err
		}
	}
	switch {
	case winners > 1:
		return fmt.Errorf("%d of %d competing puts with %s succeeded: %w", winners, probeRacers, header, ErrUnsafe)
	case losers == probeRacers:
		return fmt.Errorf("every put with %s was refused, though the condition held: %w", header, ErrUnsafe)
	case winners == 1 && losers > 0:
		return nil
	}
	return unknown
}
