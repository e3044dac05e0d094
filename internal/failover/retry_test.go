package failover

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A rolling restart moves a quiet watch, or a wait for a lock, several times within a minute.
func TestACallThatWaitsByDesignOutlastsAnyNumberOfFailovers(t *testing.T) {
	for _, c := range []struct {
		method  string
		lasts   time.Duration
		failure error
		givesUp bool
	}{
		{pb.Watch_Watch_FullMethodName, 10 * time.Second, rpctypes.ErrGRPCStopped, false},
		{pb.Lease_LeaseKeepAlive_FullMethodName, 10 * time.Second, rpctypes.ErrGRPCStopped, false},
		{"/v3lockpb.Lock/Lock", 10 * time.Second, rpctypes.ErrGRPCStopped, false},
		{pb.Lease_LeaseKeepAlive_FullMethodName, time.Millisecond, rpctypes.ErrGRPCStopped, true},
		{"/v3lockpb.Lock/Lock", 20 * time.Second, rpctypes.ErrGRPCTimeout, true},
		{pb.KV_Range_FullMethodName, 10 * time.Second, rpctypes.ErrGRPCStopped, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			loop := retryLoop{retrier: &Retrier{Patience: 30 * time.Second}, method: c.method}
			var err error
			for began := time.Now(); err == nil && time.Since(began) < time.Hour; {
				loop.begin(t.Context())
				loop.last.picked.Store(new(node))
				time.Sleep(c.lasts)
				err = loop.again(t.Context(), c.failure)
			}
			if (err != nil) != c.givesUp {
				t.Errorf("%+v ended with %v", c, err)
			}
		})
	}
}

// A node keeps such a stream for as long as it lives, with a leader or without.
func TestAWatchThatRequiresNoLeaderWaitsWithoutLimit(t *testing.T) {
	for _, method := range []string{pb.Watch_Watch_FullMethodName, observeMethod} {
		for _, failure := range []error{status.Error(codes.Unavailable, "no node"), rpctypes.ErrGRPCTimeout, status.Error(codes.Internal, "never works")} {
			for _, demanding := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					ctx, loop := t.Context(), retryLoop{retrier: &Retrier{Patience: 30 * time.Second}, method: method}
					if demanding {
						ctx = clientv3.WithRequireLeader(ctx)
					}
					var err error
					for began := time.Now(); err == nil && time.Since(began) < time.Hour; {
						loop.begin(ctx)
						err = loop.again(ctx, failure)
					}
					if (err != nil) != (demanding || status.Code(failure) == codes.Internal) {
						t.Errorf("%s, requiring a leader %v, ended with %v after %v", method, demanding, err, failure)
					}
				})
			}
		}
	}
}

func TestOnlySoManyRefusedWritesAreSentAgainAtATimeAndAllGetThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 1000
		r := &Retrier{Patience: time.Hour, RetryOverload: true}
		var copies atomic.Int32
		overloadedUntil := time.Now().Add(5 * time.Second)
		write := r.exactlyOnce(func(_ context.Context, method string, _, _ any) error {
			if method == pb.KV_Put_FullMethodName && time.Now().Before(overloadedUntil) {
				copies.Add(1)
				return rpctypes.ErrGRPCRequestTooManyRequests
			}
			return nil
		})
		var callers sync.WaitGroup
		for range writes {
			callers.Go(func() {
				if err := write(t.Context(), pb.KV_Put_FullMethodName, new(pb.PutRequest), new(pb.PutResponse)); err != nil {
					t.Error(err)
				}
			})
		}
		if callers.Wait(); copies.Load() > 2*writes {
			t.Errorf("%d writes were refused %d times", writes, copies.Load())
		}
	})
}

func TestAFloodIsToldOfRefusalsSoonAndSparesTheClusterMostOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, seconds, deadline = 2000, 5, 4 * time.Second
		r := &Retrier{Patience: time.Hour, RetryOverload: true}
		var room, served, copies, late atomic.Int32
		write := r.exactlyOnce(func(_ context.Context, method string, _, _ any) error {
			if method != pb.KV_Put_FullMethodName {
				return nil
			}
			if copies.Add(1); room.Add(-1) < 0 {
				return rpctypes.ErrGRPCRequestTooManyRequests
			}
			served.Add(1)
			return nil
		})
		var callers sync.WaitGroup
		for range 100 * seconds {
			room.Store(capacity / 100)
			for range 10 * capacity / 100 {
				callers.Go(func() {
					began := time.Now()
					ctx, cancel := context.WithTimeout(t.Context(), deadline)
					defer cancel()
					err := write(ctx, pb.KV_Put_FullMethodName, new(pb.PutRequest), new(pb.PutResponse))
					if err != nil && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || time.Since(began) > time.Second {
						late.Add(1)
					}
				})
			}
			time.Sleep(10 * time.Millisecond)
		}
		if callers.Wait(); late.Load() > 0 || served.Load() < seconds*capacity*9/10 || copies.Load() > 3*seconds*capacity {
			t.Errorf("%d writes were served by %d copies, and %d got no quick answer", served.Load(), copies.Load(), late.Load())
		}
		time.Sleep(floodCalm)
		if r.refused.floods() {
			t.Error("it is still taken for a flood")
		}
	})
}

func TestARefusedWriteThatNeverGetsThroughIsToldSoBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		write := (&Retrier{Patience: time.Hour, RetryOverload: true}).exactlyOnce(func(_ context.Context, method string, _, _ any) error {
			if method == pb.KV_Put_FullMethodName {
				return rpctypes.ErrGRPCRequestTooManyRequests
			}
			return nil
		})
		var callers sync.WaitGroup
		defer callers.Wait()
		for range 3 * turnsMax {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				if err := write(ctx, pb.KV_Put_FullMethodName, new(pb.PutRequest), new(pb.PutResponse)); !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || ctx.Err() != nil {
					t.Error(err, ctx.Err())
				}
			})
		}
	})
}

func TestANodeThatIsBehindHasAMomentToCatchUpBeforeItIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := retryLoop{retrier: &Retrier{Patience: 30 * time.Second}, method: pb.KV_Range_FullMethodName}
		behind, began := new(node), time.Now()
		for loop.begin(t.Context()); loop.last.avoid != behind; loop.begin(t.Context()) {
			loop.last.picked.Store(behind)
			if err := loop.again(t.Context(), errBehind); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < 50*time.Millisecond || took > 500*time.Millisecond {
			t.Errorf("the node was left after %v", took)
		}
	})
}

func TestWritesThatAClientCannotSendInTimeAreRefusedAndNotLeftInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, seconds = 5000, 6
		var (
			mu             sync.Mutex
			free           time.Time // when gRPC will have sent all that it has been given
			served, others atomic.Int32
		)
		write := (&Retrier{Patience: time.Hour, RetryOverload: true, Unknown: func(_ string, cause error) error { return cause }}).exactlyOnce(
			func(ctx context.Context, method string, _, _ any) error {
				if method != pb.KV_Put_FullMethodName {
					return nil
				}
				mu.Lock()
				free = time.Now().Add(max(time.Until(free), 0) + time.Second/capacity)
				sentIn := time.Until(free)
				mu.Unlock()
				return status.FromContextError(wait.Sleep(ctx, sentIn)).Err()
			})
		var callers sync.WaitGroup
		for range 100 * seconds {
			for range 3 * capacity / 100 {
				callers.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					if err := write(ctx, pb.KV_Put_FullMethodName, new(pb.PutRequest), new(pb.PutResponse)); err == nil {
						served.Add(1)
					} else if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
						others.Add(1)
					}
				})
			}
			time.Sleep(10 * time.Millisecond)
		}
		if callers.Wait(); others.Load() > 0 || served.Load() < seconds*capacity*9/10 {
			t.Errorf("%d writes were served, and %d were neither that nor refused", served.Load(), others.Load())
		}
	})
}
