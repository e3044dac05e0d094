package proxy_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// balance returns the address of a balancer that ends HTTP/2. It takes the stream of views to one address, and each other call to that which choose returns.
func balance(t *testing.T, views string, choose func() string) string {
	return balanceBy(t, views, func(*http.Request, http.RoundTripper) string { return choose() })
}

// balanceBy is balance for a choice that may look at the request, or send it by itself.
func balanceBy(t *testing.T, views string, choose func(*http.Request, http.RoundTripper) string) string {
	h2c := new(http.Protocols)
	h2c.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: h2c}
	s := httptest.NewUnstartedServer(&httputil.ReverseProxy{Transport: transport, Rewrite: func(r *httputil.ProxyRequest) {
		if r.Out.URL.Scheme, r.Out.URL.Host = "http", views; r.In.URL.Path != extension.FollowPath {
			r.Out.URL.Host = choose(r.Out, transport)
		}
	}, ModifyResponse: func(r *http.Response) error {
		if r.Header.Get("Grpc-Status") != "" { // ReverseProxy would not end the stream with these headers
			r.Trailer = http.Header{"Grpc-Status": r.Header["Grpc-Status"], "Grpc-Message": r.Header["Grpc-Message"]}
		}
		return nil
	}})
	s.Config.Protocols = h2c
	s.Start()
	t.Cleanup(func() { s.CloseClientConnections(); s.Close(); transport.CloseIdleConnections() })
	return s.Listener.Addr().String()
}

// altered is a node that says something else of its cluster.
type altered struct {
	*apitest.Node
	alter func(*etcdapi.Cluster)
}

func (a altered) Cluster() etcdapi.Cluster {
	c := a.Node.Cluster()
	a.alter(&c)
	return c
}

func serveAltered(t *testing.T, node *apitest.Node, alter func(*etcdapi.Cluster)) string {
	_, address := node.Serve(t, altered{node, alter}, etcdapi.Options{})
	return address
}

func TestNoOtherHistoryServesACallThatABalancerTakesToIt(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*etcdapi.Cluster){
		"another cluster":        func(c *etcdapi.Cluster) { c.ID, c.Identity, c.Recovered = 8, 2, 1 },
		"a copy":                 func(c *etcdapi.Cluster) { c.Identity, c.Recovered = 2, 1 },
		"from before a recovery": func(c *etcdapi.Cluster) { c.Identity = 1 },
	} {
		for _, route := range []string{"package", "proxy"} {
			t.Run(name+" by "+route, func(t *testing.T) {
				t.Parallel()
				node, stranger := apitest.NewNode(t), apitest.NewNode(t)
				own, other := serveAltered(t, node, func(c *etcdapi.Cluster) { c.Identity, c.Recovered = 1, 1 }), serveAltered(t, stranger, alter)
				var calls atomic.Int64
				address := balance(t, own, func() string { return []string{own, other}[calls.Add(1)%2] })
				config := clientv3.Config{DialOptions: client.DialOptions()}
				if route == "proxy" {
					config, address = clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}})
				}
				c := dial(t, config, address)
				for i := range int64(4) {
					must(t, errorOf(c.Put(t.Context(), "key", "")))
					r, err := c.Get(t.Context(), "key")
					if must(t, err); len(r.Kvs) != 1 || r.Kvs[0].Version != i+1 || stranger.History.Current().Get(key) != nil {
						t.Fatalf("after %d puts it reads %v, and the other has %v", i+1, r.Kvs, stranger.History.Current().Get(key))
					}
				}
			})
		}
	}
}

func TestAWriteThatABalancerTakesToAnotherMemberIsToldThatItsTokenHasEnded(t *testing.T) {
	t.Parallel()
	node := populated(t)
	own, other := serveAltered(t, node, func(*etcdapi.Cluster) {}), serveAltered(t, node, func(c *etcdapi.Cluster) { c.Self = 2 })
	conn := connect(t, start(t, proxy.Config{Endpoints: []string{balance(t, own, func() string { return other })}}))
	alice, kv := signIn(t, conn, "alice"), pb.NewKVClient(conn)
	must(t, errorOf(kv.Put(alice, &pb.PutRequest{Key: key})))
	administer(t, node, setPasswordAgain(t))
	if _, err := kv.Put(alice, &pb.PutRequest{Key: key}); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Error(err)
	}
}

// The balancer may also have given the copy that was turned away to the node that it was meant for.
func TestAWriteWhoseTokenEndsOnceItHasStrayedIsNotToldToSignInAgain(t *testing.T) {
	t.Parallel()
	node := populated(t)
	own, other := serveAltered(t, node, func(*etcdapi.Cluster) {}), serveAltered(t, node, func(c *etcdapi.Cluster) { c.Self = 2 })
	var callsLeft atomic.Int64
	conn := connect(t, start(t, proxy.Config{Endpoints: []string{balance(t, own, func() string {
		if callsLeft.Add(-1) == 0 {
			administer(t, node, setPasswordAgain(t))
		}
		return other
	})}}))
	alice, kv := signIn(t, conn, "alice"), pb.NewKVClient(conn)
	must(t, errorOf(kv.Put(alice, &pb.PutRequest{Key: key})))
	callsLeft.Store(2) // the first tries the token
	if _, err := kv.Put(alice, &pb.PutRequest{Key: key}); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Error(err)
	}
}

// anyKV confirms every put, whomever it is meant for.
type anyKV struct{ pb.UnimplementedKVServer }

func (anyKV) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	return &pb.PutResponse{Header: new(pb.ResponseHeader)}, nil
}

// A caller may ask for an encoding in many ways, and none may take the place of the one that turns an etcd away.
func TestNoEtcdServesACallThatABalancerTakesToIt(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	etcd := grpc.NewServer()
	pb.RegisterKVServer(etcd, anyKV{})
	pb.RegisterWatchServer(etcd, pb.UnimplementedWatchServer{})
	go etcd.Serve(l)
	defer etcd.Stop()
	routes := map[string][]grpc.DialOption{"proxy": nil, "package": client.DialOptions()}
	for _, name := range []string{gzip.Name, encoding.Identity} {
		option := grpc.UseCompressor(name)
		for way, own := range map[string][]grpc.DialOption{
			"a default": {grpc.WithDefaultCallOptions(option)},
			"interceptors": {
				grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, next grpc.UnaryInvoker, options ...grpc.CallOption) error {
					return next(ctx, method, request, reply, conn, append(options, option)...)
				}),
				grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, next grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
					return next(ctx, desc, conn, method, append(options, option)...)
				}),
			},
		} {
			routes[name+" by "+way+" before the package's options"] = slices.Concat(own, client.DialOptions())
			routes[name+" by "+way+" after them"] = slices.Concat(client.DialOptions(), own)
		}
	}
	//lint:ignore SA1019 Programs still use these.
	routes["a compressor after them"] = append(client.DialOptions(), grpc.WithCompressor(grpc.NewGZIPCompressor()))
	for route, options := range routes {
		node := apitest.NewNode(t)
		own := serveAltered(t, node, func(*etcdapi.Cluster) {})
		var calls sync.Map // by method, so that each one's first goes to etcd
		address := balanceBy(t, own, func(r *http.Request, _ http.RoundTripper) string {
			count, _ := calls.LoadOrStore(r.URL.Path, new(atomic.Int64))
			return []string{own, l.Addr().String()}[count.(*atomic.Int64).Add(1)%2]
		})
		if route == "proxy" {
			address = start(t, proxy.Config{Endpoints: []string{address}})
		}
		c := dial(t, clientv3.Config{DialOptions: options}, address)
		for range 2 {
			if r, err := c.Put(t.Context(), "key", strings.Repeat("v", 2000)); err != nil || r.Header.ClusterId == 0 {
				t.Errorf("%s: a put failed or was confirmed by another cluster: %v", route, err)
			}
		}
		for range 2 {
			if r := <-c.Watch(t.Context(), "key", clientv3.WithRev(1)); len(r.Events) == 0 {
				t.Errorf("%s: a watch ended with %v", route, r.Err())
			}
			c.Watcher = clientv3.NewWatcher(c)
		}
	}
}

// A client of v0.4.0 names its addressee, and has no tickets.
func TestACopyWithoutATicketThatABalancerSendsAgainDoesNotContradictItsAnswer(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"node", "proxy"} {
		node := apitest.NewNode(t)
		address := serveAltered(t, node, func(c *etcdapi.Cluster) { c.Identity = 1 })
		if route == "proxy" {
			address = start(t, proxy.Config{Endpoints: []string{address}})
		}
		conn := connect(t, address)
		kv := pb.NewKVClient(conn)
		must(t, errorOf(kv.Put(t.Context(), &pb.PutRequest{Key: key})))
		view := readyView(t, conn)
		ctx := metadata.AppendToOutgoingContext(requestid.Attach(t.Context(), requestid.ID{Nonce: [16]byte{1}, Since: 1}, false),
			extension.AddresseeKey, extension.Addressee{Home: view.Identity, Member: view.Self}.String())
		told, err := kv.Txn(ctx, createKey())
		must(t, err)
		must(t, errorOf(kv.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: key})))
		if _, _ = kv.Txn(ctx, createKey()); told.Succeeded || node.History.Current().Get(key) != nil {
			t.Errorf("at a %s, its compare failed, and then it was applied", route)
		}
	}
}

// deliverTwice has package client told that its compare has failed. Then the key is deleted, and a member gets the same copy again.
func deliverTwice(t *testing.T, member uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	node := apitest.NewNode(t)
	var sent atomic.Pointer[metadata.MD]
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		md, _ := metadata.FromIncomingContext(ctx)
		sent.Store(&md)
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	c := dial(t, clientv3.Config{DialOptions: client.DialOptions()}, address)
	must(t, errorOf(c.Put(ctx, string(key), "")))
	told, err := pb.NewKVClient(c.ActiveConnection()).Txn(ctx, createKey())
	must(t, err)
	again := metadata.NewOutgoingContext(ctx, *sent.Load())
	must(t, errorOf(c.Delete(ctx, string(key))))
	late := connect(t, serveAltered(t, node, func(c *etcdapi.Cluster) { c.Self = member }))
	if _, err := pb.NewKVClient(late).Txn(again, createKey()); !told.Succeeded && node.History.Current().Get(key) != nil {
		t.Error("its compare failed, and then it was applied")
	} else if !strings.Contains(fmt.Sprint(err), "meant for") {
		t.Error(err)
	}
}

func TestACopyThatABalancerAlsoTakesToAnotherNodeDoesNotContradictItsAnswer(t *testing.T) {
	t.Parallel()
	deliverTwice(t, 2)
}

func TestACopyThatABalancerTakesToOneNodeTwiceDoesNotContradictItsAnswer(t *testing.T) {
	t.Parallel()
	deliverTwice(t, 1)
}

// The balancer keeps the bytes of a transaction whose compare has failed, and sends them again once it would succeed.
func TestACopyThatABalancerSendsAgainIsNotAppliedAtTheSameNodeOrAtAnotherProxy(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"one node", "one proxy", "two proxies", "from a proxy"} {
		node := apitest.NewNode(t)
		first := serveAltered(t, node, func(*etcdapi.Cluster) {})
		second := first
		if route == "one proxy" || route == "two proxies" {
			second, first = start(t, proxy.Config{Endpoints: []string{first}}), start(t, proxy.Config{Endpoints: []string{first}})
		}
		if route == "one proxy" {
			second = first
		}
		var kept atomic.Pointer[func() (*http.Response, error)]
		config, address := clientv3.Config{DialOptions: client.DialOptions()}, balanceBy(t, first, func(r *http.Request, transport http.RoundTripper) string {
			if strings.HasSuffix(r.URL.Path, "/Txn") {
				body, _ := io.ReadAll(r.Body)
				again := r.Clone(t.Context())
				r.Body, again.Body, again.URL.Host = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body)), second
				kept.Store(new(func() (*http.Response, error) { return transport.RoundTrip(again) }))
			}
			return first
		})
		if route == "from a proxy" {
			config, address = clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}})
		}
		c := dial(t, config, address)
		must(t, errorOf(c.Put(t.Context(), string(key), "")))
		told, err := pb.NewKVClient(c.ActiveConnection()).Txn(t.Context(), createKey())
		must(t, err)
		must(t, errorOf(c.Delete(t.Context(), string(key))))
		late, err := (*kept.Load())()
		must(t, err)
		_, _ = io.Copy(io.Discard, late.Body)
		if late.Body.Close(); told.Succeeded || node.History.Current().Get(key) != nil {
			t.Errorf("%s: its compare failed, and then it was applied", route)
		}
	}
}

// front returns the address of a balancer that has a handler, and allows so many streams on a connection. pass takes a call to the backend.
func front(t *testing.T, backend string, streams int, handle func(w http.ResponseWriter, r *http.Request, pass http.Handler)) string {
	h2c := new(http.Protocols)
	h2c.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: h2c}
	pass := &httputil.ReverseProxy{Transport: transport, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", backend
	}}
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, pass) }))
	s.Config.Protocols, s.Config.HTTP2 = h2c, &http.HTTP2Config{MaxConcurrentStreams: streams}
	s.Start()
	t.Cleanup(func() { s.CloseClientConnections(); s.Close(); transport.CloseIdleConnections() })
	return s.Listener.Addr().String()
}

// behind returns a client that reaches an address by package client, or by a proxy.
func behind(t *testing.T, route, address string) *clientv3.Client {
	if route == "proxy" {
		return dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}}))
	}
	return dial(t, clientv3.Config{DialOptions: client.DialOptions()}, address)
}

// The balancer passes a put on, loses the answer, and gives one of its own: a page, or a status of gRPC's.
func TestNoAnswerOfABalancersOwnPassesForARefusal(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"package", "proxy"} {
		for _, code := range []int{400, 401, 403, 404, 500, 502, int(codes.InvalidArgument), int(codes.NotFound), int(codes.PermissionDenied), int(codes.Unimplemented), int(codes.Unauthenticated)} {
			node := apitest.NewNode(t)
			var lost atomic.Bool
			c := behind(t, route, front(t, serveAltered(t, node, func(*etcdapi.Cluster) {}), 100, func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
				if r.URL.Path != pb.KV_Put_FullMethodName || lost.Swap(true) {
					pass.ServeHTTP(w, r)
					return
				}
				if pass.ServeHTTP(httptest.NewRecorder(), r); code >= http.StatusBadRequest {
					http.Error(w, "an error page", code)
					return
				}
				w.Header().Set("Content-Type", "application/grpc")
				w.Header().Set(http.TrailerPrefix+"Grpc-Status", fmt.Sprint(code))
				w.(http.Flusher).Flush()
			}))
			_, err := c.Put(t.Context(), string(key), "")
			_, unknown := errors.AsType[*client.UnknownError](err)
			if inDoubt := unknown || errors.Is(err, rpctypes.ErrTimeout); err != nil && (!inDoubt || code >= http.StatusBadRequest) || node.History.Current().Revision() != 2 {
				t.Errorf("by the %s, after %d, a put got %v, and the revision is %d", route, code, err, node.History.Current().Revision())
			}
		}
	}
}

func TestAClientGoesOnAfterABalancerHasTakenItsRequestForViewsToAnEtcd(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"package", "proxy"} {
		var strayed atomic.Bool
		c := behind(t, route, front(t, serveAltered(t, apitest.NewNode(t), func(*etcdapi.Cluster) {}), 100, func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
			if strayed.Swap(true) {
				pass.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Type", "application/grpc")
			w.Header().Set(http.TrailerPrefix+"Grpc-Status", fmt.Sprint(int(codes.Unimplemented)))
			w.(http.Flusher).Flush()
		}))
		for began := time.Now(); errorOf(c.Put(t.Context(), "key", "")) != nil; time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("the %s never serves again", route)
			}
		}
	}
}

func TestAProxyServesMoreStreamsThanABalancerAllowsOnAConnection(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	const allowed = 16
	c := behind(t, "proxy", front(t, serveAltered(t, apitest.NewNode(t), func(*etcdapi.Cluster) {}), allowed, func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		pass.ServeHTTP(w, r)
	}))
	var watches []pb.Watch_WatchClient
	for range 5 * allowed {
		w, err := pb.NewWatchClient(c.ActiveConnection()).Watch(ctx)
		must(t, err)
		must(t, w.Send(createRequest(&pb.WatchCreateRequest{Key: key})))
		must(t, errorOf(w.Recv()))
		watches = append(watches, w)
	}
	must(t, errorOf(c.Put(ctx, string(key), "")))
	for _, w := range watches {
		if r, err := w.Recv(); len(r.GetEvents()) != 1 {
			t.Fatal(r, err)
		}
	}
}

func TestAProxyTellsItsOwnClientsThatTheClusterHasNoVoters(t *testing.T) {
	t.Parallel()
	address := start(t, proxy.Config{Endpoints: []string{serveAltered(t, apitest.NewNode(t), func(c *etcdapi.Cluster) { c.Voterless = true })}})
	if !readyView(t, connect(t, address)).Voterless {
		t.Error("its view does not say so")
	}
}

func readyView(t *testing.T, conn *grpc.ClientConn) (view *extension.View) {
	views, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, extension.FollowPath)
	must(t, err)
	must(t, views.SendMsg(wrapperspb.Bytes([]byte{extension.Version})))
	for view == nil || !view.Ready {
		encoded := new(wrapperspb.StringValue)
		must(t, views.RecvMsg(encoded))
		view, err = extension.DecodeView(encoded)
		must(t, err)
	}
	return view
}
