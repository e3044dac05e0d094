package e2e

import (
	"errors"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

func enableAuthentication(t *testing.T, root *clientv3.Client) {
	ctx := clustertest.Context(t)
	must(t, errors.Join(errorOf(root.UserAdd(ctx, "root", "secret")), errorOf(root.UserGrantRole(ctx, "root", "root")), errorOf(root.AuthEnable(ctx))))
}

func TestACallerWithoutCredentialsLearnsNoRevision(t *testing.T) {
	known.Bug(t, "N24", "a stranger was told")
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1})
	stranger := clustertest.Client(t, c.Endpoints()...)
	enableAuthentication(t, stranger)
	if r, err := stranger.Txn(ctx).Commit(); err == nil {
		t.Errorf("a stranger was told the revision %d", r.Header.Revision)
	}
	if r, err := stranger.AuthStatus(ctx); err == nil && r.AuthRevision != 0 {
		t.Errorf("a stranger was told the users' revision %d", r.AuthRevision)
	}
}

func TestADeletedUsersCertificateCannotUseALease(t *testing.T) {
	t.Parallel()
	ca, ctx := certstest.NewCA(t), clustertest.Context(t)
	own := ca.Issue("server")
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Flags: []string{"--cert-file", own.CertFile, "--key-file", own.KeyFile, "--trusted-ca-file", ca.CertFile, "--client-cert-auth"}})
	dial := func(commonName string) *clientv3.Client {
		session, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), TLS: ca.Client(ca.Issue(commonName)), Logger: zap.NewNop()})
		must(t, err)
		t.Cleanup(func() { session.Close() })
		return session
	}
	root, bob := dial("root"), dial("bob")
	must(t, errorOf(root.UserAdd(ctx, "bob", "his")))
	enableAuthentication(t, root)
	lease, err := root.Grant(ctx, 600)
	must(t, errors.Join(err, errorOf(root.UserDelete(ctx, "bob"))))
	if errorOf(bob.KeepAliveOnce(ctx, lease.ID)) == nil {
		t.Error("it has renewed a lease")
	}
	if errorOf(bob.Revoke(ctx, lease.ID)) == nil {
		t.Error("it has revoked a lease")
	}
}
