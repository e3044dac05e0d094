package failover

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/known"
)

// newTwin returns a cluster that differs from the others that it makes only in its epoch and leader.
func newTwin(t *testing.T, epoch entry.Epoch, holder entry.Incarnation) *rig {
	return newCluster(t, etcdapi.Options{}, 7).reach(epoch, holder, 1)
}

// lend gives one of the addresses to a server of the twin, and returns the verdict on it.
func (r *rig) lend(i int, twin *rig, refusal error) (used bool) {
	r.Helper()
	r.servers[i].relay.redirect(nowhere)
	r.awaitStates("the node to go", func(states []NodeState) bool { return !states[i].Connected })
	r.servers[i].relay.redirect(twin.addresses()[i])
	return r.awaitVerdict(r.addresses()[i], refusal.Error())
}

// requireNoNode waits for a call to fail, which takes longer than any wait for a kin.
func (r *rig) requireNoNode() {
	r.Helper()
	_, err := pb.NewKVClient(r.conn).Range(clientv3.WithRequireLeader(r.ctx), &pb.RangeRequest{Key: []byte("key")})
	if !isNoLeader(err) {
		r.Errorf("a read got %v", err)
	}
}

func TestACopyWithTheSameURLTakesNoCallBesideTheOriginal(t *testing.T) {
	t.Parallel()
	for epoch := range entry.Epoch(3) { // behind the original's, the same, and ahead
		r, twin := newTwin(t, 2, 100), newTwin(t, epoch+1, 200)
		r.dial(twin.addresses()[0], r.addresses()[0], r.addresses()[1])
		r.putFromSixCallers()
		if r.awaitVerdict(twin.addresses()[0], errCopy.Error()) {
			t.Errorf("a copy of epoch %d is used", epoch+1)
		}
		twin.requireUnwritten()
	}
}

func TestACopyWithMostAddressesTakesNoCallWhileANodeOfTheOriginalIsInReach(t *testing.T) {
	t.Parallel()
	r, twin := newTwin(t, 1, 100), newTwin(t, 2, 200)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	for i := range 2 {
		if r.lend(i, twin, errCopy) {
			t.Fatalf("a copy with %d of the addresses is used", i+1)
		}
	}
	r.putFromSixCallers()
	twin.requireUnwritten()
}

func TestACopyThatWasFoundOutStaysOutThroughFailoversAndOutages(t *testing.T) {
	t.Parallel()
	r, twin := newTwin(t, 1, 100), newTwin(t, 2, 200)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	if r.lend(0, twin, errCopy) {
		t.Fatal("the copy is used")
	}
	r.reach(2, 101, 1)
	twin.reach(4, 201, 1)
	r.awaitStates("the new leader", func(states []NodeState) bool { return states[1].Holder == 101 && states[2].Holder == 101 })
	r.putFromSixCallers()

	second, third := r.servers[1].relay.redirect(nowhere), r.servers[2].relay.redirect(nowhere)
	r.requireNoNode()
	if r.lend(0, twin, errCopy) {
		t.Fatal("a new connection to the copy is used")
	}

	r.reach(3, 102, 1)
	r.servers[1].relay.redirect(second) // one address of three, and a leader that nobody has named
	r.awaitReady(1)
	r.putFromSixCallers()
	r.servers[2].relay.redirect(third)
	r.awaitReady(2)
	r.putFromSixCallers()
	twin.requireUnwritten()
}

func TestACopyThatIsNotAheadTakesNoCallThoughItComesInAnOutage(t *testing.T) {
	t.Parallel()
	r, twin := newTwin(t, 2, 100), newTwin(t, 2, 200)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	r.lend(0, twin, errNotKin)
	r.requireNoNode()
}

// A bid has landed on a head that was put back, and then the newest head is back.
func TestAnEpochThatCameToNothingKeepsNoNodeOut(t *testing.T) {
	t.Parallel()
	r := newTwin(t, 1, 100)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	for _, epoch := range []entry.Epoch{2, 1} {
		r.reach(epoch, 99+entry.Incarnation(epoch), 1)
		r.awaitStates("the epoch", func(states []NodeState) bool {
			return !slices.ContainsFunc(states, func(n NodeState) bool { return n.Epoch != uint64(epoch) })
		})
	}
	first := r.servers[0].relay.redirect(nowhere)
	r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	r.awaitReady(0)
	r.reach(2, 102, 1).servers[0].relay.redirect(first)
	r.awaitReady(1)
}

func TestANodeOfACopyThatHasNoLeaderYetDoesNotSlipIn(t *testing.T) {
	t.Parallel()
	r, twin := newTwin(t, 1, 100), newTwin(t, 1, 0)
	twin.servers[0].change(func(c *etcdapi.Cluster) { c.Winner, c.Ready = 100, false })
	r.dial(r.addresses()...)
	r.awaitReady(3)
	if r.lend(0, twin, errNotKin) {
		t.Fatal("it is used while it has no leader")
	}
	twin.servers[0].change(func(c *etcdapi.Cluster) { c.Epoch, c.Holder, c.Winner, c.Ready = 2, 200, 200, true })
	if r.awaitVerdict(r.addresses()[0], errCopy.Error()) {
		t.Error("it is used once it has one")
	}
}

// Nothing can keep it out, since the original may have shrunk to that node. But it must not shut the original out.
func TestACopyThatGotInDuringAnOutageIsLeftWhenTheOriginalIsBack(t *testing.T) {
	t.Parallel()
	r, twin := newTwin(t, 1, 100), newTwin(t, 2, 200)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	second, third := r.servers[1].relay.redirect(nowhere), r.servers[2].relay.redirect(nowhere)
	r.lend(0, twin, errCopy)
	r.reach(2, 101, 1)
	r.servers[1].relay.redirect(second)
	r.awaitStates("one node of the original", func(states []NodeState) bool { return states[1].Ready })
	r.servers[2].relay.redirect(third)
	r.awaitStates("the original alone", func(states []NodeState) bool {
		return states[2].Ready && !slices.ContainsFunc(states, func(n NodeState) bool { return n.Holder == 200 })
	})
	r.putFromSixCallers()
	twin.requireUnwritten()
}

func TestANewLeaderIsUsedThoughTheOnlyKinCannotSaySo(t *testing.T) {
	for name, fault := range map[string]func(*server){
		"paused":  func(s *server) { s.relay.silent.Store(true) },
		"cut off": func(s *server) { s.stale.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTwin(t, 1, 100)
			r.dial(r.addresses()...)
			r.awaitReady(3)
			second := r.servers[1].relay.redirect(nowhere)
			r.servers[2].relay.redirect(nowhere)
			r.awaitReady(1)
			fault(r.servers[0])
			r.servers[1].change(func(c *etcdapi.Cluster) { c.Epoch, c.Holder, c.Leader = 2, 101, 2 })
			r.servers[1].relay.redirect(second)
			if !r.awaitVerdict(r.addresses()[1], errCopy.Error()) {
				t.Fatal("it is taken for a copy")
			}
			r.putFromSixCallers()
		})
	}
}

// The node that is cut off still names the old leader, and is for a moment the only kin.
func TestALeaderThatHasServedIsUsedAgainThoughTheOnlyKinHasNotHeardOfIt(t *testing.T) {
	t.Parallel()
	r := newTwin(t, 1, 100)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	r.servers[0].change(func(c *etcdapi.Cluster) { c.Holder, c.Winner, c.Leader, c.Ready = 0, 100, 0, false })
	for _, s := range r.servers[1:] {
		s.change(func(c *etcdapi.Cluster) { c.Epoch, c.Holder, c.Winner, c.Leader = 2, 101, 101, 2 })
	}
	r.awaitStates("the takeover", func(states []NodeState) bool {
		return states[0].Holder == 0 && states[1].Holder == 101 && states[2].Holder == 101
	})
	second, third := r.servers[1].relay.redirect(nowhere), r.servers[2].relay.redirect(nowhere)
	r.awaitStates("the nodes to go", func(states []NodeState) bool { return !states[1].Connected && !states[2].Connected })
	r.servers[1].relay.redirect(second)
	r.servers[2].relay.redirect(third)
	if !r.awaitVerdict(r.addresses()[1], errNotKin.Error()) {
		t.Fatal("the leader that has just served the pool is refused")
	}
	r.awaitReady(2)
	r.putFromSixCallers()
}

// The node that is cut off still says that it is ready, under the last leader that the pool's kin have named.
func TestANewLeaderIsNotLeftForAKinThatComesBackAndDoesNotAnswer(t *testing.T) {
	t.Parallel()
	r := newTwin(t, 1, 100)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	first, second := r.servers[0].relay.redirect(nowhere), r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	r.awaitReady(0)
	r.servers[1].change(func(c *etcdapi.Cluster) { c.Epoch, c.Holder, c.Leader = 2, 101, 2 })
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

// fullProxy refuses every call.
type fullProxy struct{ grpc.ClientConnInterface }

func (fullProxy) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return status.Error(codes.ResourceExhausted, "cairn: too many streams")
}

// The kin is a proxy that has lost its nodes, and still says that it is ready.
func TestANewLeaderIsUsedInTimeThoughAKinKeepsRefusingOrReconnecting(t *testing.T) {
	known.Bug(t, "X10", "beside a kin that keeps")
	linkTo := func(epoch, holder uint64) *link {
		return &link{conn: fullProxy{}, ctx: t.Context(), view: &extension.View{Epoch: epoch, Holder: holder, Ready: true}}
	}
	for name, fail := range map[string]func(*node){
		"refusing":     func(n *node) { n.link.asked = false },
		"reconnecting": func(n *node) { n.link = linkTo(1, 100) },
	} {
		kin, healthy := &node{link: linkTo(1, 100)}, &node{link: linkTo(2, 101)}
		// A closed pool ignores what compare finds, so the test says when that ends.
		p := &pool{closed: true, nodes: []*node{kin, healthy}, branch: branch{leader: 100}}
		for began, waited := time.Now(), time.Duration(0); waited <= 2*kinTimeout; waited += kinTimeout / 10 {
			healthy.err = nil
			p.keepToBranch(p.nodes, began.Add(waited))
			if healthy.link.admitted = healthy.err == nil; healthy.link.admitted != (waited >= kinTimeout) {
				t.Errorf("after %v beside a kin that keeps %s, the verdict on the new leader is %v", waited, name, healthy.err)
				break
			}
			fail(kin)
		}
	}
}

func TestACopyThatGotInDuringAnOutageIsLeftWhenOneKinAnswers(t *testing.T) {
	t.Parallel()
	r, twin := newTwin(t, 1, 100), newTwin(t, 2, 200)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	second := r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	r.lend(0, twin, errCopy)
	r.servers[1].relay.redirect(second)
	r.awaitStates("the original alone", func(states []NodeState) bool {
		return states[1].Ready && !slices.ContainsFunc(states, func(n NodeState) bool { return n.Holder == 200 })
	})
	r.putFromSixCallers()
	twin.requireUnwritten()
}

// Its first view and a kin's read differ, as a copy's would.
func TestANodeThatIsLateToHearOfATakeoverIsNotTakenForACopy(t *testing.T) {
	t.Parallel()
	r := newTwin(t, 2, 101)
	late := r.servers[0]
	late.change(func(c *etcdapi.Cluster) { c.Epoch, c.Holder = 1, 100 })
	late.stale.Store(true)
	r.dial(r.addresses()...)
	r.awaitReady(2)
	r.awaitVerdict(r.addresses()[0], errNotKin.Error())
	r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	late.change(func(c *etcdapi.Cluster) { c.Epoch, c.Holder = 3, 100 })
	late.stale.Store(false)
	if !r.awaitVerdict(r.addresses()[0], errCopy.Error()) {
		t.Error("it is taken for a copy")
	}
}

func TestNoProofKeepsAPoolFromTheClusterThatMostEndpointsLeadToOnceItsOwnIsGone(t *testing.T) {
	t.Parallel()
	r, twin := newTwin(t, 1, 100), newTwin(t, 2, 200)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	r.lend(0, twin, errCopy)
	r.lend(1, twin, errCopy)
	r.servers[2].relay.redirect(nowhere)
	r.awaitStates("the other cluster", func(states []NodeState) bool { return states[0].Ready && states[1].Ready })
}

func TestACopyIsNotUsedThoughNothingTellsItFromTheOriginal(t *testing.T) {
	known.Bug(t, "X10", "(?s)while the original is out of reach.*most addresses.*the only one to answer")
	r, twin := newTwin(t, 1, 100), newTwin(t, 2, 200)
	r.dial(r.addresses()...)
	r.awaitReady(3)
	r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	if r.lend(0, twin, errCopy) {
		t.Error("a copy with a later epoch is used that came while the original is out of reach")
	}
	r, behind := newTwin(t, 2, 100), newTwin(t, 1, 200)
	r.dial(r.addresses()[0])
	r.awaitReady(3)
	r.servers[1].relay.redirect(nowhere)
	r.servers[2].relay.redirect(nowhere)
	r.servers[0].relay.redirect(behind.addresses()[0])
	r.awaitStates("the old nodes to go", func(states []NodeState) bool {
		return !slices.ContainsFunc(states, func(n NodeState) bool { return n.Holder == 100 })
	})
	if _, err := pb.NewKVClient(r.conn).Range(clientv3.WithRequireLeader(r.ctx), &pb.RangeRequest{Key: []byte("key")}); err == nil {
		t.Error("a copy is used that has most addresses")
	}
	if newCluster(t, etcdapi.Options{}, 7).meetCopyFirst(twin.reach(2, 200, 2), "copy") {
		t.Error("a copy is used that was the only one to answer")
	}
}
