package proxy_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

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
