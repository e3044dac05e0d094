package etcdapi_test

import (
	"context"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

// The client has a password, but opens its stream while no token is to be had.
func TestAStockClientKeepsAFirstWatchThatItAsksForJustAsAuthenticationIsTurnedOn(t *testing.T) {
	known.SlowBug(t, "doors-5", "the watch was refused: .*user name is empty")
	node := populated(t)
	f := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
	var once sync.Once
	enableOnceOpen := grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			defer once.Do(func() { administer(node, enable) })
			return open(ctx, desc, conn, method, options...)
		})
	alice := must(clientv3.New(clientv3.Config{
		Endpoints: []string{f.address}, Username: "alice", Password: "alice", Logger: zap.NewNop(), DialOptions: []grpc.DialOption{enableOnceOpen},
	}))
	defer alice.Close()
	if r := <-alice.Watch(t.Context(), "alice/a", clientv3.WithCreatedNotify()); !r.Created || r.Err() != nil {
		t.Error("the watch was refused:", r.Err())
	}
}
