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

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// A Frontend is a client port without its services: TLS, the limits on each client, gRPC and the JSON gateway. A
// node registers its own services with one, and a proxy registers services that forward to a node.
type Frontend struct {
	options Options

	grpc grpcserver.Server
	http *http.Server
	mux  *http.ServeMux

	// userOf returns the name of a call's user, which is empty while authentication is off. It reports anonymous if
	// the call needs a user and has no valid one. It must not block.
	userOf      func(context.Context) (name string, anonymous bool)
	admission   *admission.Controller
	connections connections
	subscribers subscribers
	warnings    rate.Sometimes // keeps unauthenticated clients from filling the log

	running context.Context // ends when Stop begins
	stop    context.CancelFunc
}

// NewFrontend returns a Frontend whose calls all pass through the interceptors.
func NewFrontend(o Options, unary grpc.UnaryServerInterceptor, stream grpc.StreamServerInterceptor) *Frontend {
	o.MaxRequestBytes = cmp.Or(o.MaxRequestBytes, DefaultMaxRequestBytes)
	o.Limits[admission.Connections] = min(cmp.Or(o.Limits[admission.Connections], admission.Defaults[admission.Connections]), connectionsPossible())
	o.WriteTimeout = cmp.Or(o.WriteTimeout, DefaultWriteTimeout)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.ObserveDenial == nil {
		o.ObserveDenial = func(auth.Denial) {}
	}
	if o.ConnContext == nil {
		o.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	}
	if o.GRPCServer == grpcserver.GRPCGo {
		o.TLS = preferHTTP1(o.TLS)
	}
	s := &Frontend{options: o, userOf: func(context.Context) (string, bool) { return "", false }, mux: http.NewServeMux()}
	s.running, s.stop = context.WithCancel(context.Background())
	s.admission = admission.New(admission.Config{Limits: o.Limits, Memory: o.Memory, CallerOf: callerOf})
	s.connections.admission = s.admission
	s.warnings.Interval = warningInterval
	s.http = &http.Server{
		ReadHeaderTimeout: negotiationTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: headerBytesMax,
		ConnContext: withConnection, ConnState: trackHTTP1State,
	}
	s.grpc = grpcserver.NewServer(grpcserver.Options{
		Implementation: o.GRPCServer, Admission: s.admission, Client: s.clientFor,
		Unary: s.chargingResponses(unary), Stream: stream,
		HTTP:            http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.http.Handler.ServeHTTP(w, r) }),
		MessageBytesMax: o.MaxRequestBytes + messageOverheadBytes, HeaderBytesMax: headerBytesMax,
	})
	return s
}

// RegisterService implements grpc.ServiceRegistrar. It must precede Serve.
func (s *Frontend) RegisterService(desc *grpc.ServiceDesc, service any) {
	s.grpc.RegisterService(desc, service)
}

// Handle registers an HTTP handler on the client port, beside the JSON gateway.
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

// Admission returns the controller that admits the calls, for its metrics.
func (s *Frontend) Admission() *admission.Controller { return s.admission }

// Usage returns how much of each limit the clients hold, and how often they have been refused more.
func (s *Frontend) Usage() []admission.Usage { return s.admission.Usage() }
