package proxy_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestAProxyPassesARefusalOnUnlessOnlyItsOwnCopyRanOutOfTime(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	var slow, quick atomic.Int32
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		switch ops := p.Command.Txn.GetSuccess(); {
		case len(ops) == 0:
		case string(ops[0].GetRequestPut().Key) == "quick":
			quick.Add(1)
			return store.Result{Refusal: store.Overloaded}, nil
		case slow.Add(1) == 1:
			_ = wait.Sleep(ctx, p.Claim.Left*9/10)
			return store.Result{Refusal: store.Overloaded}, nil
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	c := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}}))
	_, err := c.Put(t.Context(), "slow", "")
	must(t, err)
	if _, err := c.Put(t.Context(), "quick", ""); !errors.Is(err, rpctypes.ErrTooManyRequests) || quick.Load() != 1 {
		t.Errorf("after %d copies: %v", quick.Load(), err)
	}
}

// Some come back while their connection's reader is still beginning others. It needs no flood, and so runs under the race detector too.
func TestAProxyPassesOnThousandsOfRefusalsAtOnce(t *testing.T) {
	node := apitest.NewNode(t)
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if len(p.Command.Txn.GetSuccess()) == 0 {
			return node.Submit(ctx, p)
		}
		return store.Result{Revision: 1, Refusal: store.Overloaded}, nil
	}}, etcdapi.Options{})
	kv := pb.NewKVClient(connect(t, start(t, proxy.Config{Endpoints: []string{address}})))
	var (
		calls    sync.WaitGroup
		refusals atomic.Int32
	)
	for range 3000 {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("turned away")}); err == nil {
				t.Error("a write that was turned away has succeeded")
			} else if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
				refusals.Add(1)
			}
		})
	}
	if calls.Wait(); refusals.Load() == 0 {
		t.Error("no caller has heard the refusal")
	}
}

func TestAProxyRefusesAFloodAndSparesTheModest(t *testing.T) {
	node := apitest.NewNode(t)
	_, direct := node.Serve(t, node.Swamped(), etcdapi.Options{})
	address := start(t, proxy.Config{Endpoints: []string{direct}})
	kv := pb.NewKVClient(connect(t, address))
	put := func(ctx context.Context, kv pb.KVClient, key string) error {
		_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte(key)})
		return err
	}
	apitest.Flood(t, func(ctx context.Context) error { return put(ctx, kv, apitest.FloodKey) })
	large := func(ctx context.Context) error { return put(ctx, kv, strings.Repeat("large", 4<<10)) }
	for began := time.Now(); !apitest.IsRefusedAtOnce(t, large); {
		if time.Since(began) > time.Minute {
			t.Fatal("a put of several frames is never refused")
		}
	}
	must(t, put(t.Context(), pb.NewKVClient(connectFrom(t, 2, address)), "from another address"))
	if err := put(metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, "another's"), kv, "modest"); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Error("a caller with a token of its own:", err)
	}
}
