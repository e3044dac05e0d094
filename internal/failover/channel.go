package failover

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A Transport carries calls on one socket. It never sends one again by itself.
type Transport interface {
	grpc.ClientConnInterface
	// Serve returns when the connection has failed, and has failed all its calls as Unavailable.
	Serve() error
}

// A Connector makes a Transport from a newly dialed socket. Before it sends anything it must pass the socket
// through secure, which does the TLS handshake if there is one.
type Connector func(raw net.Conn, secure func(net.Conn) (net.Conn, error), authority string) (Transport, error)

// A Channel takes the place of grpc.ClientConn for the proxy, which has a Transport of its own. It hosts the
// same pool and the same interceptors. It passes call options to the Transport without interpreting them. The
// caller must end the context of each stream, or the pool goes on counting the stream as in progress.
type Channel struct {
	retrier *Retrier
	connect Connector
	pool    balancer.Balancer
	state   atomic.Pointer[channelState]
}

type channelState struct {
	picker   balancer.Picker // nil at first
	replaced chan struct{}
}

// Open returns a Channel that connects to the endpoints, and also to the nodes that those announce. It serves
// the given cluster. If cluster is 0, it serves the one that most endpoints lead to at first.
func (r *Retrier) Open(endpoints []string, cluster uint64, o Observer, creds credentials.TransportCredentials, connect Connector) (*Channel, error) {
	state, err := r.initialState(endpoints, cluster, o)
	if err != nil {
		return nil, err
	}
	c := &Channel{retrier: r, connect: connect}
	c.state.Store(&channelState{replaced: make(chan struct{})})
	c.pool = poolBuilder{}.Build(poolHost{channel: c}, balancer.BuildOptions{DialCreds: creds})
	return c, c.pool.UpdateClientConnState(balancer.ClientConnState{ResolverState: state})
}

// Close closes every connection. Calls that are in progress go on failing until their contexts end.
func (c *Channel) Close() { c.pool.Close() }

// Invoke implements grpc.ClientConnInterface.
func (c *Channel) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return c.retrier.interceptUnary(ctx, method, request, reply, nil, c.invokeOnce, options...)
}

// NewStream implements grpc.ClientConnInterface. A stream that fails over is a Router.
func (c *Channel) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.retrier.interceptStream(ctx, desc, nil, method, c.openOnce, options...)
}

func (c *Channel) invokeOnce(ctx context.Context, method string, request, reply any, _ *grpc.ClientConn, options ...grpc.CallOption) error {
	transport, done, err := c.pick(ctx, method)
	if err != nil {
		return err
	}
	err = transport.Invoke(ctx, method, request, reply, options...)
	done(balancer.DoneInfo{Err: err, BytesReceived: err == nil})
	return err
}

func (c *Channel) openOnce(ctx context.Context, desc *grpc.StreamDesc, _ *grpc.ClientConn, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	transport, done, err := c.pick(ctx, method)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { done(balancer.DoneInfo{Err: ctx.Err()}) })
	return transport.NewStream(ctx, desc, method, options...)
}

// pick waits until the pool has a node for a call, or fails the call. The caller must call the returned
// function when the call has ended.
func (c *Channel) pick(ctx context.Context, method string) (Transport, func(balancer.DoneInfo), error) {
	for {
		state := c.state.Load()
		result, err := balancer.PickResult{}, balancer.ErrNoSubConnAvailable
		if state.picker != nil {
			result, err = state.picker.Pick(balancer.PickInfo{FullMethodName: method, Ctx: ctx})
		}
		if err == nil {
			if transport := result.SubConn.(*subConn).transport.Load(); transport != nil {
				return *transport, result.Done, nil
			}
			result.Done(balancer.DoneInfo{Err: status.Error(codes.Unavailable, "the connection has ended")})
		} else if !errors.Is(err, balancer.ErrNoSubConnAvailable) {
			return nil, nil, err
		}
		select {
		case <-state.replaced:
		case <-ctx.Done():
			return nil, nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// A poolHost implements the part of balancer.ClientConn that a pool uses. Its methods are called under the
// pool's lock.
type poolHost struct {
	balancer.ClientConn // nil
	channel             *Channel
}

func (h poolHost) UpdateState(s balancer.State) {
	close(h.channel.state.Swap(&channelState{s.Picker, make(chan struct{})}).replaced)
}

func (h poolHost) NewSubConn(addresses []resolver.Address, o balancer.NewSubConnOptions) (balancer.SubConn, error) {
	//lint:ignore SA1019 See pool.dial.
	s := &subConn{connect: h.channel.connect, address: addresses[0], creds: o.CredsBundle.TransportCredentials(), report: o.StateListener}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// A subConn implements the part of balancer.SubConn that a pool uses.
type subConn struct {
	balancer.SubConn // nil

	connect   Connector
	address   resolver.Address
	creds     credentials.TransportCredentials
	report    func(balancer.SubConnState)
	ctx       context.Context // ends with Shutdown
	cancel    context.CancelFunc
	transport atomic.Pointer[Transport] // nil unless it is connected
	pause     time.Duration             // after the last attempt to connect
}

// Connect tries once to connect, and reports the state Idle when it is time to try again.
func (s *subConn) Connect() {
	go func() {
		if err := s.serve(); err != nil {
			s.report(balancer.SubConnState{ConnectivityState: connectivity.TransientFailure, ConnectionError: err})
			b := reconnect.Backoff
			s.pause = min(max(b.BaseDelay, time.Duration(b.Multiplier*float64(s.pause))), b.MaxDelay)
			_ = wait.Sleep(s.ctx, time.Duration(float64(s.pause)*(1+b.Jitter*(2*rand.Float64()-1)))) // it fails only if the context has ended, which is checked next
		}
		if s.ctx.Err() == nil {
			s.report(balancer.SubConnState{ConnectivityState: connectivity.Idle})
		}
	}()
}

// serve connects, and serves the connection until it ends. It returns an error only if it could not connect.
func (s *subConn) serve() error {
	connecting, cancel := context.WithTimeout(s.ctx, reconnect.MinConnectTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(connecting, "tcp", s.address.Addr)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(s.ctx, func() { raw.Close() })()
	stopTimeout := context.AfterFunc(connecting, func() { raw.Close() })
	transport, err := s.connect(raw, func(socket net.Conn) (net.Conn, error) {
		secured, _, err := s.creds.ClientHandshake(connecting, s.address.ServerName, socket)
		return secured, err
	}, s.address.ServerName)
	inTime := stopTimeout()
	if !inTime {
		return fmt.Errorf("no answer in %v", reconnect.MinConnectTimeout)
	}
	if err != nil {
		return err
	}
	s.transport.Store(&transport)
	defer s.transport.Store(nil)
	s.report(balancer.SubConnState{ConnectivityState: connectivity.Ready})
	_ = transport.Serve() // the calls that it failed carry the error
	return nil
}

func (s *subConn) GetOrBuildProducer(b balancer.ProducerBuilder) (balancer.Producer, func()) {
	return b.Build(*s.transport.Load()) // the pool calls this only after the state Ready was reported
}

func (s *subConn) Shutdown() { s.cancel() }
