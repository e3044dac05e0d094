package apitest

import (
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// FloodKey is what a Flood's writes should put.
const FloodKey = "flood"

// Swamped returns n as a Backend that answers a put of FloodKey only every few milliseconds, and applies none.
func (n *Node) Swamped() Faulty {
	var next atomic.Int64
	return Faulty{Node: n, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if ops := p.Command.Txn.GetSuccess(); len(ops) == 0 || string(ops[0].GetRequestPut().GetKey()) != FloodKey {
			return n.Submit(ctx, p)
		}
		next.CompareAndSwap(0, time.Now().UnixNano())
		select {
		case <-time.After(time.Until(time.Unix(0, next.Add(int64(5*time.Millisecond))))):
			return store.Result{Refusal: store.NoSpace}, nil
		case <-ctx.Done():
			return store.Result{}, store.ErrRefused
		}
	}}
}

// Flood makes ever more calls until the test ends. It returns once one has been refused for overload.
func Flood(t *testing.T, call func(context.Context) error) {
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector leaves one process too slow to be both a flood and its server")
	}
	var (
		calls    sync.WaitGroup
		underWay atomic.Int32
		refused  atomic.Bool
	)
	t.Cleanup(calls.Wait)
	calls.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			for i := 0; i < 100 && underWay.Load() < 40_000; i++ {
				underWay.Add(1)
				calls.Go(func() {
					defer underWay.Add(-1)
					if errors.Is(call(t.Context()), rpctypes.ErrGRPCRequestTooManyRequests) {
						refused.Store(true)
					}
				})
			}
		}
	})
	for began := time.Now(); !refused.Load(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the flood is not refused")
		}
	}
}

// IsRefusedAtOnce makes a call, and gives it up if it has taken a place in the queue that had just come free.
// It has no deadline, which would bring the same refusal.
func IsRefusedAtOnce(t *testing.T, call func(context.Context) error) bool {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(time.Second, cancel).Stop()
	return errors.Is(call(ctx), rpctypes.ErrGRPCRequestTooManyRequests)
}
