package failover

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

const (
	// startTimeout is how long the first call waits for the nodes that are being dialed. Without
	// that wait a whole fleet would settle on whichever node is nearest.
	startTimeout = 100 * time.Millisecond
	// unreachableAfter is how long calls wait for a usable node before they fail. It equals the time for
	// which a node without a leader keeps the streams that require one.
	unreachableAfter = 3 * time.Second
	// defaultSettleTime is how long a node must have been ready before clients move to it to even out the
	// load. It is also the least time between two such moves of one client. It doubles for a node that is
	// left again and again, as happens to one that cannot carry its share.
	defaultSettleTime = 10 * time.Second
	// spareLeaderFrom is the number of members from which the leader is spared: it ranks last, and so gets no
	// clients. Every write waits for the leader, so its time matters most, and its death then moves no
	// client. The other nodes carry at most a quarter more.
	spareLeaderFrom = 5
)

// An attempt is one try of a call on one node. It travels in the call's context, and carries what the Retrier
// and the picker tell each other.
type attempt struct {
	cluster   *atomic.Uint64               // points to Retrier.cluster
	avoid     *node                        // the node on which the previous attempt failed
	picked    atomic.Pointer[node]         // stays nil if the attempt was never sent
	affinity  atomic.Pointer[Affinity]     // the Affinity for which the node was picked
	countedIn atomic.Pointer[atomic.Int32] // the traffic.waiting counter that includes this attempt, or nil
}

type attemptKey struct{}

// A picker is an immutable snapshot of the pool's usable nodes, from which calls choose without a lock.
type picker struct {
	pool           *pool
	cluster        uint64
	usable         []candidate
	leader, spared *node // either may be nil
	failure        error // fails every call; is set once no node has been usable for a while
}

// A candidate is a node that takes calls.
type candidate struct {
	*node
	sub       balancer.SubConn
	ready     bool
	isSettled bool // it has been ready for long enough to take clients from other nodes
}

// leader returns the node that leads in the latest epoch, or nil if the pool does not know it. spared is the
// same node if the cluster has at least spareLeaderFrom members, and otherwise nil.
func (p *pool) leader() (leader, spared *node) {
	newest := new(extension.View)
	for _, n := range p.nodes {
		if n.usable() && n.link.view.Leader != 0 && n.link.view.Epoch >= newest.Epoch {
			newest = n.link.view
		}
	}
	for _, n := range p.nodes {
		if newest.Leader != 0 && n.member == newest.Leader && (leader == nil || !leader.usable() && n.discovered) {
			leader = n
		}
	}
	if len(newest.Members) >= spareLeaderFrom {
		spared = leader
	}
	return leader, spared
}

// settled reports whether n has been ready for long enough to take clients from other nodes. It also keeps
// n.readyAt and n.departures up to date.
func (n *node) settled(now time.Time, settleTime time.Duration) bool {
	if !n.ready() {
		n.readyAt = time.Time{}
		return false
	}
	n.readyAt = cmp.Or(n.readyAt, now)
	if now.Sub(n.readyAt) > 2*settleTime<<doublingsMax {
		n.departures = 0
	}
	return now.Sub(n.readyAt) >= settleTime<<doublings(n.departures)
}

// publish gives gRPC a new picker if the last one is out of date. It returns the time at which it must be
// called again, or zero.
func (p *pool) publish(now time.Time) (next time.Time) {
	k := &picker{pool: p, cluster: p.cluster}
	k.leader, k.spared = p.leader()
	for _, n := range p.nodes {
		isSettled := n.settled(now, p.settleTime)
		if n.usable() && !n.link.behindTooLong(now) {
			k.usable = append(k.usable, candidate{n, n.sub, n.ready(), isSettled})
		}
	}
	state := connectivity.Ready
	switch startDeadline := p.started.Add(startTimeout); {
	case now.Before(startDeadline) && slices.ContainsFunc(p.nodes, func(n *node) bool { return !n.tried && n.sub != nil }):
		return startDeadline
	case len(k.usable) > 0:
		p.reachedAt = time.Time{}
	case errors.Is(p.refusal(), ErrNotCairn):
		state, k.failure = connectivity.TransientFailure, ErrNotCairn
	case p.reachedAt.IsZero():
		p.reachedAt = now
		fallthrough
	case now.Before(p.reachedAt.Add(unreachableAfter)):
		state, next = connectivity.Connecting, p.reachedAt.Add(unreachableAfter)
	default:
		state, k.failure = connectivity.TransientFailure, cmp.Or(p.refusal(), p.unreachable())
	}
	if old := p.picker.Load(); old == nil || !slices.Equal(old.usable, k.usable) ||
		old.leader != k.leader || old.spared != k.spared || !errors.Is(old.failure, k.failure) {
		p.picker.Store(k)
		p.cc.UpdateState(balancer.State{ConnectivityState: state, Picker: k})
	}
	return next
}

func (p *pool) unreachable() error {
	for _, n := range p.nodes {
		if n.err != nil {
			return status.Errorf(codes.Unavailable, "cairn: no node can be reached: %s: %v", n.address.Addr, n.err)
		}
	}
	return status.Error(codes.Unavailable, "cairn: no node can be reached")
}

func (k *picker) Pick(info balancer.PickInfo) (balancer.PickResult, error) {
	switch {
	case status.Code(k.failure) == codes.Unavailable && requiresLeader(info.Ctx):
		return balancer.PickResult{}, rpctypes.ErrGRPCNoLeader
	case k.failure != nil:
		return balancer.PickResult{}, k.failure
	case len(k.usable) == 0:
		return balancer.PickResult{}, balancer.ErrNoSubConnAvailable
	}
	a, ok := info.Ctx.Value(attemptKey{}).(*attempt)
	if !ok {
		a = &attempt{cluster: new(atomic.Uint64)}
	}
	if a.cluster.Load() == 0 {
		a.cluster.CompareAndSwap(0, k.cluster)
	}
	if a.cluster.Load() != k.cluster {
		return balancer.PickResult{}, ErrOtherCluster
	}
	affinity, ok := info.Ctx.Value(affinityKey{}).(*Affinity)
	if !ok {
		affinity = &k.pool.affinity
	}
	n, ok := k.find(k.leader)
	if !ok || info.FullMethodName != pb.Maintenance_MoveLeader_FullMethodName {
		n = k.nodeFor(affinity, a.avoid)
	}
	a.picked.Store(n.node)
	a.affinity.Store(affinity)
	n.calls.Add(1)
	a.asked()
	// The response to Lock or Campaign does not show that the node still receives requests, because a lock
	// may be granted long after it was asked for.
	answersAtOnce := info.FullMethodName != lockMethod && info.FullMethodName != campaignMethod
	return balancer.PickResult{SubConn: n.sub, Done: func(done balancer.DoneInfo) {
		n.calls.Add(-1)
		a.countIn(nil)
		if done.Err == nil && done.BytesReceived && answersAtOnce {
			setFlag(&n.traffic.answered)
		}
	}}, nil
}

// nodeFor returns the node for a call of the Affinity a. It first moves a if its node is unusable or is to be
// avoided, or if a settled node ranks higher and a has not moved lately.
func (k *picker) nodeFor(a *Affinity, avoid *node) candidate {
	for {
		n, now := a.node.Load(), time.Since(k.pool.started)
		at, isUsable := k.find(n)
		canStay := isUsable && n != avoid
		if canStay && now < time.Duration(a.staysUntil.Load()) {
			return at
		}
		// Rank decides only within a class. The best class has the nodes that a may stay on or move to, and
		// the worst has the node to avoid.
		class := func(c candidate) int {
			switch {
			case c.node == avoid:
				return 2
			case c.node == n || c.isSettled || c.ready && !canStay:
				return 0
			}
			return 1
		}
		best := slices.MinFunc(k.usable, func(x, y candidate) int {
			return cmp.Or(class(x)-class(y), a.compare(x.node, y.node, k.spared))
		})
		if best.node == n {
			return best
		}
		if a.node.CompareAndSwap(n, best.node) {
			a.staysUntil.Store(int64(now + k.pool.settleTime))
			return best
		}
	}
}

func (k *picker) find(n *node) (candidate, bool) {
	for _, c := range k.usable {
		if c.node == n {
			return c, true
		}
	}
	return candidate{}, false
}

// rankSeed makes the ranking differ between processes. Within one process it differs by the address of the
// Affinity.
var rankSeed = maphash.MakeSeed()

// compare orders two nodes by their rank for a, the best first. The order is random but fixed (rendezvous
// hashing). So the nodes get equal shares of the clients, and when a node comes or goes only its own share
// has to move.
func (a *Affinity) compare(x, y, spared *node) int {
	type pair struct {
		affinity *Affinity
		address  string
	}
	rank := func(n *node) uint64 {
		if n == spared {
			return math.MaxUint64
		}
		return maphash.Comparable(rankSeed, pair{a, n.address.Addr})
	}
	return cmp.Compare(rank(x), rank(y))
}

// isMisplaced reports whether a's call is on a node that its Affinity has moved away from.
func (a *attempt) isMisplaced() bool {
	affinity := a.affinity.Load()
	if affinity == nil {
		return false
	}
	k := a.picked.Load().pool.picker.Load()
	return len(k.usable) > 0 && k.nodeFor(affinity, nil).node != a.picked.Load()
}

func requiresLeader(ctx context.Context) bool {
	md, _ := metadata.FromOutgoingContext(ctx)
	return slices.Contains(md[rpctypes.MetadataRequireLeaderKey], rpctypes.MetadataHasLeader)
}
