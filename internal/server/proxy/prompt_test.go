package proxy_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// Once a proxy has seen a revision, it sends a write's first copy with no goroutine. Whatever then
// becomes of that copy, the goroutine that takes over must know of it, and send no other without need.
func TestAWriteThatWasSentAheadIsAppliedOnceWhateverBecomesOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		valueBytes int
		fault      func(ctx context.Context, giveUp func()) error // once the first copy is applied
		copies     int32
		fails      bool
	}{
		"answered":           {copies: 1},
		"answered at length": {valueBytes: frontend.ResponseBytesFree, copies: 1},
		"in doubt":           {fault: func(context.Context, func()) error { return store.ErrUnknown }, copies: 2},
		"sat on":             {fault: func(ctx context.Context, _ func()) error { <-ctx.Done(); return store.ErrUnknown }, copies: 2},
		"given up":           {fault: func(ctx context.Context, giveUp func()) error { giveUp(); <-ctx.Done(); return store.ErrUnknown }, copies: 1, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			node := apitest.NewNode(t)
			var copies atomic.Int32
			copies.Store(-1) // for the write that comes first
			_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
				v, err := node.Submit(ctx, p)
				if p.Command.Kind == store.KindTxn && copies.Add(1) == 1 && c.fault != nil {
					return store.Result{}, c.fault(ctx, giveUp)
				}
				return v, err
			}}, etcdapi.Options{})
			kv, old := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}})), strings.Repeat("v", c.valueBytes)
			_, err := kv.Put(ctx, "key", old)
			must(t, err)

			response, err := kv.Put(ctx, "key", "new", clientv3.WithPrevKV())
			if (err != nil) != c.fails || err == nil && (string(response.PrevKv.Value) != old || response.PrevKv.Version != 1) {
				t.Errorf("got %v, %v", response, err)
			}
			got, err := kv.Get(t.Context(), "key")
			must(t, err)
			if got.Kvs[0].Version != 2 || copies.Load() != c.copies {
				t.Errorf("%d copies were submitted, and the key is %v", copies.Load(), got.Kvs[0])
			}
		})
	}
}
