package proxy_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestPythonsStreamEndsOnlyIfItHasGivenUpOnAWatchAndAsksForAnother(t *testing.T) {
	for _, route := range []string{"node", "proxy"} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			var holding atomic.Bool
			node, held, release := apitest.NewNode(t), make(chan struct{}, 1), make(chan struct{})
			_, address := node.Serve(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
				if holding.Load() && grpcserver.CallOf(ctx).Method() == pb.Watch_Watch_FullMethodName {
					held <- struct{}{}
					select {
					case <-release:
					case <-ctx.Done():
					}
				}
				return ctx.Err()
			}}, etcdapi.Options{})
			if route == "proxy" {
				address = start(t, proxy.Config{Endpoints: []string{address}})
			}
			conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-python/1.51.1"))
			must(t, err)
			defer conn.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			stream, err := pb.NewWatchClient(conn).Watch(ctx)
			must(t, err)
			ask := func() { must(t, stream.Send(createRequest(&pb.WatchCreateRequest{Key: key}))) }
			askInVain := func() {
				holding.Store(true)
				ask()
				<-held
				holding.Store(false)
				time.Sleep(100 * time.Millisecond) // the client's timeout
				must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 99}}}))
			}
			wantCreated := func() {
				if r, err := stream.Recv(); !r.GetCreated() || r.Canceled {
					t.Fatalf("got %v, %v", r, err)
				}
			}
			ask()
			wantCreated()
			askInVain()
			release <- struct{}{}
			wantCreated()
			ask()
			wantCreated()

			askInVain()
			ask()
			if r, err := stream.Recv(); status.Code(err) != codes.Unavailable {
				t.Errorf("with two watches unanswered, got %v, %v", r, err)
			}
		})
	}
}
