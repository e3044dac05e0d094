package failover

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

func TestARangeStreamGoesOnAtTheRevisionThatItBeganAt(t *testing.T) {
	const keys = 12
	for _, limit := range []int64{0, keys - 2} {
		t.Run(fmt.Sprint("limit ", limit), func(t *testing.T) {
			r := newRig(t, etcdapi.Options{})
			var revision int64
			var want, got []string
			for i := range keys {
				want = append(want, fmt.Sprintf("key%02d", i))
				revision = r.put(want[i], make([]byte, 600<<10))
			}
			if limit > 0 {
				want = want[:limit]
			}
			stream, err := pb.NewKVClient(r.conn).RangeStream(r.ctx, &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), Limit: limit})
			r.must(err)
			var last *pb.RangeResponse
			r.must(drain(stream, func(message *pb.RangeStreamResponse) {
				if last.GetHeader() != nil {
					t.Error("a part before the last has a header")
				}
				last = message.RangeResponse
				for _, kv := range last.Kvs {
					got = append(got, string(kv.Key))
				}
				r.put(fmt.Sprintf("key%02d-later", len(got)), nil)
				r.resetAll()
			}))
			if !slices.Equal(got, want) || last.Count != keys || last.More != (limit > 0) || last.Header.Revision != revision {
				t.Errorf("got %v, with the count %d and more %v at revision %d", got, last.Count, last.More, last.Header.Revision)
			}
			if len(r.reasons()) < 3 {
				t.Error("the stream was never broken")
			}
		})
	}
}

func TestAListThatMovesAfterACompactionIsToldOfItOnlyIfItNamedARevision(t *testing.T) {
	for name, c := range map[string]struct {
		named int64
		moves bool
		want  error
	}{
		"of the present":     {0, true, errListInterrupted},
		"of a revision":      {13, true, rpctypes.ErrGRPCCompacted},
		"that need not move": {0, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, etcdapi.Options{})
			for i := range 12 {
				r.put(fmt.Sprint("key", i), make([]byte, 600<<10))
			}
			stream, err := pb.NewKVClient(r.conn).RangeStream(r.ctx, &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), Revision: c.named})
			r.must(err)
			_, err = stream.Recv()
			r.must(err)
			r.commit(store.Command{Kind: store.KindCompact, Revision: r.put("other", nil)})
			if c.moves {
				r.resetAll()
			}
			err = drain(stream, func(*pb.RangeStreamResponse) {})
			// A starved machine can make any list move.
			if moved := len(r.reasons()) > 0; !errors.Is(err, c.want) && (c.moves || !moved) {
				t.Errorf("got %v", err)
			}
			if c.named == 0 && err != nil && !transient(err) {
				t.Errorf("no client would list again after %v", err)
			}
		})
	}
}

func TestEveryRenewalIsAnsweredOnceAndInOrder(t *testing.T) {
	const leases = 50
	r := newRig(t, etcdapi.Options{})
	stream, err := pb.NewLeaseClient(r.conn).LeaseKeepAlive(r.ctx)
	r.must(err)
	silenced := r.inUse()
	silenced.relay.silent.Store(true)
	var want, got []int64
	for id := range int64(leases) {
		r.commit(store.Command{Kind: store.KindGrant, Lease: id + 1, TTL: 60})
		r.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: id + 1}))
		want = append(want, id+1)
	}
	r.must(stream.CloseSend())
	silenced.relay.reset()
	r.must(drain(stream, func(response *pb.LeaseKeepAliveResponse) {
		if got = append(got, response.ID); response.TTL != 60 {
			t.Errorf("got %v", response)
		}
	}))
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestAnObserverIsNotToldOfTheSameWinnerAgain(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	election := v3electionpb.NewElectionClient(r.conn)
	won, err := election.Campaign(r.ctx, &v3electionpb.CampaignRequest{Name: []byte("post"), Value: []byte("first")})
	r.must(err)
	stream, err := election.Observe(r.ctx, &v3electionpb.LeaderRequest{Name: []byte("post")})
	r.must(err)
	_, err = stream.Recv()
	r.must(err)

	r.resetAll()
	values := make(chan string)
	go func() {
		response, _ := stream.Recv()
		values <- string(response.GetKv().GetValue())
	}()
	r.awaitStates("the observer's return", func([]NodeState) bool { return len(r.reasons()) >= 3 && r.store.Watchers() == 1 })
	_, err = election.Proclaim(r.ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("second")})
	r.must(err)
	if value := <-values; value != "second" {
		t.Errorf("got %q", value)
	}
}

func TestAnObserverHearsWhatCameAndWentWhileItWasBetweenNodes(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted ", compacted), func(t *testing.T) {
			r := newRig(t, etcdapi.Options{})
			r.put("post/a", nil)
			stream, err := v3electionpb.NewElectionClient(r.conn).Observe(r.ctx, &v3electionpb.LeaderRequest{Name: []byte("post")})
			r.must(err)
			_, err = stream.Recv()
			r.must(err)

			r.resetAll() // and the stream moves only once it is read
			r.awaitStates("the observer's departure", func([]NodeState) bool { return r.store.Watchers() == 0 })
			if revision := r.put("other", nil); compacted {
				r.commit(store.Command{Kind: store.KindCompact, Revision: revision})
			}
			owed := []int64{r.put("post/a", nil), r.put("post/b", nil)}
			r.commit(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("post/a")}))
			for _, revision := range append(owed, r.put("post/b", nil)) {
				if response, err := stream.Recv(); err != nil || response.Kv.ModRevision != revision {
					t.Fatalf("while owed revision %d, got %v, %v", revision, response, err)
				}
			}
		})
	}
}

func TestAnObserverOfAnEmptyElectionHearsOfAWinnerThatCameAndWentWhileItWasBetweenNodes(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	observer, err := r.conn.NewStream(r.ctx, &grpc.StreamDesc{ServerStreams: true}, observeMethod)
	r.must(err)
	r.must(observer.SendMsg(&v3electionpb.LeaderRequest{Name: []byte("post")}))
	r.must(observer.CloseSend())
	first, received := new(v3electionpb.LeaderResponse), make(chan error, 1)
	go func() { received <- observer.RecvMsg(first) }()
	r.awaitStates("word that nobody has won", func([]NodeState) bool {
		s := observer.(*stream)
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.position.(*observePosition).observed > 0
	})
	for _, s := range r.servers {
		s.relay.silent.Store(true)
	}
	r.resetAll()
	won := r.put("post/a", nil)
	r.commit(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("post/a")}))
	r.put("post/b", nil)
	for _, s := range r.servers {
		s.relay.silent.Store(false)
	}
	r.resetAll()
	if r.must(<-received); first.Kv.GetModRevision() != won {
		t.Error("it first heard of", first)
	}
}

// The present winner has not changed since the observer left, but was then only waiting.
func TestAnObserverThatMovesHearsOfThoseAheadOfACandidateThatWasWaiting(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	r.put("post/a", nil)
	owed := []int64{r.put("post/b", nil), r.put("post/c", nil)}
	stream, err := v3electionpb.NewElectionClient(r.conn).Observe(r.ctx, &v3electionpb.LeaderRequest{Name: []byte("post")})
	r.must(err)
	_, err = stream.Recv()
	r.must(err)

	r.resetAll()
	r.awaitStates("the observer's departure", func([]NodeState) bool { return r.store.Watchers() == 0 })
	proclaimed := r.put("post/a", nil)
	for _, key := range []string{"post/a", "post/b"} {
		r.commit(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)}))
	}
	for _, revision := range append([]int64{proclaimed}, owed...) {
		if response, err := stream.Recv(); err != nil || response.Kv.ModRevision != revision {
			t.Fatalf("while owed revision %d, got %v, %v", revision, response, err)
		}
	}
}
