package rivals

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// contest has each of some rivals lose once, or try until it wins. It returns their attempts and the time that all took.
func contest(ctx context.Context, rivals int, roundTrip time.Duration, retry bool) (int64, time.Duration) {
	var version, attempts atomic.Int64
	var nodes [3]Lines
	for i := range nodes {
		nodes[i].Version = func([]byte) int64 { return version.Load() }
	}
	var all sync.WaitGroup
	began := time.Now()
	for range rivals {
		all.Go(func() {
			for base, again := int64(0), true; again; base, again = version.Load(), retry {
				node := &nodes[attempts.Add(1)%int64(len(nodes))]
				if time.Sleep(roundTrip); version.CompareAndSwap(base, base+1) {
					return
				}
				if loss := (Loss{Key: []byte("k"), Took: roundTrip}); !node.TryPass(loss) {
					node.Await(ctx, loss)
				}
			}
		})
	}
	all.Wait()
	took := time.Since(began)
	time.Sleep(2 * waitMax) // for the lines to go
	return attempts.Load(), took
}

func TestRivalsMakeAFewAttemptsEachAndTheKeyIsWrittenAsOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rivals, roundTrip = 100, 20 * time.Millisecond
		attempts, took := contest(t.Context(), rivals, roundTrip, true)
		if attempts > 8*rivals || took > rivals*roundTrip*11/10 {
			t.Errorf("%d attempts in %v", attempts, took)
		}
	})
}

func TestNobodyWaitsWhileAttemptsAreQuickOrRivalsFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for rivals, roundTrip := range map[int]time.Duration{100: slowAttempt - 1, 3 * losersFree: time.Second} {
			if _, took := contest(t.Context(), rivals, roundTrip, false); took != roundTrip {
				t.Errorf("%d rivals took %v", rivals, took)
			}
		}
	})
}

func TestLosersWhoGiveUpHoldTheRestForOnlyAFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 20 * time.Millisecond
		if _, took := contest(t.Context(), 1000, roundTrip, false); took > (1+patienceFactor)*roundTrip+2*lookInterval {
			t.Errorf("they took %v", took)
		}
	})
}

func TestALoserIsToldWellBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if _, took := contest(ctx, 100, 200*time.Millisecond, false); took != 250*time.Millisecond {
			t.Errorf("they took %v", took)
		}
	})
}

func TestThoseWhoWaitHoldBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, loss := Lines{Version: func([]byte) int64 { return 1 }}, Loss{Key: []byte("k"), Took: time.Second, Bytes: bytesMax / 4}
		var told atomic.Int64
		for range 10 {
			go func() {
				l.Await(t.Context(), loss)
				told.Add(1)
			}()
		}
		if synctest.Wait(); told.Load() != 7 {
			t.Errorf("%d of 10 wait", 10-told.Load())
		}
		time.Sleep(2 * waitMax)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.bytes != 0 || l.lines != nil {
			t.Errorf("%d bytes and %d lines are left", l.bytes, len(l.lines))
		}
	})
}
