package rivals

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const bytesMax = 128 << 20

// contest has each of some rivals lose once, or try until it wins. It returns their attempts and the time that all took.
func contest(ctx context.Context, rivals int, roundTrip time.Duration, retry bool) (int64, time.Duration) {
	var version, attempts atomic.Int64
	var nodes [3]Lines
	for i := range nodes {
		nodes[i].BytesMax = bytesMax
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
				deadline, _ := ctx.Deadline()
				node.Await(ctx, Loss{Key: []byte("k"), Took: roundTrip, Deadline: deadline})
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
		if _, took := contest(t.Context(), 1000, roundTrip, false); took > roundTrip+4*(patienceFactor*roundTrip+2*lookInterval) {
			t.Errorf("they took %v", took)
		}
	})
}

func TestALoserIsToldWellBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if _, took := contest(ctx, 100, 100*time.Millisecond, false); took != 150*time.Millisecond {
			t.Errorf("they took %v", took)
		}
	})
}

func TestThoseWhoWaitHoldBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, loss := Lines{BytesMax: bytesMax, Version: func([]byte) int64 { return 1 }}, Loss{Key: []byte("k"), Took: time.Second, Bytes: bytesMax / 4}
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

// A held is losers of one key that have no goroutines.
type held struct {
	Lines
	version, told atomic.Int64
}

func hold(losers int, took time.Duration, gone *atomic.Bool) *held {
	h := &held{Lines: Lines{BytesMax: bytesMax}}
	h.Version, h.Told = func([]byte) int64 { return h.version.Load() }, func(owners []any) { h.told.Add(int64(len(owners))) }
	for i := range losersFree + losers {
		h.Hold(Loss{Key: []byte("k"), Took: took, Gone: gone}, i)
	}
	return h
}

func TestOneSlowRetryStartsNoStampede(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const losers, roundTrip = 1000, 50 * time.Millisecond
		h := hold(losers, roundTrip, nil)
		if time.Sleep(5 * roundTrip); h.told.Load() != impatience*losersFree {
			t.Errorf("%d were told", h.told.Load())
		}
		if time.Sleep(3 * waitMax); h.told.Load() != losers {
			t.Errorf("%d were told in the end", h.told.Load())
		}
	})
}

func TestATurnIsNotSpentOnALoserThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gone := new(atomic.Bool)
		h := hold(10, time.Second, gone)
		h.Hold(Loss{Key: []byte("k"), Took: time.Second}, "patient")
		gone.Store(true)
		h.version.Add(1)
		if time.Sleep(2 * lookInterval); h.told.Load() != 11 {
			t.Errorf("%d of 11 were told", h.told.Load())
		}
		time.Sleep(3 * waitMax)
	})
}

func TestAFewAttemptsThatCanWinGoAheadAndTheRestAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, key, places := hold(10, time.Second, nil), []byte("k"), map[Place]int{}
		h.version.Store(5)
		if h.PlaceOf(key, 4) != Aside || h.PlaceOf([]byte("other"), 5) != Usual {
			t.Error("one that nobody waits for has the wrong place")
		}
		for range 10 {
			places[h.PlaceOf(key, 5)]++
		}
		if places[Ahead] != losersFree || places[Aside] != 10-losersFree {
			t.Error(places)
		}
		if time.Sleep(3 * waitMax); h.PlaceOf(key, 4) != Usual {
			t.Error("the line has not ended")
		}
	})
}

func TestTheNextLoserHearsOfAWinAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hold(10, time.Second, nil)
		h.version.Add(1)
		if h.Won([]byte("k")); h.told.Load() != 1 {
			t.Errorf("%d were told", h.told.Load())
		}
		time.Sleep(3 * waitMax)
	})
}
