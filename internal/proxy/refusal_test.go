package proxy_test

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/proxy"
	"github.com/cairn-kv/cairn/internal/quota"
)

func TestARefusalEndsTheStreamOfAClientThatWouldOtherwiseFallSilent(t *testing.T) {
	t.Parallel()
	node := populated(t)
	_, direct := node.Serve(t, node, etcdapi.Options{Limits: quota.Limits{quota.Watches: 4}})
	const npm, python, denied, limited = "grpc-node-js/1.14.0", "grpc-python/1.51.1 grpc-c/29.0.0 (linux; chttp2)", "permission denied", "--max-watches"
	keys := map[string]string{denied: "other", limited: "key"}
	first := connect(t, direct)
	greedy, err := pb.NewWatchClient(first).Watch(signIn(t, first, "alice"))
	must(t, err)
	must(t, greedy.Send(createRequest(&pb.WatchCreateRequest{Key: []byte("key" + strings.Repeat("y", 8<<10))}))) // which uses up the limit
	_, err = greedy.Recv()
	must(t, err)
	for route, address := range map[string]string{"node": direct, "proxy": start(t, proxy.Config{Endpoints: []string{direct}})} {
		for _, c := range []struct {
			agent, reason string
			ends          bool
		}{{npm, denied, true}, {npm, limited, true}, {python, denied, false}, {python, limited, true}, {"", denied, false}, {"", limited, false}} {
			conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent(c.agent))
			must(t, err)
			defer conn.Close()
			stream, err := pb.NewWatchClient(conn).Watch(signIn(t, conn, "alice"))
			must(t, err)
			must(t, stream.Send(createRequest(&pb.WatchCreateRequest{Key: []byte(keys[c.reason])})))
			if r, err := stream.Recv(); !r.GetCanceled() || !strings.Contains(r.CancelReason, c.reason) {
				t.Fatalf("at a %s, %v got %v, %v", route, c, r, err)
			}
			_ = stream.Send(createRequest(&pb.WatchCreateRequest{Key: key})) // Recv has its error too
			r, err := stream.Recv()
			if ended := status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), c.reason); ended != c.ends || !ended && !r.GetCreated() {
				t.Errorf("at a %s, %v then got %v, %v", route, c, r, err)
			}
		}
	}
}
