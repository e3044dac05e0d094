package etcdapi_test

import (
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/etcdapi/apitest"
)

func TestANodeThatIsLeftBehindDoesNotLetPythonsClientSpin(t *testing.T) {
	node := apitest.NewNode(t)
	var cut atomic.Bool
	cut.Store(true)
	_, address := node.Serve(t, cutNode{node, &cut}, etcdapi.Options{})
	python := pb.NewWatchClient(dialFrom(t, 1, address, grpc.WithUserAgent("grpc-python/1.51.1")))
	for range 3 {
		began := time.Now()
		_, err := must(python.Watch(t.Context())).Recv()
		if took := time.Since(began); status.Code(err) != codes.Unavailable || took < 250*time.Millisecond {
			t.Errorf("got %v after %v", err, took)
		}
	}
}
