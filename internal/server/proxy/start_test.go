package proxy_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// A logWatcher calls found for each line that has a text.
type logWatcher struct {
	text  string
	found func()
}

func (w logWatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.found()
	}
	return len(line), nil
}

func TestAProxySaysAtOnceWhyItCannotUseItsEndpoints(t *testing.T) {
	t.Parallel()
	server := certstest.NewCA(t).Issue("server")
	nodeTLS, err := certs.ServerConfig(certs.Options{CertFile: server.CertFile, KeyFile: server.KeyFile}, quiet)
	must(t, err)
	node := apitest.NewNode(t)
	_, secure := node.Serve(t, node, etcdapi.Options{TLS: nodeTLS})
	_, plain := node.Serve(t, node, etcdapi.Options{})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	other := grpc.NewServer()
	go other.Serve(l)
	defer other.Stop()

	for _, c := range []struct{ endpoint, cluster, want string }{
		{secure, "", "use --cacert"},
		{"https://" + secure, "", "use --cacert"},
		{l.Addr().String(), "", "this is not Cairn"},
		{plain, "ab", "another cluster, 7, and not of ab"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		config := proxy.Config{Endpoints: []string{c.endpoint}, ClusterID: c.cluster, ClientListen: "127.0.0.1:0"}
		p, err := proxy.Listen(config, slog.New(slog.NewTextHandler(logWatcher{c.want, cancel}, nil)))
		must(t, err)
		must(t, p.Serve(ctx))
		if !errors.Is(ctx.Err(), context.Canceled) {
			t.Errorf("given %s, it never said %q", c.endpoint, c.want)
		}
		cancel()
	}
}

// A foreigner is a node of another cluster.
type foreigner struct{ *apitest.Node }

func (f foreigner) Cluster() etcdapi.Cluster {
	c := f.Node.Cluster()
	c.ID++
	return c
}

func TestPackageClientDoesNotFollowAProxyToAnotherCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	node, other := apitest.NewNode(t), apitest.NewNode(t)
	_, first := node.Serve(t, node, etcdapi.Options{})
	_, second := other.Serve(t, foreigner{other}, etcdapi.Options{})
	c, err := client.New(clientv3.Config{Endpoints: []string{start(t, proxy.Config{Endpoints: []string{first}})}, Logger: zap.NewNop()})
	must(t, err)
	defer c.Close()
	_, err = c.Put(t.Context(), "key", "")
	must(t, err)
	c.SetEndpoints(start(t, proxy.Config{Endpoints: []string{second}}))
	if _, err := c.Get(t.Context(), "key"); !errors.Is(err, client.ErrOtherCluster) {
		t.Errorf("got %v", err)
	}
}
