package failover

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// A fickle server fails one linearizable read as Unavailable when it is told to, and is otherwise well.
type fickle struct {
	*server
	fails atomic.Bool
}

func (f *fickle) Sync(ctx context.Context) error {
	if _, ofCall := metadata.FromIncomingContext(ctx); ofCall && f.fails.Swap(false) {
		return context.DeadlineExceeded
	}
	return nil
}

// aheadOfTheOthers returns a rig whose connection has written a key to a node. The other two have yet to hear of it.
func aheadOfTheOthers(t *testing.T) (*rig, *fickle) {
	t.Parallel()
	r, lagging := newCluster(t, etcdapi.Options{}, 7), newCluster(t, etcdapi.Options{}, 7)
	first := &fickle{server: r.servers[0]}
	_, address := r.store.Serve(t, first, etcdapi.Options{})
	first.relay.redirect(address)
	for _, s := range r.servers[1:] {
		s.relay.redirect(nowhere)
	}
	r.dial(first.relay.address)
	_, err := pb.NewKVClient(r.conn).Put(r.ctx, &pb.PutRequest{Key: []byte("key")})
	r.must(err)
	for i := 1; i < 3; i++ {
		lagging.servers[i].change(func(c *etcdapi.Cluster) { c.Members = first.Cluster().Members })
		r.servers[i].relay.redirect(lagging.addresses()[i])
	}
	r.awaitReady(3)
	return r, first
}

var serializable = &pb.RangeRequest{Key: []byte("key"), Serializable: true}

func TestASerializableReadShowsAnEarlierWriteThoughACallHasFailedInBetween(t *testing.T) {
	r, first := aheadOfTheOthers(t)
	kv := pb.NewKVClient(r.conn)
	for name, read := range map[string]func() *pb.RangeResponse{
		"a get": func() *pb.RangeResponse {
			response, err := kv.Range(r.ctx, serializable)
			r.must(err)
			return response
		},
		"a transaction": func() *pb.RangeResponse {
			response, err := kv.Txn(r.ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: serializable}}}})
			r.must(err)
			return response.Responses[0].GetResponseRange()
		},
		"a streamed list": func() *pb.RangeResponse {
			list, err := kv.RangeStream(r.ctx, serializable)
			r.must(err)
			part, err := list.Recv()
			r.must(err)
			return part.RangeResponse
		},
	} {
		first.fails.Store(true)
		_, err := pb.NewLeaseClient(r.conn).LeaseLeases(metadata.AppendToOutgoingContext(r.ctx, "of", "a caller"), &pb.LeaseLeasesRequest{})
		r.must(err)
		if response := read(); len(response.Kvs) != 1 {
			t.Errorf("%s got %v", name, response)
		}
	}
}

func TestASerializableReadIsAnsweredByANodeThatIsBehindAfterAFailover(t *testing.T) {
	r, first := aheadOfTheOthers(t)
	first.relay.redirect(nowhere)
	_, err := pb.NewKVClient(r.conn).Range(r.ctx, serializable)
	r.must(err)
}

func TestASerializableReadShowsAnEarlierWriteThoughEachCallHasAnotherCaller(t *testing.T) {
	r, _ := aheadOfTheOthers(t)
	var calls atomic.Int64
	ctx := WithAffinities(r.ctx, func(context.Context) string { return strconv.FormatInt(calls.Add(1), 10) })
	for shown := 0; shown < 10; {
		response, err := pb.NewKVClient(r.conn).Range(ctx, serializable)
		if r.must(err); len(response.Kvs) > 0 {
			shown++
		} else if shown > 0 {
			t.Fatal("a read went back:", response)
		}
	}
}
