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

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A busyBucket is a cluster without voters in a synctest bubble. A command commits after the put that
// is under way, its head and its record. Until then, unlike with a slowNode, nothing shows it. So its
// state is at all times what a successor could inherit.
type busyBucket struct {
	*apitest.Node
	t     *testing.T
	began time.Time
	puts  time.Duration // 3, or 4 if writes do not fit in the head and a chunk goes first

	mu         sync.Mutex // guards the rest
	put        time.Duration
	last       chan struct{} // is closed once the last command is committed
	clock      time.Duration // the Node's: when the last command that is committed was decided
	commitTook time.Duration
}

func newBusyBucket(t *testing.T) *busyBucket {
	b := &busyBucket{Node: apitest.NewNode(t), t: t, began: time.Now(), puts: 3, put: time.Millisecond, last: make(chan struct{})}
	close(b.last)
	return b
}

func (b *busyBucket) slowTo(put time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.put = put
}

func (b *busyBucket) now() time.Duration { return time.Since(b.began).Truncate(time.Millisecond) }

func (b *busyBucket) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	b.mu.Lock()
	decided := b.now()
	if p.Command.Kind == store.KindClock {
		defer b.mu.Unlock()
		v, err := b.Node.Submit(ctx, p)
		v.Clock += (decided - b.clock).Milliseconds()
		return v, err
	}
	takes, before, committed := b.puts*b.put-decided%b.put, b.last, make(chan struct{})
	b.last = committed
	b.mu.Unlock()

	defer close(committed)
	select {
	case <-time.After(takes):
	case <-b.t.Context().Done():
	}
	<-before
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Pass(decided - b.clock)
	b.clock, b.commitTook = decided, b.now()-decided
	return b.Node.Submit(ctx, p)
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

// hold renews a new lease until the test ends. Each TTL must be true by the committed state.
func (b *busyBucket) hold(granter, renewer *clientv3.Client, ttl int64) {
	ctx, joined := b.t.Context(), b.now()
	granted, err := granter.Grant(ctx, ttl)
	if err != nil {
		b.t.Errorf("the grant at %v: %v", joined, err)
		return
	}
	for answer := range must(renewer.KeepAlive(ctx, granted.ID)) {
		lease, _ := b.History.Current().Lease(int64(granted.ID))
		if left := lease.Expiry - b.now().Milliseconds(); left < answer.TTL*1000 {
			b.t.Errorf("a holder was told of %d s, and has %d ms", answer.TTL, left)
		}
	}
	if ctx.Err() == nil {
		b.t.Errorf("the holder that began at %v has given up its lease at %v", joined, b.now())
	}
}

// Puts take 2 s from one moment to the next, which finds each of the earlier holders at another point between its renewals.
// Each has had a first answer by then: see E4.
func TestHoldersKeepShortLeasesWithoutVotersWhilePutsTakeTwoSeconds(t *testing.T) {
	for ttl, puts := range map[int64]time.Duration{10: 3, 12: 3, 15: 4, 20: 4} {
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
