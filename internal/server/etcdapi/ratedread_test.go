package etcdapi_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/operator"
)

var heavyValue = strings.Repeat("v", 10_000)

// readsOfAValue has each unary call that can return the value of a/k, and leave it as it is.
func readsOfAValue() map[string]func(context.Context, fixture) error {
	get, put := clientv3.OpGet("a/k"), clientv3.OpPut("a/k", heavyValue)
	do := func(op clientv3.Op) func(context.Context, fixture) error {
		return func(ctx context.Context, f fixture) error { return failure(f.Do(ctx, op)) }
	}
	return map[string]func(context.Context, fixture) error{
		"a get":              do(get),
		"a list":             do(clientv3.OpGet("a/", clientv3.WithPrefix())),
		"a transaction":      do(clientv3.OpTxn(nil, []clientv3.Op{get}, nil)),
		"a swap that loses":  do(clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("a/k"), "=", 0)}, []clientv3.Op{put}, []clientv3.Op{get})),
		"a get beside a put": do(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("b", ""), get}, nil)),
		"a previous value":   do(clientv3.OpPut("a/k", heavyValue, clientv3.WithPrevKV())),
		"a get in gzip": func(ctx context.Context, f fixture) error {
			return failure(f.kv().Range(ctx, &pb.RangeRequest{Key: []byte("a/k")}, grpc.UseCompressor(gzip.Name)))
		},
		"an election's leader": func(ctx context.Context, f fixture) error {
			return failure(v3electionpb.NewElectionClient(f.ActiveConnection()).Leader(ctx, &v3electionpb.LeaderRequest{Name: []byte("a")}))
		},
	}
}

// A stalled is a node whose leader answers only while it is not stalled.
type stalled struct {
	fixture
	leader  sync.RWMutex
	waiting atomic.Int64
}

func serveStalled(t *testing.T) *stalled {
	s, node := new(stalled), apitest.NewNode(t)
	trip := func() {
		s.waiting.Add(1)
		defer s.waiting.Add(-1)
		s.leader.RLock()
		defer s.leader.RUnlock()
	}
	s.fixture = serveFaulty(t, apitest.Faulty{Node: node,
		OnSync:   func(context.Context) error { trip(); return nil },
		OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) { trip(); return node.Submit(ctx, p) },
	}, etcdapi.Options{})
	return s
}

// At a byte a second, the first response leaves a debt that outlasts the test.
func TestReadsThatAreUnderWayTogetherDoNotPassARateTogether(t *testing.T) {
	t.Parallel()
	for name, read := range readsOfAValue() {
		t.Run(name, func(t *testing.T) {
			f := serveStalled(t)
			must(f.Put(t.Context(), "a/k", heavyValue))
			f.limit(t, "a/", limit.ReadBytes, 1)
			ctx, cancel := context.WithCancel(t.Context())
			var (
				callers sync.WaitGroup
				served  atomic.Int64
			)
			defer callers.Wait()
			defer cancel()
			slowed := func() int64 { return f.server.LimitStats()[limit.ReadBytes].Slowed }
			const calls = 20
			f.leader.Lock()
			for range calls {
				callers.Go(func() {
					if read(ctx, f.fixture) == nil {
						served.Add(1)
					}
				})
			}
			trips := int64(1) // the others share theirs, or go in turn
			if name == "a transaction" || name == "a get in gzip" {
				trips = calls
			}
			eventually(t, "the calls to wait for the leader", func() bool { return f.waiting.Load() >= trips })
			f.leader.Unlock()
			eventually(t, "each call to be served or slowed", func() bool { return served.Load()+slowed() >= calls })
			if served.Load() > 1 {
				t.Errorf("%d of %d have been served", served.Load(), calls)
			}
			f.limit(t, "a/", limit.ReadBytes, limit.Remove)
			if callers.Wait(); served.Load()+f.server.LimitStats()[limit.ReadBytes].Refused != calls {
				t.Errorf("without the limit, %d of %d have been served", served.Load(), calls)
			}
		})
	}
}

func TestListsThatAreFarBelowARateWaitForNothing(t *testing.T) {
	t.Parallel()
	f := serveStalled(t)
	f.limit(t, "a/", limit.ReadBytes, 10<<30)
	const calls = 1200 // more than a rate's line holds
	var (
		callers sync.WaitGroup
		failed  atomic.Int64
	)
	f.leader.Lock()
	for range calls {
		callers.Go(func() {
			if failure(f.Txn(t.Context()).Then(clientv3.OpGet("a/", clientv3.WithPrefix())).Commit()) != nil {
				failed.Add(1)
			}
		})
	}
	eventually(t, "the calls to arrive", func() bool { return f.waiting.Load() == calls || failed.Load() > 0 })
	f.leader.Unlock()
	callers.Wait()
	if stats := f.server.LimitStats()[limit.ReadBytes]; stats.Slowed+stats.Refused > 0 || failed.Load() > 0 {
		t.Errorf("%d have failed, and the node has %+v", failed.Load(), stats)
	}
}

func TestAnObserverIsHeldToARateAndMissesNothing(t *testing.T) {
	t.Parallel()
	f, ctx := serve(t), t.Context()
	must(f.Put(ctx, "a/k", heavyValue))
	f.limit(t, "a/", limit.ReadBytes, 1)
	observer := must(v3electionpb.NewElectionClient(f.ActiveConnection()).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("a")}))
	must(observer.Recv())
	next := must(f.Put(ctx, "a/k", heavyValue)).Header.Revision
	eventually(t, "the second value to wait", func() bool { return f.server.LimitStats()[limit.ReadBytes].Slowed == 1 })
	f.limit(t, "a/", limit.ReadBytes, limit.Remove)
	if got := must(observer.Recv()).Kv.ModRevision; got != next {
		t.Errorf("it got revision %d, want %d", got, next)
	}
}

func TestAWatchFromBeforeAuthenticationCountsForItsUser(t *testing.T) {
	t.Parallel()
	ca, node, ctx := certstest.NewCA(t), populated(t), t.Context()
	o := secure(ca)
	o.ClientCertAuth = true
	server, address := node.Serve(t, node, o)
	as := func(user string) *grpc.ClientConn {
		return dialFrom(t, 1, address, grpc.WithTransportCredentials(credentials.NewTLS(ca.Client(ca.Issue(user)))))
	}
	stream, root := must(pb.NewWatchClient(as("alice")).Watch(ctx)), as(auth.Root)
	must(0, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("alice/k")}}}))
	must(stream.Recv())
	administer(node, enable)
	put := func() {
		must(pb.NewKVClient(root).Put(ctx, &pb.PutRequest{Key: []byte("alice/k"), Value: []byte(heavyValue)}))
	}
	eventually(t, "alice to show in the ranking", func() bool {
		put()
		must(stream.Recv())
		top := must(operator.Top.Call(ctx, root, activity.TopRequest{Seconds: 1, Rows: 10}))
		return slices.ContainsFunc(top.Users, func(r activity.Row) bool { return r.Name == "alice" })
	})
	change := operator.LimitChange{LimitSubject: operator.LimitSubject{IsUser: true, Name: []byte("alice")}}
	change.Amounts[limit.ReadBytes] = 1
	must(operator.ChangeLimit.Call(ctx, root, change))
	put()
	must(stream.Recv())
	put()
	eventually(t, "her second event to wait", func() bool { return server.LimitStats()[limit.ReadBytes].Slowed == 1 })
}

func TestAReaderInGzipIsRankedByItsPlainBytes(t *testing.T) {
	t.Parallel()
	f, ctx := serve(t), t.Context()
	must(f.Put(ctx, "a/k", heavyValue))
	var seen activity.Row
	eventually(t, "a read to show in the ranking", func() bool {
		must(0, readsOfAValue()["a get in gzip"](ctx, f))
		seen = must(operator.Top.Call(ctx, f.ActiveConnection(), activity.TopRequest{Seconds: 1, Rows: 10})).Total
		return seen.Reads > 0
	})
	if each := seen.BytesRead / seen.Reads; each < float64(len(heavyValue))/2 {
		t.Errorf("a read shows as %.0f bytes", each)
	}
}

func TestWritesThatOneKeyGuardsDoNotStandAsideForItsLosers(t *testing.T) {
	t.Parallel()
	guarded := func(then clientv3.Op) *pb.TxnRequest {
		r := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("k"), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 2}}}}
		if then.IsPut() {
			r.Success = store.Put(&pb.PutRequest{Key: then.KeyBytes()}).Txn.Success
		} else {
			r.Success = store.DeleteRange(&pb.DeleteRangeRequest{Key: then.KeyBytes(), RangeEnd: then.RangeBytes()}).Txn.Success
		}
		return r
	}
	for _, c := range []struct {
		then    clientv3.Op
		isRival bool
	}{
		{clientv3.OpPut("k", ""), true}, {clientv3.OpDelete("k"), true}, {clientv3.OpDelete("a", clientv3.WithFromKey()), true},
		{clientv3.OpPut("job", ""), false}, {clientv3.OpDelete("job", clientv3.WithPrefix()), false},
	} {
		if r := guarded(c.then); (extension.SwapOf(r) != nil) != c.isRival {
			t.Error(r, "is a rival:", !c.isRival)
		}
	}
}
