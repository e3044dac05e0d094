package remote

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

func newRepeater() *repeater { return &repeater{usual: map[kind]time.Duration{}} }

func TestAStoreThatIsMerelySlowGetsFewCopies(t *testing.T) {
	const callers, calls = 256, 4
	for k, extraMax := range map[kind]int64{{operation: "get"}: copiesOwedMax + callers/copyPrice, putKind(1000): 4} {
		synctest.Test(t, func(t *testing.T) {
			var (
				r    = newRepeater()
				sent atomic.Int64
				all  sync.WaitGroup
			)
			r.succeeded(k, time.Millisecond)
			for range callers {
				all.Go(func() {
					for range calls {
						if _, err := repeat(t.Context(), r, k, func(ctx context.Context) (int64, error) { return sent.Add(1), wait.Sleep(ctx, 5*time.Second) }); err != nil {
							t.Error(err)
						}
					}
				})
			}
			if all.Wait(); sent.Load()-callers*calls > extraMax {
				t.Errorf("%d calls to %s made %d requests", callers*calls, k.operation, sent.Load())
			}
		})
	}
}

func TestAConditionFailsOnlyIfNoCopyCanHaveLanded(t *testing.T) {
	failed := bucket.ErrConditionFailed
	for _, c := range []struct {
		takes        time.Duration
		first, wants error
	}{{time.Hour, nil, bucket.ErrStalled}, {time.Second, nil, nil}, {time.Second, failed, failed}, {time.Second, net.ErrClosed, net.ErrClosed}} {
		synctest.Test(t, func(t *testing.T) {
			_, err := repeat(t.Context(), newRepeater(), putKind(1), func(ctx context.Context) (int, error) {
				if attemptOf(ctx).isRepeat {
					return 0, errors.Join(wait.Sleep(ctx, 500*time.Millisecond), failed)
				}
				return 0, errors.Join(wait.Sleep(ctx, c.takes), c.first)
			})
			if !errors.Is(err, c.wants) || errors.Is(err, failed) != (c.wants == failed) {
				t.Errorf("%+v: got %v", c, err)
			}
		})
	}
}

func TestASlowPutIsNotGivenUpBecauseItsOwnCopyConflictsWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := repeat(t.Context(), newRepeater(), putKind(1), func(ctx context.Context) (int, error) {
			if attemptOf(ctx).isRepeat {
				return 0, bucket.ErrConflict
			}
			return 0, wait.Sleep(ctx, 3*time.Second)
		}); err != nil {
			t.Error(err)
		}
	})
}

func TestDenialsFetchCredentialsAtOnceAndThenSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			r       refetcher
			fetches atomic.Int32
		)
		for i := range 600 {
			r.denied(func() { fetches.Add(1) })
			if time.Sleep(100 * time.Millisecond); i == 0 && fetches.Load() != 1 {
				t.Error("the first denial fetched nothing")
			}
		}
		if n := fetches.Load(); n < 4 || n > 8 {
			t.Errorf("a minute of denials made %d fetches", n)
		}
	})
}

func TestNoSingleNameServerOrAddressHoldsUpAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			rivalIsSilent, moved atomic.Bool
			reached              sync.Map
		)
		silent := func(ctx context.Context, _ string) ([]net.IPAddr, error) { return nil, wait.Sleep(ctx, time.Hour) }
		d := newDialer()
		d.lookups[0], d.lookups[1] = silent, func(ctx context.Context, name string) ([]net.IPAddr, error) {
			if rivalIsSilent.Load() {
				return silent(ctx, name)
			}
			if moved.Load() {
				return []net.IPAddr{{IP: net.IPv4(127, 0, 0, 4)}}, nil
			}
			return []net.IPAddr{{IP: net.IPv4(127, 0, 0, 1)}, {IP: net.IPv4(127, 0, 0, 2)}, {IP: net.IPv4(127, 0, 0, 3)}}, nil
		}
		d.connect = func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "127.0.0.1:1" {
				return nil, wait.Sleep(ctx, time.Hour)
			}
			reached.Store(address, true)
			conn, _ := net.Pipe()
			return conn, nil
		}
		wantQuick := func(addresses ...string) {
			t.Helper()
			reached.Clear()
			for range 100 {
				began := time.Now()
				if _, err := d.dial(t.Context(), "tcp", "store:1"); err != nil || time.Since(began) > 600*time.Millisecond {
					t.Fatalf("got %v after %v", err, time.Since(began))
				}
				time.Sleep(time.Second)
			}
			for _, address := range addresses {
				if _, ok := reached.Load(address); !ok {
					t.Errorf("no connection went to %s", address)
				}
			}
		}
		wantQuick("127.0.0.2:1", "127.0.0.3:1")
		rivalIsSilent.Store(true)
		wantQuick("127.0.0.2:1", "127.0.0.3:1")
		rivalIsSilent.Store(false)
		moved.Store(true)
		wantQuick("127.0.0.4:1")
	})
}

// A put of what is already there is never a success, so successes alone would never teach the repeater how slow the store is.
func TestAFailedConditionOnASlowStoreIsSoonReportedAsThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRepeater()
		r.succeeded(putKind(1), time.Millisecond)
		var err error
		for range 3 {
			_, err = repeat(t.Context(), r, putKind(1), func(ctx context.Context) (int, error) {
				return 0, cmp.Or(wait.Sleep(ctx, 2*time.Second), bucket.ErrConditionFailed)
			})
		}
		if !errors.Is(err, bucket.ErrConditionFailed) {
			t.Errorf("the third try got %v", err)
		}
	})
}

func TestEveryConnectionMayHangAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			r     = newRepeater()
			began = time.Now()
			all   sync.WaitGroup
		)
		for range idleConnectionsMax {
			all.Go(func() {
				_, _ = repeat(t.Context(), r, kind{operation: "get"}, func(ctx context.Context) (int, error) {
					if attemptOf(ctx).isRepeat {
						return 0, wait.Sleep(ctx, 60*time.Millisecond)
					}
					return 0, cmp.Or(wait.Sleep(ctx, StallTimeout), bucket.ErrStalled)
				})
			})
		}
		if all.Wait(); time.Since(began) > 2*time.Second {
			t.Errorf("the last call took %v", time.Since(began))
		}
	})
}

// A store that throttles turns copies away at once, while it still works on what it has taken.
func TestACopyThatIsThrottledDoesNotEndASlowRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int32
		_, err := repeat(t.Context(), newRepeater(), kind{operation: "get"}, func(ctx context.Context) (int, error) {
			if sent.Add(1) > 1 {
				return 0, bucket.ErrThrottled
			}
			return 0, wait.Sleep(ctx, 10*time.Second)
		})
		if err != nil || sent.Load() != 2 {
			t.Errorf("got %v after %d requests", err, sent.Load())
		}
	})
}

func TestAStoreThatIsSlowByChanceGetsFewCopies(t *testing.T) {
	const callers, calls = 256, 20
	synctest.Test(t, func(t *testing.T) {
		var (
			r    = newRepeater()
			sent atomic.Int64
			all  sync.WaitGroup
		)
		for range callers {
			all.Go(func() {
				for range calls {
					_, _ = repeat(t.Context(), r, kind{operation: "get"}, func(ctx context.Context) (int64, error) {
						return sent.Add(1), wait.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(2*time.Second)))
					})
				}
			})
		}
		if all.Wait(); sent.Load() > callers*calls*5/4 {
			t.Errorf("%d calls made %d requests", callers*calls, sent.Load())
		}
	})
}
