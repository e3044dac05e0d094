package proxy_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start serves a proxy until the test ends, and returns its address.
func start(t *testing.T, config proxy.Config) string { return serve(t, config).Addr().String() }

func serve(t *testing.T, config proxy.Config) *proxy.Proxy {
	config.ClientListen = "127.0.0.1:0"
	p, err := proxy.Listen(config, quiet)
	must(t, err)
	served := make(chan error, 1)
	go func() { served <- p.Serve(t.Context()) }()
	t.Cleanup(func() { must(t, <-served) })
	return p
}

func dial(t *testing.T, config clientv3.Config, address string) *clientv3.Client {
	config.Endpoints, config.Logger, config.DialTimeout = []string{address}, zap.NewNop(), time.Minute
	c, err := clientv3.New(config)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAnUnchangedClientsWriteIsAppliedOnceThroughLostReplies(t *testing.T) {
	node := apitest.NewNode(t)
	var copies atomic.Int32
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		v, err := node.Submit(ctx, p)
		if copies.Add(1)%3 != 0 {
			return store.Result{}, store.ErrUnknown
		}
		return v, err
	}}, etcdapi.Options{})
	c := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}}))
	for version := range int64(3) {
		response, err := c.Put(t.Context(), "key", "", clientv3.WithPrevKV())
		if err != nil || response.PrevKv.GetVersion() != version || response.Header.Revision != version+2 {
			t.Fatalf("put %d got %v, %v", version, response, err)
		}
	}
	_, err := c.RoleAdd(t.Context(), "role")
	must(t, err)
}

// On this error etcd's client would sign in again, and send a new request.
func TestARepeatThatIsNotLetInIsOfUnknownOutcome(t *testing.T) {
	node := apitest.NewNode(t)
	_, direct := node.Serve(t, node, etcdapi.Options{})
	admin := dial(t, clientv3.Config{}, direct)
	var enabled sync.Once
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind != store.KindTxn {
			return node.Submit(ctx, p)
		}
		enabled.Do(func() { enableAuth(t, admin) })
		return store.Result{}, store.ErrUnknown
	}}, etcdapi.Options{})
	_, err := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}})).Put(t.Context(), "key", "")
	if !errors.Is(err, rpctypes.ErrTimeout) {
		t.Errorf("got %v", err)
	}
}

func TestACallersOwnIDServesThroughAnyProxy(t *testing.T) {
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	var id client.ID
	for range 2 {
		c, err := client.New(clientv3.Config{Endpoints: []string{start(t, proxy.Config{Endpoints: []string{address}})}, Logger: zap.NewNop()})
		must(t, err)
		defer c.Close()
		if id == "" {
			id, err = c.NewID(t.Context())
			must(t, err)
		}
		response, err := c.Put(client.WithID(t.Context(), id), "key", "")
		must(t, err)
		if revision, err := c.Resolve(t.Context(), id); err != nil || revision != 2 || response.Header.Revision != 2 {
			t.Errorf("the put got revision %d, and resolved to %d, %v", response.Header.Revision, revision, err)
		}
	}
}

func enableAuth(t *testing.T, c *clientv3.Client) {
	ctx := t.Context()
	_, addErr := c.UserAdd(ctx, "root", "secret")
	_, grantErr := c.UserGrantRole(ctx, "root", "root")
	_, userErr := c.UserAdd(ctx, "guest", "secret")
	_, enableErr := c.AuthEnable(ctx)
	if err := errors.Join(addErr, grantErr, userErr, enableErr); err != nil {
		t.Error(err)
	}
}

func TestNoCertificateGivesAnIdentityUnlessTheProxyIsToldToLendItsOwn(t *testing.T) {
	ca := certstest.NewCA(t)
	server, root := ca.Issue("server"), ca.Issue("root")
	serving := certs.Options{CertFile: server.CertFile, KeyFile: server.KeyFile, TrustedCAFile: ca.CertFile}
	nodeTLS, err := certs.ServerConfig(serving, quiet)
	must(t, err)
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{TLS: nodeTLS, ClientCertAuth: true})
	enableAuth(t, dial(t, clientv3.Config{TLS: ca.Client(root)}, address))

	for lend, withoutToken := range map[bool]error{false: rpctypes.ErrUserEmpty, true: nil} {
		address := start(t, proxy.Config{
			Endpoints: []string{address}, ClientTLS: serving, LendIdentity: lend,
			NodeTLS: proxy.NodeTLS{CAFile: ca.CertFile, CertFile: root.CertFile, KeyFile: root.KeyFile},
		})
		for user, want := range map[string]error{"": withoutToken, "guest": rpctypes.ErrPermissionDenied, "root": nil} {
			c := dial(t, clientv3.Config{TLS: ca.Client(root), Username: user, Password: "secret"}, address)
			_, putErr := c.Put(t.Context(), "key", "")
			_, getErr := c.Get(t.Context(), "key")
			watched := <-c.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
			if !errors.Is(putErr, want) || !errors.Is(getErr, want) || (watched.Err() == nil) != (want == nil) {
				t.Errorf("lending %v, user %q got %v, %v and %v", lend, user, putErr, getErr, watched.Err())
			}
		}
		code, body := fetch(t, ca.Client(root), "https://"+address+"/v3/kv/range", `{"key": "a2V5"}`)
		if (code == http.StatusOK) != lend {
			t.Errorf("lending %v, the gateway gave %d %s", lend, code, body)
		}
	}
}

// fetch posts a body, or gets if there is none.
func fetch(t *testing.T, config *tls.Config, url, body string) (int, string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	must(t, err)
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

func TestTheMemberListKeepsClientsOnTheProxy(t *testing.T) {
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	address = start(t, proxy.Config{Endpoints: []string{address}})
	c := dial(t, clientv3.Config{}, address)
	must(t, c.Sync(t.Context()))
	if got := c.Endpoints(); len(got) != 1 || got[0] != "http://"+address {
		t.Errorf("the client has moved to %v", got)
	}
	if _, body := fetch(t, nil, "http://"+address+"/v3/cluster/member/list", "{}"); !strings.Contains(body, `"http://`+address+`"`) {
		t.Errorf("the gateway gave %s", body)
	}
}

func TestHealthChecksAndMetricsFollowTheNodes(t *testing.T) {
	node := apitest.NewNode(t)
	server, address := node.Serve(t, node, etcdapi.Options{})
	address = start(t, proxy.Config{Endpoints: []string{address}})
	_, err := dial(t, clientv3.Config{}, address).Put(t.Context(), "key", "")
	must(t, err)
	expect := func(path string, wantCode int, wantText string) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			code, body := fetch(t, nil, "http://"+address+path, "")
			if code == wantCode && strings.Contains(body, wantText) {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("%s gives %d %s", path, code, body)
			}
		}
	}
	expect("/readyz", http.StatusOK, "ok")
	expect("/health", http.StatusOK, `"true"`)
	expect("/metrics", http.StatusOK, `cairn_proxy_call_seconds_count{code="OK",method="/etcdserverpb.KV/Put"} 1`)
	server.Stop(t.Context())
	expect("/readyz", http.StatusServiceUnavailable, "no node can be reached")
	expect("/health", http.StatusServiceUnavailable, `"false"`)
	expect("/metrics", http.StatusOK, `cairn_proxy_nodes_left_total{reason="disconnected"} 1`)
	expect("/livez", http.StatusOK, "ok")
}

func TestAnUnsafeOrSenselessConfigurationIsRefused(t *testing.T) {
	ca := certstest.NewCA(t)
	cert := ca.Issue("proxy")
	node := []string{"127.0.0.1:1"}
	for want, config := range map[string]proxy.Config{
		"--endpoints is required": {},
		"not HOST:PORT":           {Endpoints: []string{"node"}, ClientListen: "127.0.0.1:0"},
		"without TLS":             {Endpoints: node, ClientListen: ":0"},
		"identity to lend":        {Endpoints: node, LendIdentity: true},
		"none may be http://":     {Endpoints: []string{"http://a:1", "https://b:1"}},
		"would let anyone": {
			Endpoints: node, ClientListen: ":0", NodeTLS: proxy.NodeTLS{CertFile: cert.CertFile, KeyFile: cert.KeyFile},
			ClientTLS: certs.Options{CertFile: cert.CertFile, KeyFile: cert.KeyFile},
		},
	} {
		if _, err := proxy.Listen(config, quiet); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("wanted %q, and got %v", want, err)
		}
	}
}

func TestAWatchThatNoLeaderVouchesForIsAskedForAgain(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	var first sync.Once
	var deposed *grpcserver.Call // the stream that arrived while the node had no leader
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if _, isCall := metadata.FromIncomingContext(ctx); !isCall { // the node is checking itself
			return nil
		}
		if first.Do(func() { deposed = grpcserver.CallOf(ctx) }); deposed == grpcserver.CallOf(ctx) {
			return rpctypes.ErrGRPCNoLeader
		}
		return nil
	}}, etcdapi.Options{})
	c := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}}))
	if r := <-c.Watch(t.Context(), "key", clientv3.WithCreatedNotify()); !r.Created || r.Canceled {
		t.Errorf("got %+v: %v", r, r.Err())
	}
}

// All callers share the connection to a node, which would slow it for one caller's repeated headers.
func TestLargeMetadataStopsAtTheProxy(t *testing.T) {
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	conn := connect(t, start(t, proxy.Config{Endpoints: []string{address}}))
	for copies, want := range map[int]codes.Code{2: codes.OK, 20: codes.ResourceExhausted} {
		tokens := slices.Repeat([]string{strings.Repeat("a", 2000)}, copies)
		ctx := metadata.NewOutgoingContext(t.Context(), metadata.MD{rpctypes.TokenFieldNameGRPC: tokens})
		_, unaryErr := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: key})
		stream, err := pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: key})
		must(t, err)
		if _, err := stream.Recv(); status.Code(unaryErr) != want || status.Code(err) != want {
			t.Errorf("%d copies got %v and %v", copies, unaryErr, err)
		}
	}
}

func TestAJSONCampaignDoesNotUndoAProclamationThroughAProxy(t *testing.T) {
	node := apitest.NewNode(t)
	_, direct := node.Serve(t, node, etcdapi.Options{})
	address := start(t, proxy.Config{Endpoints: []string{direct}})
	_, err := pb.NewLeaseClient(dial(t, clientv3.Config{}, address).ActiveConnection()).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 60})
	must(t, err)
	const campaign = `{"name": "ZQ==", "lease": 1, "value": "MQ=="}`
	for _, c := range []struct {
		call, body string
		want       int
	}{
		{"campaign", campaign, http.StatusOK},
		{"proclaim", `{"leader": {"name": "ZQ==", "key": "ZS8x", "rev": 2, "lease": 1}, "value": "Mg=="}`, http.StatusOK},
		{"campaign", campaign, http.StatusBadRequest},
	} {
		response, err := http.Post("http://"+address+"/v3/election/"+c.call, "application/json", strings.NewReader(c.body))
		must(t, err)
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("%s: %s", c.call, response.Status)
		}
	}
}
