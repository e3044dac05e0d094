package failover

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/attributes"
	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/failover/grpcclient"
	"github.com/cairn-kv/cairn/internal/format/extension"
)

// A Channel is to the proxy what a grpc.ClientConn is to package client. It has the
// same pool and the same interceptors, over the connections of package grpcclient.
type Channel struct {
	retrier *Retrier
	ended   func(tags []any)
	pool    balancer.Balancer
	state   atomic.Pointer[channelState]
}

// A channelState is what a pool has last published.
type channelState struct {
	picker   *picker // nil at first
	closed   bool
	replaced chan struct{}
}

// settings are what a Channel tells its pool, as a resolver would.
type settings struct{ observer Observer }

type settingsKey struct{}

// Open returns a Channel that starts from endpoints, and also finds the nodes that are not among them.
// ended hears of the attempts of SendAhead, as from grpcclient.New.
func (r *Retrier) Open(endpoints []string, scope Scope, o Observer, creds credentials.TransportCredentials, ended func(tags []any)) (*Channel, error) {
	state, err := resolve(endpoints, o)
	if err != nil {
		return nil, err
	}
	c := &Channel{retrier: r, ended: ended}
	c.state.Store(&channelState{replaced: make(chan struct{})})
	c.pool = poolBuilder{}.Build(poolHost{channel: c}, balancer.BuildOptions{DialCreds: creds})
	return c, c.pool.UpdateClientConnState(balancer.ClientConnState{ResolverState: state, BalancerConfig: &poolConfig{Scope: scope}})
}

func resolve(endpoints []string, o Observer) (resolver.State, error) {
	state := resolver.State{Attributes: attributes.New(settingsKey{}, settings{o})}
	for _, endpoint := range endpoints {
		address, err := parseEndpoint(endpoint)
		if err != nil {
			return state, err
		}
		state.Endpoints = append(state.Endpoints, resolver.Endpoint{Addresses: []resolver.Address{address}})
	}
	return state, nil
}

// Waits reports whether calls may be waiting for a failover: no node is ready, or one that has been asked says nothing.
func (c *Channel) Waits() bool {
	p := c.pool.(*pool)
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.ContainsFunc(p.nodes, (*node).ready) || slices.ContainsFunc(p.nodes, func(n *node) bool {
		return n.usable() && (n.link.probing || n.traffic.waiting.Load().Load() > 0) && time.Since(n.link.socket.heardAt()) > promptAnswer
	})
}

// HasLostItsCluster reports whether calls fail with ErrOtherCluster, after the endpoints have once led to the channel's own.
func (c *Channel) HasLostItsCluster() bool {
	p := c.pool.(*pool)
	p.mu.Lock()
	defer p.mu.Unlock()
	k := p.picker.Load()
	return p.served.cluster != 0 && k != nil && errors.Is(k.failure, ErrOtherCluster)
}

// Voterless reports whether a ready node says that writes commit through the bucket.
func (c *Channel) Voterless() bool {
	k := c.state.Load().picker
	return k != nil && k.voterless
}

// Close fails every call.
func (c *Channel) Close() {
	c.pool.Close()
	c.publish(channelState{closed: true})
}

func (c *Channel) publish(s channelState) {
	s.replaced = make(chan struct{})
	close(c.state.Swap(&s).replaced)
}

// Invoke implements grpc.ClientConnInterface.
func (c *Channel) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return c.retrier.interceptUnary(ctx, method, request, reply, nil, c.invokeOnce, options...)
}

// NewStream implements grpc.ClientConnInterface. The caller must end ctx sooner or later.
func (c *Channel) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.retrier.interceptStream(ctx, desc, nil, method, c.openOnce, options...)
}

func (c *Channel) invokeOnce(ctx context.Context, method string, request, reply any, _ *grpc.ClientConn, options ...grpc.CallOption) error {
	if a := aheadOf(ctx); a != nil {
		return a.await(ctx, reply)
	}
	conn, done, err := c.pick(ctx)
	if err != nil {
		return err
	}
	if payer := c.retrier.payerFor(ctx, request); payer != nil {
		options = append(slices.Clip(options), grpcclient.PaidBy{Payer: payer})
	}
	err = conn.Invoke(withTicket(ctx), method, request, reply, options...)
	done(balancer.DoneInfo{Err: err, BytesReceived: err == nil})
	return err
}

func (c *Channel) openOnce(ctx context.Context, desc *grpc.StreamDesc, _ *grpc.ClientConn, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	conn, done, err := c.pick(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { done(balancer.DoneInfo{Err: ctx.Err()}) })
	return conn.NewStream(ctx, desc, method, options...)
}

func (r *Retrier) payerFor(ctx context.Context, request any) grpcclient.Payer {
	if r.PayerOf == nil || !isRead(request) {
		return nil
	}
	return r.PayerOf(ctx)
}

// withTicket returns the context in which to make a call whose node has just been picked.
func withTicket(ctx context.Context) context.Context {
	if ticket := ticketFor(ctx); ticket != "" {
		return metadata.AppendToOutgoingContext(ctx, extension.TicketKey, ticket)
	}
	return ctx
}

var errClosed = status.Error(codes.Canceled, "cairn: the connection to the cluster is closing")

// pick waits until the pool has a node for a call, or fails it. done must be called when the call has ended.
func (c *Channel) pick(ctx context.Context) (_ *grpcclient.Conn, done func(balancer.DoneInfo), _ error) {
	for {
		conn, done, changed, err := c.tryPick(ctx)
		if conn != nil || err != nil {
			return conn, done, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// tryPick is pick, but in place of waiting it returns a channel that is closed when it may do better.
func (c *Channel) tryPick(ctx context.Context) (_ *grpcclient.Conn, done func(balancer.DoneInfo), changed <-chan struct{}, _ error) {
	state := c.state.Load()
	switch {
	case state.closed:
		return nil, nil, nil, errClosed
	case state.picker == nil:
		return nil, nil, state.replaced, nil
	}
	result, err := state.picker.pick(ctx)
	if errors.Is(err, balancer.ErrNoSubConnAvailable) {
		return nil, nil, state.replaced, nil
	} else if err != nil {
		return nil, nil, nil, err
	}
	conn, changed := result.SubConn.(*subConn).withRoom(state.replaced)
	if conn == nil {
		result.Done(balancer.DoneInfo{})
		return nil, nil, changed, nil
	}
	conn.Label(result.Metadata)
	return conn, result.Done, state.replaced, nil
}

// A poolHost is the part of balancer.ClientConn that a pool uses. It is called under the pool's lock.
type poolHost struct {
	balancer.ClientConn // nil
	channel             *Channel
}

func (h poolHost) UpdateState(s balancer.State) {
	h.channel.publish(channelState{picker: s.Picker.(*picker)})
}

func (h poolHost) NewSubConn(addresses []resolver.Address, o balancer.NewSubConnOptions) (balancer.SubConn, error) {
	//lint:ignore SA1019 See pool.dial.
	s := &subConn{address: addresses[0], creds: o.CredsBundle.TransportCredentials(), report: o.StateListener, ended: h.channel.ended}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}
