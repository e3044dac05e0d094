package admission

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type callerKey struct{}

func from(ctx context.Context, parts ...string) context.Context {
	return context.WithValue(ctx, callerKey{}, parts)
}

// A fixture is a Controller on two cores, under the load that the test sets.
type fixture struct {
	*Controller
	t                 *testing.T
	running, runnable atomic.Uint64
	served            []string
}

func inBubble(t *testing.T, limits Limits, test func(*fixture)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.running.Store(2)
		f.Controller = New(Config{
			Limits: limits,
			Load:   func() Load { return Load{f.running.Load(), f.runnable.Load(), 2} },
			CallerOf: func(ctx context.Context) []string {
				parts, _ := ctx.Value(callerKey{}).([]string)
				return parts
			},
		})
		test(f)
	})
}

// queue has some requests wait for the one seat of the Unauthenticated level.
func (f *fixture) queue(ctx context.Context, client *Client, name string, requests int, cost int64) {
	for range requests {
		go client.Do(ctx, Unauthenticated, cost, func() error {
			f.served = append(f.served, name)
			return nil
		})
		synctest.Wait()
	}
}

// order returns the order in which the requests that queue makes are served.
func (f *fixture) order(queue func()) string {
	seat, _ := f.Anonymous().Enter(f.t.Context(), Unauthenticated, 1)
	queue()
	seat.Leave()
	synctest.Wait()
	if u := f.Levels()[Unauthenticated]; u.Used != 0 || u.Waiting != 0 || len(f.levels[Unauthenticated].root.children) != 0 {
		f.t.Errorf("afterwards: %+v", u)
	}
	return strings.Join(f.served, "")
}

func TestWaitersAreServedFairlyByClientAndCost(t *testing.T) {
	for name, c := range map[string]struct {
		queue func(*fixture, context.Context)
		want  string
	}{
		"clients take turns": {func(f *fixture, ctx context.Context) {
			f.queue(ctx, f.User("a"), "a", 4, 1)
			f.queue(ctx, f.User("b"), "b", 2, 1)
		}, "ababaa"},
		"by cost": {func(f *fixture, ctx context.Context) {
			f.queue(ctx, f.User("a"), "a", 2, 3)
			f.queue(ctx, f.User("b"), "b", 6, 1)
		}, "bbabbbab"},
		"a client's cheap request passes its costly ones": {func(f *fixture, ctx context.Context) {
			f.queue(ctx, f.User("a"), "A", 2, 100)
			f.queue(ctx, f.User("a"), "a", 1, 1)
		}, "aAA"},
		"the callers behind a proxy take turns": {func(f *fixture, ctx context.Context) {
			f.queue(from(ctx, "proxy", "a"), f.Anonymous(), "a", 3, 1)
			f.queue(from(ctx, "proxy", "b"), f.Anonymous(), "b", 1, 1)
		}, "abaa"},
		"claiming to be many gains nothing": {func(f *fixture, ctx context.Context) {
			for i := range 4 {
				f.queue(from(ctx, "a", strconv.Itoa(i)), f.Anonymous(), "a", 1, 1)
			}
			f.queue(from(ctx, "b", "b"), f.Anonymous(), "b", 2, 1)
		}, "ababaa"},
		"work that is refunded counts for what it cost": {func(f *fixture, ctx context.Context) {
			f.queue(from(ctx, "a", "a"), f.Anonymous(), "a", 3, 100)
			for range 4 {
				go func() {
					seat, _ := f.Anonymous().Enter(from(ctx, "b", "b"), Unauthenticated, 100)
					defer seat.Leave()
					f.served = append(f.served, "b")
					seat.Refund(99)
				}()
			}
			synctest.Wait()
		}, "abbbbaa"},
		"one that gives up is passed over": {func(f *fixture, ctx context.Context) {
			impatient, cancel := context.WithCancel(ctx)
			f.queue(impatient, f.User("a"), "a", 2, 1)
			f.queue(ctx, f.User("b"), "b", 1, 1)
			cancel()
			synctest.Wait()
		}, "b"},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, Limits{}, func(f *fixture) {
				if got := f.order(func() { c.queue(f, f.t.Context()) }); got != c.want {
					f.t.Errorf("got %s, want %s", got, c.want)
				}
			})
		})
	}
}

func TestEverySecondNewRequestSkipsALongQueue(t *testing.T) {
	inBubble(t, Limits{}, func(f *fixture) {
		got := f.order(func() {
			f.queue(f.t.Context(), f.User("a"), "o", longQueueWaiters, 1)
			f.queue(f.t.Context(), f.User("a"), "n", 4, 1)
		})
		if got != "nn"+strings.Repeat("o", longQueueWaiters)+"nn" {
			f.t.Error(got)
		}
	})
}

// occupy has some requests take a seat each, if they can, until the test ends.
func (f *fixture) occupy(at Level, requests int, cost int64) {
	for range requests {
		go f.User("a").Do(f.t.Context(), at, cost, func() error { <-f.t.Context().Done(); return nil })
	}
	synctest.Wait()
}

func TestWritesTakeSeatsByCostAndNoneFillsItsLevel(t *testing.T) {
	inBubble(t, Limits{}, func(f *fixture) {
		f.occupy(CostlyWrites, 1, 100*leaderSeats)
		f.occupy(CostlyWrites, 10, leaderSeats/16)
		if u := f.Levels()[CostlyWrites]; u.Waiting != 6 {
			f.t.Errorf("%+v", u)
		}
	})
}

func TestReadsThatUseNoCoreLetOthersBegin(t *testing.T) {
	inBubble(t, Limits{}, func(f *fixture) {
		f.occupy(CostlyReads, 1000, 1)
		time.Sleep(time.Second)
		busy := f.Levels()[CostlyReads].Used
		f.running.Store(1) // which is the goroutine that asks
		time.Sleep(10 * time.Second)
		if idle := f.Levels()[CostlyReads].Used; busy != 1 || idle < 100 || idle > 200 {
			f.t.Errorf("%d seats while the cores are busy, and %d after they have been idle", busy, idle)
		}
	})
}

func TestPaceWaitsOnlyWhileTheProcessIsCongested(t *testing.T) {
	inBubble(t, Limits{}, func(f *fixture) {
		for runnable, want := range map[uint64]time.Duration{10: 0, 1000: paceMax} {
			f.runnable.Store(runnable)
			began := time.Now()
			if f.User("a").Pace(f.t.Context(), 1); time.Since(began) != want {
				f.t.Errorf("with %d runnable it took %v", runnable, time.Since(began))
			}
		}
	})
}

func TestAnonymousConnectionsGetATenthOfTheCores(t *testing.T) {
	inBubble(t, Limits{}, func(f *fixture) {
		began := time.Now()
		for range 100 {
			f.Anonymous().Pace(f.t.Context(), 3333) // which is 10 ms of a core
		}
		if took := time.Since(began); took < 4*time.Second || took > 6*time.Second {
			f.t.Errorf("a second of work took %v on two cores", took)
		}
	})
}

func TestTheSchedulersLoadCanBeRead(t *testing.T) {
	if load := schedulerLoad(); load.Running == 0 || load.Cores != uint64(runtime.GOMAXPROCS(0)) {
		t.Errorf("%+v", load)
	}
}

func TestALevelWithRoomAllocatesNothing(t *testing.T) {
	client := New(Config{}).User("a")
	if n := testing.AllocsPerRun(100, func() {
		seat, _ := client.Enter(t.Context(), CheapWrites, 10)
		seat.Leave()
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestClientsWaitForMemoryByTurns(t *testing.T) {
	inBubble(t, Limits{Bytes: 800}, func(f *fixture) {
		for _, name := range []string{"a", "a", "a", "b", "b", "b", "b", "b", "c"} {
			go func() {
				h := f.User(name).Holding(Responses)
				if h.Await(f.t.Context(), 600) == nil {
					time.Sleep(time.Second)
					f.served = append(f.served, name)
					h.Set(0)
				}
			}()
			synctest.Wait()
		}
		if request := f.User("a").Holding(Arrivals); !f.ShortOfMemory() || !request.Try(100) {
			f.t.Error("a request must not wait behind responses")
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if got := strings.Join(f.served, ""); len(got) != 9 || strings.Index(got, "c") > 4 || f.ShortOfMemory() {
			f.t.Error(got)
		}
	})
}

func TestGreedyClientsLeaveRoomForAModestOne(t *testing.T) {
	c := New(Config{})
	for i := range 100 {
		for greedy := c.Open(strconv.Itoa(i)); greedy.Take(Streams, 1) == nil; {
		}
	}
	modest := c.User("modest")
	if err := errors.Join(modest.Take(Streams, 1), modest.Take(Streams, 1)); err != nil {
		t.Error(err)
	}
}

func TestIdleAnonymousStreamsAreEvictedForASignIn(t *testing.T) {
	c, closed := New(Config{Limits: Limits{Streams: 40}}), map[string]int{}
	for i := range 100 {
		method := "Watch"
		if i == 0 {
			method = "Authenticate"
		}
		c.AddAnonymousCall(t.Context(), method, closer(func() { closed[method]++ }))
	}
	if closed["Authenticate"] != 0 || closed["Watch"] != 90 {
		t.Error(closed)
	}
}

func BenchmarkEnterAndLeave(b *testing.B) {
	client := New(Config{}).User("a")
	for b.Loop() {
		seat, _ := client.Enter(b.Context(), CheapWrites, 10)
		seat.Leave()
	}
}

func TestAMachineCannotPassForManyByItsIPv6Addresses(t *testing.T) {
	same := func(a, b string) bool { return AddressOf(net.ParseIP(a)) == AddressOf(net.ParseIP(b)) }
	if !same("2001:db8::1", "2001:db8::2") || same("2001:db8:0:1::1", "2001:db8::1") || same("10.0.0.1", "10.0.0.2") {
		t.Error("addresses are grouped wrongly")
	}
}

type closer func()

func (c closer) Close() error { c(); return nil }

func TestTheOldestConnectionOfTheBusiestAddressIsEvicted(t *testing.T) {
	var p Pending
	var closed []string
	add := func(name string) func() { return p.Add(name[:1], closer(func() { closed = append(closed, name) })) }
	add("a1")
	trusted := add("b1")
	add("b2")
	add("b3")
	trusted()
	trusted()
	if !p.Evict("a") || p.EvictFrom("c") || !p.EvictFrom("a") || p.Len() != 1 || !slices.Equal(closed, []string{"b2", "a1"}) {
		t.Errorf("closed %v, and %d are left", closed, p.Len())
	}
}
