package etcdapi_test

import (
	"context"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A gatedNode has its test finish each linearizable read.
type gatedNode struct {
	*apitest.Node
	reads chan chan struct{}
}

func (n gatedNode) Sync(ctx context.Context) error {
	finish := make(chan struct{})
	select {
	case n.reads <- finish:
		select {
		case <-finish:
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return ctx.Err()
}

func TestNewWatchesShareOnlyAReadThatBeganAfterTheyArrived(t *testing.T) {
	node := gatedNode{apitest.NewNode(t), make(chan chan struct{})}
	_, address := node.Serve(t, node, etcdapi.Options{})
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	stream, err := pb.NewWatchClient(conn).Watch(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	ask := func(starts ...int64) {
		for _, start := range starts {
			create := &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: start}
			if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
				t.Fatal(err)
			}
		}
		// The answer to a later call shows that the node has read those.
		if _, err := pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("k"), Serializable: true}); err != nil {
			t.Fatal(err)
		}
	}
	created := func(n int) {
		for range n {
			if r, err := stream.Recv(); err != nil || !r.Created || r.Canceled {
				t.Fatal(r, err)
			}
		}
	}

	ask(0)
	first := <-node.reads
	ask(1, 0, 0, 0)
	close(first)
	second := <-node.reads
	created(2) // these do not wait behind the next one's read
	if watchers := node.Hub.Stats().Watchers; watchers != 2 {
		t.Fatalf("%d watches were created by a read that is older than all but one", watchers)
	}
	ask(0)
	close(second)
	created(3)
	close(<-node.reads)
	created(1)
}

// A rehomedNode has the identity that its test gives it.
type rehomedNode struct {
	gatedNode
	identity *atomic.Uint64
}

func (n rehomedNode) Cluster() etcdapi.Cluster {
	c := n.Node.Cluster()
	c.Identity = n.identity.Load()
	return c
}

func TestAStreamThatCanNoLongerBeChargedGetsNoWatch(t *testing.T) {
	node := rehomedNode{gatedNode{apitest.NewNode(t), make(chan chan struct{})}, new(atomic.Uint64)}
	node.identity.Store(100)
	server, address := node.Serve(t, node, etcdapi.Options{})
	ctx := metadata.AppendToOutgoingContext(t.Context(), extension.AddresseeKey, extension.Addressee{Home: 100}.String())
	stream := must(pb.NewWatchClient(dialFrom(t, 1, address)).Watch(ctx))
	must(0, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}))
	read := <-node.reads
	node.identity.Store(101)
	server.WakeSubscribers()
	close(read)
	if r, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Error(r, err)
	}
}

// The client asks for one watch at a time, also when it resumes them, and gives up any that is refused.
func TestAStockClientLosesNoWatchThatItAsksForJustAsItsPasswordIsSet(t *testing.T) {
	f := serveUsers(t)
	alice, root := f.signedIn(t, "alice"), f.signedIn(t, "root")
	for range 4 {
		if r := <-alice.Watch(t.Context(), "alice/a", clientv3.WithCreatedNotify()); !r.Created || r.Err() != nil {
			t.Fatal(r.Err())
		}
		must(root.UserChangePassword(t.Context(), "alice", "alice"))
	}
}
