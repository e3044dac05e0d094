package remote

import (
	"context"
	"errors"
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
