package wait_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

var errBusy = errors.New("busy")

func TestRetryDoublesItsDelayUpToTheMaximum(t *testing.T) {
	var delays []time.Duration
	backoff := wait.Backoff{First: 2, Max: 10, Sleep: func(_ context.Context, d time.Duration) error {
		delays = append(delays, d)
		return nil
	}}
	err := backoff.Retry(t.Context(), func() error { return errBusy }, func(_ error, attempts int) bool { return attempts < 6 })
	if want := []time.Duration{2, 4, 8, 10, 10}; err != errBusy || !slices.Equal(delays, want) {
		t.Errorf("got %v after delays of %v, want %v after %v", err, delays, errBusy, want)
	}
}

func TestRetryReturnsTheLastErrorWhenItsContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	backoff := wait.Backoff{First: time.Hour, Max: time.Hour}
	if err := backoff.Retry(ctx, func() error { return errBusy }, func(error, int) bool { return true }); err != errBusy {
		t.Errorf("got %v, want %v", err, errBusy)
	}
}

func TestAPipelineReturnsResultsInTheOrderOfItsJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p wait.Pipeline[int]
		for i, d := range []time.Duration{2 * time.Second, time.Second, time.Hour} {
			p.Go(func() (int, error) { return i, wait.Sleep(t.Context(), d) })
		}
		for i, wantWaited := range []bool{true, false} {
			if got, waited, err := p.Next(); got != i || waited != wantWaited || err != nil {
				t.Errorf("result %d is %d, with waited=%v and error %v", i, got, waited, err)
			}
		}
		before := time.Now()
		p.Drain()
		if time.Since(before) == 0 || p.Len() != 0 {
			t.Error("Drain did not wait for the last job")
		}
	})
}

func TestAJobThatPanicsInRunLeavesNothingToDrain(t *testing.T) {
	var p wait.Pipeline[int]
	defer func() {
		if recover() == nil || p.Len() != 0 {
			t.Errorf("the panic was swallowed, or Drain would wait for ever: %d jobs are pending", p.Len())
		}
	}()
	p.Run(func() (int, error) { panic("a broken invariant") })
}
