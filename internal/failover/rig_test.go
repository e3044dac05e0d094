package failover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver/manual"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A rig is three servers of one store, each behind a relay, and a connection to them.
type rig struct {
	*testing.T
	ctx         context.Context
	store       *apitest.Node
	servers     []*server
	conn        grpc.ClientConnInterface
	named       uint64 // the cluster that conn is told to serve
	windowBytes int32  // of each stream that conn opens

	mu     sync.Mutex // guards what follows
	states []NodeState
	left   []Reason
}

// newRig returns a rig whose connection is given one address, and has found the others.
func newRig(t *testing.T, o etcdapi.Options) *rig {
	t.Parallel()
	r := newCluster(t, o, 7)
	r.dial(r.servers[0].relay.address)
	r.awaitReady(3)
	return r
}

// newCluster returns a rig that has no connection yet.
func newCluster(t *testing.T, o etcdapi.Options, cluster uint64) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	r := &rig{T: t, ctx: ctx, store: apitest.NewNode(t), windowBytes: 64 << 10}
	var members []etcdapi.Member
	for id := range uint64(3) {
		s := &server{Node: r.store, leaderless: make(chan struct{})}
		s.cluster.Store(&etcdapi.Cluster{ID: cluster, Self: id + 1, Leader: 1, Epoch: 1, Ready: true, Changed: make(chan struct{})})
		_, address := r.store.Serve(t, s, o)
		s.relay = startRelay(t, address)
		r.servers, members = append(r.servers, s), append(members, etcdapi.Member{ID: id + 1, ClientURL: "http://" + s.relay.address})
	}
	for _, s := range r.servers {
		s.change(func(c *etcdapi.Cluster) { c.Members = slices.Clone(members) })
	}
	return r
}

// dial gives the rig gRPC's own client, unless the test is named for a Channel.
func (r *rig) dial(endpoints ...string) {
	retrier := &Retrier{Patience: time.Minute, Unknown: func(_ string, cause error) error { return fmt.Errorf("unknown: %w", cause) }}
	if strings.HasPrefix(r.Name(), "TestAChannel") {
		channel, err := retrier.Open(endpoints, Scope{Cluster: r.named}, r, insecure.NewCredentials(), nil)
		r.must(err)
		r.conn = channel
		r.Cleanup(channel.Close)
		return
	}
	conn, err := retrier.dial(endpoints, r.named, r, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(r.windowBytes), grpc.WithStaticConnWindowSize(r.windowBytes), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	r.must(err)
	r.conn = conn
	r.Cleanup(func() { conn.Close() })
}

// dial is Open on gRPC's own client, which is what package client has.
func (r *Retrier) dial(endpoints []string, cluster uint64, o Observer, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	state, err := resolve(endpoints, o)
	if err != nil {
		return nil, err
	}
	source := manual.NewBuilderWithScheme(balancerName)
	source.InitialState(state)
	conn, err := grpc.NewClient(balancerName+":///cluster", append(r.DialOptions(Scope{Cluster: cluster}, options...), grpc.WithResolvers(source))...)
	if err == nil {
		conn.Connect()
	}
	return conn, err
}

func (r *rig) Nodes(states []NodeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.states = states
}

func (r *rig) Left(_ string, why Reason) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.left = append(r.left, why)
}

func (r *rig) reasons() []Reason {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.left)
}

func (r *rig) awaitStates(what string, wanted func([]NodeState) bool) {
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

func (r *rig) awaitReady(nodes int) {
	r.Helper()
	r.awaitStates("ready nodes", func(states []NodeState) bool {
		return len(slices.DeleteFunc(slices.Clone(states), func(n NodeState) bool { return !n.Ready })) == nodes
	})
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// commit writes behind the connection's back, and returns the revision.
func (r *rig) commit(c store.Command) int64 {
	v, _ := r.store.Submit(r.ctx, store.Proposal{Command: c})
	if err := v.Err(); err != nil {
		r.Error(err)
	}
	return v.RevisionAfter()
}

func (r *rig) put(key string, value []byte) int64 {
	return r.commit(store.Put(&pb.PutRequest{Key: []byte(key), Value: value}))
}

// inUse returns the server that the connection's calls go to.
func (r *rig) inUse() *server {
	r.Helper()
	response, err := pb.NewKVClient(r.conn).Range(r.ctx, &pb.RangeRequest{Key: []byte("any")})
	r.must(err)
	return r.servers[response.Header.MemberId-1]
}

// resetAll breaks every connection, as the death of each process would.
func (r *rig) resetAll() {
	for _, s := range r.servers {
		s.relay.reset()
	}
}

// A server is a node whose view of the cluster the test sets.
type server struct {
	*apitest.Node
	relay      *relay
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

// A relay carries a server's connections, and can break, silence or slow them.
type relay struct {
	address   string
	target    atomic.Pointer[string] // of new connections
	silent    atomic.Bool
	deaf      atomic.Bool  // it drops only what clients send
	answers   atomic.Int64 // how many reads the server has given it
	greetings atomic.Int64 // how many connections have begun to speak
	// bytesPerSecond, if not zero, limits each direction of each connection.
	bytesPerSecond atomic.Int64
	// smallPacketsOnly stops a client's bytes for good once it sends packetBytes at a time.
	smallPacketsOnly atomic.Bool
	// smallAnswersOnly does the same to the server's.
	smallAnswersOnly atomic.Bool

	mu    sync.Mutex // guards conns
	conns []net.Conn
}

func startRelay(t *testing.T, target string) *relay {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &relay{address: l.Addr().String()}
	r.target.Store(&target)
	t.Cleanup(func() { l.Close(); r.reset() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			target := r.target.Load()
			far, err := net.Dial("tcp", *target)
			if err != nil {
				near.Close()
				continue
			}
			r.mu.Lock()
			r.conns = append(r.conns, near, far)
			r.mu.Unlock()
			if r.target.Load() != target { // redirect has missed it
				near.Close()
			}
			go r.pump(near, far, true)
			go r.pump(far, near, false)
		}
	}()
	return r
}

func (r *relay) pump(to, from net.Conn, fromServer bool) {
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
		stuck = stuck || n >= packetBytes && (!fromServer && r.smallPacketsOnly.Load() || fromServer && r.smallAnswersOnly.Load())
		if !stuck && !r.silent.Load() && (fromServer || !r.deaf.Load()) {
			_, _ = to.Write(buffer[:n]) // the other pump finds the error
		}
		if first && !fromServer {
			r.greetings.Add(1)
		}
	}
}

func (r *relay) reset() {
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
