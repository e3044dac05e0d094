package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func errorOf[T any](_ T, err error) error { return err }

func TestAnAgentIsHeldToItsPrefixWhateverBecomesOfTheNodes(t *testing.T) {
	t.Parallel()
	const password, value = "a-password-for-no-log", "a-value-for-no-log"
	ca, ctx := certstest.NewCA(t), clustertest.Context(t)
	own := ca.Issue("server")
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{
		"--cert-file", own.CertFile, "--key-file", own.KeyFile, "--trusted-ca-file", ca.CertFile, "--client-cert-auth",
		"--log-level", "debug", "--retention", "1s",
	}})
	dial := func(commonName string, endpoints ...string) *client.Client {
		session, err := client.New(clientv3.Config{Endpoints: endpoints, TLS: ca.Client(ca.Issue(commonName)), Logger: zap.NewNop()})
		must(t, err)
		t.Cleanup(func() { session.Close() })
		return session
	}
	root := dial("root", c.Endpoints()...)
	must(t, errors.Join(
		errorOf(root.UserAdd(ctx, "root", password)), errorOf(root.UserGrantRole(ctx, "root", "root")),
		errorOf(root.UserAdd(ctx, "m7", password)), errorOf(root.RoleAdd(ctx, "m7")), errorOf(root.UserGrantRole(ctx, "m7", "m7")),
		errorOf(root.RoleGrantPermission(ctx, "m7", "/m7/", "/m70", clientv3.PermissionType(clientv3.PermReadWrite))),
		errorOf(root.AuthEnable(ctx))))
	signedIn, err := root.Authenticate(ctx, "m7", password)
	must(t, err)
	bearer := metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, signedIn.Token)

	check := func(when string, nodes []*cluster.Node) {
		for _, n := range nodes {
			for commonName, ctx := range map[string]context.Context{"m7": ctx, "nobody": bearer} {
				agent := dial(commonName, n.ClientAddress)
				inside, outside := errorOf(agent.Put(ctx, "/m7/a", value)), errorOf(agent.Put(ctx, "/m8/a", value))
				if inside != nil || !errors.Is(outside, rpctypes.ErrPermissionDenied) {
					t.Errorf("%s, on %v with the certificate of %s: inside: %v; outside: %v", when, n, commonName, inside, outside)
				}
			}
		}
	}
	check("at first", c.Nodes())
	must(t, cluster.Await(ctx, "retention, which has no user to act as", func(ctx context.Context) error {
		must(t, errorOf(root.Put(ctx, "tick", "")))
		if err := errorOf(root.Get(ctx, "/m7/a", clientv3.WithRev(2))); !errors.Is(err, rpctypes.ErrCompacted) {
			return errors.New("not compacted yet")
		}
		return nil
	}))

	head, err := c.Head(ctx)
	must(t, err)
	for _, n := range c.Nodes() {
		if n.Name == head.Holder.Name {
			n.Kill()
			check("after a failover", c.Others(n))
		}
	}
	restartFromBucket(ctx, t, c)
	check("from the bucket alone", c.Nodes())

	for _, n := range c.Nodes() {
		metrics, err := n.Get(ctx, "/metrics")
		must(t, err)
		for _, secret := range []string{password, value, signedIn.Token, "$2a$"} {
			if strings.Contains(n.Log()+string(metrics), secret) {
				t.Errorf("%v shows %q", n, secret)
			}
		}
	}
}
