package etcdapi_test

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

var aliceSignsIn = &pb.AuthenticateRequest{Name: "alice", Password: "alice"}

// wantAnotherTry fails unless both a proxy and etcd's Go client would sign in again after err.
func wantAnotherTry(t *testing.T, err error) {
	t.Helper()
	if _, isEtcds := rpctypes.Error(err).(rpctypes.EtcdError); isEtcds || status.Code(err) != codes.Unavailable {
		t.Errorf("the sign-in got %v", err)
	}
}

// A heldUpNode fails so many writes.
type heldUpNode struct {
	*apitest.Node
	failures   atomic.Int64
	commitTook time.Duration
}

func (n *heldUpNode) Cluster() etcdapi.Cluster {
	c := n.Node.Cluster()
	c.CommitTook = n.commitTook
	return c
}

func (n *heldUpNode) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	if n.failures.Add(-1) >= 0 {
		return store.Result{}, store.ErrUnknown
	}
	return n.Node.Submit(ctx, p)
}

// signInWhileHeldUp returns what a heldUpNode and another say to the token that the first has given.
func signInWhileHeldUp(t *testing.T, failures int64, commitTook, writeTimeout time.Duration) (there, elsewhere error) {
	n := &heldUpNode{Node: populated(t), commitTook: commitTook}
	administer(n.Node, enable)
	other := serveFaulty(t, apitest.Faulty{Node: n.Node}, etcdapi.Options{})
	n.failures.Store(failures)
	_, address := n.Serve(t, n, etcdapi.Options{WriteTimeout: writeTimeout})
	conn := dialFrom(t, 1, address)
	token := must(pb.NewAuthClient(conn).Authenticate(t.Context(), aliceSignsIn)).Token
	elsewhere = other.use(t, token)
	return get(metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token), conn, "alice/a"), elsewhere
}

func TestATokenIsGoodOnEveryNodeThoughCommitsAreSlow(t *testing.T) {
	if there, elsewhere := signInWhileHeldUp(t, 5, 4*time.Second, time.Hour); there != nil || elsewhere != nil {
		t.Errorf("its own node says %v, and another %v", there, elsewhere)
	}
}

func TestANodeThatCannotWriteStillSignsReadersIn(t *testing.T) {
	for commitTook, writeTimeout := range map[time.Duration]time.Duration{0: time.Hour, 4 * time.Second: time.Millisecond} {
		if there, _ := signInWhileHeldUp(t, 1<<62, commitTook, writeTimeout); there != nil {
			t.Error(there)
		}
	}
}

// etcdctl gives a sign-in 2 s.
func TestASignInWaitsForNoWriteAtANodeThatCannotWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	node := populated(t)
	administer(node, enable)
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, _ store.Proposal) (store.Result, error) {
		<-ctx.Done()
		return store.Result{}, store.ErrRefused
	}}, etcdapi.Options{})
	users := pb.NewAuthClient(dialFrom(t, 1, address))
	for range 10 {
		began := time.Now()
		if must(users.Authenticate(t.Context(), aliceSignsIn)); time.Since(began) < 2*time.Second {
			return
		}
	}
	t.Error("every sign-in waited for its key to be logged")
}

// A peerNode is connected to the process that has the key other.
type peerNode struct {
	*heldUpNode
	own, other ed25519.PrivateKey
}

func (n peerNode) PeerKey() ed25519.PrivateKey { return n.own }

func (n peerNode) HasPeerWith(key ed25519.PublicKey) bool { return key.Equal(n.other.Public()) }

func TestOnlyItsPeersTakeTheTokensOfANodeThatCannotWrite(t *testing.T) {
	n := &heldUpNode{Node: populated(t)}
	administer(n.Node, enable)
	n.failures.Store(1 << 62)
	var keys [3]ed25519.PrivateKey
	for i := range keys {
		_, keys[i], _ = ed25519.GenerateKey(nil)
	}
	serve := func(own, other int) string {
		_, address := n.Serve(t, peerNode{n, keys[own], keys[other]}, etcdapi.Options{})
		return address
	}
	token := must(pb.NewAuthClient(dialFrom(t, 1, serve(0, 1))).Authenticate(t.Context(), aliceSignsIn)).Token
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token)
	if err := get(ctx, dialFrom(t, 1, serve(1, 0)), "alice/a"); err != nil {
		t.Error("its peer says", err)
	}
	if get(ctx, dialFrom(t, 1, serve(2, 1)), "alice/a") == nil {
		t.Error("a node that has never met its signer took it")
	}
}

// Here the two nodes are not connected.
func TestATokenIsGoodOnEveryNodeThoughItsOwnCannotWrite(t *testing.T) {
	known.Bug(t, "F117", "invalid auth token")
	if _, elsewhere := signInWhileHeldUp(t, 1<<62, 0, time.Hour); elsewhere != nil {
		t.Error(elsewhere)
	}
}

func TestASignInAtANodeThatStopsIsToldToTryAgain(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	arrived, stopping := make(chan struct{}), make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if len(metadata.ValueFromIncomingContext(ctx, "held")) > 0 {
			close(arrived)
			<-stopping
		}
		return nil
	}}, etcdapi.Options{})
	conn := dialFrom(t, 1, f.address)
	watch := must(pb.NewWatchClient(conn).Watch(f.as("bob")))
	must(0, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("bob/a")}}}))
	must(watch.Recv())
	go func() {
		<-arrived
		go f.server.Stop(t.Context())
		_, _ = watch.Recv() // streams end first
		close(stopping)
	}()
	_, err := pb.NewAuthClient(conn).Authenticate(metadata.AppendToOutgoingContext(t.Context(), "held", ""), aliceSignsIn)
	wantAnotherTry(t, err)
}

func TestASignInWaitsForNoWriteThoughTheLastCommitWasSlow(t *testing.T) {
	known.SlowBug(t, "fringe-2", "waited for as long as a write may take")
	const writeTimeout = 20 * time.Second
	began := time.Now()
	if there, _ := signInWhileHeldUp(t, 1<<62, time.Second, writeTimeout); there != nil {
		t.Fatal(there)
	}
	if time.Since(began) >= writeTimeout {
		t.Error("the sign-in waited for as long as a write may take")
	}
}
