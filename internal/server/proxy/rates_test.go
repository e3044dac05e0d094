package proxy_test

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/operator"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// At the node it would keep its room at the proxy's gate, and other callers' puts would wait behind it.
func TestAPutThatIsOverARateWaitsAtTheProxyAndNotAtTheNode(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	server, address := node.Serve(t, node, etcdapi.Options{})
	c, ctx := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}})), t.Context()
	change := operator.LimitChange{Amounts: [limit.Measures]int64{limit.WrittenBytes: 1}}
	must(t, errorOf(operator.ChangeLimit.Call(ctx, c.ActiveConnection(), change)))
	must(t, errorOf(c.Put(ctx, "first", strings.Repeat("v", 10_000))))
	_, err := c.Put(ctx, "second", "")
	if stats := server.LimitStats()[limit.WrittenBytes]; !requestid.IsOverRate(err) || stats.Slowed != 0 || stats.Refused < 2 {
		t.Errorf("the node has %+v, and the client: %v", stats, err)
	}
}
