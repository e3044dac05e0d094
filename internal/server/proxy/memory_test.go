package proxy_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// gRPC gives no credit while its caller works on a response, so one that reads steadily seems to stop again and again.
func TestAWatcherThatPausesIsKeptThoughOthersWaitForMemory(t *testing.T) {
	t.Parallel()
	const watchers, valueBytes = 50, 900 << 10 // and the proxy has room for 36 of those
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	address = start(t, proxy.Config{Endpoints: []string{address}, MemoryBytes: 128 << 20})
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	defer conn.Close()

	begun, ends := make(chan struct{}), make(chan error, watchers)
	for range watchers {
		stream, err := pb.NewWatchClient(conn).Watch(ctx)
		must(t, err)
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}))
		_, err = stream.Recv()
		must(t, err)
		go func() {
			<-begun
			time.Sleep(1500 * time.Millisecond)
			_, err := stream.Recv()
			ends <- err
		}()
	}
	close(begun)
	_, err = node.Submit(ctx, store.Proposal{Command: store.Put(&pb.PutRequest{Key: key, Value: make([]byte, valueBytes)})})
	must(t, err)
	for range watchers {
		must(t, <-ends)
	}
}
