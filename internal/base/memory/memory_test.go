package memory

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
)

func child(t testing.TB, parent *Account, limits Limits) *Account {
	t.Helper()
	a, err := parent.Child("child", limits)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

// grow starts a Grow, and returns a function that tells whether it has been granted.
func grow(ctx context.Context, a *Account, n int64) (granted func() bool) {
	done := make(chan struct{})
	go func() {
		if a.Grow(ctx, n) == nil {
			close(done)
		}
	}()
	synctest.Wait()
	return func() bool {
		synctest.Wait()
		select {
		case <-done:
			return true
		default:
			return false
		}
	}
}

func TestAccountsShareWhatIsNotReserved(t *testing.T) {
	root := New("root", 100)
	a, b := child(t, root, Limits{Reserve: 10}), child(t, root, Limits{Reserve: 20, Max: 50})
	if a.Room() != 80 || a.TryGrow(81) || !a.TryGrow(80) {
		t.Error("an account cannot have just all but its sibling's reserve")
	}
	a.Force(500)
	if a.Room() >= 0 || b.TryGrow(21) || !b.TryGrow(20) {
		t.Error("an account cannot have just its reserve while the root is overdrawn")
	}
	a.Set(0)
	if b.TryGrow(31) || !b.TryGrow(30) {
		t.Error("an account cannot have just its maximum")
	}
	want := []Usage{{"child", 0, 10, 100, 1}, {"child", 50, 20, 50, 2}}
	if got := root.Usage(); !slices.Equal(got, want) || root.Used() != 50 {
		t.Errorf("the usage is %v and %d in all, want %v", got, root.Used(), want)
	}
}

func TestReservesThatDoNotFitAreRefused(t *testing.T) {
	root := New("the node", 100<<20)
	child(t, root, Limits{Reserve: 60 << 20})
	_, err := root.Child("the log", Limits{Reserve: 41 << 20})
	if err == nil || !strings.Contains(err.Error(), "the log needs 41 MiB, and only 40 of the 100 MiB for the node") {
		t.Errorf("got %v", err)
	}
}

func TestAReserveWithShareIdleMustFitButIsOpenToOthers(t *testing.T) {
	root := New("root", 100)
	keys, other := child(t, root, Limits{Reserve: 80, ShareIdle: true}), child(t, root, Limits{Reserve: 10})
	if _, err := root.Child("third", Limits{Reserve: 11}); err == nil {
		t.Error("reserves of more than the limit were accepted")
	}
	for used, want := range map[int64]int64{0: 100, 80: 20, 160: 10} {
		if keys.Set(used); other.Room() != want {
			t.Errorf("beside %d bytes there is room for %d, want %d", used, other.Room(), want)
		}
	}
}

func TestAPartDoesNotWaitForItsSiblings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := New("root", 100)
		root.Force(100)
		part := root.Part(10)
		if first, second := grow(t.Context(), part, 5), grow(t.Context(), part, 5); !first() || second() {
			t.Error("a part of a full account should grant one request at a time")
		}
	})
}

func TestWaitersAreServedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := New("root", 10)
		a.Force(8)
		large, small := grow(t.Context(), a, 9), grow(t.Context(), a, 2)
		if large() || small() || a.TryGrow(1) {
			t.Fatal("a small request overtook a large one")
		}
		a.Shrink(7)
		if !large() || small() {
			t.Fatal("the first in the queue, and only that, should have been served")
		}
		a.Shrink(9)
		if !small() {
			t.Fatal("the second was not served")
		}
	})
}

func TestAWaiterThatGivesUpLetsTheNextIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := New("root", 10)
		a.Force(8)
		ctx, cancel := context.WithCancel(t.Context())
		large, small := grow(ctx, a, 9), grow(t.Context(), a, 2)
		cancel()
		if large() || !small() || a.Used() != 10 {
			t.Errorf("the account holds %d", a.Used())
		}
		if err := a.Grow(ctx, 1); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnEmptyAccountWithAReserveGrantsAnyOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := New("root", 100)
		a, other := child(t, root, Limits{Reserve: 10, Max: 20}), child(t, root, Limits{Reserve: 10})
		other.Force(200)
		a.Force(1)
		huge, next := grow(t.Context(), a.Share(5), 1000), grow(t.Context(), a, 1)
		if huge() {
			t.Fatal("a request over the maximum did not wait for the account to empty")
		}
		a.Shrink(1)
		if !huge() || next() {
			t.Fatal("the large request should have the account to itself")
		}
	})
}

func TestAWaiterHoldsUpOnlyThoseWhoWantTheSameMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := New("root", 100)
		clients, other := child(t, root, Limits{Reserve: 10}), child(t, root, Limits{Reserve: 10})
		greedy, modest := clients.Share(30), clients.Share(80)
		greedy.Force(30)
		atItsMax := grow(t.Context(), greedy, 1)
		if atItsMax() || !modest.TryGrow(5) {
			t.Fatal("a share at its maximum should delay only itself")
		}
		forTheRoot := grow(t.Context(), modest, 70)
		if forTheRoot() || !other.TryGrow(15) {
			t.Fatal("a waiter should not delay another account")
		}
		other.Shrink(15)
		greedy.Shrink(30)
		if !atItsMax() || !forTheRoot() {
			t.Fatal("the waiters were not served")
		}
	})
}

func TestACacheUsesIdleReservesAndGivesThemBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := New("root", 100)
		cache := child(t, root, Limits{Reserve: 10})
		cache.MakeCache(cache.Shrink)
		other := child(t, root, Limits{Reserve: 50})
		if !cache.TryGrow(100) || cache.TryGrow(1) {
			t.Fatal("the cache cannot have just the whole limit")
		}
		if !other.TryGrow(70) {
			t.Fatal("the cache kept another account from growing")
		}
		synctest.Wait()
		if cache.Used() != 30 {
			t.Errorf("the cache holds %d, want 30", cache.Used())
		}
		other.Force(100)
		synctest.Wait()
		if cache.Used() != 10 {
			t.Errorf("the cache holds %d, want its reserve", cache.Used())
		}
	})
}

// The test would end in a deadlock, which synctest reports, if a wake-up were lost.
func TestWorkThatNeedsSeveralAccountsFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := New("root", 100)
		first, second := child(t, root, Limits{Reserve: 1}), child(t, root, Limits{Reserve: 1, Max: 40})
		shares := []*Account{first, first.Share(20), first.Share(60)}
		var workers sync.WaitGroup
		for i := range 24 {
			workers.Go(func() {
				a := shares[i%len(shares)]
				for range 500 {
					n, m := 1+rand.Int64N(120), 1+rand.Int64N(60)
					if err := errors.Join(a.Grow(t.Context(), n), second.Grow(t.Context(), m)); err != nil {
						t.Error(err)
					}
					if used := second.Used(); used > max(second.Max(), m) {
						t.Errorf("an account holds %d, over its maximum", used)
					}
					a.Shrink(n)
					second.Shrink(m)
				}
			})
		}
		workers.Wait()
		if root.Used() != 0 || root.Room() != 98 {
			t.Errorf("the root holds %d, and has room for %d", root.Used(), root.Room())
		}
	})
}

func BenchmarkGrowAndShrink(b *testing.B) {
	a := child(b, New("root", 1<<30), Limits{Reserve: 1 << 20})
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if a.TryGrow(100) {
				a.Shrink(100)
			}
		}
	})
}
