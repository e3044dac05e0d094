package proxy_test

import (
	"context"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// connectFrom connects from 127.0.0.host.
func connectFrom(t *testing.T, host byte, address string) *grpc.ClientConn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestANodeNamesTheCallerBehindAProxyAndWhoSaysSo(t *testing.T) {
	node, calls := apitest.NewNode(t), make(chan context.Context, 1)
	server, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		calls <- ctx
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	proxied := start(t, proxy.Config{Endpoints: []string{address}})
	for _, c := range []struct{ at, claims, want string }{
		{address, "", "127.0.0.2"},
		{address, "10.0.0.1", "10.0.0.1 via 127.0.0.2"},
		{address, "fe80::1%<b>", "127.0.0.2"},
		{proxied, "10.0.0.1", "127.0.0.2 via 127.0.0.1"},
	} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), frontend.ClientKey, c.claims)
		_, err := pb.NewKVClient(connectFrom(t, 2, c.at)).Put(ctx, &pb.PutRequest{Key: []byte("a")})
		must(t, err)
		if got := server.CallerOf(<-calls).String(); got != c.want {
			t.Errorf("a caller that claims %q is %q, and should be %q", c.claims, got, c.want)
		}
	}
}
