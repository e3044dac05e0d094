package etcdapi_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A startingNode has yet to catch up, and finds no leader for so many calls.
type startingNode struct {
	*apitest.Node
	leftBehind bool
	failures   atomic.Int64
}

func (n *startingNode) Cluster() etcdapi.Cluster {
	c := n.Node.Cluster()
	c.CatchingUp, c.LeftBehind = true, n.leftBehind
	return c
}

func (n *startingNode) Sync(context.Context) error {
	if n.failures.Add(-1) >= 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestAStockClientWithAPasswordKeepsItsWatchThoughItSignsInAtANodeThatHasJustStarted(t *testing.T) {
	n := &startingNode{Node: populated(t)}
	administer(n.Node, enable)
	_, address := n.Serve(t, n, etcdapi.Options{})
	alice := must(clientv3.New(clientv3.Config{Endpoints: []string{address}, Username: "alice", Password: "alice", Logger: zap.NewNop()}))
	defer alice.Close()
	n.failures.Store(3)
	events := alice.Watch(t.Context(), "alice/a", clientv3.WithRev(1))
	n.failures.Store(0)
	must(alice.Put(t.Context(), "alice/a", ""))
	if r := <-events; len(r.Events) != 1 {
		t.Error(r, r.Err())
	}
}

func TestANodeThatIsLeftBehindAsItStartsTurnsAWatchWithATokenAway(t *testing.T) {
	n := &startingNode{Node: populated(t), leftBehind: true}
	n.failures.Store(1 << 30)
	_, address := n.Serve(t, n, etcdapi.Options{})
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, "token")
	_, err := must(pb.NewWatchClient(dialFrom(t, 1, address)).Watch(ctx)).Recv()
	if said := status.Convert(err).Message(); !strings.Contains(said, "REFUSED_STREAM") {
		t.Errorf("got %v", err)
	}
}

func TestARepeatOfAnAppliedWriteIsNotCalledRefusedByANodeThatCannotCatchUp(t *testing.T) {
	f := serve(t)
	ctx := requestid.Attach(t.Context(), requestid.ID{Nonce: [16]byte{1}, Since: 1}, true)
	revision := must(f.Put(ctx, "a", "")).Header.Revision
	n := &startingNode{Node: f.node}
	n.failures.Store(1 << 30)
	_, address := n.Serve(t, n, etcdapi.Options{Trouble: func() ([]string, bool) { return []string{"the bucket is away"}, true }})
	_, err := pb.NewKVClient(dialFrom(t, 1, address)).Put(ctx, &pb.PutRequest{Key: []byte("a")})
	if at, _ := requestid.AppliedAt(err); at != revision || strings.Contains(err.Error(), requestid.RefusedText) {
		t.Error(err)
	}
}
