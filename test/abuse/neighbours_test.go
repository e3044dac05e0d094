package abuse

// These neighbours mean no harm, and only have much to do. Beside each, a modest client must have no
// failed call and no lost lease. With -full its p99 is judged too.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	mathrand "math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

var (
	through = flag.String("through", "direct", "how the neighbours reach the cluster: direct, proxy or package")
	asUsers = flag.Bool("users", false, "the neighbours are users at one address, and not two addresses")
)

const (
	usualP99Max = 50 * time.Millisecond
	noisyPrefix = "mallory/k/"
)

type neighbour struct {
	name string
	// prepare returns the noise, which goes on until its context ends.
	prepare func(*noisy) func(context.Context)
	p99Max  time.Duration // if it is not the usual
	// brief says that CI has it too, at a tenth of the size.
	brief           bool
	bucketBytesRate int
}

var neighbours = []neighbour{
	{name: "3,000 writers", brief: true, prepare: func(n *noisy) func(context.Context) { return n.loop(3000, n.smallPut) }},
	{name: "twice the capacity, or as much as can be sent", prepare: func(n *noisy) func(context.Context) {
		probe, cancel := context.WithTimeout(n.t.Context(), 2*time.Second)
		defer cancel()
		n.loop(3000, n.smallPut)(probe)
		return n.pace(int(n.served.Load()), n.smallPut)
	}},
	{name: "3,000 contenders for a key", prepare: func(n *noisy) func(context.Context) {
		var seen [3000]int64
		return n.loop(len(seen), func(ctx context.Context, c *clientv3.Client, i int) error {
			r, err := c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key(0)), "=", seen[i])).Then(clientv3.OpPut(key(0), "")).Else(clientv3.OpGet(key(0))).Commit()
			if err == nil && !r.Succeeded {
				seen[i] = r.Responses[0].GetResponseRange().Kvs[0].ModRevision
			}
			return err
		})
	}},
	{name: "2,000 contenders for a lock", prepare: func(n *noisy) func(context.Context) {
		var sessions [2000]*concurrency.Session
		n.each(len(sessions), func(_ context.Context, c *clientv3.Client, i int) (err error) {
			sessions[i], err = concurrency.NewSession(c)
			return err
		})
		return n.loop(len(sessions), func(ctx context.Context, _ *clientv3.Client, i int) error {
			m := concurrency.NewMutex(sessions[i], "mallory/lock")
			return cmp.Or(m.Lock(ctx), m.Unlock(ctx))
		})
	}},
	{name: "values of 1 MB", prepare: func(n *noisy) func(context.Context) { return n.loop(32, putting(1<<20, 32)) }},
	{name: "a hot key of 512 KiB that outruns the bucket", brief: true, bucketBytesRate: 25e6, prepare: func(n *noisy) func(context.Context) {
		return n.loop(16*n.shrink, putting(512<<10, 1))
	}},
	{name: "transactions of 128 puts", brief: true, prepare: func(n *noisy) func(context.Context) {
		return n.loop(500, func(ctx context.Context, c *clientv3.Client, _ int) error {
			return putRun(ctx, c, mathrand.IntN(200_000), 128, 100)
		})
	}},
	{name: "lists of 100 MB", prepare: func(n *noisy) func(context.Context) { return n.lists(100_000, 1000, 16) }},
	{name: "1,000 callers of short lists", prepare: func(n *noisy) func(context.Context) { return n.lists(3000, 100, 1000) }},
	{name: "count-only ranges", prepare: func(n *noisy) func(context.Context) { return n.lists(300_000, 100, 200, clientv3.WithCountOnly()) }},
	{name: "20,000 watches opened and cancelled a second", prepare: func(n *noisy) func(context.Context) {
		return together(n.pace(1000, n.smallPut), n.pace(20_000, func(ctx context.Context, c *clientv3.Client, i int) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			return drain(c.Watch(ctx, key(i%10_000)))
		}))
	}},
	{name: "5,000 watchers of 1,000 writes a second", prepare: func(n *noisy) func(context.Context) {
		return together(n.pace(1000, n.smallPut), n.watchers(5000, func(int) (string, string, int64) {
			return noisyPrefix, clientv3.GetPrefixRangeEnd(noisyPrefix), 0
		}))
	}},
	{name: "5,000 watchers from old revisions", prepare: func(n *noisy) func(context.Context) {
		const writes = 200_000
		n.each(writes, putting(200, 10_000))
		return n.watchers(5000, func(i int) (string, string, int64) {
			return key(i % 100 * 100), key(i%100*100 + 100), 2 + mathrand.Int64N(writes)
		})
	}},
	{name: "100,000 leases that end together", prepare: func(n *noisy) func(context.Context) {
		end := time.Now().Add(20 * time.Second)
		n.each(100_000, func(ctx context.Context, c *clientv3.Client, i int) error {
			lease, err := c.Grant(ctx, max(int64(time.Until(end).Seconds()), 3))
			if err != nil {
				return err
			}
			return errorOf(c.Put(ctx, key(i), "", clientv3.WithLease(lease.ID)))
		})
		time.Sleep(time.Until(end) - 2*time.Second)
		return func(context.Context) {}
	}},
	{name: "deleting 500,000 keys", p99Max: 250 * time.Millisecond, prepare: func(n *noisy) func(context.Context) {
		n.fill(500_000, 100)
		return func(ctx context.Context) {
			n.note(errorOf(n.clients[0].Delete(ctx, noisyPrefix, clientv3.WithPrefix())))
		}
	}},
	{name: "20 compactions a second", prepare: func(n *noisy) func(context.Context) {
		n.fill(200_000, 100)
		root := n.route
		if *asUsers {
			root.User = "root"
		}
		compactor := root.connect()
		n.t.Cleanup(func() { compactor.Close() })
		return together(n.pace(3000, n.smallPut), n.pace(20, func(ctx context.Context, c *clientv3.Client, _ int) error {
			now, err := c.Get(ctx, key(0))
			if err != nil {
				return err
			}
			return errorOf(compactor.Compact(ctx, now.Header.Revision-1000))
		}))
	}},
	{name: "2,000 callers comparing a prefix", brief: true, prepare: func(n *noisy) func(context.Context) {
		n.fill(300_000, 100)
		unchanged := clientv3.Compare(clientv3.Version(noisyPrefix), "<", 2).WithPrefix()
		return n.loop(2000, func(ctx context.Context, c *clientv3.Client, i int) error {
			return errorOf(c.Txn(ctx).If(unchanged).Then(clientv3.OpPut("mallory/out/"+strconv.Itoa(i), "")).Commit())
		})
	}},
}

func TestAModestClientBesideEachNoisyNeighbour(t *testing.T) {
	for _, nb := range neighbours {
		if *full || nb.brief && !testing.Short() {
			t.Run(nb.name, nb.run)
		}
	}
}

func (nb neighbour) run(t *testing.T) {
	ctx := clustertest.Context(t)
	r, shrink, memory, lasts := route{Package: *through == "package", Host: 1, Timeout: writeTimeout}, 1, "3GiB", *length
	if !*full { // on a machine of any speed
		r.Timeout, shrink, memory, lasts = time.Minute, 10, "512MiB", 2*time.Second
	}
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Binary: *command, Flags: []string{"--memory-bytes", memory}})
	g := target{Cluster: c, t: t, leader: must(c.Leader(ctx))}
	must(c.AwaitHead(ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 }))
	settings := must(c.Emulator().Settings(ctx))
	settings.BytesPerSecond = nb.bucketBytesRate
	must(0, c.Emulator().Set(ctx, settings))
	if r.Endpoints = c.Endpoints(); *through == "proxy" {
		r.Endpoints = []string{must(c.AddClientProxy(ctx, r.Endpoints)).ClientAddress}
	}
	modest := r
	if *asUsers {
		g.addUsers(ctx)
		r.User, modest.User = "mallory", "bystander"
	} else {
		modest.Host = 2
	}
	n := &noisy{t: t, route: r, shrink: shrink}
	for i := range n.clients {
		n.clients[i] = r.connect()
		t.Cleanup(func() { n.clients[i].Close() })
	}
	makeNoise := nb.prepare(n)

	epoch, end := must(c.Head(t.Context())).Epoch, g.startModest(modest)
	n.served.Store(0)
	n.refused.Store(0)
	n.failed.Store(0)
	noise, stop := context.WithCancel(t.Context())
	defer time.AfterFunc(lasts, stop).Stop() // a deadline would be sent with each call
	var e experience
	together(makeNoise, func(noise context.Context) {
		<-noise.Done()
		e = end()
	})(noise)

	p99 := percentile(e.Writes, 99)
	t.Logf("modest: median %v, p99 %v, events' p99 %v; noisy, a second: %.0f served, %.0f refused, %.0f failed", percentile(e.Writes, 50), p99,
		percentile(e.Events, 99), float64(n.served.Load())/lasts.Seconds(), float64(n.refused.Load())/lasts.Seconds(), float64(n.failed.Load())/lasts.Seconds())
	if len(e.Failures) > 0 || len(e.Writes) == 0 {
		t.Errorf("beside %d writes, the modest client had %d failures: %q", len(e.Writes), len(e.Failures), e.Failures[:min(len(e.Failures), 3)])
	}
	if !*full {
		return
	}
	if limit := cmp.Or(nb.p99Max, usualP99Max); p99 > limit {
		t.Errorf("the p99 is over %v", limit)
	}
	if now := must(c.Head(t.Context())).Epoch; now != epoch {
		t.Errorf("the leader was deposed: epoch %d became %d", epoch, now)
	}
}

// noisy is the neighbour's side.
type noisy struct {
	t       *testing.T
	route   route
	shrink  int // divides the numbers of callers and of keys
	clients [4]*clientv3.Client

	served, refused, failed atomic.Int64
}

// A call is the i'th that is made, or else that of the i'th caller.
type call = func(_ context.Context, _ *clientv3.Client, i int) error

func key(i int) string { return noisyPrefix + strconv.Itoa(100_000_000+i) }

var noiseBytes = sync.OnceValue(func() string {
	b := make([]byte, 64<<20)
	must(rand.Read(b))
	return string(b)
})

// value returns one that does not compress.
func value(size int) string { return noiseBytes()[mathrand.IntN(len(noiseBytes())-size):][:size] }

func putting(size, keys int) call {
	return func(ctx context.Context, c *clientv3.Client, _ int) error {
		return errorOf(c.Put(ctx, key(mathrand.IntN(keys)), value(size)))
	}
}

func (*noisy) smallPut(ctx context.Context, c *clientv3.Client, i int) error {
	return putting(100, 100_000)(ctx, c, i)
}

func putRun(ctx context.Context, c *clientv3.Client, first, count, size int) error {
	ops := make([]clientv3.Op, count)
	for i := range ops {
		ops[i] = clientv3.OpPut(key(first+i), value(size))
	}
	return errorOf(c.Txn(ctx).Then(ops...).Commit())
}

func drain(events clientv3.WatchChan) error {
	for range events {
	}
	return nil
}

func together(all ...func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		var running sync.WaitGroup
		for _, f := range all {
			running.Go(func() { f(ctx) })
		}
		running.Wait()
	}
}

func (n *noisy) note(err error) {
	switch {
	case err == nil:
		n.served.Add(1)
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		n.refused.Add(1)
	case !errors.Is(err, context.Canceled):
		n.failed.Add(1)
	}
}

func (n *noisy) try(ctx context.Context, f call, i int) error {
	ctx, cancel := context.WithTimeout(ctx, n.route.Timeout)
	defer cancel()
	err := f(ctx, n.clients[i%len(n.clients)], i)
	n.note(err)
	return err
}

// each makes so many calls, all of which must succeed.
func (n *noisy) each(count int, f call) {
	var next atomic.Int64
	var callers sync.WaitGroup
	for range 200 {
		callers.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				if err := f(n.t.Context(), n.clients[i%len(n.clients)], i); err != nil {
					n.t.Error("preparing the noise:", err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func (n *noisy) fill(keys, size int) {
	n.each(keys/n.shrink/100, func(ctx context.Context, c *clientv3.Client, i int) error { return putRun(ctx, c, 100*i, 100, size) })
}

// loop has callers that each make a call as soon as their last has ended.
func (n *noisy) loop(callers int, f call) func(context.Context) {
	all := make([]func(context.Context), callers/n.shrink)
	for i := range all {
		all[i] = func(ctx context.Context) {
			for ctx.Err() == nil {
				if n.try(ctx, f, i) != nil {
					_ = wait.Sleep(ctx, 20*time.Millisecond)
				}
			}
		}
	}
	return together(all...)
}

// pace makes so many calls a second, whatever the answers.
func (n *noisy) pace(rate int, f call) func(context.Context) {
	return func(ctx context.Context) {
		underWay := make(chan struct{}, 100_000)
		var calls sync.WaitGroup
		defer calls.Wait()
		for made, began := 0, time.Now(); wait.Sleep(ctx, time.Millisecond) == nil; {
			for due := int(time.Since(began).Seconds() * float64(rate)); made < due && ctx.Err() == nil; made++ {
				underWay <- struct{}{}
				i := made
				calls.Go(func() {
					_ = n.try(ctx, f, i) // which counts it
					<-underWay
				})
			}
		}
	}
}

func (n *noisy) lists(keys, size, callers int, options ...clientv3.OpOption) func(context.Context) {
	n.fill(keys, size)
	options = append(options, clientv3.WithPrefix())
	return n.loop(callers, func(ctx context.Context, c *clientv3.Client, _ int) error {
		return errorOf(c.Get(ctx, noisyPrefix, options...))
	})
}

// watchers each have a stream of their own.
func (n *noisy) watchers(count int, of func(i int) (key, end string, from int64)) func(context.Context) {
	all := make([]func(context.Context), count)
	for i := range all {
		all[i] = func(ctx context.Context) {
			key, end, from := of(i)
			stream, err := n.clients[i%len(n.clients)].ActiveConnection().NewStream(ctx, &pb.Watch_ServiceDesc.Streams[0], pb.Watch_Watch_FullMethodName)
			if err == nil {
				err = stream.SendMsg(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
					CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end), StartRevision: from},
				}})
			}
			for err == nil {
				err = stream.RecvMsg(new(pb.WatchResponse))
			}
			n.note(cmp.Or(ctx.Err(), err))
		}
	}
	return together(all...)
}
