package e2e

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestNodesAndAProxyOnGRPCGoServeAUserAcrossAFailover(t *testing.T) {
	t.Parallel()
	ca, ctx := certstest.NewCA(t), clustertest.Context(t)
	own := ca.Issue("server")
	flags := []string{"--grpc-server", "grpc-go", "--cert-file", own.CertFile, "--key-file", own.KeyFile}
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: flags})
	proxy, err := c.AddClientProxy(ctx, c.Endpoints(), slices.Concat(flags, []string{"--cacert", ca.CertFile})...)
	must(t, err)
	dial := func(user string) *clientv3.Client {
		session, err := clientv3.New(clientv3.Config{
			Endpoints: []string{proxy.ClientAddress}, TLS: ca.Client(own), Username: user, Password: user, Logger: zap.NewNop(),
		})
		must(t, err)
		t.Cleanup(func() { session.Close() })
		return session
	}
	anonymous := dial("")
	must(t, errors.Join(
		errorOf(anonymous.UserAdd(ctx, "root", "root")), errorOf(anonymous.UserGrantRole(ctx, "root", "root")), errorOf(anonymous.AuthEnable(ctx))))
	if err := errorOf(anonymous.Put(ctx, "a", "")); !errors.Is(err, rpctypes.ErrUserEmpty) {
		t.Error("a put without a user:", err)
	}

	root := dial("root")
	changes := root.Watch(ctx, "a", clientv3.WithRev(1))
	putAndWatch := func(value string) {
		must(t, errorOf(root.Put(ctx, "a", value)))
		if r := <-changes; len(r.Events) != 1 || string(r.Events[0].Kv.Value) != value {
			t.Fatalf("the watch got %d events, and %v", len(r.Events), r.Err())
		}
	}
	putAndWatch(strings.Repeat("large", 200_000))
	head, err := c.Head(ctx)
	must(t, err)
	leader := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *cluster.Node) bool { return n.Name == head.Holder.Name })]
	leader.Kill()
	putAndWatch("after the failover")

	// A client that offers both protocols gets HTTP/1.1 only beside grpc-go, so this also shows that the flag took effect.
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: ca.Client(own), ForceAttemptHTTP2: true}}
	defer browser.CloseIdleConnections()
	for _, address := range []string{c.Others(leader)[0].ClientAddress, proxy.ClientAddress} {
		response, err := browser.Post("https://"+address+"/v3/auth/authenticate", "", strings.NewReader(`{"name":"root","password":"root"}`))
		must(t, err)
		body, err := io.ReadAll(response.Body)
		must(t, errors.Join(err, response.Body.Close()))
		if response.ProtoMajor != 1 || !strings.Contains(string(body), "token") {
			t.Errorf("the gateway at %s: %s %s", address, response.Proto, body)
		}
	}
	must(t, proxy.Stop(ctx))
	must(t, c.Others(leader)[0].Stop(ctx))
}
