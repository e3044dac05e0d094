package failover

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/resolver"

	"github.com/cairn-kv/cairn/internal/extension"
)

const (
	balancerName = "cairn"
	// redialInterval lets one attempt to connect finish while every survivor reports the same return.
	redialInterval = time.Second
)

func init() { balancer.Register(poolBuilder{}) }

type poolBuilder struct{}

func (poolBuilder) Name() string { return balancerName }

func (poolBuilder) Build(cc balancer.ClientConn, o balancer.BuildOptions) balancer.Balancer {
	p := &pool{cc: cc, capture: socketCapture{TransportCredentials: o.DialCreds}, started: time.Now()}
	if o.CredsBundle != nil {
		p.capture = socketCapture{TransportCredentials: o.CredsBundle.TransportCredentials(), perCall: o.CredsBundle.PerRPCCredentials()}
	}
	p.reachedAt = p.started
	p.turn.Store(rand.Uint32())
	return p
}

// A pool is the balancer of one gRPC connection. This file keeps its nodes
// connected, liveness.go decides which to give up on, and picker.go chooses among the rest.
type pool struct {
	cc       balancer.ClientConn
	capture  socketCapture
	started  time.Time
	affinity Affinity      // of the calls that name none
	turn     atomic.Uint32 // deals out affinities

	mu         sync.Mutex // guards what follows, and the nodes
	closed     bool
	configured []resolver.Address
	nodes      []*node
	observer   Observer // a pool that has one also discovers nodes
	observed   []NodeState
	timer      *time.Timer
	picker     *picker
	mistakes   mistakes
	reachedAt  time.Time // when there last was a usable node
}

// update makes a change under the lock, and then acts on it.
func (p *pool) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.closed {
		change()
		p.reconcile(time.Now())
	}
}

func (p *pool) UpdateClientConnState(s balancer.ClientConnState) error {
	addresses := make([]resolver.Address, 0, len(s.ResolverState.Endpoints))
	for _, endpoint := range s.ResolverState.Endpoints {
		addresses = append(addresses, endpoint.Addresses...)
	}
	p.update(func() {
		p.observer, _ = s.ResolverState.Attributes.Value(observerKey{}).(Observer)
		p.configured = addresses
		p.adjustNodes()
	})
	return nil
}

// ResolverError leaves the pool with the addresses that it has.
func (p *pool) ResolverError(error) {}

// UpdateSubConnState is never called, since each node has a listener.
func (p *pool) UpdateSubConnState(balancer.SubConn, balancer.SubConnState) {}

// ExitIdle has nothing to do, since a pool always connects.
func (p *pool) ExitIdle() {}

func (p *pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	if p.timer != nil {
		p.timer.Stop()
	}
	for _, n := range p.nodes {
		p.remove(n)
	}
}

// adjustNodes makes the nodes those that are configured, and those that are announced.
func (p *pool) adjustNodes() {
	announced, known := p.announced()
	p.nodes = slices.DeleteFunc(p.nodes, func(n *node) bool {
		keep := slices.ContainsFunc(p.configured, n.address.Equal)
		if n.discovered {
			keep = !known || announced[n.address.Addr] == identity{n.cluster, n.member}
		}
		if !keep {
			p.remove(n)
		}
		return !keep
	})
	for _, address := range p.configured {
		p.add(&node{address: address})
	}
	for address, id := range announced {
		p.add(&node{address: resolver.Address{Addr: address, ServerName: address}, discovered: true, cluster: id.cluster, member: id.member})
	}
}

type identity struct{ cluster, member uint64 }

// announced returns, by address, the members that the nodes report and that no
// configured address leads to. It returns false if no node reports anything.
func (p *pool) announced() (members map[string]identity, known bool) {
	if p.observer == nil {
		return nil, false
	}
	members = map[string]identity{}
	for _, n := range p.nodes {
		view := n.view()
		if view == nil {
			continue
		}
		known = true
		for _, m := range view.Members {
			address, err := parseEndpoint(m.ClientURL)
			isConfigured := slices.ContainsFunc(p.nodes, func(other *node) bool { return !other.discovered && other.member == m.ID })
			if err == nil && !isConfigured {
				members[address.Addr] = identity{view.Cluster, m.ID}
			}
		}
	}
	return members, known
}

// add connects to n, unless the pool has its address already.
func (p *pool) add(n *node) {
	if slices.ContainsFunc(p.nodes, func(other *node) bool { return other.address.Addr == n.address.Addr }) {
		return
	}
	capture := p.capture
	capture.latest = &n.socket
	n.done = func(balancer.DoneInfo) { n.calls.Add(-1) }
	//lint:ignore SA1019 Only giving it several addresses is deprecated.
	sub, err := p.cc.NewSubConn([]resolver.Address{n.address}, balancer.NewSubConnOptions{
		//lint:ignore SA1019 Its replacement needs credentials of our own, and these are the caller's.
		CredsBundle:   captureBundle{capture},
		StateListener: func(s balancer.SubConnState) { p.update(func() { p.noteState(n, s) }) },
	})
	if err != nil { // the whole connection is closing
		return
	}
	n.sub, n.addedAt, p.nodes = sub, time.Now(), append(p.nodes, n)
	sub.Connect()
}

func (p *pool) remove(n *node) {
	n.sub.Shutdown()
	if n.link != nil {
		n.link.close()
		n.link = nil
	}
}

func (p *pool) noteState(n *node, s balancer.SubConnState) {
	if !slices.Contains(p.nodes, n) {
		return
	}
	if n.link != nil {
		// After a GOAWAY gRPC would let calls go on, but nobody would be watching that socket.
		p.leave(n, Disconnected)
	}
	switch s.ConnectivityState {
	case connectivity.Ready:
		l := n.openLink()
		n.link, n.err = l, nil
		go l.follow(func(view *extension.View) { p.update(func() { p.noteView(n, l, view) }) })
	case connectivity.TransientFailure:
		n.tried, n.err = true, s.ConnectionError
	case connectivity.Idle:
		n.sub.Connect()
	}
}

var errOtherMember = errors.New("the address leads to something other than the member that announces it")

func (p *pool) noteView(n *node, l *link, view *extension.View) {
	if n.link != l {
		return
	}
	before := l.view
	n.tried, l.greeted, l.view = true, true, view
	if !n.usable() {
		n.err = errOtherMember
	}
	if n.view() == nil {
		return
	}
	n.cluster, n.member = view.Cluster, view.Self
	// Only a change is news. The first view of a node that was cut off has everyone else silent.
	before = cmp.Or(before, view)
	for _, other := range slices.Clone(p.nodes) {
		switch isSilent, wasSilent := view.Silent(other.member), before.Silent(other.member); {
		case isSilent && !wasSilent && other.link != nil:
			p.suspect(other.link)
		case wasSilent && !isSilent && other.link == nil:
			p.redial(other)
		}
	}
	p.adjustNodes()
}

// redial connects afresh to a node that is reported to be back. The attempt that is
// under way may be waiting seconds to repeat a lost packet, and if another node died
// meanwhile, all its clients would crowd onto the third.
func (p *pool) redial(n *node) {
	if time.Since(n.addedAt) < redialInterval {
		return
	}
	p.remove(n)
	p.nodes = slices.DeleteFunc(p.nodes, func(other *node) bool { return other == n })
	p.add(&node{address: n.address, discovered: n.discovered, cluster: n.cluster, member: n.member, tried: true, leftAt: n.leftAt})
}

// leave fails the calls on n, which gRPC then connects to again.
func (p *pool) leave(n *node, why Reason) {
	n.link.close()
	n.link = nil
	if why != Disconnected {
		n.leftAt = time.Now()
	}
	if p.observer != nil {
		p.observer.Left(n.address.Addr, why)
	}
}

// reconcile acts on all that has happened or come due, and sets the timer.
func (p *pool) reconcile(now time.Time) {
	next := earliest(p.checkProbes(now), p.checkBehind(now), p.publish(now), now.Add(checkInterval))
	p.countMistakes(now)
	if p.timer == nil {
		p.timer = time.AfterFunc(next.Sub(now), func() { p.update(func() {}) })
	} else {
		p.timer.Reset(next.Sub(now))
	}
	p.report()
}

func (p *pool) report() {
	if p.observer == nil {
		return
	}
	states := make([]NodeState, len(p.nodes))
	for i, n := range p.nodes {
		states[i] = NodeState{Address: n.address.Addr, Usable: n.usable(), Ready: n.ready()}
		if n.err != nil {
			states[i].Error = n.err.Error()
		}
	}
	if !slices.Equal(states, p.observed) {
		p.observed = states
		p.observer.Nodes(states)
	}
}

// earliest returns the first of the times that are not zero.
func earliest(times ...time.Time) (first time.Time) {
	for _, t := range times {
		if first.IsZero() || !t.IsZero() && t.Before(first) {
			first = t
		}
	}
	return first
}
