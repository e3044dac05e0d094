package failover

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// newTwin returns a cluster that has the same id as all others that it makes.
func newTwin(t *testing.T, identity uint64, epoch, recovered entry.Epoch) *rig {
	r := newCluster(t, etcdapi.Options{}, 7)
	for _, s := range r.servers {
		s.change(func(c *etcdapi.Cluster) { c.Identity, c.Epoch, c.Recovered = identity, epoch, recovered })
	}
	return r
}

// lend gives one of the addresses to a server of the twin, and returns the verdict on it.
func (r *rig) lend(i int, twin *rig) (used bool) {
	r.Helper()
	r.servers[i].relay.redirect(nowhere)
	r.awaitStates("the node to go", func(states []NodeState) bool { return !states[i].Connected })
	r.servers[i].relay.redirect(twin.addresses()[i])
	return r.awaitVerdict(r.addresses()[i], errOtherHome.Error())
}

func TestACopyTakesNoCallWhateverItsEpochAndHoweverManyAddressesItHas(t *testing.T) {
	t.Parallel()
	for name, epochs := range map[string][2]entry.Epoch{"behind": {1, 0}, "level": {2, 0}, "ahead": {3, 0}, "recovered": {4, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, copied := newTwin(t, 1, 2, 0), newTwin(t, 2, epochs[0], epochs[1])
			copied.servers[0].change(func(c *etcdapi.Cluster) { c.Leader, c.Ready = 0, false })
			r.dial(r.addresses()...)
			r.awaitReady(3)
			w := r.watch()
			w.create(&pb.WatchCreateRequest{Key: []byte("other")})
			w.next()
			own := *r.servers[0].relay.target.Load()
			for i := range r.servers {
				r.putFromSixCallers()
				if r.lend(i, copied) {
					t.Fatalf("a copy with %d of the addresses is used", i+1)
				}
			}
			if response, err := w.stream.Recv(); !errors.Is(err, ErrOtherCluster) {
				t.Errorf("the watch got %v, %v", response, err)
			}
			if _, err := pb.NewKVClient(r.conn).Put(r.ctx, &pb.PutRequest{Key: []byte("key")}); !errors.Is(err, ErrOtherCluster) {
				t.Errorf("a put got %v", err)
			}
			r.servers[0].relay.redirect(own)
			r.awaitReady(1)
			r.putFromSixCallers()
			copied.requireUnwritten()
		})
	}
}

func TestACopyThatAnswersFirstIsNotChosenOverMostEndpoints(t *testing.T) {
	t.Parallel()
	r, copied := newTwin(t, 1, 1, 0), newTwin(t, 2, 2, 0)
	for _, s := range r.servers {
		s.relay.bytesPerSecond.Store(20 << 10)
	}
	r.dial(copied.addresses()[0], r.addresses()[0], r.addresses()[1])
	r.putFromSixCallers()
	copied.requireUnwritten()
}

// The old node stands for a proxy that has lost its nodes, and still says that it is ready.
func TestANewLeaderIsUsedWithNoWordFromTheNodesOfTheOld(t *testing.T) {
	t.Parallel()
	r := newTwin(t, 1, 1, 0)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	second := r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	r.awaitReady(1)
	r.servers[1].change(func(c *etcdapi.Cluster) { c.Epoch, c.Leader = 2, 2 })
	r.servers[1].relay.redirect(second)
	r.awaitStates("the new leader", func(states []NodeState) bool {
		if n := states[1]; n.Connected && n.Error != "" {
			t.Fatalf("it is held back: %s", n.Error)
		}
		return states[1].Ready
	})
}

func TestOneRecoveredNodeIsFollowedAndThoseFromBeforeAreLeft(t *testing.T) {
	t.Parallel()
	r, recovered := newTwin(t, 1, 1, 0), newTwin(t, 1, 3, 2)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	if !r.lend(0, recovered) {
		t.Fatal("the recovered node is not used")
	}
	r.putFromSixCallers()
	r.requireUnwritten()
}

// A bid has landed on a head that was put back, and then the newest head is back.
func TestAnEpochThatCameToNothingKeepsNoNodeOut(t *testing.T) {
	t.Parallel()
	r := newTwin(t, 1, 1, 0)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	for _, epoch := range []entry.Epoch{2, 1} {
		for _, s := range r.servers {
			s.change(func(c *etcdapi.Cluster) { c.Epoch = epoch })
		}
		r.awaitStates("the epoch", func(states []NodeState) bool {
			return !slices.ContainsFunc(states, func(n NodeState) bool { return n.Epoch != uint64(epoch) })
		})
	}
	first := r.servers[0].relay.redirect(nowhere)
	r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	r.awaitReady(0)
	r.servers[0].change(func(c *etcdapi.Cluster) { c.Epoch = 2 })
	r.servers[0].relay.redirect(first)
	r.awaitReady(1)
}

func TestCallsReachANewLeaderThoughTheOnlyOtherNodeHasNotHeardOfIt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*server){
		"paused":     func(s *server) { s.relay.silent.Store(true) },
		"cut off":    func(s *server) { s.stale.Store(true) },
		"leaderless": func(s *server) { s.change(func(c *etcdapi.Cluster) { c.Leader, c.Ready = 0, false }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTwin(t, 1, 1, 0)
			r.dial(r.addresses()...)
			r.awaitReady(3)
			second := r.servers[1].relay.redirect(nowhere)
			r.servers[2].relay.redirect(nowhere)
			r.awaitReady(1)
			fault(r.servers[0])
			r.servers[1].change(func(c *etcdapi.Cluster) { c.Epoch, c.Leader = 2, 2 })
			r.servers[1].relay.redirect(second)
			if !r.awaitVerdict(r.addresses()[1], errOtherHome.Error()) {
				t.Fatal("it is taken for a copy")
			}
			r.putFromSixCallers()
		})
	}
}

func TestANewLeaderIsNotLeftForANodeThatComesBackFromTheOldEpoch(t *testing.T) {
	t.Parallel()
	r := newTwin(t, 1, 1, 0)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	first, second := r.servers[0].relay.redirect(nowhere), r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	r.awaitReady(0)
	r.servers[1].change(func(c *etcdapi.Cluster) { c.Epoch, c.Leader = 2, 2 })
	r.servers[1].relay.redirect(second)
	r.awaitReady(1)

	before := len(r.reasons())
	r.servers[0].stale.Store(true)
	r.servers[0].relay.redirect(first)
	r.awaitStates("the node that is cut off", func(states []NodeState) bool { return states[0].Usable })
	if left := r.reasons()[before:]; slices.Contains(left, Disconnected) {
		t.Errorf("the only node that works was left: %v", left)
	}
	r.putFromSixCallers()
}
