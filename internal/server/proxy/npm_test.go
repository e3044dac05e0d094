package proxy_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/test/known"
)

const npmAgent, pythonAgent = "grpc-node-js/1.14.0", "grpc-python/1.51.1"

func connectAs(t *testing.T, address, agent string) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent(agent))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestPythonIsToldThatItsTokenIsStaleIfItHasNoWatchToLose(t *testing.T) {
	t.Parallel()
	for _, proxied := range []bool{false, true} {
		running, fresh := afterTheTokenHasExpired(t, pythonAgent, proxied)
		if r, err := askFor(fresh); status.Code(err) != codes.Unauthenticated {
			t.Errorf("a stream with no watch got %v, %v", r, err)
		}
		if r, err := askFor(running); !r.GetCanceled() {
			t.Errorf("one with a watch got %v, %v", r, err)
		}
	}
}

// The node's clock jumps past the token's end. That client never signs in again for a stream, so it could not resume them.
func TestNpmsRunningWatchesOutliveARefusalForAnExpiredToken(t *testing.T) {
	known.Bug(t, "F94", "the stream ended")
	running, _ := afterTheTokenHasExpired(t, npmAgent, false)
	_, err := askFor(running)
	must(t, err)
	_ = running.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	if _, err := running.Recv(); err != nil {
		t.Errorf("the stream ended: %v", err)
	}
}

// A refusal would end its stream, and that client would resume the others with the same token.
func TestNpmsStreamTakesANewWatchLongAfterItsTokenWasLastSent(t *testing.T) {
	t.Parallel()
	const ttl = 100 * time.Millisecond
	for _, proxied := range []bool{false, true} {
		var elapsed atomic.Int64
		node, now := populated(t), func() time.Time { return time.Unix(1e9, elapsed.Load()) }
		_, address := node.Serve(t, node, etcdapi.Options{Now: now, TokenTTL: ttl})
		if proxied {
			address = start(t, proxy.Config{Endpoints: []string{address}})
		}
		conn := connectAs(t, address, npmAgent)
		ctx, cancel := context.WithTimeout(signIn(t, conn, "alice"), time.Minute)
		defer cancel()
		running, err := pb.NewWatchClient(conn).Watch(ctx)
		must(t, err)
		must(t, errorOf(askFor(running)))
		token, _ := auth.ParseToken(failover.TokenOf(ctx))
		for range 20 {
			elapsed.Add(int64(ttl / 2))
			for node.History.Current().TokenExpiry(token.ID()) < now().Add(ttl).UnixMilli() {
				must(t, wait.Sleep(ctx, time.Millisecond))
			}
		}
		if r, err := askFor(running); err != nil || r.Canceled {
			t.Error(r, err)
		}
	}
}

func askFor(stream pb.Watch_WatchClient) (*pb.WatchResponse, error) {
	_ = stream.Send(createRequest(&pb.WatchCreateRequest{Key: key})) // Recv has its error too
	return stream.Recv()
}

func afterTheTokenHasExpired(t *testing.T, agent string, proxied bool) (running, fresh pb.Watch_WatchClient) {
	var elapsed atomic.Int64
	node := populated(t)
	_, address := node.Serve(t, node, etcdapi.Options{Now: func() time.Time { return time.Unix(1e9, elapsed.Load()) }})
	if proxied {
		address = start(t, proxy.Config{Endpoints: []string{address}})
	}
	conn := connectAs(t, address, agent)
	ctx := signIn(t, conn, "alice")
	running, err := pb.NewWatchClient(conn).Watch(ctx)
	must(t, err)
	_, err = askFor(running)
	must(t, err)
	elapsed.Add(int64(10 * etcdapi.DefaultTokenTTL))
	fresh, err = pb.NewWatchClient(conn).Watch(ctx)
	must(t, err)
	return running, fresh
}

func TestNpmIsToldThatDamageHasEndedItsOnlyWatch(t *testing.T) {
	t.Parallel()
	watchAloneOverDamage(t, false)
}

func TestNpmIsToldThatDamageHasEndedItsOnlyWatchThroughAProxyToo(t *testing.T) {
	t.Parallel()
	watchAloneOverDamage(t, true)
}

func watchAloneOverDamage(t *testing.T, proxied bool) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	for range 4 {
		n.Put("a", "")
		n.Flush()
	}
	lost := n.Chunks()[1]
	n.Lose(lost)
	node := apitest.NewNodeOver(t, archive.New(n.Bucket, archive.Options{}), n.History)
	_, address := node.Serve(t, apitest.Faulty{Node: node}, etcdapi.Options{})
	if proxied {
		address = start(t, proxy.Config{Endpoints: []string{address}})
	}
	stream, err := pb.NewWatchClient(connectAs(t, address, npmAgent)).Watch(t.Context())
	must(t, err)
	must(t, stream.Send(createRequest(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: lost.Last.Revision})))
	_, err = stream.Recv()
	must(t, err)
	if r, err := stream.Recv(); !strings.Contains(r.GetCancelReason(), objname.Chunk(lost)) {
		t.Errorf("got %v, %v", r, err)
	}
}

func TestNpmsQuietWatchOutlivesTheRefusalOfAnother(t *testing.T) {
	t.Parallel()
	refuseBesideAQuietWatch(t, true)
}

func TestNpmsQuietWatchOutlivesTheRefusalOfAnotherAtANodeToo(t *testing.T) {
	t.Parallel()
	refuseBesideAQuietWatch(t, false)
}

func refuseBesideAQuietWatch(t *testing.T, proxied bool) {
	node := populated(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	if proxied {
		address = start(t, proxy.Config{Endpoints: []string{address}})
	}
	conn := connectAs(t, address, npmAgent)
	ctx, cancel := context.WithTimeout(signIn(t, conn, "alice"), time.Minute)
	defer cancel()
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	must(t, err)
	next := map[int64]int64{} // npm's client resumes a watch after its last header
	receive := func() error {
		r, err := stream.Recv()
		if err == nil {
			next[r.WatchId] = r.Header.Revision + 1
		}
		return err
	}
	commit := func(c store.Command) int64 {
		_, err := node.Submit(ctx, store.Proposal{Command: c, Caller: auth.Node})
		must(t, err)
		return node.History.Current().Revision()
	}
	put := func(key string) int64 { return commit(store.Put(&pb.PutRequest{Key: []byte(key)})) }
	for _, key := range []string{"key", "key2"} {
		must(t, stream.Send(createRequest(&pb.WatchCreateRequest{Key: []byte(key)})))
		must(t, receive())
	}
	put("key")
	must(t, receive())
	put("key2") // so both are live
	must(t, receive())
	compacted := commit(store.Command{Kind: store.KindCompact, Revision: put("other")})
	for range 2 { // the second comes after the compaction's checkpoint
		put("key2")
		must(t, receive())
	}
	must(t, stream.Send(createRequest(&pb.WatchCreateRequest{Key: []byte("forbidden")})))
	for err == nil {
		err = receive()
	}
	if status.Code(err) != codes.Unavailable {
		t.Fatal(err)
	}
	if next[0] < compacted {
		t.Errorf("the quiet watch resumes from %d, which is compacted", next[0])
	}
}
