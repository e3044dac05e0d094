package etcdapi_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

// A slowNode is a node in a synctest bubble, whose leases go by the bubble's time. It decides
// at once, and commits as through a busy bucket: after the put that is under way, and the next.
type slowNode struct {
	*apitest.Node
	t        *testing.T
	listener *bufconn.Listener
	put      atomic.Int64 // how long one takes

	losesRenewals atomic.Bool
	commitTook    atomic.Int64
	takeovers     atomic.Uint64

	mu     sync.Mutex // guards passed
	passed time.Time
}

func serveSlowly(t *testing.T) *slowNode {
	n := &slowNode{Node: apitest.NewNode(t), t: t, listener: bufconn.Listen(1 << 20), passed: time.Now()}
	server := etcdapi.New(n, n.History, n.Hub, etcdapi.Options{})
	go server.ServePipe(n.listener)
	t.Cleanup(func() { n.listener.Close(); server.Stop(t.Context()) })
	return n
}

func (n *slowNode) tick() {
	n.mu.Lock()
	defer n.mu.Unlock()
	d := time.Since(n.passed).Truncate(time.Millisecond)
	n.passed = n.passed.Add(d)
	n.Pass(d)
}

func (n *slowNode) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	if p.Command.Kind == store.KindRenew && n.losesRenewals.Load() {
		<-ctx.Done()
		return store.Result{}, store.ErrUnknown
	}
	n.tick()
	v, _ := n.Node.Submit(ctx, p)
	if p.Command.Kind == store.KindClock { // a leader answers that without a commit
		return v, nil
	}
	began := time.Now()
	if put := n.put.Load(); put > 0 && wait.Sleep(ctx, time.Duration(2*put-time.Now().UnixNano()%put)) != nil {
		return store.Result{}, store.ErrUnknown
	}
	n.commitTook.Store(int64(time.Since(began)))
	return v, nil
}

func (n *slowNode) Cluster() etcdapi.Cluster {
	c := n.Node.Cluster()
	c.CommitTook = time.Duration(n.commitTook.Load())
	if takeovers := n.takeovers.Load(); takeovers > 0 { // the successor's commits are quick
		c.Epoch, c.CommitTook = c.Epoch+entry.Epoch(takeovers), 0
	}
	return c
}

func (n *slowNode) client() *clientv3.Client {
	dial := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return n.listener.DialContext(ctx) })
	c := must(clientv3.New(clientv3.Config{Endpoints: []string{"127.0.0.1:1"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dial}}))
	n.t.Cleanup(func() { c.Close() })
	return c
}

// expectTrue checks a TTL that has just been received, for a lease that nobody revokes.
func (n *slowNode) expectTrue(id, ttl int64) {
	n.t.Helper()
	n.tick()
	n.mu.Lock()
	defer n.mu.Unlock()
	now, _ := n.Node.Submit(n.t.Context(), store.Proposal{Command: store.Command{Kind: store.KindClock}})
	if lease, _ := n.History.Current().Lease(id); ttl > 0 && lease.Expiry-now.Clock < ttl*1000 {
		n.t.Errorf("a holder was told of %d s, and has %d ms", ttl, lease.Expiry-now.Clock)
	}
}

func TestTheTTLInTheAnswerToAGrantIsTrue(t *testing.T) {
	for put, wantAtLeast := range map[time.Duration]int64{10 * time.Millisecond: 20, 2 * time.Second: 20, 6 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			n := serveSlowly(t)
			n.put.Store(int64(put))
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
			n.t.Errorf("with puts of %v, a holder has given up its lease", time.Duration(n.put.Load()))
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
				n.put.Store(int64(2 * time.Second))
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
		n.put.Store(int64(6 * time.Second))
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
		n.put.Store(int64(put))
		shared := n.client()
		for id := range int64(20) {
			time.Sleep(310 * time.Millisecond)
			n.tick()
			must(n.Node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1 + id, TTL: 30}}))
			n.keep(shared, clientv3.LeaseID(1+id), &holders)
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
	known.Bug(t, "E4", "a holder has given up its lease")
	keepGrantedElsewhere(t, 3*time.Second)
	keepGrantedElsewhere(t, 4*time.Second)
}

// The second try ends too late for etcd's client, if this were its first renewal. But that client would have sent repeats.
func TestAnOldHolderIsToldItsFullTTLAfterASingleStall(t *testing.T) {
	renewThroughAStall(t, 0)
}

func TestAnOldHolderIsToldItsFullTTLAfterASlowFailover(t *testing.T) { renewThroughAStall(t, 1) }

func renewThroughAStall(t *testing.T, takeovers uint64) {
	synctest.Test(t, func(t *testing.T) {
		n := serveSlowly(t)
		c := n.client()
		id := must(c.Grant(t.Context(), 10)).ID
		stream := must(pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(t.Context()))
		for _, takes := range []time.Duration{0, 4100 * time.Millisecond} {
			const period = 4100 * time.Millisecond // a commit ends with the next period but one
			time.Sleep(period - time.Duration(time.Now().UnixNano())%period - time.Millisecond)
			n.put.Store(int64(takes))
			if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			n.put.Store(int64(150 * time.Millisecond))
			n.takeovers.Add(takeovers)
			if ttl := must(stream.Recv()).TTL; ttl != 10 {
				t.Errorf("the renewal was answered with %d s", ttl)
			}
		}
	})
}

// Without voters, a chunk, a head and then a record take 2 s each.
func TestOldAndNewHoldersKeepTheirLeasesWhileCommitsTakeUpToEightSeconds(t *testing.T) {
	holdThroughTwoSlowPuts(t, 30)
}

func TestHoldersKeepShortLeasesWhileCommitsTakeUpToEightSeconds(t *testing.T) {
	known.Bug(t, "T3", "a holder has given up its lease")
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
				n.put.Store(int64(4 * time.Second))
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
	known.Bug(t, "F97", "a renewal was answered with")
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

func TestARenewalThatNeverCommitsPromisesOnlyWhatTheLeaseHasLeft(t *testing.T) {
	for put, wantAnswer := range map[time.Duration]bool{0: false, 4 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			n := serveSlowly(t)
			n.put.Store(int64(put))
			c := n.client()
			id := must(c.Grant(t.Context(), 20)).ID
			n.losesRenewals.Store(true)
			answered := false
			for answer := range must(c.KeepAlive(t.Context(), id)) {
				answered = true
				n.expectTrue(int64(id), answer.TTL)
			}
			if answered != wantAnswer {
				t.Errorf("after puts of %v, answered: %v", put, answered)
			}
		})
	}
}
