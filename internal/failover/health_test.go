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

// newBoundedFixture is newFixture with a deadline, for a test that would otherwise wait for ever if it
// failed.
func newBoundedFixture(t *testing.T) *fixture {
	r := newFixture(t, etcdapi.Options{ReadTimeout: time.Hour})
	ctx, cancel := context.WithTimeout(r.ctx, 30*time.Second)
	t.Cleanup(cancel)
	r.ctx = ctx
	return r
}

// keepPutting writes to a key, and discards what a watch of it receives, until the test ends.
func (r *fixture) keepPutting() {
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
		r := newBoundedFixture(t)
		r.keepPutting()
		victim := r.inUse()
		victim.proxy.deaf.Store(true)
		if r.inUse() == victim {
			t.Error("a deaf node answered")
		}
	})
	t.Run("renewal", func(t *testing.T) {
		r := newBoundedFixture(t)
		r.keepPutting()
		stream, err := pb.NewLeaseClient(r.conn).LeaseKeepAlive(r.ctx)
		r.must(err)
		for range 2 {
			r.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
			response, err := stream.Recv()
			r.must(err)
			r.servers[response.Header.MemberId-1].proxy.deaf.Store(true)
		}
	})
	t.Run("progress request", func(t *testing.T) {
		r := newBoundedFixture(t)
		w := r.watch()
		w.create(&pb.WatchCreateRequest{Key: []byte("key")})
		r.servers[w.next().Header.MemberId-1].proxy.deaf.Store(true)
		r.must(w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}))
		w.expectEvent(0, r.put("key", nil))
		for w.next().WatchId != allWatches {
		}
	})
	// The watcher asks for nothing but flow control's credit.
	t.Run("credit", func(t *testing.T) {
		r := newBoundedFixture(t)
		w := r.watch()
		w.create(&pb.WatchCreateRequest{Key: []byte("key")})
		r.servers[w.next().Header.MemberId-1].proxy.deaf.Store(true)
		for range 20 {
			w.expectEvent(0, r.put("key", make([]byte, 10<<10)))
		}
	})
}

// With so large a window, the answer to a probe waits for seconds behind the response.
func TestANodeIsKeptWhileItsResponseFillsASlowLink(t *testing.T) {
	t.Parallel()
	r := newCluster(t, etcdapi.Options{}, 7)
	r.windowBytes = 16 << 20
	r.dial(r.addresses()...)
	r.put("key", make([]byte, 1<<20))
	r.inUse().proxy.bytesPerSecond.Store(200 << 10)
	_, err := pb.NewKVClient(r.conn).Range(r.ctx, &pb.RangeRequest{Key: []byte("key")})
	if err != nil || len(r.reasons()) > 0 {
		t.Errorf("got %v, having left nodes as %v", err, r.reasons())
	}
}

func TestNoProbeIsDueOnceEveryRequestIsAnswered(t *testing.T) {
	n := &node{link: &link{view: new(extension.View), socket: &socket{opened: time.Now()}}}
	n.traffic.waiting.Store(new(atomic.Int32))
	k := &picker{pool: new(pool), usable: []candidate{{node: n}}}
	isDue := func() bool { return n.probeDue().Before(n.link.socket.opened) }

	call, _ := k.Pick(balancer.PickInfo{Ctx: t.Context()})
	if !isDue() {
		t.Error("no probe is due while a call waits")
	}
	if call.Done(balancer.DoneInfo{}); isDue() {
		t.Error("a probe is due after the answer")
	}
	stream := &attempt{cluster: new(atomic.Uint64)}
	_, _ = k.Pick(balancer.PickInfo{Ctx: context.WithValue(t.Context(), attemptKey{}, stream)})
	stream.asked()
	if stream.received(false, false); isDue() {
		t.Error("a probe is due for an idle watch")
	}
}

func TestANodeThatGetsOnlySmallPacketsIsLeftAndNotUsedAgain(t *testing.T) {
	r := newBoundedFixture(t)
	victim := r.inUse()
	victim.proxy.smallPacketsOnly.Store(true)
	greetings := victim.proxy.greetings.Load()
	_, err := pb.NewKVClient(r.conn).Range(r.ctx, &pb.RangeRequest{Key: make([]byte, 2*packetBytes)})
	r.must(err)
	r.awaitStates("the next connection to be given up", func(states []NodeState) bool {
		return victim.proxy.greetings.Load() > greetings+1
	})
	if left := r.reasons(); len(left) != 1 {
		t.Errorf("nodes were left as %v", left)
	}
}

func TestANodeWhoseDataIsStaleIsLeftUntilItCatchesUp(t *testing.T) {
	r := newBoundedFixture(t)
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
