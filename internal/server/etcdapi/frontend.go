package etcdapi

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// A Frontend is a client port without its services: TLS, the limits on each
// client, gRPC and the JSON gateway. A node puts its own services behind one, and
// a proxy puts services that forward.
type Frontend struct {
	options Options

	grpc *grpcserver.Server
	http *http.Server
	mux  *http.ServeMux

	callers     callers
	unvetted    *rate.Limiter // counts bytes: see vetMessage
	connections connections
	longHeaders quota.Pending  // see noteLongHeaders
	followers   sync.Map       // for the *rpc.Call of each client that follows the cluster, a channel that wakes it
	sockets     sync.Map       // see socketKey
	warnings    rate.Sometimes // keeps strangers from filling the log

	running context.Context // ends when Stop begins
	stop    context.CancelFunc
}

// NewFrontend returns a Frontend whose calls all pass through the interceptors.
func NewFrontend(o Options, unary grpc.UnaryServerInterceptor, stream grpc.StreamServerInterceptor) *Frontend {
	o.MaxRequestBytes = cmp.Or(o.MaxRequestBytes, DefaultMaxRequestBytes)
	o.Limits[quota.Connections] = min(cmp.Or(o.Limits[quota.Connections], quota.Defaults[quota.Connections]), connectionsPossible())
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.ObserveDenial == nil {
		o.ObserveDenial = func(auth.Denial) {}
	}
	if o.ConnContext == nil {
		o.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	}
	s := &Frontend{options: o, callers: noUsers{}, mux: http.NewServeMux()}
	s.running, s.stop = context.WithCancel(context.Background())
	s.connections = connections{ledger: quota.NewLedger(o.Limits), anonymous: newAnonymousLedger(o.Limits), signIns: newAnonymousLedger(o.Limits)}
	s.unvetted = rate.NewLimiter(unvettedBytesPerSecond, unvettedBytesBurst)
	s.warnings.Interval = complaintInterval
	s.http = &http.Server{ReadHeaderTimeout: greetingTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: headerBytesMax, ConnContext: noteHTTP1, ConnState: trackHTTP1}
	s.grpc = grpcserver.NewServer(grpcserver.Options{
		Account: s.clientFor, OverLimit: limitError,
		Vet:   s.vetMessage,
		Unary: s.intercepted(unary), Stream: announcing(stream),
		HTTP:            http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.http.Handler.ServeHTTP(w, r) }),
		LongHeaders:     func(ctx context.Context) func() { return s.noteLongHeaders(connectionOf(ctx)) },
		MessageBytesMax: o.MaxRequestBytes + messageOverheadBytes, HeaderBytesMax: headerBytesMax,
	})
	return s
}

// intercepted adds to an interceptor what a Frontend does about every unary call.
func (s *Frontend) intercepted(unary grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return invitingNoSecondWrite(s.chargingResponses(unary))
}

// Intercepted is intercepted for a proxy, whose prompt calls pass through no interceptor unless it sees to that.
func (s *Frontend) Intercepted(unary grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return s.intercepted(unary)
}

// ResponseBytesFree is the size from which a response must pass through that, to be charged for.
const ResponseBytesFree = responseBytesFree

// Prompt is grpcserver.Server.Prompt.
func (s *Frontend) Prompt(begin func([]*grpcserver.Call), paths ...string) {
	s.grpc.Prompt(begin, paths...)
}

// RegisterService implements grpc.ServiceRegistrar. It must precede Serve.
func (s *Frontend) RegisterService(desc *grpc.ServiceDesc, service any) {
	s.grpc.RegisterService(desc, service)
}

// Handle serves a pattern over HTTP, beside the JSON gateway.
func (s *Frontend) Handle(pattern string, handler http.Handler) { s.mux.Handle(pattern, handler) }

// Stop tells clients to go elsewhere, and gives their calls until ctx ends to finish.
func (s *Frontend) Stop(ctx context.Context) {
	s.stop()
	var servers sync.WaitGroup
	servers.Go(func() { s.grpc.Shutdown(ctx) })
	if s.http.Shutdown(ctx) != nil {
		s.http.Close()
	}
	servers.Wait()
}

// Usage returns what clients hold, and how often they have been refused more.
func (s *Frontend) Usage() []quota.Usage {
	all := s.connections.ledger.Usage()
	for _, ledger := range []*quota.Ledger{s.connections.anonymous, s.connections.signIns} {
		for r, anonymous := range ledger.Usage() {
			all[r].Held += anonymous.Held
			all[r].Refusals += anonymous.Refusals
		}
	}
	return all
}

// Counts returns what has become of each method's calls.
func (s *Frontend) Counts() []grpcserver.Counts { return s.grpc.Counts() }
