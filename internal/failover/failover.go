package failover

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/resolver"

	"github.com/cairn-kv/cairn/internal/failover/grpcclient"
)

// reconnect replaces gRPC's pauses between attempts to connect, which grow to two
// minutes. A node that has come back must be ready to take the next one's calls.
var reconnect = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 2 * time.Second},
	MinConnectTimeout: 10 * time.Second,
}

// A Retrier sends calls again. It is safe for concurrent use, and must not be copied.
type Retrier struct {
	// Patience is how long a call may go on failing before its caller is told. It
	// must be well within the time for which a cluster remembers a request id.
	Patience time.Duration
	// RetryOverload sends a write again that the cluster was too busy to take. One that has
	// only run out of its copy's time in the queue is sent again either way, if its caller has more.
	RetryOverload bool
	// Unknown returns the error for a write that may have been applied.
	Unknown func(id string, cause error) error
	// SignsIn says that r's connections are those of etcd's client, which signs in again when a call's token has ended.
	SignsIn bool
	// Relays says that r speaks for a node, and so leaves it to a caller to keep the copies under its own id to one user.
	Relays bool
	// Sender, if not nil, returns the user that a call is likely to be taken for. The ids that r makes name that user.
	Sender func(context.Context) string
	// ConfirmCaller, if not nil, fails unless a call's caller is still waiting, which a live context may not show.
	ConfirmCaller func(context.Context) error
	// PayerOf, if not nil, returns who pays for the response to a Channel's read. If that cannot, the read fails with a quota.NoRoomError.
	PayerOf func(context.Context) grpcclient.Payer
	// OnRetry, if not nil, is called whenever a call is sent again.
	OnRetry func(method string)

	lastWriteTook              atomic.Int64 // a time.Duration
	seenWithToken, seenWithout atomic.Pointer[seenRevision]
	accepted                   tokenSet
	findings                   findings
	// strays says that a balancer has taken a write to another member than was meant. Most writes will
	// then be in doubt after their first copy, when it is too late to tell a caller to sign in again.
	strays atomic.Bool

	contests contests
	gate     clientGate
	refused  refusedWrites
}

// DialOptions give a connection the pool, and r's interceptors. Among the caller's
// own options, an interceptor sees each call once, and connection parameters win.
func (r *Retrier) DialOptions(scope Scope, own ...grpc.DialOption) []grpc.DialOption {
	config, _ := json.Marshal(scope) // no value of a Scope can fail
	return slices.Concat([]grpc.DialOption{grpc.WithConnectParams(reconnect)}, own, []grpc.DialOption{
		grpc.WithIdleTimeout(0),         // or gRPC would replace the pool, which knows the cluster
		grpc.WithDisableServiceConfig(), // etcd's resolver asks for round robin
		grpc.WithDefaultServiceConfig(fmt.Sprintf(`{"loadBalancingConfig": [{%q: %s}]}`, balancerName, config)),
		// gRPC sends a call again by itself if its headers never left, whatever WithDisableRetry says. It may
		// then replay only some requests, or report a failure as a clean end. So it may keep none to replay.
		grpc.WithDefaultCallOptions(grpc.MaxRetryRPCBufferSize(0)),
		//lint:ignore SA1019 Its successor is registered for the whole process, whose other servers would then take these calls.
		grpc.WithCompressor(addressedEncoding{}),
		grpc.WithPerRPCCredentials(addressedEncoding{}),
		grpc.WithChainUnaryInterceptor(r.interceptUnary),
		grpc.WithChainStreamInterceptor(r.interceptStream),
	})
}

// An Observer is told what a pool does. It is called under the pool's lock.
type Observer interface {
	// Nodes is called whenever the state of any node changes.
	Nodes([]NodeState)
	// Left is called when the pool gives up on a node.
	Left(address string, why Reason)
}

// A NodeState is what a pool knows of one node.
type NodeState struct {
	Address string
	// Connected says that something answers at the address, Usable that it is a node
	// that takes calls, and Ready that it also has a leader and fresh data.
	Connected, Usable, Ready bool
	// Cluster, Recovered, Identity and Epoch are those of a usable node's view.
	Cluster, Recovered, Identity, Epoch uint64
	// Zone is that of a usable node.
	Zone string
	// Voterless says that it is ready, and that writes commit through the bucket.
	Voterless bool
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
	LeftBehind   Reason = "left_behind"  // the cluster is going on without it
	Disconnected Reason = "disconnected" // it closed the connection
)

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

// An Affinity keeps a group of calls on one node at a time,
// so that they see what a client of a single node would. The calls of a connection
// that name no Affinity share one.
type Affinity struct {
	placement  atomic.Pointer[placement]
	lead       atomic.Pointer[lead]
	sharesLead *Affinity // if not nil, has the lead for this one
}

type affinityKey struct{}

// WithAffinity returns the context for a call of a's group.
func WithAffinity(ctx context.Context, a *Affinity) context.Context {
	return context.WithValue(ctx, affinityKey{}, a)
}

// affinitiesMax is enough to spread evenly over the most nodes.
const affinitiesMax = 256

// affinities stand for the callers whose calls all come on one connection.
type affinities struct {
	callerOf func(context.Context) string
	all      [affinitiesMax]Affinity
}

// WithAffinities returns the context for the calls of many callers, each of which keeps to one node. They share
// what they have seen, so no read goes back though one client makes each of its calls as another caller.
func WithAffinities(ctx context.Context, callerOf func(context.Context) string) context.Context {
	a := &affinities{callerOf: callerOf}
	for i := range a.all {
		a.all[i].sharesLead = &a.all[0]
	}
	return context.WithValue(ctx, affinityKey{}, a)
}

func (a *affinities) of(ctx context.Context) *Affinity {
	return &a.all[crc32.ChecksumIEEE([]byte(a.callerOf(ctx)))%affinitiesMax]
}
