package etcdapi_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A busyBucket is a cluster without voters in a synctest bubble. Its leader decides at once. An entry
// commits after the put that is under way, its head and its record, and until then nothing shows it.
type busyBucket struct {
	*apitest.Node
	t     *testing.T
	began time.Time
	puts  time.Duration // 3, or 4 if writes do not fit in the head and a chunk goes first
	tasks sync.WaitGroup

	mu         sync.Mutex // guards the rest
	put        time.Duration
	newest     *store.State
	waiting    []*store.State // after each entry that has yet to commit
	deadlines  *store.Deadlines
	last       chan struct{} // is closed once the last entry is committed
	repliesAt  time.Time     // none arrives sooner
	muteFor    time.Duration // until then
	commitTook time.Duration
}

func newBusyBucket(t *testing.T) *busyBucket {
	b := &busyBucket{
		Node: apitest.NewNode(t), t: t, began: time.Now(), puts: 3, put: time.Millisecond,
		newest: store.Empty(), deadlines: store.NewDeadlines(0), last: make(chan struct{}),
	}
	close(b.last)
	t.Cleanup(b.tasks.Wait)
	b.tasks.Go(func() {
		for wait.Sleep(t.Context(), 50*time.Millisecond) == nil {
			b.mu.Lock()
			b.append(b.deadlines.Housekeep(b.newest, b.History.Current(), b.stamp()))
			b.append(b.newest.Housekeep(b.stamp()))
			b.mu.Unlock()
		}
	})
	return b
}

func (b *busyBucket) slowTo(put time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.put = put
}

func (b *busyBucket) now() time.Duration { return time.Since(b.began).Truncate(time.Millisecond) }

// stamp stands still while no renewal can be answered, as a leader's clock does.
func (b *busyBucket) stamp() entry.Stamp {
	return entry.Stamp{Clock: (max(b.now(), b.repliesAt.Sub(b.began)) - b.muteFor).Milliseconds()}
}

func (b *busyBucket) decide(p store.Proposal) (v store.Result, committed <-chan struct{}, repliesAt time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	v, body := b.deadlines.Decide(b.newest, b.History.Current(), store.Quota{}, new(store.Operands), p, b.stamp())
	b.append(body)
	return v, b.last, b.repliesAt
}

func (b *busyBucket) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	v, committed, repliesAt := b.decide(p)
	if kind := p.Command.Kind; kind != store.KindRenew && kind != store.KindClock {
		<-committed
	}
	if d := time.Until(repliesAt); d > 0 && wait.Sleep(ctx, d) != nil {
		return store.Result{}, store.ErrUnknown
	}
	return v, nil
}

func (b *busyBucket) append(body *entry.Body) {
	if body == nil {
		return
	}
	state, record := b.newest.Apply(entry.Next(b.newest.Position(), 1, b.stamp(), *body))
	decided := b.now()
	takes, before, committed := b.puts*b.put-decided%b.put, b.last, make(chan struct{})
	b.newest, b.last, b.waiting = state, committed, append(b.waiting, state)
	b.tasks.Go(func() {
		defer close(committed)
		_ = wait.Sleep(b.t.Context(), takes)
		<-before
		b.mu.Lock()
		defer b.mu.Unlock()
		b.History.Publish(state, record)
		b.commitTook, b.waiting = b.now()-decided, b.waiting[1:]
	})
}

// expectTrue checks a TTL that has just been received, for a lease that nobody revokes. It must
// hold at the leader, and at a successor whose log and clock go on from any entry that may be the last to survive.
func (b *busyBucket) expectTrue(id, ttl int64) {
	b.t.Helper()
	ask := store.Proposal{Command: store.Command{Kind: store.KindClock, Lease: id}}
	b.mu.Lock()
	survivors := append([]*store.State{b.History.Current()}, b.waiting...)
	b.mu.Unlock()
	leader, _, _ := b.decide(ask)
	left := leader.Leases[0].Expiry - leader.Clock
	for _, last := range survivors {
		successor, _ := store.NewDeadlines(last.Stamp().Clock).Decide(last, last, store.Quota{}, new(store.Operands), ask, last.Stamp())
		left = min(left, successor.Leases[0].Expiry-successor.Clock)
	}
	if ttl > 0 && left < ttl*1000 {
		b.t.Errorf("a holder was told of %d s, and has %d ms", ttl, left)
	}
}

func (b *busyBucket) Cluster() etcdapi.Cluster {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.Node.Cluster()
	c.CommitTook = b.commitTook
	return c
}

// serve starts one more node, and returns how to make its clients.
func (b *busyBucket) serve() func() *clientv3.Client {
	listener, server := bufconn.Listen(1<<20), etcdapi.New(b, b.History, b.Hub, etcdapi.Options{})
	go server.ServePipe(listener)
	b.t.Cleanup(func() { listener.Close(); server.Stop(b.t.Context()) })
	dial := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
	return func() *clientv3.Client {
		c := must(clientv3.New(clientv3.Config{Endpoints: []string{"127.0.0.1:1"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dial}}))
		b.t.Cleanup(func() { c.Close() })
		return c
	}
}

// hold renews a new lease until the test ends.
func (b *busyBucket) hold(granter, renewer *clientv3.Client, ttl int64) {
	ctx, joined := b.t.Context(), b.now()
	granted, err := granter.Grant(ctx, ttl)
	if err != nil {
		b.t.Errorf("the grant at %v: %v", joined, err)
		return
	}
	for answer := range must(renewer.KeepAlive(ctx, granted.ID)) {
		b.expectTrue(int64(granted.ID), answer.TTL)
	}
	if ctx.Err() == nil {
		b.t.Errorf("the holder that began at %v has given up its lease at %v", joined, b.now())
	}
}

// Puts take 2 s from one moment to the next, which finds each of the earlier holders at another point between its renewals.
func TestHoldersKeepShortLeasesWithoutVotersWhilePutsTakeTwoSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for ttl, puts := range map[int64]time.Duration{2: 4, 5: 4, 10: 3, 12: 3, 15: 4, 20: 4} {
		for phase := range 4 {
			t.Run(fmt.Sprint(ttl, "/", phase), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var holders sync.WaitGroup
					b := newBusyBucket(t)
					t.Cleanup(holders.Wait)
					b.puts = puts
					client := b.serve()
					shared := client()
					for i := range 30 {
						if i == 12 {
							time.Sleep(time.Duration(1+phase) * 530 * time.Millisecond)
							b.slowTo(2 * time.Second)
						}
						for _, c := range []*clientv3.Client{shared, client()} {
							holders.Go(func() { b.hold(c, c, ttl) })
							time.Sleep(310 * time.Millisecond)
						}
					}
					time.Sleep(time.Minute)
				})
			})
		}
	}
}

// Each holder renews at a node of its own, which has made no grant or renewal.
func TestNewHoldersKeepTheirLeasesAtAnyNodeThoughACommitTakesOverFiveSeconds(t *testing.T) {
	for put, ttl := range map[time.Duration]int64{2 * time.Second: 10, 3 * time.Second: 30} {
		t.Run(fmt.Sprint(put), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var holders sync.WaitGroup
				b := newBusyBucket(t)
				t.Cleanup(holders.Wait)
				b.slowTo(put)
				granter := b.serve()()
				for range 20 {
					renewer := b.serve()()
					holders.Go(func() { b.hold(granter, renewer, ttl) })
					time.Sleep(710 * time.Millisecond)
				}
				time.Sleep(time.Minute)
			})
		})
	}
}
