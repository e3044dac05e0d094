package failover

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

func TestAPoolThatKeepsLeavingLiveNodesWaitsLongerUntilItIsCalm(t *testing.T) {
	var d falseAlarms
	var got []time.Duration
	now := time.Now()
	for range 8 {
		got = append(got, d.scale(1, now))
		d.add(now)
		now = now.Add(calmAfter / 2)
	}
	got = append(got, d.scale(1, now.Add(calmAfter)))
	if want := []time.Duration{1, 1, 2, 4, 8, 16, 32, 32, 1}; !slices.Equal(got, want) {
		t.Errorf("the timeouts grow as %d, and not as %d", got, want)
	}
}

// Deaths that follow each other closely must all be met promptly.
func TestOnlyANodeThatIsSoonReadyAgainCountsAsAMistake(t *testing.T) {
	now, ready := time.Now(), &extension.View{Ready: true}
	for name, c := range map[string]struct {
		node *node
		want int
	}{
		"slow":            {&node{leftAt: now.Add(-mistakeWindow / 2), link: &link{admitted: true, view: ready}}, 1},
		"dead":            {&node{leftAt: now.Add(-mistakeWindow / 2)}, 0},
		"still cut off":   {&node{leftAt: now.Add(-mistakeWindow / 2), link: &link{admitted: true, view: ready, abandonAt: now}}, 0},
		"back much later": {&node{leftAt: now.Add(-2 * mistakeWindow), link: &link{admitted: true, view: ready}}, 0},
	} {
		p := &pool{nodes: []*node{c.node}}
		p.countFalseAlarms(now)
		p.countFalseAlarms(now)
		if got := p.mistakes.recent(now); got != c.want {
			t.Errorf("a node that is %s counts as %d", name, got)
		}
	}
}

func TestALargeMessageGetsMoreTimeOnlyIfOneNodeAfterAnotherTrickles(t *testing.T) {
	var d trickles
	var got []time.Duration
	a, b, now := new(node), new(node), time.Now()
	for _, n := range []*node{a, a, b, a, b} {
		d.add(n, now)
		now = now.Add(d.timeout(now) + checkInterval)
		got = append(got, d.timeout(now)/trickleTimeout)
	}
	got = append(got, d.timeout(now.Add(time.Hour))/trickleTimeout)
	if want := []time.Duration{1, 1, 2, 4, 8, 1}; !slices.Equal(got, want) {
		t.Errorf("the timeouts go as %d, and not as %d", got, want)
	}
}

// A closingConn lets a pool dial, and never connects.
type closingConn struct{ balancer.ClientConn }

func (closingConn) NewSubConn([]resolver.Address, balancer.NewSubConnOptions) (balancer.SubConn, error) {
	return nil, net.ErrClosed
}

// Leaving means a new connection, watches to resume and writes to repeat. If a whole fleet does that to
// nodes that are only overloaded, they stay so.
func TestAfterALossANodeIsLeftOnlyForOneThatAnswersPromptlyOrAsALastResort(t *testing.T) {
	for why, fault := range map[Reason]func(l *link, began time.Time){
		Quiet:      func(l *link, began time.Time) { l.waitingSince = began },
		Reported:   func(l *link, began time.Time) { l.suspectedAt = began },
		LeftBehind: func(l *link, _ time.Time) { l.view.Ready = false },
	} {
		for _, c := range []struct {
			prompt, want bool
			after        time.Duration
		}{{false, false, 5 * time.Second}, {true, true, 5 * time.Second}, {false, true, 15 * time.Second}} {
			began := time.Now()
			p := &pool{cc: closingConn{}, lostAt: began}
			for id := range uint64(2) {
				conn, _ := net.Pipe()
				n := &node{link: &link{
					admitted: true, view: &extension.View{Self: id + 1, Ready: true}, cancel: func() {}, socket: &socket{Conn: conn, opened: began},
					probing: true, probedAt: began, waitingSince: began.Add(time.Hour),
				}}
				n.traffic.waiting.Store(new(atomic.Int32))
				n.calls.Add(1)
				p.nodes = append(p.nodes, n)
			}
			if fault(p.nodes[0].link, began); c.prompt {
				p.nodes[1].link.promptAt = began.Add(time.Second)
			}
			for _, now := range []time.Time{began, began.Add(c.after)} {
				p.checkProbes(now)
				p.checkBehind(now)
			}
			if left := p.nodes[0].link == nil; left != c.want {
				t.Errorf("%s, with %+v: left is %v", why, c, left)
			}
		}
	}
}

// Its watches are then in place when a new leader commits. The pool has lost another node just before, and no survivor is ready.
func TestALeaderThatMostReportIsLeftBeforeItsSuccessorIsKnown(t *testing.T) {
	for _, c := range []struct {
		members, witnesses int
		after              time.Duration
		want               bool
	}{
		{3, 2, agreedTimeout / 2, false},
		{3, 2, agreedTimeout, true},
		{3, 1, agreedTimeout, false},
		{3, 1, suspectTimeout, true},
		{5, 2, agreedTimeout, false},
		{5, 3, agreedTimeout, true},
	} {
		began := time.Now()
		p := &pool{cc: closingConn{}, lostAt: began}
		for i := range c.members {
			view := &extension.View{Ready: i == 0, Members: make([]extension.Member, c.members)}
			view.Members[0] = extension.Member{ID: 1, Silent: i > 0 && i <= c.witnesses}
			conn, _ := net.Pipe()
			n := &node{member: uint64(i + 1), link: &link{
				admitted: true, view: view, cancel: func() {}, socket: &socket{Conn: conn, opened: began},
				probing: true, probedAt: began, promptAt: began, waitingSince: began,
			}}
			p.nodes = append(p.nodes, n)
		}
		p.nodes[0].link.suspectedAt = began
		if p.checkProbes(began.Add(c.after)); (p.nodes[0].link == nil) != c.want {
			t.Errorf("with %+v, left is %v", c, !c.want)
		}
	}
}

// The node is left only after ten seconds, which a short key lease does not outlast.
func TestARenewalDoesNotWaitBehindALargeMessageWhileAnotherNodeAnswers(t *testing.T) {
	for _, c := range []struct {
		method                 string
		answered, prompt, want bool
	}{
		{pb.Lease_LeaseKeepAlive_FullMethodName, false, true, true},
		{pb.Lease_LeaseKeepAlive_FullMethodName, false, false, false},
		{pb.Lease_LeaseKeepAlive_FullMethodName, true, true, false},
		{pb.KV_RangeStream_FullMethodName, false, true, false},
	} {
		began, p := time.Now(), &pool{cc: closingConn{}}
		for range 2 {
			n := &node{link: &link{admitted: true, view: &extension.View{Ready: true}, socket: &socket{opened: began}, probing: true, probedAt: began, waitingSince: began.Add(time.Hour)}}
			n.traffic.waiting.Store(new(atomic.Int32))
			p.nodes = append(p.nodes, n)
		}
		slow := p.nodes[0].link
		slow.waitingSince = began.Add(-time.Millisecond)
		if slow.socket.bytes.Store(largeResponseBytes); c.prompt {
			p.nodes[1].link.promptAt = began
		}
		var legs []context.Context
		s := &stream{ctx: t.Context(), loop: retryLoop{retrier: &Retrier{Patience: time.Hour}, method: c.method}}
		s.dial = func(ctx context.Context) (grpc.ClientStream, error) {
			legs = append(legs, ctx)
			_, err := (&picker{pool: p, usable: p.nodes[:1]}).Pick(balancer.PickInfo{FullMethodName: c.method, Ctx: ctx})
			return nil, err
		}
		l, err := s.open()
		if err != nil {
			t.Fatal(err)
		}
		l.attempt.received(false, !c.answered)
		p.nodes[0].traffic.pushed.Store(false)
		p.checkProbes(began.Add(2 * probeTimeout))
		moves := legs[0].Err() != nil && s.loop.again(s.ctx, status.FromContextError(legs[0].Err()).Err()) == nil
		if moves != c.want || p.nodes[0].link != slow {
			t.Errorf("with %+v, moves is %v, and the node is kept is %v", c, moves, p.nodes[0].link == slow)
		}
	}
}

func TestAWritesFirstCopyGetsMoreTimeWhileWritesAreSlow(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{0: copyTimeoutMin, 3 * time.Second: 6 * time.Second, time.Hour: firstCopyTimeoutMax} {
		var r Retrier
		if r.lastWriteTook.Store(int64(took)); r.copyTimeout(nil) != want {
			t.Errorf("after a write that took %v, it gets %v", took, r.copyTimeout(nil))
		}
	}
}
