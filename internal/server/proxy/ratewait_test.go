package proxy_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/operator"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// A refusal that comes early is the fault. A slow machine can only make it later.
func TestAWriteWaitsItsWholeTimeForARateOnEveryRoute(t *testing.T) {
	t.Parallel()
	put := clientv3.OpPut("k", "")
	var routes sync.WaitGroup
	defer routes.Wait()
	for _, route := range []string{"node", "proxy", "client to node", "client to proxy"} {
		for kind, op := range map[string]clientv3.Op{"put": put, "transaction": clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete("other"), put}, nil)} {
			for _, id := range []string{"", nthID(1)} {
				node := apitest.NewNode(t)
				_, address := node.Serve(t, node, etcdapi.Options{})
				change := operator.LimitChange{Amounts: [limit.Measures]int64{limit.WrittenBytes: 1}}
				must(t, errorOf(operator.ChangeLimit.Call(t.Context(), connect(t, address), change)))
				if strings.HasSuffix(route, "proxy") {
					address = start(t, proxy.Config{Endpoints: []string{address}})
				}
				c := dial(t, clientv3.Config{}, address)
				if strings.HasPrefix(route, "client") {
					own, err := client.New(clientv3.Config{Endpoints: []string{address}})
					must(t, err)
					t.Cleanup(func() { own.Close() })
					c = own.Client
				}
				must(t, errorOf(c.Put(t.Context(), "debt", strings.Repeat("v", 10_000))))
				routes.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					if id != "" {
						ctx = metadata.AppendToOutgoingContext(ctx, requestid.IDKey, id)
					}
					began := time.Now()
					_, err := c.Do(ctx, op)
					if took := time.Since(began); !requestid.IsOverRate(err) || took < 4*time.Second {
						t.Errorf("by way of %s, a %s with the id %q has ended after %v: %v", route, kind, id, took, err)
					}
					if id != "" { // the refusal is final for all copies
						late := store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("k")}), Repeat: true}
						late.ID, _ = requestid.ParseID(id)
						if v, _ := node.Submit(ctx, late); v.Wrote {
							t.Errorf("by way of %s, a late copy of a refused %s is applied", route, kind)
						}
					}
				})
			}
		}
	}
}
