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
)

// stall has nothing commit for so long, and then all that has waited. If it is mute, nothing is answered either.
func (b *busyBucket) stall(d time.Duration, mute bool) {
	ended := make(chan struct{})
	b.mu.Lock()
	before := b.last
	b.last = ended
	if mute {
		b.repliesAt, b.muteFor = time.Now().Add(d), d
	}
	b.mu.Unlock()
	time.Sleep(d)
	<-before
	close(ended)
}

func TestRenewalsAreAnsweredWithTheirFullTTLAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{4100, 7300, 8800, 11200, 12300, 15000} {
		t.Run(fmt.Sprint(outage*time.Millisecond), func(t *testing.T) { renewThroughOutage(t, 10, outage*time.Millisecond) })
	}
	t.Run("etcd's client would have given up", func(t *testing.T) { renewThroughOutage(t, 15, 13300*time.Millisecond) })
}

func TestALongerLeaseIsToldItsFullTTLAfterAnOutageOfTwoThirdsOfIt(t *testing.T) {
	renewThroughOutage(t, 20, 13300*time.Millisecond)
}

// renewThroughOutage renews each of two leases every 500 ms, as etcd's client does while it has no answer. It never gives up.
func renewThroughOutage(t *testing.T, ttl int64, outage time.Duration) {
	renewThroughStall(t, ttl, outage, false)
	renewThroughStall(t, ttl, outage, true)
}

func renewThroughStall(t *testing.T, ttl int64, outage time.Duration, mute bool) {
	synctest.Test(t, func(t *testing.T) {
		var sending sync.WaitGroup
		b := newBusyBucket(t)
		t.Cleanup(sending.Wait)
		b.slowTo(60 * time.Millisecond)
		c := b.serve()()
		ids := []int64{int64(must(c.Grant(t.Context(), ttl)).ID), int64(must(c.Grant(t.Context(), ttl)).ID)}
		stream := must(pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(t.Context()))
		const renewals = 80
		sending.Go(func() { b.stall(outage, mute) })
		synctest.Wait()
		sending.Go(func() {
			for i := range renewals {
				_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: ids[i%2]}) // Recv reports the cause
				time.Sleep(250 * time.Millisecond)
			}
		})
		for i := range renewals {
			answer := must(stream.Recv())
			if answer.ID != ids[i%2] {
				t.Fatalf("answer %d is %v", i, answer)
			}
			b.expectTrue(answer.ID, answer.TTL)
			if answer.TTL != ttl {
				t.Errorf("renewal %d was answered with %d s", i, answer.TTL)
			}
		}
	})
}

// A scriptedNode delays the reply to each renewal by the next of some delays, and then by the last.
type scriptedNode struct {
	*apitest.Node
	delays []time.Duration
	tries  atomic.Int64
}

func (n *scriptedNode) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	v, err := n.Node.Submit(ctx, p)
	if p.Command.Kind == store.KindRenew {
		delay := n.delays[min(int(n.tries.Add(1)), len(n.delays))-1]
		if wait.Sleep(ctx, delay) != nil {
			return store.Result{}, store.ErrUnknown
		}
		n.Pass(delay)
	}
	return v, err
}

func TestATTLIsShortOnlyIfRepliesKeepOutlastingTheWidestMargin(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		delays []time.Duration
		want   int64
	}{
		"one stall":      {[]time.Duration{4100 * ms, 150 * ms}, 20},
		"two stalls":     {[]time.Duration{1900 * ms, 4000 * ms, ms}, 20},
		"a slow link":    {[]time.Duration{2200 * ms}, 20},
		"one yet slower": {[]time.Duration{4000 * ms}, 18},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := &scriptedNode{Node: apitest.NewNode(t), delays: c.delays}
				listener, server := bufconn.Listen(1<<20), etcdapi.New(n, n.History, n.Hub, etcdapi.Options{})
				go server.ServePipe(listener)
				conn := must(grpc.NewClient("passthrough:node", grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })))
				t.Cleanup(func() { conn.Close(); listener.Close(); server.Stop(t.Context()) })
				ctx, leases := t.Context(), pb.NewLeaseClient(conn)
				id := must(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 20})).ID
				ttl := must(askToRenew(ctx, leases, id).Recv()).TTL
				n.Pass(time.Duration(ttl)*time.Second + 200*ms)
				if _, alive := n.History.Current().Lease(id); ttl != c.want || !alive {
					t.Errorf("it was answered with %d s, and lasted so long: %v", ttl, alive)
				}
			})
		})
	}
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
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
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

// A behindNode never catches up. If it is restoring, its renewals are answered only once so many leases are in flight together.
type behindNode struct {
	*apitest.Node
	restoring bool
	behind    atomic.Bool

	together   int64
	arrived    atomic.Int64
	allArrived chan struct{}
}

func (n *behindNode) Sync(ctx context.Context) error {
	if n.behind.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *behindNode) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	if n.restoring && n.behind.Load() && p.Command.Kind == store.KindRenew {
		if n.arrived.Add(int64(len(p.Command.Renewals))) == n.together {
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
		users     int
		restoring bool
	}{{1, false}, {1, true}, {streams, false}, {streams, true}} {
		n := &behindNode{Node: populated(t), restoring: c.restoring, together: streams, allArrived: make(chan struct{})}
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

// Only the leader knows that one of the leases has been given a key which the user may not write.
func TestAStreamIsRefusedOnlyForItsOwnLeaseThoughItSharesARequest(t *testing.T) {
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
		if slices.ContainsFunc(p.Command.Renewals, func(r store.Renewal) bool { return r.Leases[0] == forbidden }) {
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

// askToRenew sends one renewal on a stream of its own.
func askToRenew(caller context.Context, leases pb.LeaseClient, id int64) pb.Lease_LeaseKeepAliveClient {
	stream := must(leases.LeaseKeepAlive(caller))
	must(0, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
	return stream
}

func TestRenewalsTakeNoEntriesThoughTheNodeCannotCatchUp(t *testing.T) {
	const streams = 100
	for _, users := range []int{1, streams} {
		n := &behindNode{Node: populated(t)}
		administer(n.Node, enable)
		_, address := n.Serve(t, n, etcdapi.Options{})
		conn := dialFrom(t, 1, address)
		crowd, leases := signInCrowd(t, n.Node, conn, users), pb.NewLeaseClient(conn)
		id := must(leases.LeaseGrant(crowd[0], &pb.LeaseGrantRequest{TTL: 600})).ID
		before := n.History.Current().Position().Index
		n.behind.Store(true)
		var holders sync.WaitGroup
		for i := range streams {
			holders.Go(func() { must(askToRenew(crowd[i%users], leases, id).Recv()) })
		}
		holders.Wait()
		if entries := n.History.Current().Position().Index - before; entries != 0 {
			t.Errorf("the renewals of %d users took %d entries", users, entries)
		}
	}
}
