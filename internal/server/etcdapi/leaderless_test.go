package etcdapi_test

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestACallThatRequiresALeaderStopsWaitingOnceThereIsNone(t *testing.T) {
	put := func(ctx context.Context, kv pb.KVClient) error { return failure(kv.Put(ctx, putOf("a"))) }
	for name, c := range map[string]struct {
		call          func(context.Context, pb.KVClient) error
		outcome, want error
	}{
		"a read": {func(ctx context.Context, kv pb.KVClient) error {
			return failure(kv.Range(ctx, &pb.RangeRequest{Key: []byte("a")}))
		}, store.ErrRefused, rpctypes.ErrGRPCNoLeader},
		"a write that no leader has had": {put, store.ErrRefused, rpctypes.ErrGRPCNoLeader},
		"a write that may be applied":    {put, store.ErrUnknown, rpctypes.ErrGRPCTimeout},
		"a repeat": {func(ctx context.Context, kv pb.KVClient) error {
			return put(repeatOf(ctx, 1), kv)
		}, store.ErrRefused, rpctypes.ErrGRPCTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := apitest.NewNode(t)
			await := func(ctx context.Context) error {
				node.LoseLeader()
				<-ctx.Done()
				return c.outcome
			}
			f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: await, OnSubmit: func(ctx context.Context, _ store.Proposal) (store.Result, error) {
				return store.Result{}, await(ctx)
			}}, etcdapi.Options{ReadTimeout: time.Hour, WriteTimeout: time.Hour})
			ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(t.Context()))
			defer time.AfterFunc(30*time.Second, cancel).Stop()
			if err := c.call(ctx, pb.NewKVClient(dialFrom(t, 1, f.address))); !errors.Is(err, c.want) {
				t.Error(err)
			}
		})
	}
}
