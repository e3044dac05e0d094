package etcdapi_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// haltedNode has one entry in its log that it has not shown.
type haltedNode struct {
	*apitest.Node
	state  *store.State
	record entry.Record
}

func (n haltedNode) Sync(context.Context) error { return errors.New("no leader") }

func (n haltedNode) Remnant() (*store.State, []entry.Record) {
	return n.state, []entry.Record{n.record}
}

func (haltedNode) CheckRemnant(context.Context, entry.Position) error { return nil }

// A follower learns that a write is confirmed only after the client may have.
func TestAHaltedNodeSavesTheWritesThatItHasNotShown(t *testing.T) {
	n, large := haltedNode{Node: apitest.NewNode(t)}, bytes.Repeat([]byte("large"), 100)
	shown := n.History.Current()
	_, body := shown.Decide(store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("k"), Value: large})}, entry.Stamp{})
	n.state, n.record = shown.Apply(entry.Next(shown.Position(), 1, entry.Stamp{}, *body))
	_, address := n.Serve(t, n, etcdapi.Options{})
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()

	stream := must(pb.NewMaintenanceClient(conn).Snapshot(t.Context(), &pb.SnapshotRequest{}))
	var file []byte
	piece, err := stream.Recv()
	for ; err == nil; piece, err = stream.Recv() {
		file = append(file, piece.Blob...)
	}
	if err != io.EOF || !bytes.Contains(file, large) {
		t.Errorf("the snapshot ended with %v, and has the value: %t", err, bytes.Contains(file, large))
	}
}

// askedNode has halted, and counts the writes that calls ask of it.
type askedNode struct {
	haltedNode
	asked *atomic.Int64
}

func (n askedNode) Submit(ctx context.Context, _ store.Proposal) (store.Result, error) {
	if _, inCall := metadata.FromIncomingContext(ctx); inCall { // and not in the background
		n.asked.Add(1)
	}
	return store.Result{}, errors.New("no leader")
}

// That write would wait for as long as etcdctl gives a sign-in.
func TestASignInAtAHaltedNodeWaitsForNoWrite(t *testing.T) {
	n := askedNode{haltedNode{Node: populated(t)}, new(atomic.Int64)}
	administer(n.Node, enable)
	n.state = n.History.Current()
	_, address := n.Serve(t, n, etcdapi.Options{})
	ctx := metadata.AppendToOutgoingContext(t.Context(), "in", "a call")
	_, err := pb.NewAuthClient(dialFrom(t, 1, address)).Authenticate(ctx, &pb.AuthenticateRequest{Name: auth.Root, Password: auth.Root})
	if err != nil || n.asked.Load() > 0 {
		t.Errorf("it asked for %d writes: %v", n.asked.Load(), err)
	}
}

// The change may have been confirmed, and the file has all that was written after it.
func TestAHaltedNodeGoesByTheUsersThatItHasNotShown(t *testing.T) {
	newPassword := auth.Change{Op: auth.ChangePassword, User: auth.Root, Secret: must(bcrypt.GenerateFromPassword([]byte("new"), bcrypt.MinCost))}
	demotion := auth.Change{Op: auth.RevokeRole, User: "alice", Role: auth.Root}
	for name, c := range map[string]struct {
		unshown         auth.Change
		user, rootsWord string
		want            error
	}{
		"a stranger":      {enable, "", auth.Root, rpctypes.ErrGRPCUserEmpty},
		"an old password": {newPassword, auth.Root, "new", rpctypes.ErrGRPCAuthFailed},
		"a former root":   {demotion, "alice", auth.Root, rpctypes.ErrGRPCPermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			n := haltedNode{Node: populated(t)}
			if c.user != "" {
				administer(n.Node, enable, auth.Change{Op: auth.GrantRole, User: "alice", Role: auth.Root})
			}
			shown := n.History.Current()
			_, body := shown.Decide(store.Proposal{Command: store.Command{Kind: store.KindAuth, Auth: &c.unshown}, Caller: auth.Node}, entry.Stamp{})
			n.state, n.record = shown.Apply(entry.Next(shown.Position(), 1, entry.Stamp{}, *body))
			_, address := n.Serve(t, n, etcdapi.Options{})
			conn := dialFrom(t, 1, address)
			save := func(user, password string) error {
				ctx := t.Context()
				if user != "" {
					signedIn, err := pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password})
					if err != nil {
						return err
					}
					ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, signedIn.Token)
				}
				for stream := must(pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{})); ; {
					if _, err := stream.Recv(); err != nil {
						return err
					}
				}
			}
			if err := save(c.user, c.user); !errors.Is(err, c.want) {
				t.Errorf("the snapshot ended with %v, want %v", err, c.want)
			}
			if err := save(auth.Root, c.rootsWord); err != io.EOF {
				t.Errorf("root's ended with %v", err)
			}
		})
	}
}

func TestAStrangerKeepsNobodyFromSavingAHaltedNode(t *testing.T) {
	n := haltedNode{Node: populated(t)}
	administer(n.Node, enable)
	shown := n.History.Current()
	_, body := shown.Decide(store.Proposal{Command: store.Put(putOf("k")), Caller: auth.Node}, entry.Stamp{})
	n.state, n.record = shown.Apply(entry.Next(shown.Position(), 1, entry.Stamp{}, *body))
	denied, saved := make(chan struct{}), make(chan struct{})
	defer close(saved)
	_, address := n.Serve(t, n, etcdapi.Options{ObserveDenial: func(auth.Denial) { close(denied); <-saved }})
	conn := dialFrom(t, 1, address)
	must(pb.NewMaintenanceClient(conn).Snapshot(t.Context(), &pb.SnapshotRequest{}))
	<-denied
	token := must(pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: auth.Root, Password: auth.Root})).Token
	root := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token)
	if _, err := must(pb.NewMaintenanceClient(conn).Snapshot(root, &pb.SnapshotRequest{})).Recv(); err != nil {
		t.Error("while a stranger was being refused, root got", err)
	}
}

func TestAHaltedNodeSavesNoKeysWhoseLeasesAreStillEtcds(t *testing.T) {
	n := haltedNode{Node: apitest.NewNode(t), state: must((&store.Seed{Revision: 1, Source: 3}).State())}
	n.state, n.record = n.state.Apply(entry.Next(n.state.Position(), 1, entry.Stamp{}, entry.Body{}))
	_, address := n.Serve(t, n, etcdapi.Options{})
	stream := must(pb.NewMaintenanceClient(dialFrom(t, 1, address)).Snapshot(t.Context(), &pb.SnapshotRequest{}))
	if _, err := stream.Recv(); err == nil || !strings.Contains(err.Error(), "follows an etcd") {
		t.Errorf("got %v", err)
	}
}
