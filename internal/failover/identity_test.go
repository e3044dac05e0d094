package failover

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// redirect gives a relay's address to another server, and returns the one that had it.
func (r *relay) redirect(target string) string {
	defer r.reset()
	return *r.target.Swap(&target)
}

func (r *rig) addresses() (all []string) {
	for _, s := range r.servers {
		all = append(all, s.relay.address)
	}
	return all
}

func (r *rig) requireUnwritten() {
	r.Helper()
	if revision := r.store.History.Current().Revision(); revision != 1 {
		r.Errorf("%d writes went to the other cluster", revision-1)
	}
}

// The address changes hands again and again, so that calls meet connections of every age.
func TestNoCallReachesAnotherClusterThatHoldsAnAddress(t *testing.T) {
	r, other := newRig(t, etcdapi.Options{}), newCluster(t, etcdapi.Options{}, 8)
	var done atomic.Bool
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for !done.Load() {
				response, err := pb.NewKVClient(r.conn).Put(WithAffinity(r.ctx, new(Affinity)), &pb.PutRequest{Key: []byte("key")})
				if err != nil || response.Header.ClusterId != 7 {
					t.Errorf("got %v, %v", response, err)
					return
				}
			}
		})
	}
	shared, next := r.servers[0].relay, other.servers[0].relay.address
	for range 25 {
		next = shared.redirect(next)
		r.must(wait.Sleep(r.ctx, 20*time.Millisecond))
	}
	r.awaitStates("word of the other cluster", func(states []NodeState) bool {
		return t.Failed() || strings.Contains(states[0].Error, "another cluster, 8")
	})
	shared.redirect(next)
	r.awaitStates("the node's return", func(states []NodeState) bool { return states[0].Ready })
	done.Store(true)
	writers.Wait()
	other.requireUnwritten()
}

func TestCallsAndWatchesEndWhenTheEndpointsLeadToAnotherCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	r, other := newRig(t, etcdapi.Options{}), newCluster(t, etcdapi.Options{}, 8)
	w := r.watch()
	w.create(&pb.WatchCreateRequest{Key: []byte("key")})
	w.next()
	for i, s := range r.servers {
		s.relay.redirect(other.servers[i].relay.address)
	}
	if _, err := pb.NewKVClient(r.conn).Put(r.ctx, &pb.PutRequest{Key: []byte("key")}); err == nil {
		t.Error("a put was confirmed")
	}
	if response, err := w.stream.Recv(); !errors.Is(err, ErrOtherCluster) {
		t.Errorf("the watch got %v, %v", response, err)
	}
	other.requireUnwritten()
}

func TestTheClusterToServeIsTheOneThatMostEndpointsLeadTo(t *testing.T) {
	t.Parallel()
	r, other := newCluster(t, etcdapi.Options{}, 7), newCluster(t, etcdapi.Options{}, 8)
	for _, s := range r.servers {
		s.relay.bytesPerSecond.Store(20 << 10) // so that the other cluster answers first
	}
	r.dial(append(other.addresses()[:1], r.addresses()[1:]...)...)
	for range 6 {
		_, err := pb.NewKVClient(r.conn).Put(WithAffinity(r.ctx, new(Affinity)), &pb.PutRequest{Key: []byte("key")})
		r.must(err)
	}
	other.requireUnwritten()
}

// putFromSixCallers meets every node that the pool uses.
func (r *rig) putFromSixCallers() {
	r.Helper()
	for range 6 {
		_, err := pb.NewKVClient(r.conn).Put(WithAffinity(r.ctx, new(Affinity)), &pb.PutRequest{Key: []byte("key")})
		r.must(err)
	}
}

// awaitVerdict waits until the pool uses the node at an address, or has a reason not to that contains text.
func (r *rig) awaitVerdict(address, text string) (used bool) {
	r.Helper()
	r.awaitStates("a verdict on "+address, func(states []NodeState) bool {
		return slices.ContainsFunc(states, func(n NodeState) bool {
			used = n.Usable
			return n.Address == address && (n.Usable || strings.Contains(n.Error, text))
		})
	})
	return used
}

// nowhere is an address at which nothing listens.
const nowhere = "127.0.0.1:1"

func TestAClusterWithAFewOfTheEndpointsIsNotServedWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	r, other := newCluster(t, etcdapi.Options{}, 7), newCluster(t, etcdapi.Options{}, 8)
	first, second := r.servers[0].relay.redirect(nowhere), r.servers[1].relay.redirect(nowhere)
	r.dial(append(r.addresses()[:2], other.addresses()[0])...)
	if r.awaitVerdict(other.addresses()[0], "more than half") {
		t.Fatal("one endpoint of three has chosen the cluster")
	}
	r.servers[0].relay.redirect(first)
	r.servers[1].relay.redirect(second)
	r.putFromSixCallers()
	other.requireUnwritten()
}

func TestAClusterThatIsNamedIsServedFromOneEndpoint(t *testing.T) {
	t.Parallel()
	r, other := newCluster(t, etcdapi.Options{}, 7), newCluster(t, etcdapi.Options{}, 8)
	r.named = 7
	r.dial(append(other.addresses(), nowhere, r.addresses()[0])...)
	r.putFromSixCallers()
	other.requireUnwritten()
}

// newRecovered returns what a rig's cluster, or a copy of it, is after a recovery.
func newRecovered(t *testing.T) *rig {
	r := newCluster(t, etcdapi.Options{}, 7)
	for _, s := range r.servers {
		s.change(func(c *etcdapi.Cluster) { c.Recovered, c.Epoch = 2, 3 })
	}
	return r
}

// meetCopyFirst dials a named cluster while only a node on a recovered copy of its bucket answers.
func (r *rig) meetCopyFirst(copied *rig, refusal string) (used bool) {
	own := r.servers[0].relay.redirect(nowhere)
	defer r.servers[0].relay.redirect(own)
	r.named = 7
	r.dial(r.addresses()[0], nowhere, copied.addresses()[0])
	return r.awaitVerdict(copied.addresses()[0], refusal)
}

func TestAReadOnlyNodeOnARecoveredCopyDoesNotShutTheNamedClusterOut(t *testing.T) {
	t.Parallel()
	r, copied := newCluster(t, etcdapi.Options{}, 7), newRecovered(t)
	copied.servers[0].change(func(c *etcdapi.Cluster) { c.ReadOnly = true })
	r.meetCopyFirst(copied, "read-only")
	if !r.awaitVerdict(r.addresses()[0], "recovery") {
		t.Error("the cluster's own node is not used")
	}
}

func TestANamedClusterIsNotMistakenForARecoveredCopyThatAnswersFirst(t *testing.T) {
	t.Parallel()
	r, copied := newCluster(t, etcdapi.Options{}, 7), newRecovered(t)
	if r.meetCopyFirst(copied, "recovery") {
		t.Fatal("the copy is used")
	}
}

func TestANamedClusterThatWasRecoveredIsServedFromMostOfItsEndpoints(t *testing.T) {
	t.Parallel()
	r, other := newRecovered(t), newCluster(t, etcdapi.Options{}, 8)
	r.named = 7
	r.dial(append(other.addresses(), nowhere, r.addresses()[0], r.addresses()[1])...)
	r.putFromSixCallers()
	other.requireUnwritten()
}

func TestAReadOnlyNodeTakesNoCall(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	r, mirror := newCluster(t, etcdapi.Options{}, 7), newCluster(t, etcdapi.Options{}, 7)
	mirror.servers[0].change(func(c *etcdapi.Cluster) { c.ReadOnly = true })
	r.dial(append(r.addresses()[:2], mirror.addresses()[0])...)
	if r.awaitVerdict(mirror.addresses()[0], "read-only") {
		t.Error("it is used beside the cluster's own nodes")
	}
	mirror.dial(mirror.addresses()[0])
	if _, err := pb.NewKVClient(mirror.conn).Range(r.ctx, &pb.RangeRequest{Key: []byte("key")}); !errors.Is(err, ErrReadOnly) {
		t.Errorf("alone, it gave %v", err)
	}
}

func TestNodesAreFollowedToNewAddresses(t *testing.T) {
	t.Parallel()
	r := newCluster(t, etcdapi.Options{}, 7)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	for i, moving := range r.servers {
		// Nothing listens at port 1.
		moving.relay = startRelay(t, moving.relay.redirect("127.0.0.1:1"))
		for _, s := range r.servers {
			s.change(func(c *etcdapi.Cluster) { c.Members[i].ClientURL = "http://" + moving.relay.address })
		}
		r.awaitStates("the new address", func(states []NodeState) bool {
			return slices.ContainsFunc(states, func(n NodeState) bool { return n.Address == moving.relay.address && n.Ready })
		})
	}
	r.inUse()
}

func TestAPoolWhoseEndpointHasDiedUsesDiscoveredNodesThatHaveSwappedAddresses(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	a, b := r.servers[1].relay, r.servers[2].relay
	for _, s := range r.servers {
		s.relay.silent.Store(true)
	}
	r.resetAll()
	r.awaitReady(0)
	for _, s := range r.servers {
		s.change(func(c *etcdapi.Cluster) {
			c.Members[1].ClientURL, c.Members[2].ClientURL = c.Members[2].ClientURL, c.Members[1].ClientURL
		})
	}
	a.target.Store(b.target.Swap(a.target.Load()))
	a.silent.Store(false)
	b.silent.Store(false)
	r.resetAll()
	r.awaitReady(2)
	r.inUse()
}
