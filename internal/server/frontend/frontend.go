// Package frontend is the client port that a node and a proxy share. It accepts connections, tells gRPC
// from HTTP, and charges every call to its client. What a call means is for the services behind it.
package frontend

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
	"github.com/cairn-kv/cairn/internal/format/extension"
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

	unvetted    *rate.Limiter // counts bytes: see vetMessage
	connections connections
	longHeaders quota.Pending // see noteLongHeaders
	subscribers sync.Map      // a set of *subscriber
	views       views
	sockets     sync.Map       // see socketKey
	heldBack    sync.Map       // has the names of the gateway's watches that wait for room
	warnings    rate.Sometimes // keeps strangers from filling the log

	running context.Context // ends when Stop begins
	stop    context.CancelFunc
}

// New returns a Frontend whose calls all pass through the interceptors.
func New(o Options, unary grpc.UnaryServerInterceptor, stream grpc.StreamServerInterceptor) *Frontend {
	o.MaxRequestBytes = cmp.Or(o.MaxRequestBytes, DefaultMaxRequestBytes)
	o.Limits[quota.Connections] = min(cmp.Or(o.Limits[quota.Connections], quota.Defaults[quota.Connections]), connectionsPossible())
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.ObserveDenial == nil {
		o.ObserveDenial = func(auth.Denial) {}
	}
	if o.ConnContext == nil {
		o.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	}
	if o.UserOfCall == nil {
		o.UserOfCall = func(context.Context) (string, bool) { return "", false }
	}
	if o.Vet == nil {
		o.Vet = func(context.Context) error { return nil }
	}
	s := &Frontend{options: o, mux: http.NewServeMux(), views: views{news: make(chan struct{}, 1), tickets: newTicketOffice()}}
	s.running, s.stop = context.WithCancel(context.Background())
	s.connections = connections{ledger: quota.NewLedger(o.Limits), anonymous: newAnonymousLedger(o.Limits), signIns: newAnonymousLedger(o.Limits)}
	s.unvetted = rate.NewLimiter(unvettedBytesPerSecond, unvettedBytesBurst)
	s.warnings.Interval = complaintInterval
	s.http = &http.Server{ReadHeaderTimeout: greetingTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: headerBytesMax, ConnContext: noteHTTP1, ConnState: trackHTTP1}
	s.grpc = grpcserver.NewServer(grpcserver.Options{
		Account: s.ClientFor, Prepaid: IsGateways, OverLimit: LimitError, PlainEncoding: extension.Encoding,
		Vet: s.vetMessage, Ended: o.CallEnded,
		Unary: s.Intercepted(unary), Stream: announcing(stream),
		HTTP:            http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.http.Handler.ServeHTTP(w, r) }),
		LongHeaders:     func(ctx context.Context) func() { return s.noteLongHeaders(connectionOf(ctx)) },
		MessageBytesMax: o.MaxRequestBytes + MessageOverheadBytes, HeaderBytesMax: headerBytesMax,
	})
	return s
}

// Intercepted adds to an interceptor what a Frontend does about every unary call.
// Prompt calls pass through no interceptor unless their handler sees to that.
func (s *Frontend) Intercepted(unary grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return speakingForWholeCalls(s.chargingResponses(unary))
}

// Running returns a context that ends when Stop begins.
func (s *Frontend) Running() context.Context { return s.running }

// Prompt is grpcserver.Server.Prompt.
func (s *Frontend) Prompt(screen grpcserver.Screen, begin func([]*grpcserver.Call), paths ...string) {
	s.grpc.Prompt(screen, begin, paths...)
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
