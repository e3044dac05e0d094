package proxy_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// An exposedPort is a node's or a proxy's. It has TLS, and its callers seem to be on another machine.
type exposedPort struct {
	address string
	tls     *tls.Config      // for its callers
	local   *clientv3.Client // reaches the node over loopback, as root once there are users
}

type exposure struct{ wantsCertificates, insecure bool }

func onNodeAndProxy(t *testing.T, e exposure, test func(*testing.T, exposedPort)) {
	for _, kind := range []string{"node", "proxy"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			ca, node := certstest.NewCA(t), apitest.NewNode(t)
			_, local := node.Serve(t, node, etcdapi.Options{})
			port := exposedPort{tls: ca.Client(), local: dial(t, clientv3.Config{Username: "root", Password: "secret"}, local)}
			own := ca.Issue("server")
			files := certs.Options{CertFile: own.CertFile, KeyFile: own.KeyFile}
			if e.wantsCertificates {
				files.TrustedCAFile, port.tls = ca.CertFile, ca.Client(ca.Issue("alice"))
			}
			served := make(chan error, 1)
			if kind == "proxy" {
				p, err := proxy.Listen(proxy.Config{Endpoints: []string{local}, ClientListen: "127.0.0.1:0", ClientTLS: files, InsecureListen: e.insecure}, quiet)
				must(t, err)
				p.WrapListener(apitest.Remote)
				port.address = p.Addr().String()
				go func() { served <- p.Serve(t.Context()) }()
			} else {
				config, err := certs.ServerConfig(files, quiet)
				must(t, err)
				l, err := net.Listen("tcp", "127.0.0.1:0")
				must(t, err)
				server := etcdapi.New(node, node.History, node.Hub, etcdapi.Options{TLS: config, AdmitStrangers: e.insecure})
				port.address = l.Addr().String()
				go func() { served <- server.Serve(apitest.Remote(l)) }()
				context.AfterFunc(t.Context(), func() { server.Stop(t.Context()) })
			}
			t.Cleanup(func() { must(t, <-served) })
			test(t, port)
		})
	}
}

func everyMethod() []string {
	all := []string{requestid.ResolvePath}
	for _, message := range []proto.Message{new(pb.RangeRequest), new(v3lockpb.LockRequest), new(v3electionpb.CampaignRequest)} {
		services := message.ProtoReflect().Descriptor().ParentFile().Services()
		for i := range services.Len() {
			for j := range services.Get(i).Methods().Len() {
				all = append(all, fmt.Sprintf("/%s/%s", services.Get(i).FullName(), services.Get(i).Methods().Get(j).Name()))
			}
		}
	}
	return all
}

func saysWhatToDo(err error) bool {
	return err != nil && strings.Contains(err.Error(), "auth enable") && strings.Contains(err.Error(), "--insecure-listen")
}

func TestWithoutUsersAStrangerGetsOnlyProbes(t *testing.T) {
	t.Parallel()
	onNodeAndProxy(t, exposure{}, func(t *testing.T, port exposedPort) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		conn, err := grpc.NewClient(port.address, grpc.WithTransportCredentials(credentials.NewTLS(port.tls)))
		must(t, err)
		defer conn.Close()
		for _, method := range everyMethod() {
			err := conn.Invoke(ctx, method, new(emptypb.Empty), new(emptypb.Empty))
			if refused := status.Code(err) == codes.Unauthenticated && saysWhatToDo(err); refused == (method == pb.Auth_Authenticate_FullMethodName) {
				t.Errorf("%s: got %v", method, err)
			}
		}
		for _, path := range []string{"/v3/kv/put", "/v3/kv/range", "/v3beta/kv/range", "/v3/watch", "/v3/maintenance/snapshot", "/v3/auth/enable"} {
			if code, body := fetch(t, port.tls, "https://"+port.address+path, `{"key": "a2V5"}`); code != http.StatusUnauthorized || !strings.Contains(body, "auth enable") {
				t.Errorf("%s: got %d %s", path, code, body)
			}
		}
		if _, err := dial(t, clientv3.Config{TLS: port.tls, Token: "made up"}, port.address).Put(ctx, "key", ""); !saysWhatToDo(err) {
			t.Errorf("with a made-up token: got %v", err)
		}
		_, err = healthpb.NewHealthClient(conn).Check(ctx, new(healthpb.HealthCheckRequest))
		must(t, err)
		for _, path := range []string{"/health", "/version"} {
			if code, body := fetch(t, port.tls, "https://"+port.address+path, ""); code != http.StatusOK {
				t.Errorf("%s: got %d %s", path, code, body)
			}
		}
	})
}

func TestAStrangerSignsInOnlyWhileThereAreUsers(t *testing.T) {
	t.Parallel()
	onNodeAndProxy(t, exposure{}, func(t *testing.T, port exposedPort) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c := dial(t, clientv3.Config{TLS: port.tls, Username: "root", Password: "secret"}, port.address)
		if _, err := c.Put(ctx, "key", ""); !saysWhatToDo(err) {
			t.Errorf("before auth enable: got %v", err)
		}
		enableAuth(t, port.local)
		lease, err := c.Grant(ctx, 60)
		must(t, err)
		renewals, err := pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(ctx)
		must(t, err)
		renew := func() error {
			_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)})
			_, err := renewals.Recv()
			return err
		}
		must(t, renew())
		watch := c.Watch(ctx, "key", clientv3.WithCreatedNotify())
		created := <-watch
		must(t, created.Err())

		_, err = port.local.AuthDisable(ctx)
		must(t, err)
		_, err = port.local.Put(ctx, "key", "private")
		must(t, err)
		if got := <-watch; len(got.Events) > 0 || !saysWhatToDo(got.Err()) {
			t.Errorf("an open watch got %v, %v", got.Events, got.Err())
		}
		if err := renew(); !saysWhatToDo(err) {
			t.Errorf("a renewal on an open stream got %v", err)
		}
		if _, err := c.Get(ctx, "key"); !saysWhatToDo(err) {
			t.Errorf("after auth disable: got %v", err)
		}
	})
}

func TestACertificateOrTheOperatorsWordAdmitsACallerFromAnotherMachine(t *testing.T) {
	t.Parallel()
	for _, e := range []exposure{{wantsCertificates: true}, {insecure: true}} {
		onNodeAndProxy(t, e, func(t *testing.T, port exposedPort) {
			_, err := dial(t, clientv3.Config{TLS: port.tls}, port.address).Put(t.Context(), "key", "")
			if code, body := fetch(t, port.tls, "https://"+port.address+"/v3/kv/range", `{"key": "a2V5"}`); err != nil || code != http.StatusOK {
				t.Errorf("%+v: got %v, and %d %s", e, err, code, body)
			}
		})
	}
}
