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

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/wait"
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
