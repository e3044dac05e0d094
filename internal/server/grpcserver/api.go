package grpcserver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/admission"
)

// An Implementation selects one of the two servers. A pointer to it is a pflag.Value.
type Implementation int

const (
	// Native is this package's own HTTP/2 server, and the default.
	Native Implementation = iota
	// GRPCGo is grpc-go's grpc.Server. docs/operate/overload.md lists the defences that it lacks.
	GRPCGo
)

var implementationNames = [...]string{Native: "cairn", GRPCGo: "grpc-go"}

func (i Implementation) String() string { return implementationNames[i] }

// Set implements pflag.Value.
func (i *Implementation) Set(name string) error {
	for candidate, candidateName := range implementationNames {
		if name == candidateName {
			*i = Implementation(candidate)
			return nil
		}
	}
	return fmt.Errorf("must be %v or %v", Native, GRPCGo)
}

// Type implements pflag.Value.
func (*Implementation) Type() string { return "name" }

// Options configures a Server. Every field is required except Implementation and HTTP.
type Options struct {
	Implementation Implementation
	Admission      *admission.Controller
	// Client returns the client to charge a new call to, or the error that refuses the call.
	// It must not block.
	Client func(context.Context) (*admission.Client, error)
	Unary  grpc.UnaryServerInterceptor
	Stream grpc.StreamServerInterceptor
	// HTTP, if not nil, serves the requests that are not gRPC. GRPCGo refuses those instead.
	HTTP http.Handler
	// MessageBytesMax bounds one message from a client, and HeaderBytesMax a call's metadata.
	MessageBytesMax, HeaderBytesMax int
}

// A Server serves gRPC on connections that its caller has accepted.
type Server interface {
	// RegisterService must be called before ServeConn.
	grpc.ServiceRegistrar
	// ServeConn serves one client, and returns when its socket is closed. stream is the socket
	// itself, or TLS on top of it. The calls' contexts have the values of ctx.
	ServeConn(ctx context.Context, socket *Socket, stream io.ReadWriter)
	// Shutdown sends GOAWAY to every client, and waits for their calls to end. When ctx ends,
	// it closes the connections that are left.
	Shutdown(ctx context.Context)
}

// NewServer returns a Server with no services.
func NewServer(o Options) Server {
	if o.Implementation == GRPCGo {
		return newGRPCGoServer(o)
	}
	return newNativeServer(o)
}

// A Call is the server's end of one gRPC call. It adds two things to grpc.ServerStream: sending
// messages that are already encoded, and charging memory to the call's client. As with any
// grpc.ServerStream, one goroutine at a time may send, and one may receive.
type Call interface {
	grpc.ServerStream

	// Client returns the client that the call is charged to.
	Client() *admission.Client
	// Response returns the memory reserved for the response that the call is building or sending.
	// Only the handler may use it. It is released once the handler has returned and the response is written.
	Response() *admission.Holding
	// Charge counts memory that decoding has added to the request, until the call ends.
	Charge(bytes int64) error

	// Write sends one encoded message, which is the concatenation of pieces. It waits for flow
	// control, and keeps no reference to pieces. The end of the message may stay buffered until Flush.
	Write(pieces ...[]byte) error
	// WritePart is like Write, but sends only the next part of a message whose total length is size.
	// Nothing else may be sent before the last part. A caller that cannot supply it must call Abort.
	WritePart(size int, pieces ...[]byte) error
	// TryWrite is like Write, but never waits. If it reports false, it has written nothing.
	TryWrite(pieces ...[]byte) bool
	// Flush sends everything that is buffered on the call's connection. It never waits for the client.
	Flush()
	// Abort ends the call, even in the middle of a message, with a code after which clients try again.
	Abort()

	// EndIfUnread sets the policy for a client that stops reading. Whenever writes have waited for
	// timeout while the client read less than StallBytes, shouldEnd is called, and the call is aborted
	// if it reports true. Only the goroutine that sends may call EndIfUnread.
	EndIfUnread(timeout time.Duration, shouldEnd func() bool)
	// Heartbeat must be called at even intervals. It keeps the call's connection from being silent
	// for more than busyTicks of them, or for more than idleTicks if the connection has no other call.
	Heartbeat(busyTicks, idleTicks int)
	// SlowMessages returns a channel that is signaled periodically while a message is arriving slowly
	// on the call's connection. Only the channel that was last asked for on a connection is signaled.
	SlowMessages() <-chan struct{}
}

type callKey struct{}

// CallOf returns the call that a handler's context belongs to.
func CallOf(ctx context.Context) Call { return ctx.Value(callKey{}).(Call) }

// OverLimit turns a refusal from package admission into the error for the client.
func OverLimit(err error) error { return status.Error(codes.ResourceExhausted, "cairn: "+err.Error()) }

var (
	// errEvicted is Unavailable so that clients try again.
	errEvicted   = status.Error(codes.Unavailable, "cairn: too many calls without valid credentials, and this was the oldest (--max-streams)")
	errNoRequest = status.Error(codes.Internal, "the call has no request")
)

// A method is a registered gRPC method, wrapped in its interceptor.
type method struct {
	streams bool
	mayIdle bool // the client streams, so it may wait any time before it sends a message
	serve   func(Call) (response any, err error)
}

// A registry is the part of a Server that both implementations share.
type registry struct {
	options Options
	methods map[string]*method // by path
}

func newRegistry(o Options) registry { return registry{options: o, methods: map[string]*method{}} }

// RegisterService implements grpc.ServiceRegistrar.
func (r *registry) RegisterService(desc *grpc.ServiceDesc, service any) {
	for _, m := range desc.Methods {
		r.methods["/"+desc.ServiceName+"/"+m.MethodName] = &method{serve: func(c Call) (any, error) {
			return m.Handler(service, c.Context(), c.RecvMsg, r.options.Unary)
		}}
	}
	for _, m := range desc.Streams {
		info := &grpc.StreamServerInfo{
			FullMethod: "/" + desc.ServiceName + "/" + m.StreamName, IsClientStream: m.ClientStreams, IsServerStream: m.ServerStreams,
		}
		r.methods[info.FullMethod] = &method{streams: true, mayIdle: m.ClientStreams, serve: func(c Call) (any, error) {
			return nil, r.options.Stream(service, c, info, m.Handler)
		}}
	}
}

func unknownMethod(path string) error {
	return status.Errorf(codes.Unimplemented, "unknown method %s", path)
}
