package faults

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"os/exec"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A guarded is a cluster with authentication on.
type guarded struct {
	*testing.T
	*cluster.Cluster
}

func (g guarded) must(_ any, err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func startGuarded(t *testing.T, config cluster.Config) guarded {
	g := guarded{t, clustertest.Start(t, config)}
	ctx, admin := clustertest.Context(t), clustertest.Client(t, g.Endpoints()...)
	g.must(admin.UserAdd(ctx, "root", "password"))
	g.must(admin.UserGrantRole(ctx, "root", "root"))
	g.must(admin.AuthEnable(ctx))
	return g
}

// forge returns the best token for root that can be made by reading the bucket.
func (g guarded) forge() (token string) {
	g.must(nil, cluster.Await(clustertest.Context(g), "authentication in the bucket", func(ctx context.Context) error {
		state, _, err := archive.New(emulatorDisk{cluster: g.Cluster}, archive.Options{}).Restore(ctx, nil)
		if err != nil || !state.Policy().Enabled() {
			return cmp.Or(err, errors.New("it is off"))
		}
		_, key, err := ed25519.GenerateKey(nil)
		token = state.Policy().Token(state.Policy().User("root"), math.MaxInt64, key)
		return err
	}))
	return token
}

func (g guarded) signIn(n *cluster.Node) string {
	response, err := clustertest.Client(g, n.ClientAddress).Authenticate(clustertest.Context(g), "root", "password")
	g.must(nil, err)
	return response.Token
}

// use makes a write with a token on each of the nodes, without the stock client's retries.
func (g guarded) use(token string, nodes []*cluster.Node) (errs []error) {
	ctx := metadata.AppendToOutgoingContext(clustertest.Context(g), rpctypes.TokenFieldNameGRPC, token)
	for _, n := range nodes {
		conn, err := grpc.NewClient(n.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
		g.must(nil, err)
		_, err = pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("a")}, grpc.WaitForReady(true))
		errs = append(errs, err)
		conn.Close()
	}
	return errs
}

func (g guarded) requireRefused(token string) {
	g.Helper()
	for i, err := range g.use(token, g.Nodes()) {
		if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			g.Errorf("node %d answers a forged token with %v", i, err)
		}
	}
}

func TestATokenOutlivesItsSignerAndCannotBeMadeFromTheBucket(t *testing.T) {
	g := startGuarded(t, cluster.Config{Nodes: 3})
	g.requireRefused(g.forge())
	h, err := g.Head(clustertest.Context(t))
	g.must(nil, err)
	signer := g.Nodes()[slices.IndexFunc(g.Nodes(), func(n *cluster.Node) bool { return n.Name == h.Holder.Name })]
	token := g.signIn(signer)
	signer.Kill()
	g.must(nil, errors.Join(g.use(token, g.Others(signer))...))
	g.must(nil, errors.Join(signer.WipeDisk(), signer.Start()))
	g.must(nil, signer.AwaitReady(clustertest.Context(t)))
	g.must(nil, errors.Join(g.use(token, g.Nodes())...))
}

func TestSignedInClientsRideThroughAnUpgrade(t *testing.T) {
	older, newer := builds(t)
	g := startGuarded(t, cluster.Config{Nodes: 3, Binary: older, Flags: []string{"--snapshot-bytes", "4096"}})
	forged := g.forge()
	root, err := clientv3.New(clientv3.Config{Endpoints: g.Endpoints(), Username: "root", Password: "password", Logger: zap.NewNop()})
	g.must(nil, err)
	defer root.Close()
	work := func() {
		for range 20 {
			g.must(root.Put(clustertest.Context(t), "b", strings.Repeat("v", 1024)))
		}
	}
	for _, binary := range []string{newer, older, newer} {
		for _, n := range g.Nodes() {
			g.must(nil, n.Stop(clustertest.Context(t)))
			work()
			n.Binary = binary
			g.must(nil, n.Start())
			g.must(nil, n.AwaitReady(clustertest.Context(t)))
			work()
			for _, issuer := range g.Nodes() {
				// A sign-in waits only so long for its node's key to be logged.
				g.must(nil, cluster.Await(clustertest.Context(t), "a token that every node takes", func(context.Context) error {
					return errors.Join(g.use(g.signIn(issuer), g.Nodes())...)
				}))
			}
		}
		g.requireRefused(forged)
	}
	for _, n := range g.Nodes() {
		if strings.Contains(n.Log(), "cannot be read") {
			t.Errorf("%s could not read a message", n)
		}
	}
	verify := exec.CommandContext(t.Context(), newer, "verify", "--bucket", g.BucketURL())
	verify.Env = g.Nodes()[0].Env
	if said, err := verify.CombinedOutput(); err != nil {
		t.Errorf("cairn verify: %v\n%s", err, said)
	}
}
