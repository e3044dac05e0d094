package failover

import (
	"cmp"
	"context"
	"errors"
	"maps"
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
	// startTimeout is how long the first call waits for every node to connect. Without
	// that wait a whole fleet would settle on whichever node is nearest.
	startTimeout = 100 * time.Millisecond
	// unreachableAfter is how long calls wait for a node before they fail. It is
	// also how long a node without a leader keeps the streams that require one.
	unreachableAfter = 3 * time.Second
)

// An attempt is what one copy of a call and the picker tell each other.
type attempt struct {
	findings  *findings             // the Retrier's
	avoid     *node                 // failed the copy before
	method    string                // as its caller names it
	sole      bool                  // it is a write's only copy, and so needs a ticket
	sendings  atomic.Int32          // more than one if an interceptor below ours repeats it
	picked    atomic.Pointer[node]  // stays nil if the copy was never sent
	floor     atomic.Pointer[floor] // is set once picked is, as is pool
	pool      atomic.Pointer[pool]
	countedIn atomic.Pointer[atomic.Int32] // a traffic's waiting, while the copy has a request unanswered

	cancel   context.CancelFunc // ends a stream's copy
	diverted atomic.Bool        // the pool has done that, so that it goes on at another node
}

// findings are what pickers tell a Retrier.
type findings struct {
	// cluster is the one that the first call went to. It binds the further connections
	// that etcd's client makes with the same options, for calls about one node.
	cluster   atomic.Uint64
	oneNode   atomic.Bool // the last call had no choice
	voterless atomic.Bool // as its picker was
}

type attemptKey struct{}

// A picker is the pool's nodes at one moment.
type picker struct {
	pool          *pool
	cluster       uint64 // its identity, which a Retrier remembers for longer than a pool may last
	usable, ready []*node
	subs          map[*node]balancer.SubConn // of the usable, and of those that are only shunned
	labels        map[*node]metadata.MD      // name the same as the addressees of calls
	homes         []home
	leader        *node
	voterless     bool  // a ready node says that writes commit through the bucket
	failure       error // for every call, once no node has been usable for a while
}

// equal reports whether other would pick as k does.
func (k *picker) equal(other *picker) bool {
	sameConnections := maps.Equal(k.subs, other.subs) && maps.EqualFunc(k.labels, other.labels, sameLabel)
	sameNodes := slices.Equal(k.ready, other.ready) && slices.Equal(k.usable, other.usable) && slices.Equal(k.homes, other.homes)
	return sameConnections && sameNodes && k.leader == other.leader && k.voterless == other.voterless && errors.Is(k.failure, other.failure)
}

// publish gives gRPC a new picker if the last one is out of date. It returns when
// it must be called again.
func (p *pool) publish(now time.Time) (next time.Time) {
	k, newest := &picker{pool: p, cluster: cmp.Or(p.served.identity, p.served.cluster), subs: map[*node]balancer.SubConn{}}, p.newestView()
	k.labels = map[*node]metadata.MD{}
	hasChoice := slices.ContainsFunc(p.nodes, func(n *node) bool { return n.ready() && now.After(n.shunnedUntil) })
	for _, n := range p.nodes {
		n.works.Store(n.ready())
		if !n.usable() || n.link.behindTooLong(now) {
			continue
		}
		to := extension.Addressee{Home: k.cluster, Recovered: p.recovered, Member: n.member}
		// gRPC drops the encoding from metadata, and takes it from addressedEncoding. A Channel sends it.
		k.labels[n] = metadata.Pairs(extension.AddresseeKey, to.String(), "grpc-encoding", extension.Encoding)
		if k.subs[n] = n.sub; newest != nil && n.member == newest.Leader {
			k.leader = n
		}
		if hasChoice && now.Before(n.shunnedUntil) {
			continue
		}
		if k.usable = append(k.usable, n); n.ready() {
			k.ready, k.voterless = append(k.ready, n), k.voterless || n.link.view.Voterless
		}
	}
	k.homes = p.findHomes(k.usable, now)
	state := connectivity.Ready
	switch settled := p.started.Add(startTimeout); {
	case now.Before(settled) && slices.ContainsFunc(p.nodes, func(n *node) bool { return !n.tried && !n.discovered }):
		return settled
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
	if old := p.picker.Load(); old == nil || !old.equal(k) {
		p.picker.Store(k)
		p.cc.UpdateState(balancer.State{ConnectivityState: state, Picker: k})
	}
	return next
}

func sameLabel(a, b metadata.MD) bool { return maps.EqualFunc(a, b, slices.Equal) }

func (p *pool) unreachable() error {
	// Why a node that answers is not used is the more telling.
	for _, connected := range []bool{true, false} {
		for _, n := range p.nodes {
			if n.err != nil && (n.link != nil) == connected {
				return status.Errorf(codes.Unavailable, "cairn: no node can be reached: %s: %v", n.address.Addr, n.err)
			}
		}
	}
	return status.Error(codes.Unavailable, "cairn: no node can be reached")
}

func (k *picker) Pick(info balancer.PickInfo) (balancer.PickResult, error) {
	result, err := k.pick(info.Ctx)
	if ticket := ticketFor(info.Ctx); err == nil && ticket != "" {
		result.Metadata = metadata.MD{extension.AddresseeKey: result.Metadata[extension.AddresseeKey], extension.TicketKey: {ticket}}
	}
	return result, err
}

// A ticketBook numbers the sole copies of the writes that go to one node.
type ticketBook struct {
	name string
	used atomic.Uint64
}

// ticketFor returns the next ticket for a call whose node has just been picked, or "" if it needs none.
func ticketFor(ctx context.Context) string {
	a, ok := ctx.Value(attemptKey{}).(*attempt)
	if !ok || !a.sole || a.picked.Load() == nil {
		return ""
	}
	book := a.picked.Load().book.Load()
	if a.sendings.Load() > 1 { // so it is no longer the sole copy
		return extension.Ticket{Book: book.name}.String() // which no node takes
	}
	return extension.Ticket{Book: book.name, Serial: book.used.Add(1)}.String()
}

// pick is Pick without the ticket.
func (k *picker) pick(ctx context.Context) (balancer.PickResult, error) {
	switch {
	case status.Code(k.failure) == codes.Unavailable && requiresLeader(ctx):
		return balancer.PickResult{}, rpctypes.ErrGRPCNoLeader
	case k.failure != nil:
		return balancer.PickResult{}, k.failure
	case len(k.usable) == 0:
		return balancer.PickResult{}, balancer.ErrNoSubConnAvailable
	}
	a, ok := ctx.Value(attemptKey{}).(*attempt)
	if !ok {
		a = &attempt{findings: new(findings)}
	}
	if a.findings.cluster.Load() == 0 {
		a.findings.cluster.CompareAndSwap(0, k.cluster)
	}
	if a.findings.cluster.Load() != k.cluster {
		return balancer.PickResult{}, ErrOtherCluster
	}
	if one := len(k.subs) == 1; a.findings.oneNode.Load() != one {
		a.findings.oneNode.Store(one)
	}
	if a.findings.voterless.Load() != k.voterless {
		a.findings.voterless.Store(k.voterless)
	}
	n := k.leader
	if n == nil || a.method != pb.Maintenance_MoveLeader_FullMethodName {
		n = k.nodeFor(ctx, a.avoid)
	}
	a.picked.Store(n)
	a.sendings.Add(1)
	a.pool.Store(k.pool)
	a.floor.Store(k.affinityOf(ctx).floor())
	n.calls.Add(1)
	a.asked()
	renews := a.cancel != nil && a.method == pb.Lease_LeaseKeepAlive_FullMethodName
	if renews {
		n.traffic.renewers.Store(a, nil)
	}
	// A lock may be granted long after its node last received anything.
	answersAtOnce := a.method != lockMethod && a.method != campaignMethod
	return balancer.PickResult{SubConn: k.subs[n], Metadata: k.labels[n], Done: func(done balancer.DoneInfo) {
		n.calls.Add(-1)
		a.countIn(nil)
		if !done.BytesSent {
			a.sendings.Add(-1)
		}
		if renews {
			n.traffic.renewers.Delete(a)
		}
		if done.Err == nil && done.BytesReceived && answersAtOnce {
			setFlag(&n.traffic.answered)
		}
	}}, nil
}

func (k *picker) affinityOf(ctx context.Context) *Affinity {
	switch a := ctx.Value(affinityKey{}).(type) {
	case *Affinity:
		return a
	case *affinities:
		return a.of(ctx)
	}
	return &k.pool.affinity
}

func requiresLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}
