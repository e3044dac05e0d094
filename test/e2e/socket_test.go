package e2e

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestANodeAndAProxyServeOnUnixSocketsAlsoAfterAKill(t *testing.T) {
	t.Parallel()
	dir, err := os.MkdirTemp("/tmp", "sockets") // a test's own directory can have too long a name
	must(t, err)
	defer os.RemoveAll(dir)
	ofNode, ofProxy, file := filepath.Join(dir, "node"), filepath.Join(dir, "proxy"), filepath.Join(dir, "file")
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1})
	n, err := c.AddNode("--client-listen", "unix://"+ofNode)
	must(t, err)
	must(t, n.AwaitReady(ctx))
	n.Kill()
	must(t, n.Start())
	must(t, n.AwaitReady(ctx))
	address, err := c.ReserveAddress()
	must(t, err)
	must(t, errorOf(c.AddClientProxy(ctx, c.Endpoints()[:1], "--client-listen", "unix://"+ofProxy+","+address)))

	for _, path := range []string{ofNode, ofProxy} {
		client := clustertest.Client(t, "unix://"+path)
		put, err := client.Put(ctx, "k", path)
		must(t, err)
		if heard := <-client.Watch(ctx, "k", clientv3.WithRev(put.Header.Revision)); len(heard.Events) == 0 || string(heard.Events[0].Kv.Value) != path {
			t.Errorf("the watch at %s gets %+v", path, heard)
		}
		members, err := client.MemberList(ctx)
		if must(t, err); !strings.Contains(members.Members[0].String()+members.Members[len(members.Members)-1].String(), "unix://"+path) {
			t.Errorf("the members at %s are %v", path, members.Members)
		}
		requireMatches(t, cairn(t, "du", patiently, "--endpoints", "unix://"+path), ` 1 +all under`)

		overSocket := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", path) }}
		response, err := (&http.Client{Transport: overSocket}).Post("http://localhost/v3/kv/range", "application/json", strings.NewReader(`{"key":"aw=="}`))
		must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("the gateway at %s answers %s", path, response.Status)
		}
	}

	must(t, os.WriteFile(file, []byte("data"), 0o600))
	for path, want := range map[string]string{ofNode: "already in use", file: "already in use", filepath.Join(dir, strings.Repeat("x", 120)): "about 100 bytes"} {
		requireMatches(t, refusalOf(t, "proxy", "--endpoints", c.Endpoints()[0], "--client-listen", "unix://"+path), want)
	}
	must(t, errorOf(os.Stat(file)))
	must(t, errorOf(clustertest.Client(t, "unix://"+ofNode).Get(ctx, "k")))
}
