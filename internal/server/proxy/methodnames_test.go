package proxy_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// A tracer notes the methods that one onlooker sees. It is also a stats.Handler, as OpenTelemetry's is.
type tracer struct {
	mu      sync.Mutex
	methods []string
}

func (r *tracer) note(method string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.methods = append(r.methods, method)
}

func (r *tracer) requireSeen(t *testing.T, who string) {
	t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.methods, pb.KV_Put_FullMethodName) || !slices.Contains(r.methods, pb.Watch_Watch_FullMethodName) {
		t.Errorf("%s saw %v", who, r.methods)
	}
}

func (r *tracer) TagRPC(ctx context.Context, call *stats.RPCTagInfo) context.Context {
	r.note(call.FullMethodName)
	return ctx
}

func (*tracer) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (*tracer) HandleRPC(context.Context, stats.RPCStats)                         {}
func (*tracer) HandleConn(context.Context, stats.ConnStats)                       {}

func TestInterceptorsTracesAndBalancersSeeEtcdsMethodNames(t *testing.T) {
	t.Parallel()
	var intercepted, traced, routed, routedFromProxy tracer
	node := serveAltered(t, apitest.NewNode(t), func(*etcdapi.Cluster) {})
	balancer := func(seen *tracer) string {
		return balanceBy(t, node, func(r *http.Request, _ http.RoundTripper) string {
			seen.note(r.URL.Path)
			return node
		})
	}
	options := append(client.DialOptions(), grpc.WithStatsHandler(&traced),
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			intercepted.note(method)
			return invoke(ctx, method, request, reply, conn, options...)
		}),
		grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			intercepted.note(method)
			return open(ctx, desc, conn, method, options...)
		}))
	for _, c := range []*clientv3.Client{
		dial(t, clientv3.Config{DialOptions: options}, balancer(&routed)),
		dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{balancer(&routedFromProxy)}})),
	} {
		must(t, errorOf(c.Put(t.Context(), "key", "")))
		if r := <-c.Watch(t.Context(), "key", clientv3.WithRev(1)); len(r.Events) == 0 {
			t.Fatal("the watch ended with", r.Err())
		}
	}
	intercepted.requireSeen(t, "an interceptor")
	traced.requireSeen(t, "a stats handler")
	routed.requireSeen(t, "a balancer")
	routedFromProxy.requireSeen(t, "a proxy's balancer")
}

// The program's own interceptor gives up on a copy that a balancer holds up, and sends it again.
func TestACopyThatAnInterceptorHasSentAgainDoesNotContradictItsAnswer(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	address := serveAltered(t, node, func(*etcdapi.Cluster) {})
	var (
		once sync.Once
		late = make(chan func() (*http.Response, error), 1)
	)
	balancer := balanceBy(t, address, func(r *http.Request, transport http.RoundTripper) string {
		if strings.HasSuffix(r.URL.Path, "/Txn") {
			once.Do(func() {
				body, _ := io.ReadAll(r.Body)
				held := r.Clone(t.Context())
				r.Body, held.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
				late <- func() (*http.Response, error) { return transport.RoundTrip(held) }
				r.URL.Path = "/lost"
			})
		}
		return address
	})
	retry := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if err := invoke(ctx, method, request, reply, conn, options...); status.Code(err) != codes.Unimplemented {
			return err
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})
	c := dial(t, clientv3.Config{DialOptions: append(client.DialOptions(), retry)}, balancer)
	must(t, errorOf(c.Put(t.Context(), string(key), "")))
	told, err := pb.NewKVClient(c.ActiveConnection()).Txn(t.Context(), createKey())
	must(t, err)
	must(t, errorOf(c.Delete(t.Context(), string(key))))
	response, err := (<-late)()
	must(t, err)
	_, _ = io.Copy(io.Discard, response.Body)
	if response.Body.Close(); told.Succeeded || node.History.Current().Get(key) != nil {
		t.Error("its compare failed, and then it was applied")
	}
}
