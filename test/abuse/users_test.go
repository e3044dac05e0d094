package abuse

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

func put(r *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

// nest returns a transaction with a level for each width, and a leaf at each end.
func nest(leaf func() *pb.RequestOp, widths ...int) *pb.TxnRequest {
	txn := new(pb.TxnRequest)
	for range widths[0] {
		if len(widths) == 1 {
			txn.Success = append(txn.Success, leaf())
		} else {
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: nest(leaf, widths[1:]...)}})
		}
	}
	return txn
}

// puts returns leaves that put mallory's keys, in order. Each is like r.
func puts(r *pb.PutRequest) func() *pb.RequestOp {
	n := 0
	return func() *pb.RequestOp {
		n++
		return put(&pb.PutRequest{Key: fmt.Appendf(nil, "mallory/%05x", n), Value: r.Value, IgnoreValue: r.IgnoreValue, Lease: r.Lease})
	}
}

func (g target) floodWith(goroutines int, txn *pb.TxnRequest) {
	kv := pb.NewKVClient(g.dial())
	g.withstand(func(ctx context.Context) {
		ctx = g.mallory(ctx)
		g.repeat(ctx, goroutines, func() error { return errorOf(kv.Txn(ctx, txn)) })
	})
}

// fill gives mallory 4,096 keys for each round.
func (g target) fill(rounds int, r *pb.PutRequest) {
	kv, ctx, leaf := pb.NewKVClient(g.dial()), g.mallory(g.t.Context()), puts(r)
	for range rounds {
		must(kv.Txn(ctx, nest(leaf, 64, 64)))
	}
}

func TestTransactionsOfManyPuts(t *testing.T) {
	for _, c := range []struct {
		goroutines int
		widths     []int
	}{{16, []int{42, 42, 42}}, {200, []int{20, 20, 20}}, {4000, []int{128}}, {30_000, []int{24}}, {30_000, []int{8}}, {100_000, []int{1}}} {
		t.Run(fmt.Sprint(c.widths), func(t *testing.T) { start(t, true).floodWith(c.goroutines, nest(puts(&pb.PutRequest{}), c.widths...)) })
	}
}

func TestTransactionsThatKeepLargeValues(t *testing.T) {
	for _, keys := range []int{30, 2, 1} {
		t.Run(fmt.Sprint(keys), func(t *testing.T) {
			g := start(t, true)
			value := make([]byte, 1500<<10)
			rand.Read(value)
			kv, ctx, leaf := pb.NewKVClient(g.dial()), g.mallory(t.Context()), puts(&pb.PutRequest{Value: value})
			for range keys {
				must(kv.Txn(ctx, nest(leaf, 1)))
			}
			g.floodWith(200, nest(puts(&pb.PutRequest{IgnoreValue: true}), keys))
		})
	}
}

func TestPutsOnALeaseWithManyKeys(t *testing.T) {
	g := start(t, true)
	lease := must(pb.NewLeaseClient(g.dial()).LeaseGrant(g.mallory(t.Context()), &pb.LeaseGrantRequest{TTL: 600}))
	g.fill(100, &pb.PutRequest{Lease: lease.ID})
	g.floodWith(200, nest(puts(&pb.PutRequest{Lease: lease.ID}), 1))
}

func TestTransactionsThatPassOverManyKeys(t *testing.T) {
	all := &pb.Compare{Key: []byte("mallory/"), RangeEnd: []byte("mallory0"), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER}
	t.Run("compares", func(t *testing.T) {
		g := start(t, true)
		g.fill(50, &pb.PutRequest{})
		txn := nest(puts(&pb.PutRequest{}), 1)
		txn.Compare = []*pb.Compare{all, all, all, all, all, all, all}
		g.floodWith(2000, txn)
	})
	t.Run("reads", func(t *testing.T) {
		g := start(t, true)
		g.fill(50, &pb.PutRequest{})
		last := &pb.RangeRequest{Key: all.Key, RangeEnd: all.RangeEnd, MinModRevision: 1 << 40}
		g.floodWith(2000, nest(func() *pb.RequestOp { return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: last}} }, 1))
	})
}

func TestOtherCallsThatPassOverManyKeys(t *testing.T) {
	const lease = 7
	all := &pb.RangeRequest{Key: []byte("mallory/"), RangeEnd: []byte("mallory0"), MinModRevision: 1 << 40}
	for name, call := range map[string]func(context.Context, *grpc.ClientConn) error{
		"election": func(ctx context.Context, conn *grpc.ClientConn) error {
			return errorOf(v3electionpb.NewElectionClient(conn).Leader(ctx, &v3electionpb.LeaderRequest{Name: []byte("mallory")}))
		},
		"lease": func(ctx context.Context, conn *grpc.ClientConn) error {
			return errorOf(pb.NewLeaseClient(conn).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: lease, Keys: true}))
		},
		"past": func(ctx context.Context, conn *grpc.ClientConn) error {
			return errorOf(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: all.Key, RangeEnd: all.RangeEnd, MinModRevision: all.MinModRevision, Revision: 50}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := start(t, true)
			conn := g.dial()
			must(pb.NewLeaseClient(conn).LeaseGrant(g.mallory(t.Context()), &pb.LeaseGrantRequest{ID: lease, TTL: 600}))
			g.fill(50, &pb.PutRequest{Lease: lease})
			g.withstand(func(ctx context.Context) {
				ctx = g.mallory(ctx)
				g.repeat(ctx, 2000, func() error { return call(ctx, conn) })
			})
		})
	}
}

func TestRenewalsOfOneLease(t *testing.T) {
	g := start(t, true)
	leases := pb.NewLeaseClient(g.dial())
	lease := must(leases.LeaseGrant(g.mallory(t.Context()), &pb.LeaseGrantRequest{TTL: 600}))
	g.withstand(func(ctx context.Context) {
		ctx = g.mallory(ctx)
		g.repeat(ctx, 32, func() error {
			stream, err := leases.LeaseKeepAlive(ctx)
			if err != nil {
				return err
			}
			go func() { // ends with the stream
				for stream.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}) == nil {
				}
			}()
			for err == nil {
				_, err = stream.Recv()
			}
			return err
		})
	})
}

// watchMany opens streams that share 100,000 watches, and reads all that they are sent.
func (g target) watchMany(streams int, request func(i int) *pb.WatchCreateRequest) (all []pb.Watch_WatchClient) {
	const watches = 100_000
	client, ctx := pb.NewWatchClient(g.dial()), g.mallory(g.t.Context())
	now := must(pb.NewKVClient(g.dial()).Range(ctx, &pb.RangeRequest{Key: []byte("mallory/")})).Header.Revision
	var created sync.WaitGroup
	created.Add(watches)
	for s := range streams {
		stream := must(client.Watch(ctx))
		all = append(all, stream)
		go func() {
			for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
				if response.Created {
					created.Done()
				}
			}
		}()
		for i := range watches / streams {
			r := request(s*watches/streams + i)
			r.StartRevision = now + 1 // which spares asking the leader
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}})
		}
	}
	created.Wait()
	return all
}

func TestManyWatchesOnTheSameKeys(t *testing.T) {
	oneKey := func(int) *pb.WatchCreateRequest { return &pb.WatchCreateRequest{Key: []byte("mallory/00001")} }
	overlapping := func(i int) *pb.WatchCreateRequest {
		return &pb.WatchCreateRequest{Key: []byte("mallory/"), RangeEnd: fmt.Appendf(nil, "mallory/z%d", i)}
	}
	for _, c := range []struct {
		name       string
		streams    int
		request    func(int) *pb.WatchCreateRequest
		valueBytes int
		widths     []int
	}{
		{"one-stream", 1, oneKey, 10, []int{1}},
		{"many-streams", 1000, oneKey, 10, []int{1}},
		{"large-values", 1, oneKey, 1 << 20, []int{1}},
		{"large-transactions", 100, overlapping, 10, []int{64, 64}},
	} {
		t.Run(c.name, func(t *testing.T) {
			withAndWithoutUsers(t, func(g target) {
				g.watchMany(c.streams, c.request)
				g.floodWith(4, nest(puts(&pb.PutRequest{Value: make([]byte, c.valueBytes)}), c.widths...))
			})
		})
	}
}

func TestProgressRequests(t *testing.T) {
	g := start(t, true)
	streams := g.watchMany(4, func(i int) *pb.WatchCreateRequest {
		return &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "mallory/%d", i)}
	})
	must(pb.NewKVClient(g.dial()).Put(g.mallory(t.Context()), &pb.PutRequest{Key: []byte("mallory/")}))
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	g.withstand(func(ctx context.Context) {
		for _, stream := range streams {
			go func() { // ends with the test, which closes the stream
				for ctx.Err() == nil && stream.Send(request) == nil {
				}
			}()
		}
	})
}

func TestWatchesWithAnExpiredToken(t *testing.T) {
	g := start(t, true, "--auth-token-ttl", "2")
	stream := must(pb.NewWatchClient(g.dial()).Watch(g.mallory(t.Context())))
	create := func() *pb.WatchResponse {
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("mallory/a")}}})
		return must(stream.Recv()) // has Send's error too
	}
	first := create()
	time.Sleep(4 * time.Second) // the token must go unused, so its expiry cannot be polled for
	if second := create(); first.Canceled || !second.Canceled {
		t.Errorf("before its expiry: %v; after it: %v", first, second)
	}
}

func TestWatchesThatAreNeverRead(t *testing.T) {
	const streams, memoryBytes = 100_000, 4 << 30
	withAndWithoutUsers(t, func(g target) {
		ctx := g.mallory(t.Context())
		var header []hpack.HeaderField
		if md, ok := metadata.FromOutgoingContext(ctx); ok {
			header = append(header, hpack.HeaderField{Name: rpctypes.TokenFieldNameGRPC, Value: md.Get(rpctypes.TokenFieldNameGRPC)[0]})
		}
		all := &pb.WatchCreateRequest{Key: []byte("mallory/"), RangeEnd: []byte("mallory0"), StartRevision: 1}
		request := must(proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: all}}))
		for range streams / 1000 {
			c := newRawClient(must(g.dialFrom(1))) // which never widens a window
			for range 1000 {
				c.call(pb.Watch_Watch_FullMethodName, len(request), request, header...)
			}
		}
		kv, large := pb.NewKVClient(g.dial()), nest(puts(&pb.PutRequest{}), 8, 40, 50)
		g.residentBytesMax = memoryBytes
		g.withstand(func(context.Context) {
			if _, err := kv.Txn(ctx, large); err != nil {
				g.t.Error(err)
			}
		})
	}, "--memory-bytes", fmt.Sprint(memoryBytes))
}
