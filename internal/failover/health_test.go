package failover

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/balancer"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// boundedRig is newRig for a test that would wait for ever if it failed.
func boundedRig(t *testing.T) *rig {
	r := newRig(t, etcdapi.Options{ReadTimeout: time.Hour})
	ctx, cancel := context.WithTimeout(r.ctx, 30*time.Second)
	t.Cleanup(cancel)
	r.ctx = ctx
	return r
}

// keepPutting writes to a key, and discards what a watch of it receives, until the test ends.
func (r *rig) keepPutting() {
	w := r.watch()
	w.create(&pb.WatchCreateRequest{Key: []byte("busy")})
	w.next()
	ctx, stop := context.WithCancel(r.ctx)
	var writer sync.WaitGroup
	writer.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) == nil {
			_, _ = r.store.Submit(ctx, store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("busy")})})
		}
	})
	go drain(w.stream, func(*pb.WatchResponse) {})
	r.Cleanup(func() { stop(); writer.Wait() })
}

// Events go on arriving from the node all the while.
func TestANodeThatCanBeHeardIsLeftIfItDoesNotAnswer(t *testing.T) {
	t.Run("read", func(t *testing.T) {
		r := boundedRig(t)
		r.keepPutting()
		victim := r.inUse()
		victim.relay.deaf.Store(true)
		if r.inUse() == victim {
			t.Error("a deaf node answered")
		}
	})
	t.Run("renewal", func(t *testing.T) {
		r := boundedRig(t)
		r.keepPutting()
		stream, err := pb.NewLeaseClient(r.conn).LeaseKeepAlive(r.ctx)
		r.must(err)
		for range 2 {
			r.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
			response, err := stream.Recv()
			r.must(err)
			r.servers[response.Header.MemberId-1].relay.deaf.Store(true)
		}
	})
	t.Run("progress request", func(t *testing.T) {
		r := boundedRig(t)
		w := r.watch()
		w.create(&pb.WatchCreateRequest{Key: []byte("key")})
		r.servers[w.next().Header.MemberId-1].relay.deaf.Store(true)
		r.must(w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}))
		w.expectEvent(0, r.put("key", nil))
		for w.next().WatchId != allWatches {
		}
	})
	// The watcher asks for nothing but flow control's credit.
	t.Run("credit", func(t *testing.T) {
		r := boundedRig(t)
		w := r.watch()
		w.create(&pb.WatchCreateRequest{Key: []byte("key")})
		r.servers[w.next().Header.MemberId-1].relay.deaf.Store(true)
		for range 20 {
			w.expectEvent(0, r.put("key", make([]byte, 10<<10)))
		}
	})
}

// With so large a window, the answer to a probe waits for seconds behind the response.
func TestANodeIsKeptWhileItsResponseFillsASlowLink(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	r := newCluster(t, etcdapi.Options{}, 7)
	r.windowBytes = 16 << 20
	r.dial(r.addresses()...)
	r.put("key", make([]byte, 1<<20))
	r.inUse().relay.bytesPerSecond.Store(200 << 10)
	_, err := pb.NewKVClient(r.conn).Range(r.ctx, &pb.RangeRequest{Key: []byte("key")})
	if err != nil || len(r.reasons()) > 0 {
		t.Errorf("got %v, having left nodes as %v", err, r.reasons())
	}
}

// At this rate the large response would take over a minute, and every other waits behind it.
func TestANodeThatOnlyTricklesIsLeftWhileAnotherAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	r := newCluster(t, etcdapi.Options{}, 7)
	r.windowBytes = 16 << 20
	r.dial(r.addresses()...)
	r.put("key", make([]byte, 1400<<10))
	victim := r.inUse()
	victim.relay.bytesPerSecond.Store(20 << 10)
	response, err := pb.NewKVClient(r.conn).Range(r.ctx, &pb.RangeRequest{Key: []byte("key")})
	if r.must(err); response.Header.MemberId == victim.Cluster().Self {
		t.Error("the node was kept to the end")
	}
}

func TestNoProbeIsDueOnceEveryRequestIsAnswered(t *testing.T) {
	n := &node{link: &link{view: new(extension.View), socket: &socket{opened: time.Now()}}}
	n.traffic.waiting.Store(new(atomic.Int32))
	k := &picker{pool: new(pool), usable: []*node{n}}
	isDue := func() bool { return n.probeDue().Before(n.link.socket.opened) }

	call, _ := k.Pick(balancer.PickInfo{Ctx: t.Context()})
	if !isDue() {
		t.Error("no probe is due while a call waits")
	}
	if call.Done(balancer.DoneInfo{}); isDue() {
		t.Error("a probe is due after the answer")
	}
	stream := &attempt{findings: new(findings)}
	_, _ = k.Pick(balancer.PickInfo{Ctx: context.WithValue(t.Context(), attemptKey{}, stream)})
	stream.asked()
	if stream.received(false, false); isDue() {
		t.Error("a probe is due for an idle watch")
	}
}

func TestANodeThatGetsOnlySmallPacketsIsLeftAndNotUsedAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	r := boundedRig(t)
	victim := r.inUse()
	victim.relay.smallPacketsOnly.Store(true)
	greetings := victim.relay.greetings.Load()
	_, err := pb.NewKVClient(r.conn).Range(r.ctx, &pb.RangeRequest{Key: make([]byte, 2*packetBytes)})
	r.must(err)
	r.awaitStates("the next connection to be given up", func(states []NodeState) bool {
		return victim.relay.greetings.Load() > greetings+1
	})
	if left := r.reasons(); len(left) != 1 {
		t.Errorf("nodes were left as %v", left)
	}
}

// Each new connection to it works, until a response is large.
func TestANodeWhoseLargeAnswersAreLostIsPassedOverWhileAnotherIsReady(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	r := newRig(t, etcdapi.Options{})
	r.put("large", make([]byte, 8*packetBytes))
	victim := r.inUse()
	victim.relay.smallAnswersOnly.Store(true)
	for range 12 {
		r.awaitReady(3)
		_, err := pb.NewKVClient(r.conn).Range(WithAffinity(r.ctx, new(Affinity)), &pb.RangeRequest{Key: []byte("large")})
		r.must(err)
	}
	if left := r.reasons(); len(left) > 2 {
		t.Errorf("nodes were left as %v", left)
	}
	for _, s := range r.servers {
		if s != victim {
			s.relay.redirect(nowhere)
		}
	}
	if r.inUse() != victim {
		t.Error("it is not used as the last node")
	}
}

func TestANodeWhoseDataIsStaleIsLeftUntilItCatchesUp(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	r := boundedRig(t)
	w := r.watch()
	w.create(&pb.WatchCreateRequest{Key: []byte("key")})
	victim := r.servers[w.next().Header.MemberId-1]
	victim.stale.Store(true)
	// The observer hears the reason just before the node is disconnected, and the new states after that.
	r.awaitStates("the watch to leave", func(states []NodeState) bool {
		return len(r.reasons()) > 0 && slices.ContainsFunc(states, func(s NodeState) bool { return !s.Usable })
	})
	if w.expectEvent(0, r.put("key", nil)).Header.MemberId == victim.Cluster().Self {
		t.Error("the watch came back")
	}
	victim.stale.Store(false)
	r.awaitReady(3)
}

func TestANodeThatLacksTheBucketIsNotReady(t *testing.T) {
	var lacks atomic.Bool
	r := newRig(t, etcdapi.Options{LacksBucket: lacks.Load})
	lacks.Store(true)
	r.awaitReady(0)
	lacks.Store(false)
	r.awaitReady(3)
}

// The views are those of a leader that is cut off from its peers, and of the two that replace it.
func TestClientsOfALeaderThatIsCutOffMoveOnceAndOnlyToItsSuccessor(t *testing.T) {
	members := func(silent ...uint64) (all []extension.Member) {
		for id := uint64(1); id <= 3; id++ {
			all = append(all, extension.Member{ID: id, Silent: slices.Contains(silent, id)})
		}
		return all
	}
	p := new(pool)
	for id := uint64(1); id <= 3; id++ {
		p.nodes = append(p.nodes, &node{member: id, link: &link{admitted: true, view: &extension.View{Self: id, Epoch: 1, Members: members(1)}}})
	}
	*p.nodes[0].link.view = extension.View{Self: 1, Leader: 1, Epoch: 1, Ready: true, Members: members(2, 3)}
	now := time.Now()
	expect := func(when string, after time.Duration, want ...uint64) {
		t.Helper()
		p.checkBehind(now)
		now = now.Add(after)
		p.checkBehind(now)
		var abandoned []uint64
		for _, n := range p.nodes {
			if n.link.behindTooLong(now) {
				abandoned = append(abandoned, n.member)
			}
		}
		if !slices.Equal(abandoned, want) {
			t.Errorf("%s, %v are abandoned and not %v", when, abandoned, want)
		}
	}
	expect("during the takeover", time.Second)
	*p.nodes[1].link.view = extension.View{Self: 2, Leader: 2, Epoch: 2, Ready: true, Members: members(1)}
	expect("at the takeover", 0, 1)
	expect("if the third node does not follow", 2*time.Second, 1, 3)
}
