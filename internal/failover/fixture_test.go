package failover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A fixture is three servers of one store, each behind a tcpProxy, and a connection to them.
type fixture struct {
	*testing.T
	ctx         context.Context
	store       *apitest.Node
	servers     []*server
	conn        *grpc.ClientConn
	windowBytes int32 // of each stream that conn opens

	mu     sync.Mutex // guards what follows
	states []NodeState
	left   []Reason
}

// newFixture returns a fixture whose connection is given one address, and has found the others.
func newFixture(t *testing.T, o etcdapi.Options) *fixture {
	t.Parallel()
	r := newCluster(t, o, 7)
	r.dial(r.servers[0].proxy.address)
	r.awaitReady(3)
	return r
}

// newCluster returns a fixture that has no connection yet.
func newCluster(t *testing.T, o etcdapi.Options, cluster uint64) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	r := &fixture{T: t, ctx: ctx, store: apitest.NewNode(t), windowBytes: 64 << 10}
	var members []etcdapi.Member
	for id := range uint64(3) {
		s := &server{Node: r.store, leaderless: make(chan struct{})}
		s.cluster.Store(&etcdapi.Cluster{ID: cluster, Self: id + 1, Leader: 1, Epoch: 1, Ready: true, Changed: make(chan struct{})})
		_, address := r.store.Serve(t, s, o)
		s.proxy = startTCPProxy(t, address)
		r.servers, members = append(r.servers, s), append(members, etcdapi.Member{ID: id + 1, ClientURL: "http://" + s.proxy.address})
	}
	for _, s := range r.servers {
		s.change(func(c *etcdapi.Cluster) { c.Members = slices.Clone(members) })
	}
	return r
}

func (r *fixture) dial(endpoints ...string) {
	retrier := &Retrier{RetryTimeout: time.Minute, Unknown: func(_ string, cause error) error { return fmt.Errorf("unknown: %w", cause) }}
	var err error
	r.conn, err = retrier.Dial(endpoints, 0, r, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(r.windowBytes), grpc.WithStaticConnWindowSize(r.windowBytes), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	r.must(err)
	r.Cleanup(func() { r.conn.Close() })
}

func (r *fixture) Nodes(states []NodeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.states = states
}

func (r *fixture) Left(_ string, why Reason) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.left = append(r.left, why)
}

func (r *fixture) reasons() []Reason {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.left)
}

func (r *fixture) awaitStates(what string, wanted func([]NodeState) bool) {
	r.Helper()
	for {
		r.mu.Lock()
		states := r.states
		r.mu.Unlock()
		if wanted(states) {
			return
		}
		if wait.Sleep(r.ctx, time.Millisecond) != nil {
			r.Fatalf("waiting for %s, the pool has %+v", what, states)
		}
	}
}

func (r *fixture) awaitReady(nodes int) {
	r.Helper()
	r.awaitStates("ready nodes", func(states []NodeState) bool {
		return len(slices.DeleteFunc(slices.Clone(states), func(n NodeState) bool { return !n.Ready })) == nodes
	})
}

func (r *fixture) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// commit writes straight to the store, without the connection, and returns the revision.
func (r *fixture) commit(c store.Command) int64 {
	v, _ := r.store.Submit(r.ctx, store.Proposal{Command: c})
	if err := v.Err(); err != nil {
		r.Error(err)
	}
	return v.RevisionAfter()
}

func (r *fixture) put(key string, value []byte) int64 {
	return r.commit(store.Put(&pb.PutRequest{Key: []byte(key), Value: value}))
}

// inUse returns the server that the connection's calls go to.
func (r *fixture) inUse() *server {
	r.Helper()
	response, err := pb.NewKVClient(r.conn).Range(r.ctx, &pb.RangeRequest{Key: []byte("any")})
	r.must(err)
	return r.servers[response.Header.MemberId-1]
}

// resetAll breaks every connection, as the death of each process would.
func (r *fixture) resetAll() {
	for _, s := range r.servers {
		s.proxy.reset()
	}
}

// A server is a node whose view of the cluster the test sets.
type server struct {
	*apitest.Node
	proxy      *tcpProxy
	cluster    atomic.Pointer[etcdapi.Cluster]
	leaderless chan struct{}
	stale      atomic.Bool // it cannot catch up with its leader
}

func (s *server) Sync(ctx context.Context) error {
	for s.stale.Load() {
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return s.Node.Sync(ctx)
}

func (s *server) Leaderless() <-chan struct{} { return s.leaderless }

func (s *server) Cluster() etcdapi.Cluster { return *s.cluster.Load() }

func (s *server) change(edit func(*etcdapi.Cluster)) {
	next := s.Cluster()
	next.Members, next.Changed = slices.Clone(next.Members), make(chan struct{})
	edit(&next)
	close(s.cluster.Swap(&next).Changed)
}

// packetBytes is what one Ethernet packet carries.
const packetBytes = 1448

// A tcpProxy carries a server's connections, and can break, silence or slow them.
type tcpProxy struct {
	address   string
	target    atomic.Pointer[string] // of new connections
	silent    atomic.Bool
	deaf      atomic.Bool  // it drops only what clients send
	answers   atomic.Int64 // how many reads the server has given it
	open      atomic.Int64 // how many connections their clients have not closed
	greetings atomic.Int64 // how many connections have begun to speak
	// bytesPerSecond, if not zero, limits each direction of each connection.
	bytesPerSecond atomic.Int64
	// smallPacketsOnly stops a client's bytes for good once it sends packetBytes at a time.
	smallPacketsOnly atomic.Bool

	mu    sync.Mutex // guards conns
	conns []net.Conn
}

func startTCPProxy(t *testing.T, target string) *tcpProxy {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &tcpProxy{address: l.Addr().String()}
	r.target.Store(&target)
	t.Cleanup(func() { l.Close(); r.reset() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			r.mu.Lock() // so that a reset after a change of target misses no connection to the old one
			far, err := net.Dial("tcp", *r.target.Load())
			if err != nil {
				r.mu.Unlock()
				near.Close()
				continue
			}
			r.conns = append(r.conns, near, far)
			r.mu.Unlock()
			go r.pump(near, far, true)
			r.open.Add(1)
			go func() { r.pump(far, near, false); r.open.Add(-1) }()
		}
	}()
	return r
}

func (r *tcpProxy) pump(to, from net.Conn, fromServer bool) {
	defer to.Close()
	buffer := make([]byte, 16<<10)
	for first, stuck := true, false; ; first = false {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if rate := r.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(int64(n) * int64(time.Second) / rate))
		}
		if fromServer {
			r.answers.Add(1)
		}
		stuck = stuck || !fromServer && n >= packetBytes && r.smallPacketsOnly.Load()
		if !stuck && !r.silent.Load() && (fromServer || !r.deaf.Load()) {
			_, _ = to.Write(buffer[:n]) // the other pump finds the error
		}
		if first && !fromServer {
			r.greetings.Add(1)
		}
	}
}

func (r *tcpProxy) reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.conns = nil
}

// drain receives until a stream ends, and returns the error unless it ended well.
func drain[T any](stream grpc.ServerStreamingClient[T], each func(*T)) error {
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		each(response)
	}
}
