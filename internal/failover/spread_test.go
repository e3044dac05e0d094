package failover

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// A fleet is many affinities, and the node that each was last on.
type fleet struct {
	*testing.T
	pool       pool
	affinities [6000]Affinity
}

func settledNodes(count int) (nodes []candidate) {
	for i := range count {
		nodes = append(nodes, candidate{node: &node{address: resolver.Address{Addr: fmt.Sprint("node", i)}}, ready: true, isSettled: true})
	}
	return nodes
}

// pick has every affinity make a call. It returns the nodes' shares, and the share that moved.
func (f *fleet) pick(nodes []candidate, spared *node) (shares map[*node]float64, moved float64) {
	k, shares := &picker{pool: &f.pool, usable: nodes, spared: spared}, map[*node]float64{}
	for i := range f.affinities {
		before := f.affinities[i].node.Load()
		after := k.nodeFor(&f.affinities[i], nil).node
		shares[after] += 1.0 / float64(len(f.affinities))
		if after != before {
			moved += 1.0 / float64(len(f.affinities))
		}
	}
	return shares, moved
}

// expect allows for seven standard deviations.
func (f *fleet) expect(when string, nodes []candidate, spared *node, used int, movedMax float64) {
	f.Helper()
	shares, moved := f.pick(nodes, spared)
	if len(shares) != used || slices.Max(slices.Collect(maps.Values(shares))) > 1/float64(used)+0.045 || moved > movedMax+0.045 {
		f.Errorf("%s, the shares are %.2f, and %.2f moved", when, slices.Collect(maps.Values(shares)), moved)
	}
	if _, moved := f.pick(nodes, spared); moved > 0 {
		f.Errorf("%s, %.2f went on moving", when, moved)
	}
}

func TestSharesStayEvenAndNoMoreClientsMoveThanMust(t *testing.T) {
	f, nodes := &fleet{T: t, pool: pool{started: time.Now()}}, settledNodes(5)
	f.expect("at first", nodes[:3], nil, 3, 1)
	for restart := range 12 {
		i := restart % 3
		f.expect("while a node is down", slices.Delete(slices.Clone(nodes[:3]), i, i+1), nil, 2, 1.0/3)
		nodes[i].isSettled = false
		f.expect("when it is just back", nodes[:3], nil, 2, 0)
		nodes[i].isSettled = true
		f.expect("when it has settled", nodes[:3], nil, 3, 1.0/3)
	}
	f.expect("with a learner", nodes[:4], nil, 4, 1.0/4)
	f.expect("with the leader spared", nodes, nodes[0].node, 4, 0.4)
	f.expect("with only the leader", nodes[:1], nodes[0].node, 1, 1)
}

func TestAnAffinityDoesNotReturnAtOnceToANodeThatFailedItsCall(t *testing.T) {
	k, a := &picker{pool: &pool{started: time.Now(), settleTime: time.Hour}, usable: settledNodes(3)}, new(Affinity)
	first := k.nodeFor(a, nil)
	if second := k.nodeFor(a, first.node); second == first || k.nodeFor(a, nil) != second {
		t.Error("the affinity is on its first node")
	}
}

func TestANodeThatIsLeftAgainAndAgainTakesLongerToSettle(t *testing.T) {
	n, now := &node{link: &link{admitted: true, view: &extension.View{Ready: true}}}, time.Now()
	var got []int
	for range 8 {
		n.departures, n.readyAt = n.departures+1, time.Time{}
		seconds := 0
		for ; !n.settled(now, time.Second); seconds++ {
			now = now.Add(time.Second)
		}
		got = append(got, seconds)
	}
	if n.settled(now.Add(time.Hour), time.Second); !slices.Equal(got, []int{1, 2, 4, 8, 16, 32, 32, 32}) || n.departures != 0 {
		t.Errorf("it settled after %d, and an hour later has %d departures", got, n.departures)
	}
}

// dialAsPackage returns a connection like that of package client, which has no observer.
func (r *fixture) dialAsPackage(settleTime time.Duration, endpoints ...string) *fixture {
	retrier := &Retrier{RetryTimeout: time.Minute, settleTime: settleTime, Unknown: func(_ string, cause error) error { return cause }}
	conn, err := retrier.Dial(endpoints, 0, nil, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	r.Cleanup(func() { conn.Close() })
	return &fixture{T: r.T, ctx: r.ctx, store: r.store, servers: r.servers, conn: conn}
}

// The third node is in nobody's endpoints, and is announced only once all have started.
func TestWatchersAndRenewalsSpreadToANewNodeAndMissNothing(t *testing.T) {
	t.Parallel()
	const clients = 48 // which all pass the node over once in 300 million runs
	r := newCluster(t, etcdapi.Options{}, 7)
	members := r.servers[0].Cluster().Members
	announce := func(count int) {
		for _, s := range r.servers {
			s.change(func(c *etcdapi.Cluster) { c.Members = members[:count] })
		}
	}
	announce(2)
	var rounds []func(revision int64) (watchedOn, renewedOn uint64)
	for range clients {
		c := r.dialAsPackage(time.Millisecond, r.addresses()[:2]...)
		w := c.watch()
		w.create(&pb.WatchCreateRequest{Key: []byte("key")})
		w.next()
		renewals, err := pb.NewLeaseClient(c.conn).LeaseKeepAlive(r.ctx)
		r.must(err)
		rounds = append(rounds, func(revision int64) (uint64, uint64) {
			r.must(renewals.Send(&pb.LeaseKeepAliveRequest{ID: revision}))
			renewed, err := renewals.Recv()
			if r.must(err); renewed.ID != revision {
				t.Fatalf("renewal %d got %v", revision, renewed)
			}
			return w.expectEvent(0, revision).Header.MemberId, renewed.Header.MemberId
		})
	}
	announce(3)
	for moved, previous := 0, r.put("other", nil); moved == 0; {
		revision := r.put("key", nil)
		for _, round := range rounds {
			if watchedOn, renewedOn := round(revision); watchedOn == 3 && renewedOn == 3 {
				moved++
			}
		}
		// A compaction brings a checkpoint forward. Every stream has come further than this.
		r.commit(store.Command{Kind: store.KindCompact, Revision: previous})
		previous = revision
		r.must(wait.Sleep(r.ctx, 50*time.Millisecond))
	}
}

func TestAClientKeepsTwoConnectionsAndItsSpareReportsADeath(t *testing.T) {
	t.Parallel()
	r := newCluster(t, etcdapi.Options{}, 7)
	c := r.dialAsPackage(time.Hour, r.addresses()...)
	awaitConnections := func(to ...*server) {
		for {
			open := int64(0)
			for _, s := range to {
				open += s.proxy.open.Load()
			}
			if open == 2 {
				return
			}
			r.must(wait.Sleep(r.ctx, time.Millisecond))
		}
	}
	victim := c.inUse()
	awaitConnections(r.servers...)
	victim.proxy.silent.Store(true)
	others := slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return s == victim })
	for _, s := range others {
		s.change(func(c *etcdapi.Cluster) { c.Members[victim.Cluster().Self-1].Silent = true })
	}
	// The client has no call open, so nothing else would tell it for half a minute.
	late := time.AfterFunc(extension.IdleHeartbeat, func() { t.Error("the client was not told") })
	defer late.Stop()
	awaitConnections(others...)
}

// Two of the three nodes share a zone, so by their ranks alone a third of the clients would keep just those two.
func TestAClientKeepsItsSpareInAnotherZone(t *testing.T) {
	t.Parallel()
	const clients = 30
	r := newCluster(t, etcdapi.Options{}, 7)
	for _, s := range r.servers {
		s.change(func(c *etcdapi.Cluster) { c.Members[0].Zone, c.Members[1].Zone, c.Members[2].Zone = "a", "a", "b" })
	}
	for range clients {
		r.dialAsPackage(time.Hour, r.addresses()...).inUse()
	}
	open := func(i int) int64 { return r.servers[i].proxy.open.Load() }
	for open(0)+open(1) != clients || open(2) != clients {
		if wait.Sleep(r.ctx, time.Millisecond) != nil {
			t.Fatalf("%d clients have %d and %d connections to zone a, and %d to zone b", clients, open(0), open(1), open(2))
		}
	}
}

func TestANodeTellsAFollowerAtOnceOnlyOfTheMembersThatItUses(t *testing.T) {
	t.Parallel()
	const deaths = 40
	r := newCluster(t, etcdapi.Options{}, 7)
	conn, err := grpc.NewClient(r.addresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	defer conn.Close()
	follow := func(pairs ...string) <-chan *extension.View {
		views := make(chan *extension.View, 4*deaths)
		go (&link{conn: conn}).readViews(metadata.AppendToOutgoingContext(r.ctx, pairs...), func(v *extension.View, _ error) { views <- v })
		<-views
		return views
	}
	ofAll, ofVictim, ofOther := follow(), follow(extension.UsesKey, "0,2"), follow(extension.UsesKey, "0,3")
	began := time.Now()
	for i := range 2 * deaths {
		r.servers[0].change(func(c *etcdapi.Cluster) { c.Epoch, c.Members[1].Silent = c.Epoch+1, i%2 == 0 })
		for (<-ofAll).Epoch != uint64(i+2) {
		}
	}
	if ticks := int(time.Since(began)/time.Second) + 2; len(ofVictim) < deaths/2 || len(ofOther) > ticks {
		t.Errorf("in %d ticks, the victim's client had %d views and the other %d", ticks, len(ofVictim), len(ofOther))
	}
	for (<-ofOther).Epoch != 2*deaths+1 { // it is told in the end
	}
}
