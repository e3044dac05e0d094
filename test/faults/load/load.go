// Package load is the clients of a fault run. They use the stock etcd client
// against any endpoints, and record all that they send and get.
//
// Most requests are sent on a timer, whether or not earlier ones were answered,
// so that they pile up at a stalled node as a fleet's would.
package load

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// A Size says how heavy the load is. Rates are per second, over all endpoints.
type Size struct {
	Writes, Reads  int // about a fifth of the writes lose their compare
	WritesWithIDs  int // more writes, which are repeated or resolved; only Cairn can
	ValueSwaps     int // more writes, which compare a value that was just read
	Keys           int
	ValueBytes     int           // the mean of a long-tailed distribution
	NarrowWatchers int           // on each endpoint, beside one of each other kind
	CompactBehind  time.Duration // how much history compaction leaves; 0 never compacts
}

var (
	// Small suits a test that shares two cores with the race detector.
	Small = Size{Writes: 90, Reads: 45, WritesWithIDs: 20, Keys: 400, ValueBytes: 400, NarrowWatchers: 2, CompactBehind: 6 * time.Second}
	// Full confirms over 3,000 writes and 20 MB a second.
	Full = Size{Writes: 3900, Reads: 600, WritesWithIDs: 200, Keys: 50_000, ValueBytes: 6700, NarrowWatchers: 32, CompactBehind: 20 * time.Second}
)

const (
	// requestTimeout outlasts every fault, so that an error is never mere impatience.
	requestTimeout = 90 * time.Second
	retryInterval  = 100 * time.Millisecond
)

var waitForReady = grpc.WaitForReady(true)

// withTCPKeepalive dials with Go's probes, which come within seconds where gRPC
// leaves them at two hours. A client that only listens has no other way to learn
// that a machine lost power. The kernel answers them for a paused node, so unlike
// gRPC's pings they let requests stay queued there.
var withTCPKeepalive = grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
	if path, ok := strings.CutPrefix(address, "unix://"); ok {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
})

// A Load is a running set of clients.
type Load struct {
	size      Size
	began     time.Time
	endpoints []*endpoint
	roaming   *clientv3.Client // knows every endpoint
	// bare are the streams that cannot resume by themselves. Only a load on routes has any.
	bare []*bareStream

	// The context of every request and watch, which ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// finishing ends when no more requests are to be started.
	finishing         context.Context
	finish            context.CancelFunc
	senders, watchers sync.WaitGroup

	serial   atomic.Int64 // makes values and lease ids unique
	newest   atomic.Int64 // the highest revision in any answer
	final    atomic.Int64 // set by Finish: the load's own writes are all before it
	lastMods sync.Map     // key to the last mod revision seen, for compares

	mu        sync.Mutex // guards the fields below
	record    record.Record
	revisions []int64 // newest, sampled each second
	stalled   []*record.Watch
}

type endpoint struct {
	address string // or the name of its route
	route   Route
	client  *clientv3.Client
	once    *client.Client // writes with request ids
	// lastWrite is the Call of the newest confirmed write.
	lastWrite atomic.Int64
}

// Start starts clients on every endpoint of a store that must be empty.
func Start(addresses []string, size Size) (*Load, error) {
	var routes []Route
	for _, address := range addresses {
		routes = append(routes, direct(address))
	}
	l, err := connect(context.Background(), routes, direct(addresses...), size)
	if err != nil {
		return nil, err
	}
	for _, e := range l.endpoints {
		l.follow(record.Watch{Endpoint: e.address, Range: everything}, l.watchSlowly)
	}
	l.start()
	return l, nil
}

// connect returns a load that has its clients, and has yet to start.
func connect(ctx context.Context, routes []Route, roaming Route, size Size) (_ *Load, err error) {
	l := &Load{size: size, began: time.Now()}
	l.record.Began, l.record.ValueBytes = l.began, map[record.Digest]int{}
	l.newest.Store(1)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.finishing, l.finish = context.WithCancel(l.ctx)
	if l.roaming, err = roaming.client(ctx); err != nil {
		return nil, err
	}
	for _, route := range routes {
		e, err := route.dial(ctx)
		if err != nil {
			l.Close()
			return nil, err
		}
		l.endpoints = append(l.endpoints, e)
	}
	return l, nil
}

func (l *Load) start() {
	for _, e := range l.endpoints {
		l.startSenders(e)
		l.startWatchers(e)
	}
	l.senders.Go(l.compact)
	l.senders.Go(l.stirQuietKeys)
}

func (e *endpoint) close() {
	e.client.Close()
	e.once.Close()
}

func config(addresses ...string) clientv3.Config {
	// A restarted node should feel the load at once, not after minutes of backoff.
	prompt := backoff.DefaultConfig
	prompt.BaseDelay, prompt.MaxDelay = retryInterval, 5*retryInterval
	return clientv3.Config{
		Endpoints: addresses, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{withTCPKeepalive, grpc.WithConnectParams(grpc.ConnectParams{Backoff: prompt, MinConnectTimeout: requestTimeout})},
	}
}

// Now returns the time on the record's clock.
func (l *Load) Now() record.Time { return time.Since(l.began) }

// Revision returns the highest revision in any answer so far.
func (l *Load) Revision() int64 { return l.newest.Load() }

// Deposed notes that an epoch's leader was frozen at some time, until it had a successor.
func (l *Load) Deposed(epoch uint64, at record.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Depositions = append(l.record.Depositions, record.Deposition{Epoch: epoch, At: at})
}

func (l *Load) endpoint(address string) *endpoint {
	return l.endpoints[slices.IndexFunc(l.endpoints, func(e *endpoint) bool { return e.address == address })]
}

// AwaitWrites waits until each endpoint has confirmed a write sent from now on.
func (l *Load) AwaitWrites(ctx context.Context, addresses ...string) error {
	since := l.Now()
	for _, address := range addresses {
		for record.Time(l.endpoint(address).lastWrite.Load()) < since {
			if !sleep(ctx, retryInterval/10) {
				return fmt.Errorf("%s confirmed no write sent after %v: %w", address, since, ctx.Err())
			}
		}
	}
	return nil
}

// Finish needs every endpoint to be up. It stops the load and waits for all
// answers, for the key leases to expire, and for every watcher to catch up. It
// then inspects each endpoint.
func (l *Load) Finish(ctx context.Context) error {
	defer context.AfterFunc(ctx, l.cancel)()
	l.finish()
	l.senders.Wait()
	if err := l.awaitEmpty(l.ctx, prefix(leasedKeys)); err != nil {
		return err
	}
	// One last write, to every watched range, lets each watcher know that it is done.
	l.final.Store(l.Revision() + 1)
	if _, err := l.insist(l.ctx, l.endpoints[0], l.touchEveryRange); err != nil {
		return err
	}
	l.watchers.Wait()
	if err := l.stalledWatches(); err != nil {
		return err
	}
	for _, e := range l.endpoints {
		route := e.route
		route.Member = 0 // any node will do by now
		if _, err := l.inspect(ctx, route, false); err != nil {
			return err
		}
	}
	return nil
}

// awaitEmpty waits until a range of leased keys has none.
func (l *Load) awaitEmpty(ctx context.Context, keys record.Range) error {
	for {
		op, err := l.insist(ctx, l.endpoints[0], func() *request {
			r := get(keys, 0)
			r.Then[0].Limit = pageKeys
			return r
		})
		if err != nil || op.Results[0].Count == 0 {
			return err
		}
		if !sleep(ctx, retryInterval) {
			return fmt.Errorf("keys outlive their leases: %v", op)
		}
	}
}

// insist sends requests until one is answered plainly.
func (l *Load) insist(ctx context.Context, e *endpoint, next func() *request) (*record.Op, error) {
	for {
		op := l.sendWithin(ctx, e, next())
		if op.Outcome != record.Unknown && op.Outcome != record.Refused {
			return op, nil
		}
		if !sleep(ctx, retryInterval) {
			return nil, fmt.Errorf("gave up after %v", op)
		}
	}
}

// Close stops every client, and returns the record.
func (l *Load) Close() record.Record {
	l.cancel()
	l.senders.Wait()
	l.watchers.Wait()
	l.roaming.Close()
	for _, e := range l.endpoints {
		e.close()
	}
	return l.record
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}

func raise(a *atomic.Int64, to int64) {
	for was := a.Load(); was < to && !a.CompareAndSwap(was, to); was = a.Load() {
	}
}
