package proxy_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestAModestProxysWriteOutlastsAFloodIfItsCallerHasTime(t *testing.T) {
	node := apitest.NewNode(t)
	var turnedAway sync.Map // by key, how often
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		count, _ := turnedAway.LoadOrStore(string(p.Command.Txn.Success[0].GetRequestPut().Key), new(atomic.Int32))
		if count.(*atomic.Int32).Add(1) <= 3 {
			return store.Result{Refusal: store.Overloaded}, nil
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	c := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}}))
	_, err := c.Put(t.Context(), "patient", "")
	must(t, err)
	hurried, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := c.Put(hurried, "hurried", ""); !errors.Is(err, rpctypes.ErrTooManyRequests) && hurried.Err() == nil {
		t.Error("a caller without the time for another copy got", err)
	}
}

func TestAProxyWithManyWritesUnderWayPassesARefusalOnAndItsDoorSparesTheModest(t *testing.T) {
	const flood = 1100
	node := apitest.NewNode(t)
	var waiting, turnedAway atomic.Int32
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind != store.KindTxn {
			return node.Submit(ctx, p)
		}
		switch string(p.Command.Txn.GetSuccess()[0].GetRequestPut().Key) {
		case "waits":
			if !p.Repeat {
				waiting.Add(1)
			}
			<-ctx.Done()
			return store.Result{}, store.ErrUnknown
		case "turned away":
			turnedAway.Add(1)
			return store.Result{Revision: 1, Refusal: store.Overloaded}, nil
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	p, err := proxy.Listen(proxy.Config{Endpoints: []string{address}, ClientListen: "127.0.0.1:0"}, slog.New(slog.DiscardHandler))
	must(t, err)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { _ = p.Serve(t.Context()) })
	kv := pb.NewKVClient(connect(t, p.Addr().String()))
	put := func(ctx context.Context, key string) error {
		_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte(key)})
		return err
	}
	must(t, put(t.Context(), "first"))
	for range flood {
		tasks.Go(func() { _ = put(t.Context(), "waits") })
	}
	for waiting.Load() < flood {
		time.Sleep(time.Millisecond)
	}
	if err := put(t.Context(), "turned away"); !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || turnedAway.Load() != 1 {
		t.Errorf("after %d copies: %v", turnedAway.Load(), err)
	}
	var refusals sync.WaitGroup // some come back while their connection's reader is still beginning others
	for range 3000 {
		refusals.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if put(ctx, "turned away") == nil {
				t.Error("a write that was turned away has succeeded")
			}
		})
	}
	refusals.Wait()
	for _, key := range []string{"more", strings.Repeat("large", 20<<10)} {
		for p.NarrowDoor(); !errors.Is(put(t.Context(), key), rpctypes.ErrGRPCRequestTooManyRequests); p.NarrowDoor() {
			time.Sleep(time.Millisecond)
		}
	}
	if err := put(metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, "another's"), "modest"); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Error("a caller with a token of its own:", err)
	}
}
