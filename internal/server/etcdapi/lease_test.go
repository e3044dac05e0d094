package etcdapi_test

import (
	"context"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A slowNode is a node of a busyBucket whose commits take the put that is under way, and the next.
type slowNode struct {
	*busyBucket
	client func() *clientv3.Client
}

func serveSlowly(t *testing.T) *slowNode {
	b := newBusyBucket(t)
	b.puts = 2
	return &slowNode{b, b.serve()}
}

func TestTheTTLInTheAnswerToAGrantIsTrue(t *testing.T) {
	for put, wantAtLeast := range map[time.Duration]int64{10 * time.Millisecond: 20, 2 * time.Second: 20, 6 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			n := serveSlowly(t)
			n.slowTo(put)
			granted := must(n.client().Grant(t.Context(), 20))
			if n.expectTrue(int64(granted.ID), granted.TTL); granted.TTL < wantAtLeast {
				t.Errorf("with puts of %v, the TTL is %d", put, granted.TTL)
			}
		})
	}
}

func TestTheTTLInTheAnswerToARepeatedGrantIsTrue(t *testing.T) {
	for _, chosen := range []int64{0, 7} {
		synctest.Test(t, func(t *testing.T) {
			n := serveSlowly(t)
			leases := pb.NewLeaseClient(n.client().ActiveConnection())
			ctx := requestid.Attach(t.Context(), store.RequestID{Nonce: [16]byte{1}, Since: 1}, true)
			for _, step := range []struct{ after, want int64 }{{0, 10}, {8, 10}, {20, 0}} {
				time.Sleep(time.Duration(step.after) * time.Second)
				granted := must(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: chosen, TTL: 10}))
				if n.expectTrue(granted.ID, granted.TTL); granted.TTL != step.want {
					t.Errorf("after %d s more, the TTL is %d", step.after, granted.TTL)
				}
			}
		})
	}
}

// hold renews a new lease until the test ends.
func (n *slowNode) hold(c *clientv3.Client, ttl int64, holders *sync.WaitGroup) {
	n.keep(c, must(c.Grant(n.t.Context(), ttl)).ID, holders)
}

func (n *slowNode) keep(c *clientv3.Client, id clientv3.LeaseID, holders *sync.WaitGroup) {
	answers := must(c.KeepAlive(n.t.Context(), id))
	holders.Go(func() {
		for answer := range answers {
			n.expectTrue(int64(id), answer.TTL)
		}
		if n.t.Context().Err() == nil {
			n.t.Errorf("a holder has given up its lease at %v", n.now())
		}
	})
}

// etcd's client allows a lease's first renewal 5 s, whether or not its stream is busy with others.
func TestOldAndNewHoldersKeepTheirLeasesWhilePutsTakeTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		n := serveSlowly(t)
		t.Cleanup(holders.Wait)
		shared := n.client()
		for i := range 20 {
			if i == 5 {
				n.slowTo(2 * time.Second)
			}
			for _, c := range []*clientv3.Client{shared, n.client()} {
				n.hold(c, 20, &holders)
				time.Sleep(time.Duration(i) * 130 * time.Millisecond)
			}
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestHoldersKeepTheirLeasesThoughNoMarginIsWideEnough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		n := serveSlowly(t)
		t.Cleanup(holders.Wait)
		n.hold(n.client(), 90, &holders)
		time.Sleep(time.Second)
		n.slowTo(6 * time.Second)
		time.Sleep(5 * time.Minute)
	})
}

func TestARenewalDoesNotSucceedAtARevisionByWhichItsLeaseWasRevoked(t *testing.T) {
	node := apitest.NewNode(t)
	var revoked atomic.Int64
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		v, err := node.Submit(ctx, p)
		if p.Command.Kind == store.KindRenew && revoked.Load() == 0 {
			revoked.Store(must(node.Submit(ctx, store.Proposal{Command: store.Command{Kind: store.KindRevoke, Lease: 1}})).RevisionAfter())
		}
		return v, err
	}}, etcdapi.Options{})
	must(node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1, TTL: 600}}))
	must(f.kv().Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Lease: 1}))
	stream := must(pb.NewLeaseClient(dialFrom(t, 1, f.address)).LeaseKeepAlive(t.Context()))
	if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}); err != nil {
		t.Fatal(err)
	}
	if r := must(stream.Recv()); r.TTL > 0 && r.Header.Revision >= revoked.Load() {
		t.Errorf("a lease that was revoked at revision %d is renewed: %v", revoked.Load(), r)
	}
}

// keepGrantedElsewhere has holders begin to renew, at a node that has yet to learn how slow commits are.
func keepGrantedElsewhere(t *testing.T, put time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		n := serveSlowly(t)
		t.Cleanup(holders.Wait)
		n.slowTo(put)
		shared := n.client()
		for id := range int64(20) {
			time.Sleep(310 * time.Millisecond)
			holders.Go(func() {
				must(n.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1 + id, TTL: 30}}))
				n.keep(shared, clientv3.LeaseID(1+id), &holders)
			})
		}
		time.Sleep(time.Minute)
	})
}

// etcd's client sends a grant and its renewals to different nodes.
func TestNewHoldersKeepTheirLeasesAtANodeThatDidNotGrantThem(t *testing.T) {
	for put := time.Second; put <= 2*time.Second; put += 100 * time.Millisecond {
		keepGrantedElsewhere(t, put)
	}
}

func TestNewHoldersKeepTheirLeasesThoughACommitTakesOverFiveSeconds(t *testing.T) {
	keepGrantedElsewhere(t, 3*time.Second)
	keepGrantedElsewhere(t, 4*time.Second)
}

// Without voters, a chunk, a head and then a record take 2 s each.
func TestOldAndNewHoldersKeepTheirLeasesWhileCommitsTakeUpToEightSeconds(t *testing.T) {
	holdThroughTwoSlowPuts(t, 30)
}

func TestHoldersKeepShortLeasesWhileCommitsTakeUpToEightSeconds(t *testing.T) {
	holdThroughTwoSlowPuts(t, 5)
}

func holdThroughTwoSlowPuts(t *testing.T, ttl int64) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		n := serveSlowly(t)
		t.Cleanup(holders.Wait)
		shared := n.client()
		for i := range 20 {
			if i == 5 {
				n.slowTo(4 * time.Second)
			}
			for _, c := range []*clientv3.Client{shared, n.client()} {
				n.hold(c, ttl, &holders)
				time.Sleep(time.Duration(i) * 130 * time.Millisecond)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestARenewalIsToldItsFullTTLThoughCommitsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyBucket(t)
		b.slowTo(3 * time.Second)
		c := b.serve()()
		id := must(c.Grant(t.Context(), 20)).ID
		for range 5 {
			time.Sleep(2 * time.Second)
			if answer := must(c.KeepAliveOnce(t.Context(), id)); answer.TTL != 20 {
				t.Fatalf("a renewal was answered with %d s", answer.TTL)
			}
		}
	})
}

// The lease has gone idle, so its renewal needs an entry.
func TestARenewalThatNeverCommitsPromisesOnlyWhatTheLeaseHasLeft(t *testing.T) {
	for phase := range time.Duration(10) { // a TTL is rounded to seconds
		synctest.Test(t, func(t *testing.T) {
			n := serveSlowly(t)
			c := n.client()
			id := must(c.Grant(t.Context(), 20)).ID
			time.Sleep(12*time.Second + phase*100*time.Millisecond)
			n.slowTo(time.Hour)
			before, _, _ := n.decide(store.Proposal{Command: store.Command{Kind: store.KindClock, Lease: int64(id)}})
			n.expectTrue(int64(id), must(c.KeepAliveOnce(t.Context(), id)).TTL)
			holding, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			answered := false
			for answer := range must(c.KeepAlive(holding, id)) {
				answered = true
				if left := before.Leases[0].Expiry - before.Clock; answer.TTL*1000 > left {
					t.Errorf("its holder was told of %d s, and had %d ms", answer.TTL, left)
				}
				n.expectTrue(int64(id), answer.TTL)
			}
			if !answered {
				t.Error("it was never answered")
			}
		})
	}
}

// Answers go in order, so the short lease's wait behind those that depend on a commit.
func TestAShortLeaseIsKeptBesideALongOneAndOneThatIsBeingRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		n := serveSlowly(t)
		t.Cleanup(holders.Wait)
		c := n.client()
		n.hold(c, 5, &holders)
		n.hold(c, 90, &holders)
		revoked := must(c.Grant(t.Context(), 5)).ID
		must(c.KeepAlive(t.Context(), revoked))
		n.slowTo(4 * time.Second)
		must(c.Revoke(t.Context(), revoked))
		time.Sleep(3 * time.Minute)
	})
}

// Some requests are too odd for the connection's reader to take, and the client's window soon has no room for its answers.
func TestRenewalsAreAnsweredInOrderWhoeverTakesAndAnswersThem(t *testing.T) {
	f, ctx := serve(t), t.Context()
	const leases, renewals = 7, 20_000
	for id := int64(1); id <= leases; id++ {
		must(f.leases().LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: 100 + id}))
	}
	stream := must(f.leases().LeaseKeepAlive(ctx))
	send := func(i int64) {
		r := &pb.LeaseKeepAliveRequest{ID: 1 + i%leases}
		if i%101 == 100 {
			r.ProtoReflect().SetUnknown([]byte("\x12\x0bsome future"))
		}
		stream.Send(r)
	}
	expect := func(i int64) {
		if got := must(stream.Recv()); got.ID != 1+i%leases || got.TTL != 100+got.ID {
			t.Fatalf("answer %d is %v", i, got)
		}
	}
	for i := range int64(500) {
		send(i)
		expect(i)
	}
	for i := range int64(renewals) {
		send(i)
	}
	stream.CloseSend()
	for i := range int64(renewals) {
		expect(i)
	}
	if _, err := stream.Recv(); err != io.EOF {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestTimeToLiveWaitsForTheLeaderToKnow(t *testing.T) {
	node := apitest.NewNode(t)
	var asked atomic.Int32
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindClock && asked.Add(1) == 1 {
			return store.Result{Clock: math.MaxInt32, Leases: []store.LeaseResult{{TTL: 600, Pending: true}}}, nil
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	if ttl := must(f.TimeToLive(t.Context(), must(f.Grant(t.Context(), 600)).ID)).TTL; ttl <= 0 {
		t.Error("a live lease has TTL", ttl)
	}
}
