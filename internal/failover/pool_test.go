package failover

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

func TestAWatchLeavesADeadNodeForEachReason(t *testing.T) {
	for want, strike := range map[Reason]func(r *rig, victim *server){
		Disconnected: func(_ *rig, victim *server) { victim.relay.reset() },
		Quiet:        func(_ *rig, victim *server) { victim.relay.silent.Store(true) },
		Reported: func(r *rig, victim *server) {
			victim.relay.silent.Store(true)
			witness := r.servers[2] // a follower's word is enough
			if victim == witness {
				witness = r.servers[1]
			}
			witness.change(func(c *etcdapi.Cluster) { c.Members[victim.Cluster().Self-1].Silent = true })
		},
		LeftBehind: func(r *rig, victim *server) {
			for _, s := range r.servers {
				if s != victim {
					s.change(func(c *etcdapi.Cluster) { c.Epoch++ })
				}
			}
		},
	} {
		t.Run(string(want), func(t *testing.T) {
			r := newRig(t, etcdapi.Options{})
			w := r.watch()
			w.create(&pb.WatchCreateRequest{Key: []byte("key")})
			victim := r.servers[w.next().Header.MemberId-1]
			strike(r, victim)
			for member := victim.Cluster().Self; member == victim.Cluster().Self; {
				revision := r.put("key", nil)
				member = w.expectEvent(0, revision).Header.MemberId
			}
			for len(r.reasons()) == 0 { // a stream that breaks may go on elsewhere before the pool has been told
				r.must(wait.Sleep(r.ctx, time.Millisecond))
			}
			if got := r.reasons(); got[0] != want {
				t.Errorf("the node was left as %v", got)
			}
		})
	}
}

func TestANodeThatIsReportedBackIsDialedAfresh(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	witness, victim := r.servers[0], r.servers[2]
	r.must(wait.Sleep(r.ctx, redialInterval))
	victim.relay.silent.Store(true)
	requested := victim.relay.greetings.Load()
	witness.change(func(c *etcdapi.Cluster) { c.Members[2].Silent = true })
	// The relay swallows the next connection's greeting, so that attempt can only time out.
	r.awaitStates("another attempt", func([]NodeState) bool { return victim.relay.greetings.Load() > requested })
	victim.relay.silent.Store(false)
	witness.change(func(c *etcdapi.Cluster) { c.Members[2].Silent = false })
	r.awaitStates("the victim's return", func(states []NodeState) bool {
		for _, n := range states {
			if n.Error != "" {
				t.Fatalf("the pool waited for %s", n.Error)
			}
		}
		return len(states) == 3 && !slices.ContainsFunc(states, func(n NodeState) bool { return !n.Ready })
	})
}

func TestAnIdleWatchersNodeIsHeardFromWithoutBeingAsked(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	w := r.watch()
	w.create(&pb.WatchCreateRequest{Key: []byte("key")})
	link := r.servers[w.next().Header.MemberId-1].relay
	// Nothing that the client says gets through, so all that it hears is unasked.
	link.deaf.Store(true)
	for answered := link.answers.Load(); link.answers.Load() < answered+2 && len(r.reasons()) == 0; {
		r.must(wait.Sleep(r.ctx, time.Millisecond))
	}
	if left := r.reasons(); len(left) > 0 {
		t.Errorf("the node was left as %v", left)
	}
}

func TestAnAffinityKeepsToOneNodeAndAffinitiesSpread(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	used := map[uint64]bool{}
	for range 3 {
		ctx := WithAffinity(r.ctx, new(Affinity))
		members := map[uint64]bool{}
		for range 10 {
			response, err := pb.NewKVClient(r.conn).Put(ctx, &pb.PutRequest{Key: []byte("key")})
			r.must(err)
			members[response.Header.MemberId], used[response.Header.MemberId] = true, true
		}
		if len(members) != 1 {
			t.Errorf("one affinity's calls went to %v", members)
		}
	}
	if len(used) != 3 {
		t.Errorf("three affinities went to %v", used)
	}
}

// Each of these takes longer than a silent node is given, and a probe waits behind it.
func TestLargeMessagesGetThroughASlowLink(t *testing.T) {
	value := make([]byte, 1<<20)
	slow := func(t *testing.T) *rig {
		r := newRig(t, etcdapi.Options{})
		for _, s := range r.servers {
			s.relay.bytesPerSecond.Store(200 << 10)
		}
		return r
	}
	t.Run("response", func(t *testing.T) {
		r := slow(t)
		r.put("key", value)
		response, err := pb.NewKVClient(r.conn).Range(r.ctx, &pb.RangeRequest{Key: []byte("key")})
		if err != nil || len(response.Kvs) != 1 || len(r.reasons()) > 0 {
			t.Errorf("got %v, having left nodes as %v", err, r.reasons())
		}
	})
	t.Run("request", func(t *testing.T) {
		r := slow(t)
		_, err := pb.NewKVClient(r.conn).Put(r.ctx, &pb.PutRequest{Key: []byte("key"), Value: value})
		if err != nil || len(r.reasons()) > 0 {
			t.Errorf("got %v, having left nodes as %v", err, r.reasons())
		}
	})
}

func TestAnAnnouncedAddressIsUsedOnlyIfItLeadsToThatMember(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	_, stranger := r.store.Serve(t, r.store, etcdapi.Options{})
	r.servers[1].change(func(c *etcdapi.Cluster) {
		c.Members = append(c.Members, etcdapi.Member{ID: 4, ClientURL: "http://" + stranger})
	})
	r.awaitStates("the stranger's refusal", func(states []NodeState) bool {
		return slices.Contains(states, NodeState{Address: stranger, Connected: true, Error: errOtherMember.Error()})
	})
	r.servers[1].change(func(c *etcdapi.Cluster) { c.Members = c.Members[:3] })
	r.awaitStates("the stranger to be forgotten", func(states []NodeState) bool { return len(states) == 3 })
}

func TestWithNoNodeOnlyCallersThatRequireALeaderAreTold(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	r := newRig(t, etcdapi.Options{})
	patient := r.watch()
	patient.create(&pb.WatchCreateRequest{Key: []byte("key")})
	patient.next()
	demanding, err := pb.NewWatchClient(r.conn).Watch(clientv3.WithRequireLeader(r.ctx))
	r.must(err)
	for _, s := range r.servers {
		s.relay.silent.Store(true)
	}
	r.resetAll()
	if _, err := demanding.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("got %v", err)
	}
	revision := r.put("key", nil)
	for _, s := range r.servers {
		s.relay.silent.Store(false)
	}
	r.resetAll()
	patient.expectEvent(0, revision)
}

func TestACallerThatRequiresALeaderIsToldOnlyWhenSeveralNodesHaveNone(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	ctx := clientv3.WithRequireLeader(r.ctx)
	w := r.watchIn(ctx)
	w.create(&pb.WatchCreateRequest{Key: []byte("key")})
	first := r.servers[w.next().Header.MemberId-1]
	close(first.leaderless)
	response, err := pb.NewKVClient(r.conn).Put(ctx, &pb.PutRequest{Key: []byte("key")})
	r.must(err)
	w.expectEvent(0, response.Header.Revision)
	for _, s := range r.servers {
		if s != first {
			close(s.leaderless)
		}
	}
	if _, err := w.stream.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("got %v", err)
	}
}

func TestClientsThatLoseOneNodeAfterAnotherStaySpread(t *testing.T) {
	const clients = 1000
	nodes := []*node{{}, {}, {}}
	pools := make([]pool, clients)
	for death := range 12 {
		on := map[*node]int{}
		for i := range pools {
			alive := slices.Delete(slices.Clone(nodes), death%3, death%3+1)
			on[(&picker{pool: &pools[i], usable: alive, ready: alive}).nodeFor(t.Context(), nil)]++
		}
		// Every pool starts on the same turn, so only the moves can spread them.
		if death > 3 && len(on) < 2 {
			t.Fatalf("after %d deaths all are on one node", death)
		}
	}
}

func TestAWriteThatReachedNoNodeIsNotInDoubt(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	_, err := pb.NewKVClient(r.conn).Put(r.ctx, &pb.PutRequest{Key: []byte("key")})
	r.must(err)
	for _, s := range r.servers {
		s.relay.silent.Store(true)
	}
	r.resetAll()
	r.awaitReady(0)
	ctx, cancel := context.WithTimeout(r.ctx, copyTimeoutMin/10)
	defer cancel()
	if _, err := pb.NewKVClient(r.conn).Put(ctx, &pb.PutRequest{Key: []byte("key")}); err == nil || strings.Contains(err.Error(), "unknown") {
		t.Errorf("got %v", err)
	}
}

// A connection that is reset as it opens is tried again ever later. If that happens to all
// of them, the pool must not sit out its pauses and then say that there is no leader.
func TestAPoolWithNoNodeKeepsTryingUntilItSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int32
		conn, err := new(Retrier).dial([]string{"127.0.0.1:1"}, 0, nil, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
				tries.Add(1)
				return nil, net.ErrClosed
			}))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for waited := time.Duration(0); waited < unreachableAfter; waited += unreachableAfter / 10 {
			if time.Sleep(unreachableAfter / 10); tries.Swap(0) == 0 {
				t.Errorf("it did not try after %v", waited)
			}
		}
		if time.Sleep(time.Minute); tries.Load() > 45 {
			t.Errorf("it tried %d times in the next minute", tries.Load())
		}
	})
}

func TestAPoolTurnsToNodesThatAreNoLongerAnnouncedOnceTheLastHasDied(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	for _, s := range r.servers {
		s.change(func(c *etcdapi.Cluster) { c.Members = c.Members[:1] })
	}
	r.awaitStates("the others to be forgotten", func(states []NodeState) bool { return len(states) == 1 })
	r.servers[0].relay.silent.Store(true)
	r.resetAll()
	r.awaitReady(2)
	if r.inUse() == r.servers[0] {
		t.Error("the dead node answered")
	}
	r.servers[0].relay.silent.Store(false)
	r.resetAll()
	r.awaitStates("the others to be forgotten again", func(states []NodeState) bool { return len(states) == 1 && states[0].Ready })
}
