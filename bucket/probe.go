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
	// probeRacers is the number of puts in each race. More would catch a narrower
	// window, and make every start wait for a slower straggler.
	probeRacers      = 6
	probeAttemptsMax = 5
	probeRetryPause  = 50 * time.Millisecond // doubles each time
)

// Probe checks that b exists, and that of several puts racing on one condition
// exactly one succeeds. It returns ErrNoBucket or ErrUnsafe only on proof; any
// other error means that it could not tell. A store that is only rarely wrong
// can pass.
//
// It takes three round trips, and any number of probes may run at once. It
// deletes its object, of a few bytes under probes/, unless it is interrupted.
func Probe(ctx context.Context, b Bucket) error {
	var names []string
	verdict := persist(ctx, func() error {
		// A fresh name, because a put of the last attempt may be still on its way.
		names = append(names, probePrefix+rand.Text())
		return probe(ctx, b, names[len(names)-1])
	})
	failures := make([]error, len(names))
	var deletes sync.WaitGroup
	for i, name := range names {
		deletes.Go(func() { failures[i] = persist(ctx, func() error { return b.Delete(ctx, name) }) })
	}
	deletes.Wait()
	if verdict == nil {
		verdict = errors.Join(failures...)
	}
	if verdict != nil {
		return fmt.Errorf("probe the bucket: %w", verdict)
	}
	return nil
}

// persist calls try until it gives a definite answer, or too often.
func persist(ctx context.Context, try func() error) error {
	for attempt := range probeAttemptsMax - 1 {
		err := try()
		if err == nil || errors.Is(err, ErrUnsafe) || errors.Is(err, ErrNoBucket) {
			return err
		}
		if wait.Sleep(ctx, probeRetryPause<<attempt) != nil {
			return err
		}
	}
	return try()
}

// probe races to create an object, and then to replace it. The second race need
// not wait for the first one's losers: they must lose whenever they arrive.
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

// race sends rival puts under a condition that holds at first, and calls won for
// each that succeeds. It returns nil only if it saw one win and another lose. A
// put that fails in any other way may have done either, and proves nothing.
func race(ctx context.Context, b Bucket, name, header string, cond Condition, won func(etag string)) error {
	var outcomes [probeRacers]error
	var racers sync.WaitGroup
	for i := range outcomes {
		racers.Go(func() {
			var etag string
			// Contents differ, so that ETags do.
			if etag, outcomes[i] = b.Put(ctx, name, fmt.Appendf(nil, "%s %d\n", header, i), cond); outcomes[i] == nil {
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
		return fmt.Errorf("%d of %d rival puts with %s succeeded: %w", winners, probeRacers, header, ErrUnsafe)
	case losers == probeRacers:
		return fmt.Errorf("every put with %s was refused, though the condition held: %w", header, ErrUnsafe)
	case winners == 1 && losers > 0:
		return nil
	}
	return unknown
}
