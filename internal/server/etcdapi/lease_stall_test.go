package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

// stall has nothing commit for so long, and then all that has waited.
func (b *busyBucket) stall(d time.Duration) {
	ended := make(chan struct{})
	b.mu.Lock()
	before := b.last
	b.last = ended
	b.mu.Unlock()
	time.Sleep(d)
	<-before
	close(ended)
}

// After the shorter outages a repeat is still within its margin. After the longer ones only a second try is.
func TestRenewalsAreAnsweredWithTheirFullTTLAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{4100, 7300, 8800, 11200, 12300, 15000} {
		t.Run(fmt.Sprint(outage*time.Millisecond), func(t *testing.T) { renewThroughOutage(t, 10, outage*time.Millisecond) })
	}
	t.Run("etcd's client would have given up", func(t *testing.T) { renewThroughOutage(t, 15, 13300*time.Millisecond) })
}

// No repeat of the client's is in time, and etcd's client would be about to give up, so the second try is not waited for.
func TestALongerLeaseIsToldItsFullTTLAfterAnOutageOfTwoThirdsOfIt(t *testing.T) {
	known.Bug(t, "F32", "was answered with")
	renewThroughOutage(t, 20, 13300*time.Millisecond)
}

// renewThroughOutage renews each of two leases every 500 ms, as etcd's client does while it has no answer. It never gives up.
func renewThroughOutage(t *testing.T, ttl int64, outage time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var sending sync.WaitGroup
		b := newBusyBucket(t)
		t.Cleanup(sending.Wait)
		b.slowTo(60 * time.Millisecond)
		c := b.serve()()
		ids := []int64{int64(must(c.Grant(t.Context(), ttl)).ID), int64(must(c.Grant(t.Context(), ttl)).ID)}
		stream := must(pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(t.Context()))
		const renewals = 80
		sending.Go(func() { b.stall(outage) })
		synctest.Wait()
		sending.Go(func() {
			for i := range renewals {
				_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: ids[i%2]}) // Recv reports the cause
				time.Sleep(250 * time.Millisecond)
			}
		})
		for i := range renewals {
			answer := must(stream.Recv())
			lease, _ := b.History.Current().Lease(answer.ID)
			if left := lease.Expiry - b.now().Milliseconds(); answer.ID != ids[i%2] || left < answer.TTL*1000 {
				t.Fatalf("answer %d is %v, and its lease has %d ms", i, answer, left)
			}
			if answer.TTL != ttl {
				t.Errorf("renewal %d was answered with %d s", i, answer.TTL)
			}
		}
	})
}

// A scriptedNode commits each renewal after the next of some delays, and then after the last.
type scriptedNode struct {
	*apitest.Node
	delays     []time.Duration
	tries      atomic.Int64
	commitTook atomic.Int64
}

func (n *scriptedNode) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	if p.Command.Kind == store.KindRenew {
		delay := n.delays[min(int(n.tries.Add(1)), len(n.delays))-1]
		if wait.Sleep(ctx, delay) != nil {
			return store.Result{}, store.ErrUnknown
		}
		n.commitTook.Store(int64(delay))
	}
	return n.Node.Submit(ctx, p)
}

func (n *scriptedNode) Cluster() etcdapi.Cluster {
	c := n.Node.Cluster()
	c.CommitTook = time.Duration(n.commitTook.Load())
	return c
}

// The first try is late, and the second meets another stall. Only a client that may be about to give up is answered before that ends.
func TestTheSecondTryIsWaitedForOnlyIfItsClientWillWait(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		ttl                     int64
		first, second, answered time.Duration
		repeats, hasDeadline    bool
		whole                   bool
	}{
		"a silent client":          {ttl: 20, first: 1900 * ms, second: 2900 * ms, answered: 4800 * ms, whole: true},
		"after a longer stall":     {ttl: 20, first: 4500 * ms, second: 4900 * ms, answered: 9400 * ms, whole: true},
		"half of the TTL is up":    {ttl: 10, first: 1900 * ms, second: 4000 * ms, answered: 5000 * ms},
		"a client that repeats":    {ttl: 20, first: 1900 * ms, second: 4000 * ms, answered: 4200 * ms, repeats: true},
		"a client with a deadline": {ttl: 20, first: 1900 * ms, second: 4000 * ms, answered: 4200 * ms, hasDeadline: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := &scriptedNode{Node: apitest.NewNode(t), delays: []time.Duration{c.first, c.second}}
				listener, server := bufconn.Listen(1<<20), etcdapi.New(n, n.History, n.Hub, etcdapi.Options{})
				go server.ServePipe(listener)
				conn := must(grpc.NewClient("passthrough:node", grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })))
				var sending sync.WaitGroup
				t.Cleanup(func() { sending.Wait(); conn.Close(); listener.Close(); server.Stop(t.Context()) })
				ctx, leases := t.Context(), pb.NewLeaseClient(conn)
				if c.hasDeadline {
					limited, cancel := context.WithTimeout(ctx, 5*time.Second)
					defer cancel()
					ctx = limited
				}
				request := &pb.LeaseKeepAliveRequest{ID: must(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: c.ttl})).ID}
				stream, began := must(leases.LeaseKeepAlive(ctx)), time.Now()
				sending.Go(func() {
					for stream.Send(request) == nil && c.repeats && wait.Sleep(ctx, 500*ms) == nil {
					}
				})
				if ttl := must(stream.Recv()).TTL; (ttl == c.ttl) != c.whole || time.Since(began).Round(ms) != c.answered {
					t.Errorf("it was answered with %d s after %v", ttl, time.Since(began))
				}
			})
		})
	}
}

// A renewal that is answered before it commits has the whole TTL, if the margin of the one before has left that much.
func TestAnEarlyAnswerIsNoShorterThanItNeedBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := serveSlowly(t)
		n.put.Store(int64(3 * time.Second))
		c := n.client()
		id := must(c.Grant(t.Context(), 20)).ID
		n.tick()
		must(n.Node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindRenew, Leases: []int64{int64(id)}, Margin: 5000}}))
		n.losesRenewals.Store(true)
		answer := must(c.KeepAliveOnce(t.Context(), id))
		if n.expectTrue(int64(id), answer.TTL); answer.TTL != 20 {
			t.Errorf("the renewal was answered with %d s", answer.TTL)
		}
	})
}

// signInCrowd adds so many users like alice, and returns a context for each.
func signInCrowd(t *testing.T, node *apitest.Node, conn *grpc.ClientConn, users int) (crowd []context.Context) {
	hash := must(bcrypt.GenerateFromPassword([]byte("password"), bcrypt.MinCost))
	for i := range users {
		name := fmt.Sprint("user", i)
		administer(node, auth.Change{Op: auth.AddUser, User: name, Secret: hash}, auth.Change{Op: auth.GrantRole, User: name, Role: "alice"})
		token := must(pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: name, Password: "password"})).Token
		crowd = append(crowd, metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token))
	}
	return crowd
}

// If each took an entry of its own, those would keep the node behind once the stall was over.
func TestTheRenewalsOfManyStreamsDoNotEachTakeAnEntryInAStall(t *testing.T) {
	t.Run("one user", func(t *testing.T) { renewManyInAStall(t, 1) })
	t.Run("a user each", func(t *testing.T) { renewManyInAStall(t, 300) })
}

func renewManyInAStall(t *testing.T, users int) {
	const streams, entriesMax = 300, 100
	node := populated(t)
	administer(node, enable)
	var (
		stall   atomic.Pointer[context.Context]
		entries atomic.Int64 // that were asked for during it
	)
	waitOut := func(ctx context.Context) error {
		if stall := stall.Load(); stall != nil {
			select {
			case <-(*stall).Done():
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	}
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: waitOut, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if stall := stall.Load(); stall != nil && (*stall).Err() == nil && p.Command.Kind == store.KindRenew {
			entries.Add(1)
		}
		if waitOut(ctx) != nil {
			return store.Result{}, store.ErrUnknown
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	crowd, leases := signInCrowd(t, node, f.ActiveConnection(), users), pb.NewLeaseClient(f.ActiveConnection())
	id := must(leases.LeaseGrant(crowd[0], &pb.LeaseGrantRequest{TTL: 60})).ID
	stalled, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	stall.Store(&stalled)
	var holders sync.WaitGroup
	for i := range streams {
		holders.Go(func() {
			stream := must(leases.LeaseKeepAlive(crowd[i%users]))
			must(0, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
			if answer, err := stream.Recv(); err != nil || answer.TTL <= 0 {
				t.Errorf("got %v, %v", answer, err)
			}
		})
	}
	if holders.Wait(); entries.Load() > entriesMax {
		t.Errorf("the renewals took %d entries", entries.Load())
	}
}

// A behindNode never catches up. If it is restoring, its renewals commit only once so many leases are in flight together.
type behindNode struct {
	*apitest.Node
	restoring bool
	refuses   bool // the leader, whatever shares an entry
	behind    atomic.Bool
	entries   atomic.Int64 // of renewals

	together   int64
	arrived    atomic.Int64
	allArrived chan struct{}
}

func (n *behindNode) Cluster() etcdapi.Cluster {
	c := n.Node.Cluster()
	c.Restoring = n.restoring
	return c
}

func (n *behindNode) Sync(ctx context.Context) error {
	if n.behind.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *behindNode) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	if p.Command.Kind == store.KindRenew {
		n.entries.Add(1)
	}
	if n.refuses && len(p.Command.Leases) > 1 {
		p.Caller = auth.Caller{}
		return n.Node.Submit(ctx, p)
	}
	if n.restoring && n.behind.Load() && p.Command.Kind == store.KindRenew {
		if n.arrived.Add(int64(len(p.Command.Leases))) == n.together {
			close(n.allArrived)
		}
		select {
		case <-n.allArrived:
		case <-ctx.Done():
			return store.Result{}, store.ErrUnknown
		}
	}
	return n.Node.Submit(ctx, p)
}

// One that is restoring has no other way, so if commits are slow it must have them all in flight at once.
func TestANodeThatCannotCatchUpRenewsForEveryStream(t *testing.T) {
	const streams = 300
	for _, c := range []struct {
		users              int
		restoring, refuses bool
	}{{1, false, false}, {1, true, false}, {streams, false, false}, {streams, true, false}, {1, false, true}, {1, true, true}} {
		n := &behindNode{Node: populated(t), restoring: c.restoring, refuses: c.refuses, together: streams, allArrived: make(chan struct{})}
		administer(n.Node, enable)
		_, address := n.Serve(t, n, etcdapi.Options{})
		conn := dialFrom(t, 1, address)
		crowd, leases := signInCrowd(t, n.Node, conn, c.users), pb.NewLeaseClient(conn)
		for id := range int64(streams) {
			must(leases.LeaseGrant(crowd[0], &pb.LeaseGrantRequest{ID: 1 + id, TTL: 600}))
		}
		n.behind.Store(true)
		var (
			holders sync.WaitGroup
			failed  atomic.Int64
		)
		for i := range streams {
			holders.Go(func() {
				stream := must(leases.LeaseKeepAlive(crowd[i%c.users]))
				must(0, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(1 + i)}))
				if answer, err := stream.Recv(); err != nil || answer.TTL <= 0 {
					failed.Add(1)
				}
			})
		}
		if holders.Wait(); failed.Load() > 0 {
			t.Errorf("%+v: %d were not renewed", c, failed.Load())
		}
	}
}

// Only the leader knows that one of the leases has been given a key which the user may not write. It refuses all that share an entry with that.
func TestAStreamIsRefusedOnlyForItsOwnLeaseThoughItSharesAnEntry(t *testing.T) {
	const streams, forbidden = 200, 1
	node := populated(t)
	administer(node, enable)
	var (
		behind atomic.Bool
		attach sync.Once
	)
	caughtUp := make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if behind.Load() {
			select {
			case <-caughtUp:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	}, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindRenew && slices.Contains(p.Command.Leases, forbidden) {
			attach.Do(func() {
				must(node.Submit(ctx, store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("bob/a"), Lease: forbidden}), Caller: auth.Node}))
			})
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{ReadTimeout: time.Minute})
	alice, leases := f.as("alice"), pb.NewLeaseClient(f.ActiveConnection())
	for id := range int64(streams) {
		must(leases.LeaseGrant(alice, &pb.LeaseGrantRequest{ID: 1 + id, TTL: 600}))
	}
	behind.Store(true)
	refused := askToRenew(alice, leases, forbidden)
	var others []pb.Lease_LeaseKeepAliveClient
	for id := int64(forbidden + 1); id <= streams; id++ {
		others = append(others, askToRenew(alice, leases, id))
	}
	for _, stream := range others {
		if answer, err := stream.Recv(); answer.GetTTL() <= 0 {
			t.Fatalf("got %v, %v", answer, err)
		}
	}
	close(caughtUp)
	if answer, err := refused.Recv(); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("got %v, %v", answer, err)
	}
}

// The streams of a refused entry go alone, while later ones wait to share the next. If the first held all the
// tokens and the others all their user's turn, each would wait for the other, and every user's renewals with them.
func TestRenewalsThatGoAloneAndThoseThatShareDoNotWaitForEachOther(t *testing.T) {
	const tokens, streams, turn = 64, 300, 16 << 10
	node := populated(t)
	administer(node, enable)
	var behind atomic.Bool
	alone, unblocked := make(chan struct{}, streams), make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if behind.Load() {
			<-ctx.Done()
		}
		return ctx.Err()
	}, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if ids := p.Command.Leases; len(ids) == 1 && ids[0] <= streams {
			wait.Wake(alone)
			<-unblocked
		} else if len(ids) > 0 && ids[0] <= streams {
			p.Caller = auth.Caller{} // so that it is refused
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{WriteTimeout: time.Hour})
	alice, cancel := context.WithTimeout(f.as("alice"), time.Minute)
	defer cancel()
	behind.Store(true)
	var asked []pb.Lease_LeaseKeepAliveClient
	for id := range int64(streams) {
		asked = append(asked, askToRenew(alice, f.leases(), 1+id))
	}
	for range tokens {
		<-alone
	}
	large := must(f.leases().LeaseKeepAlive(alice))
	for id := range int64(turn) {
		must(0, large.Send(&pb.LeaseKeepAliveRequest{ID: 1 + streams + id}))
	}
	time.Sleep(time.Second) // if those have not asked for their turn by then, this run shows nothing
	close(unblocked)
	for _, stream := range append(asked, large) {
		if _, err := stream.Recv(); err != nil {
			t.Fatal(err)
		}
	}
}

// askToRenew sends one renewal on a stream of its own.
func askToRenew(caller context.Context, leases pb.LeaseClient, id int64) pb.Lease_LeaseKeepAliveClient {
	stream := must(leases.LeaseKeepAlive(caller))
	must(0, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
	return stream
}

// A right may have been revoked between the two requests, so the node may vouch only for the first.
func TestANodeDoesNotCheckARenewalByACatchUpThatBeganBeforeIt(t *testing.T) {
	const tokens, blocker, first, second = 64, 1, 2, 3
	node := populated(t)
	administer(node, enable)
	var behind, waited atomic.Bool
	blocked, vouched := make(chan struct{}, tokens), make(chan struct{}, 1)
	waits, caughtUp, unblocked := make(chan struct{}), make(chan struct{}), make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if deadline, _ := ctx.Deadline(); behind.Load() && time.Until(deadline) > time.Second && !waited.Swap(true) {
			close(waits)
			<-caughtUp
		} else if behind.Load() {
			<-ctx.Done()
		}
		return ctx.Err()
	}, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if slices.Contains(p.Command.Leases, blocker) {
			wait.Wake(blocked)
			<-unblocked
		}
		if slices.Contains(p.Command.Leases, first) {
			wait.Wake(vouched)
		}
		if slices.Contains(p.Command.Leases, second) && p.Caller == auth.Node {
			t.Error("the node vouched for the second")
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{WriteTimeout: time.Hour})
	crowd, leases := signInCrowd(t, node, f.ActiveConnection(), tokens+1), pb.NewLeaseClient(f.ActiveConnection())
	behind.Store(true)
	for _, user := range crowd[1:] {
		askToRenew(user, leases, blocker)
	}
	for range tokens {
		<-blocked
	}
	early := askToRenew(crowd[0], leases, first)
	<-waits
	late := askToRenew(crowd[0], leases, second)
	time.Sleep(300 * time.Millisecond) // if it has not joined by then, this run shows nothing
	close(caughtUp)
	<-vouched
	close(unblocked)
	must(early.Recv())
	must(late.Recv())
}

func TestRenewalsOfManyStreamsShareEntriesThoughTheNodeCannotCatchUp(t *testing.T) {
	const streams = 100
	node := populated(t)
	administer(node, enable)
	var (
		stalled atomic.Bool
		entries atomic.Int64
	)
	stall := func(ctx context.Context) error {
		if stalled.Load() {
			return wait.Sleep(ctx, 3*time.Second)
		}
		return nil
	}
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: stall, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindRenew {
			entries.Add(1)
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	alice := f.as("alice")
	leases := pb.NewLeaseClient(f.ActiveConnection())
	id := must(leases.LeaseGrant(alice, &pb.LeaseGrantRequest{TTL: 60})).ID
	entries.Store(0)
	stalled.Store(true)
	var holders sync.WaitGroup
	for range streams {
		holders.Go(func() {
			stream := must(leases.LeaseKeepAlive(alice))
			must(0, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
			must(stream.Recv())
		})
	}
	if holders.Wait(); entries.Load() >= streams {
		t.Errorf("the renewals took %d entries or more", streams)
	}
}

// A node that lags has only 64 of those entries in flight.
func TestRenewalsOfManyUsersShareEntriesThoughTheNodeCannotCatchUp(t *testing.T) {
	known.Bug(t, "F102", "each user's renewal took an entry")
	const users = 100
	n := &behindNode{Node: populated(t)}
	administer(n.Node, enable)
	_, address := n.Serve(t, n, etcdapi.Options{})
	conn := dialFrom(t, 1, address)
	crowd, leases := signInCrowd(t, n.Node, conn, users), pb.NewLeaseClient(conn)
	id := must(leases.LeaseGrant(crowd[0], &pb.LeaseGrantRequest{TTL: 600})).ID
	n.entries.Store(0)
	n.behind.Store(true)
	var holders sync.WaitGroup
	for _, user := range crowd {
		holders.Go(func() { must(askToRenew(user, leases, id).Recv()) })
	}
	if holders.Wait(); n.entries.Load() >= users {
		t.Error("each user's renewal took an entry")
	}
}
