package failover

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/attributes"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/resolver"
)

// reconnect replaces gRPC's backoff between attempts to connect, which grows to two minutes. A node that has
// come back must soon be connected again, because it may have to take the calls of the next node that fails.
var reconnect = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 2 * time.Second},
	MinConnectTimeout: 5 * time.Second,
}

// A Retrier sends a failed call again, to another node if there is one. It is safe for concurrent use, and
// must not be copied.
type Retrier struct {
	// RetryTimeout is how long a call may go on failing before its caller is told. It must be well within the
	// time for which a cluster remembers a request id.
	RetryTimeout time.Duration
	// RetryOverload says to retry a write that the leader was too busy to take, instead of returning "too
	// many requests" to the caller.
	RetryOverload bool
	// BacklogBytes bounds the requests that a stream keeps, unsent or unanswered. SendMsg waits while the
	// stream keeps more. Zero means backlogBytesMax.
	BacklogBytes int
	// Unknown returns the error for a write that may have been applied.
	Unknown func(id string, cause error) error
	// OnRetry, if not nil, is called whenever a call is sent again.
	OnRetry func(method string)

	settleTime time.Duration // replaces defaultSettleTime in tests

	// The latest revisions that responses have shown, from which new request ids are made. See seenBy.
	seenWithToken, seenWithout atomic.Pointer[seenRevision]
	// cluster is the id of the cluster that the first call went to. For a call about one node, such as
	// Status, etcd's client dials a new connection with the same options. This field holds those connections
	// to the same cluster.
	cluster atomic.Uint64
}

// DialOptions returns the options that give a connection the pool and r's interceptors, combined with the
// caller's own options. An interceptor among those sees each call once, however many attempts it takes.
// Connection parameters among them override reconnect.
func (r *Retrier) DialOptions(own ...grpc.DialOption) []grpc.DialOption {
	return slices.Concat([]grpc.DialOption{grpc.WithConnectParams(reconnect)}, own, []grpc.DialOption{
		grpc.WithIdleTimeout(0),         // or gRPC would replace the pool, which knows the cluster
		grpc.WithDisableServiceConfig(), // etcd's resolver asks for round robin
		grpc.WithDefaultServiceConfig(fmt.Sprintf(`{"loadBalancingConfig": [{%q: {}}]}`, balancerName)),
		// gRPC retries a call by itself if its headers were never sent, even with WithDisableRetry. It may
		// then replay only some of a stream's requests, or report a failure as a clean end. A replay buffer
		// of size 0 turns that off.
		grpc.WithDefaultCallOptions(grpc.MaxRetryRPCBufferSize(0)),
		grpc.WithChainUnaryInterceptor(r.interceptUnary),
		grpc.WithChainStreamInterceptor(r.interceptStream),
	})
}

// An Observer is told what a pool does. Its methods are called under the pool's lock.
type Observer interface {
	// Nodes is called whenever the state of any node changes.
	Nodes([]NodeState)
	// Left is called when the pool gives up on a node.
	Left(address string, why Reason)
}

// A NodeState is what a pool knows of one node.
type NodeState struct {
	Address string
	// Connected says that something answers at the address. Usable says that it is a node of the pool's
	// cluster, and can take calls. Ready says that the node also has a leader and fresh data.
	Connected, Usable, Ready bool
	// Cluster and Epoch are those of a usable node.
	Cluster, Epoch uint64
	// Error says why the node is not usable, if that is known.
	Error string
}

// A Reason is why a pool gave up on a node.
type Reason string

// The reasons.
const (
	Reported     Reason = "reported"     // another node reported it silent
	Quiet        Reason = "quiet"        // only this pool found it silent
	Unanswered   Reason = "unanswered"   // it can be heard, but does not answer
	LeftBehind   Reason = "left_behind"  // it says that it is not ready, and another is
	Disconnected Reason = "disconnected" // it closed the connection
)

// settings are what a Channel tells its pool.
type settings struct {
	cluster    uint64
	observer   Observer
	settleTime time.Duration
}

type settingsKey struct{}

// initialState returns the addresses and settings for the pool of a Channel, in the form in which a gRPC
// resolver would give them.
func (r *Retrier) initialState(endpoints []string, cluster uint64, o Observer) (resolver.State, error) {
	state := resolver.State{Attributes: attributes.New(settingsKey{}, settings{cluster, o, r.settleTime})}
	for _, endpoint := range endpoints {
		address, err := parseEndpoint(endpoint)
		if err != nil {
			return state, err
		}
		state.Endpoints = append(state.Endpoints, resolver.Endpoint{Addresses: []resolver.Address{address}})
	}
	return state, nil
}

// parseEndpoint reads HOST:PORT, with or without http:// or https:// before it.
func parseEndpoint(endpoint string) (resolver.Address, error) {
	full := endpoint
	if !strings.Contains(endpoint, "://") {
		full = "http://" + endpoint
	}
	u, err := url.Parse(full)
	if err != nil || u.Port() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return resolver.Address{}, fmt.Errorf("endpoint %q is not HOST:PORT", endpoint)
	}
	return resolver.Address{Addr: u.Host, ServerName: u.Host}, nil
}

// An Affinity keeps a group of calls on one node, so that they see what a client of a single node would see.
// The group moves when its node fails, or to even out the load on the nodes. All calls of a connection that
// have no Affinity in their context share one.
type Affinity struct {
	node       atomic.Pointer[node]
	staysUntil atomic.Int64 // it makes no unforced move before this time, in nanoseconds since its pool started
}

type affinityKey struct{}

// WithAffinity returns a context whose calls belong to the group a.
func WithAffinity(ctx context.Context, a *Affinity) context.Context {
	return context.WithValue(ctx, affinityKey{}, a)
}
