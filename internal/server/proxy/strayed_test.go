package proxy_test

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/proxy"
	"github.com/cairn-kv/cairn/test/known"
)

func TestAProxysFirstWriteToStrayIsToldThatItsTokenHasEnded(t *testing.T) {
	known.SlowBug(t, "calls-1", "it was told .*request timed out")
	node := populated(t)
	own, other := serveAltered(t, node, func(*etcdapi.Cluster) {}), serveAltered(t, node, func(c *etcdapi.Cluster) { c.Self = 2 })
	conn := connect(t, start(t, proxy.Config{Endpoints: []string{balance(t, own, func() string { return other })}}))
	alice, kv := signIn(t, conn, "alice"), pb.NewKVClient(conn)
	must(t, errorOf(kv.Range(alice, &pb.RangeRequest{Key: key}))) // the proxy tries a token that it has not seen
	administer(t, node, setPasswordAgain(t))
	if _, err := kv.Put(alice, &pb.PutRequest{Key: key}); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("it was told %v", err)
	}
}
