package rivals

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

const bytesMax, waitMax = 128 << 20, extension.LoserWaitMax

// A contest has the rivals of each of some keys begin at once. Each loses once, or tries until it wins.
type contest struct {
	nodes, keys, rivals int
	atNode, atClient    time.Duration // make up a round trip
	retry               bool
	stay                bool // at one node
}

// run returns the attempts for each rival, and the time that all took.
func (c contest) run(ctx context.Context) (float64, time.Duration) {
	versions, nodes := make([]atomic.Int64, c.keys), make([]Lines, c.nodes)
	for i := range nodes {
		nodes[i].BytesMax = bytesMax
		nodes[i].Version = func(key []byte) int64 { return versions[key[0]].Load() + 1 }
	}
	var attempts atomic.Int64
	var all sync.WaitGroup
	began := time.Now()
	deadline, _ := ctx.Deadline()
	for i := range c.keys * c.rivals {
		key, at := []byte{byte(i / c.rivals)}, i
		all.Go(func() {
			for base := int64(1); ; base = nodes[0].Version(key) {
				if attempts.Add(1); !c.stay {
					at++
				}
				node := &nodes[at%c.nodes]
				time.Sleep(c.atClient + c.atNode)
				won := versions[key[0]].CompareAndSwap(base-1, base)
				if node.Ended(key, base, time.Now().Add(-c.atNode), won); won {
					return
				}
				if node.Await(ctx, Loss{Key: key, Base: base, Took: c.atNode, Deadline: deadline}); !c.retry {
					return
				}
			}
		})
	}
	all.Wait()
	took := time.Since(began)
	time.Sleep(4 * waitMax) // for the lines to go
	return float64(attempts.Load()) / float64(c.keys*c.rivals), took
}

func TestRivalsOfManyKeysMakeAboutTwoAttemptsEachAndEachKeyIsWrittenEachRoundTrip(t *testing.T) {
	for _, nodes := range []int{1, 3, 9} {
		for _, stay := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c := contest{nodes: nodes, keys: 20, rivals: 200, atNode: slowAttempt, retry: true, stay: stay}
				attempts, took := c.run(t.Context())
				if t.Log(nodes, stay, attempts, took); attempts > 2+float64(nodes)/4 || took > time.Duration(c.rivals)*c.atNode*5/4 {
					t.Errorf("%+v: %.1f attempts each in %v", c, attempts, took)
				}
			})
		}
	}
}

func TestTurnsCostAKeyAtThreeNodesUnderATenthOfItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := contest{nodes: 3, keys: 1, rivals: 100, atNode: 20 * time.Millisecond, retry: true}
		if attempts, took := c.run(t.Context()); attempts > 8 || took > time.Duration(c.rivals)*c.atNode*11/10 {
			t.Errorf("%.1f attempts each in %v", attempts, took)
		}
	})
}

func TestClientsThatAreSlowerThanTheNodeAreNotAllToldAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := contest{nodes: 1, keys: 50, rivals: 25, atNode: slowAttempt, atClient: 10 * slowAttempt, retry: true}
		attempts, took := c.run(t.Context())
		if t.Log(attempts, took); attempts > 5 || took > time.Duration(c.rivals)*(c.atNode+c.atClient)*5/4 {
			t.Errorf("%.1f attempts each in %v", attempts, took)
		}
	})
}

func TestNobodyWaitsWhileAttemptsAreQuickOrRivalsFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for rivals, roundTrip := range map[int]time.Duration{100: slowAttempt - 1, 3 * losersFree: time.Second} {
			if _, took := (contest{nodes: 3, keys: 1, rivals: rivals, atNode: roundTrip}).run(t.Context()); took != roundTrip {
				t.Errorf("%d rivals took %v", rivals, took)
			}
		}
	})
}

func TestLosersWhoGiveUpHoldTheRestForOnlyAFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 20 * time.Millisecond
		if _, took := (contest{nodes: 3, keys: 1, rivals: 1000, atNode: roundTrip}).run(t.Context()); took > 13*roundTrip {
			t.Errorf("they took %v", took)
		}
	})
}

func TestALoserIsToldWellBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if _, took := (contest{nodes: 3, keys: 1, rivals: 100, atNode: 100 * time.Millisecond}).run(ctx); took != 150*time.Millisecond {
			t.Errorf("they took %v", took)
		}
	})
}

func TestThoseWhoWaitHoldBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, loss := Lines{BytesMax: bytesMax, Version: func([]byte) int64 { return 2 }}, Loss{Key: []byte("k"), Base: 1, Took: time.Second, Bytes: bytesMax / 4}
		l.Ended(loss.Key, 1, time.Now().Add(-loss.Took), false)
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
	h.version.Store(2)
	h.Version, h.Told = func([]byte) int64 { return h.version.Load() }, func(owners []any) { h.told.Add(int64(len(owners))) }
	for i := range losersFree + losers {
		h.Ended([]byte("k"), 1, time.Now().Add(-took), false)
		h.Hold(Loss{Key: []byte("k"), Base: 1, Took: took, Gone: gone}, i)
	}
	return h
}

func TestOneSlowRetryStartsNoStampede(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const losers, roundTrip = 1000, 50 * time.Millisecond
		h := hold(losers, roundTrip, nil)
		if time.Sleep(3 * roundTrip); losersFree+h.told.Load() != impatience*losersFree {
			t.Errorf("%d were told", h.told.Load())
		}
		if time.Sleep(2 * roundTrip); losersFree+h.told.Load() != impatience*impatience*losersFree {
			t.Errorf("%d were told after twice the patience", h.told.Load())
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
		h.Hold(Loss{Key: []byte("k"), Base: 1, Took: time.Second}, "patient")
		gone.Store(true)
		h.version.Add(1)
		if h.Ended([]byte("k"), 2, time.Now().Add(-time.Second), true); h.told.Load() != 11 {
			t.Errorf("%d of 11 were told", h.told.Load())
		}
		time.Sleep(3 * waitMax)
	})
}

func TestOneAttemptThatCanWinGoesAheadAndTheRestAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, key, places := hold(10, time.Second, nil), []byte("k"), map[Place]int{}
		h.version.Store(5)
		if h.PlaceOf(key, 4) != Aside || h.PlaceOf([]byte("other"), 5) != Usual {
			t.Error("one that nobody waits for has the wrong place")
		}
		for range 10 {
			if places[h.PlaceOf(key, 5)]++; h.PlaceOf(key, 99) != Ahead {
				t.Error("one whose client may know more stands aside")
			}
		}
		if places[Ahead] != 1 || places[Aside] != 9 {
			t.Error(places)
		}
		if time.Sleep(3 * waitMax); h.PlaceOf(key, 4) != Usual {
			t.Error("the line has not ended")
		}
	})
}

func TestAnAttemptWhoseCompareHoldsWaitsOnlyForTheOneAhead(t *testing.T) {
	for _, isStuck := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h, key := hold(1000, slowAttempt, nil), []byte("k")
			var isTold atomic.Bool
			h.mu.Lock()
			h.Told = func(owners []any) { isTold.CompareAndSwap(false, slices.Contains(owners, "holds")) }
			h.mu.Unlock()
			holds := Loss{Key: key, Base: 2, Took: slowAttempt}
			if h.Hold(holds, "first") || h.PlaceOf(key, 2) != Ahead || h.PlaceOf(key, 2) != Aside || !h.Hold(holds, "holds") {
				t.Error("it must wait while another is ahead, and only then")
			}
			if isStuck {
				time.Sleep(3 * slowAttempt)
			} else {
				h.Ended(key, 2, time.Now(), false)
			}
			if !isTold.Load() || h.PlaceOf(key, 2) != Ahead {
				t.Error("it waits behind the losers")
			}
			time.Sleep(3 * waitMax)
		})
	}
}

func TestTheNextLoserHearsAtOnceOfAWinHereThoughNothingCanBeSpared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wins = 100
		h := hold(2*wins, slowAttempt, nil)
		for range wins {
			h.Ended([]byte("k"), h.version.Add(1)-1, time.Now().Add(-slowAttempt), true)
		}
		if h.told.Load() != wins {
			t.Errorf("%d were told", h.told.Load())
		}
		time.Sleep(3 * waitMax)
	})
}

// Otherwise a node's callers would starve while another's keep winning, and those who never try again would pile up.
func TestALoserHearsOfEachWinElsewhereUnlessThoseAreManyAndWritesSlow(t *testing.T) {
	const changes, spared = 400, int64((spareSaved + 400*time.Millisecond) / spareEvery)
	for _, c := range []struct {
		attempt, between time.Duration
		want             int64
	}{{slowAttempt, slowAttempt / 2, changes}, {time.Millisecond, time.Millisecond, changes}, {slowAttempt, time.Millisecond, spared}} {
		synctest.Test(t, func(t *testing.T) {
			h := hold(2*changes, slowAttempt, nil)
			h.Ended([]byte("other"), 1, time.Now().Add(-c.attempt), false)
			for range changes {
				h.version.Add(1)
				h.PlaceOf([]byte("k"), 1)
				time.Sleep(c.between)
			}
			if h.told.Load() != c.want {
				t.Errorf("%+v: %d were told", c, h.told.Load())
			}
			time.Sleep(3 * waitMax)
		})
	}
}

func TestALineWhoseLosersWinElsewhereKeepsTheTurnUntilAnAttemptComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hold(100, slowAttempt, nil)
		h.mu.Lock()
		h.pace.spentUntil = time.Now().Add(time.Hour) // as if by other keys
		h.mu.Unlock()
		toldFor := func(changes int) int64 {
			before := h.told.Load()
			for range changes {
				h.version.Add(1)
				time.Sleep(slowAttempt)
			}
			return h.told.Load() - before
		}
		if time.Sleep(3*slowAttempt + tick); toldFor(5) != 5 {
			t.Error("it waits for the key to be quiet again")
		}
		if h.PlaceOf([]byte("k"), 1); toldFor(5) != 0 {
			t.Error("it takes the turn from the node that wins")
		}
		time.Sleep(3 * waitMax)
	})
}
