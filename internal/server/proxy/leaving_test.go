package proxy_test

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
	"github.com/cairn-kv/cairn/test/known"
)

// compactAll compacts up to a new revision, which it returns. It also waits until that news has passed any proxy.
func (w twoWatches) compactAll() int64 {
	revision := w.put("other")
	_, err := w.node.Submit(w.t.Context(), store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: revision}, Caller: auth.Node})
	must(w.t, err)
	for range 2 { // the second comes after the compaction's checkpoint
		w.requireRunning("key")
	}
	return revision
}

func TestACleanStopLeavesAQuietWatchARevisionToResumeFrom(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"node", "proxy"} {
		t.Run(route, func(t *testing.T) {
			node := populated(t)
			server, address := node.Serve(t, node, etcdapi.Options{})
			stop := func() { server.Stop(t.Context()) }
			if route == "proxy" {
				p, err := proxy.Listen(proxy.Config{Endpoints: []string{address}, ClientListen: "127.0.0.1:0"}, quiet)
				must(t, err)
				ctx, cancel := context.WithCancel(t.Context())
				served := make(chan error, 1)
				go func() { served <- p.Serve(ctx) }()
				address, stop = p.Addr().String(), func() { cancel(); must(t, <-served) }
			}
			w := watchTwo(t, node, address)
			w.requireRunning("key")
			compacted := w.compactAll()
			stop()
			var told int64
			r, err := w.Recv()
			for ; err == nil; r, err = w.Recv() {
				if r.WatchId == 1 {
					told = r.Header.Revision
				}
			}
			if told < compacted || status.Code(err) != codes.Unavailable {
				t.Errorf("after a compaction to %d, the quiet watch was told of %d, and then %v", compacted, told, err)
			}
		})
	}
}

func TestAStreamMovesToAPreferredNodeThoughAProgressRequestWasDropped(t *testing.T) {
	requireAMove(t, func(stream pb.Watch_WatchClient) {
		// A stream without watches gets no answer.
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}))
		must(t, errorOf(askFor(stream)))
	})
}

// Nearly every JSON watch is such a stream.
func TestAStreamMovesToAPreferredNodeThoughItsCallerHasClosedItsSide(t *testing.T) {
	requireAMove(t, func(stream pb.Watch_WatchClient) {
		must(t, errorOf(askFor(stream)))
		must(t, stream.CloseSend())
	})
}

// requireAMove requires a stream on which begin has watched "key" to move to a node of its proxy's zone, once there is one.
func requireAMove(t *testing.T, begin func(pb.Watch_WatchClient)) {
	if testing.Short() {
		t.Skip("a node is preferred only once it has settled")
	}
	t.Parallel()
	node := populated(t)
	_, far := node.Serve(t, node, etcdapi.Options{})
	late, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	conn := connect(t, start(t, proxy.Config{
		Endpoints: []string{far, late.Addr().String()}, ClusterID: strconv.FormatUint(node.Cluster().ID, 16), API: frontend.Options{Zone: "near"},
	}))
	stream, err := pb.NewWatchClient(conn).Watch(signIn(t, conn, "alice"))
	must(t, err)
	begin(stream)
	near := etcdapi.New(node, node.History, node.Hub, etcdapi.Options{Zone: "near"})
	go near.Serve(late)
	t.Cleanup(func() { near.Stop(t.Context()) })
	w := twoWatches{stream, t, node}
	for began := time.Now(); near.Usage()[quota.Watches].Held == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("the stream has not moved")
		}
		// Each compaction brings a checkpoint, at which a stream may move.
		_, err := node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: w.put("other")}, Caller: auth.Node})
		must(t, err)
	}
	revision := w.put("key")
	r := w.next()
	if r.WatchId == clientv3.InvalidWatchID { // the next node has been asked for progress
		r = w.next()
	}
	if len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
		t.Error("after the move:", r)
	}
}

// watchAfterAPut returns the first event of a stock client's watch from the present, whose stream end has ended.
func watchAfterAPut(t *testing.T, node *apitest.Node, c *clientv3.Client, end func()) string {
	must(t, errorOf(c.Put(t.Context(), "key", "before")))
	watch := c.Watch(t.Context(), "key")
	end()
	_, err := node.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: key, Value: []byte("after")}), Caller: auth.Node})
	must(t, err)
	for r := range watch {
		if must(t, r.Err()); len(r.Events) > 0 {
			return string(r.Events[0].Kv.Value)
		}
	}
	return "none"
}

func TestAStockClientThatIsMadeToResumeGetsNoWriteFromBeforeItsWatch(t *testing.T) {
	t.Parallel()
	byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
		node := populated(t)
		alice := connect(node, clientv3.Config{Username: "alice", Password: "alice"})
		if got := watchAfterAPut(t, node, alice, func() { administer(t, node, setPasswordAgain(t)) }); got != "after" {
			t.Errorf("the watch got the write from %s it", got)
		}
	})
}

// The request that resumes it has the same bytes as a new one for a watch from that revision.
func TestAStockClientWhoseConnectionBreaksGetsNoWriteFromBeforeItsWatch(t *testing.T) {
	known.Bug(t, "callers-4", "the watch got the write from before it")
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	conns := make(chan net.Conn, 16)
	c := dial(t, clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
		conn, err := net.Dial("tcp", address)
		conns <- conn
		return conn, err
	})}}, address)
	if got := watchAfterAPut(t, node, c, func() { (<-conns).Close() }); got != "after" {
		t.Errorf("the watch got the write from %s it", got)
	}
}
