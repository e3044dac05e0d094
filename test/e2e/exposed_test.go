package e2e

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A caller over loopback may be a balancer or a tunnel, with anyone behind it.
func TestAPortThatIsOpenToOtherMachinesLetsALocalCallerOnlySetUpUsers(t *testing.T) {
	t.Parallel()
	c, ca, ctx := clustertest.Start(t, cluster.Config{Replicas: 1}), certstest.NewCA(t), clustertest.Context(t)
	own := ca.Issue("server")
	n, err := c.NewNode("--cert-file", own.CertFile, "--key-file", own.KeyFile)
	must(t, err)
	url := "https://" + n.ClientAddress
	n.Flags = append(n.Flags, "--client-listen", strings.TrimPrefix(n.ClientAddress, "127.0.0.1"), "--client-advertise", url)
	must(t, errors.Join(n.Start(), n.AwaitReady(ctx)))
	dial := func(user string) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, TLS: ca.Client(), Username: user, Password: user, Logger: zap.NewNop()})
		must(t, err)
		t.Cleanup(func() { client.Close() })
		return client
	}

	anonymous := dial("")
	if _, err := anonymous.Put(ctx, "key", ""); err == nil || !strings.Contains(err.Error(), "auth enable") {
		t.Errorf("a put without credentials got %v", err)
	}
	web := http.Client{Transport: &http.Transport{TLSClientConfig: ca.Client(), DisableKeepAlives: true}}
	for path, want := range map[string]int{"/v3/kv/range": http.StatusUnauthorized, "/v3/auth/user/list": http.StatusOK} {
		response, err := web.Post(url+path, "application/json", strings.NewReader(`{"key": "a2V5"}`))
		must(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%s without credentials got %s", path, response.Status)
		}
	}

	must(t, errors.Join(errorOf(anonymous.UserAdd(ctx, "root", "root")), errorOf(anonymous.UserGrantRole(ctx, "root", "root")), errorOf(anonymous.AuthEnable(ctx))))
	must(t, errorOf(dial("root").Put(ctx, "key", "")))
}
