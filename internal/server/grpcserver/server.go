// Package grpcserver serves gRPC's generated services over HTTP/2. It stands in for
// grpc.Server because that has no way to send without blocking, and passes every
// message through a goroutine of its connection's. Here whoever has a message
// writes it to the socket, and may first ask whether the client has room: see
// journal/08-our-own-transport.md.
//
// Frames are parsed and headers compressed by golang.org/x/net/http2. What is ours
// is flow control, the life of a call, and charging both to the client's account.
// Messages are protobuf, plain or in gzip, and responses carry no metadata.
package grpcserver

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

// idleWorkersMax is how many goroutines wait for a unary call. One that has served
// a call has grown its stack, which is much of what a short call costs.
const idleWorkersMax = 128

// Options configures a Server. All are required but HTTP, LongHeaders, Prepaid, PlainEncoding, Vet if no account
// is anonymous, and Ended if no call has a Subject.
type Options struct {
	// Account returns whom to charge a new call to, or the error that refuses it.
	// It must not block.
	Account func(context.Context) (*quota.Account, error)
	// Prepaid reports whether a streaming call has been counted as a stream already.
	Prepaid func(context.Context) bool
	// OverLimit turns an account's refusal into the error for its client.
	OverLimit func(error) error
	// Vet is called when a call with an anonymous account announces a message of more
	// than UnvettedBytesMax, before that is decoded. Its error ends the call. It may block.
	Vet    func(_ context.Context, announcedBytes int) error
	Unary  grpc.UnaryServerInterceptor
	Stream grpc.StreamServerInterceptor
	// Ended hears of each call that has a Subject, as it ends. It has the connection's lock, so it must not wait.
	Ended func(c *Call, took time.Duration, err error)
	// PlainEncoding names a grpc-encoding that leaves messages as they are.
	PlainEncoding string
	// HTTP, if not nil, serves the requests that are not gRPC.
	HTTP http.Handler
	// LongHeaders is called, with a connection's context, as headers of several frames begin to
	// arrive on it. done is called when they have. No account is charged for those meanwhile.
	LongHeaders func(context.Context) (done func())
	// MessageBytesMax bounds what a client sends, and HeaderBytesMax its metadata.
	MessageBytesMax, HeaderBytesMax int
}

// A Server serves the connections that it is given.
type Server struct {
	options Options
	methods map[string]*method // by path
	begin   func([]*Call)      // see Prompt
	screen  Screen
	born    time.Time

	strangers *rate.Limiter // see pacing
	yielders  chan struct{} // has a token for each caller of giveWay that is in the run queue

	connected       atomic.Uint64 // numbers the connections
	opened, started atomic.Int64  // count calls, as their handlers are queued and as they begin

	work        chan *Call
	idleWorkers atomic.Int32

	mu      sync.Mutex // guards conns
	conns   map[*conn]struct{}
	serving sync.WaitGroup
}

type method struct {
	path    string
	streams bool
	prompt  bool // see Server.Prompt
	mayIdle bool // its client need not send any message
	serve   func(*Call) (response any, err error)

	serverStreams bool
	tallies       [tallyShards]tally
}

// NewServer returns a Server with no services.
func NewServer(o Options) *Server {
	return &Server{
		options: o, methods: map[string]*method{}, work: make(chan *Call), conns: map[*conn]struct{}{},
		strangers: newStrangersLimiter(), yielders: make(chan struct{}, yieldersMax), born: time.Now(),
	}
}

// RegisterService implements grpc.ServiceRegistrar. It must precede ServeConn.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	for _, m := range desc.Methods {
		s.methods["/"+desc.ServiceName+"/"+m.MethodName] = &method{path: "/" + desc.ServiceName + "/" + m.MethodName, serve: func(c *Call) (any, error) {
			return m.Handler(service, c.ctx, c.RecvMsg, s.options.Unary)
		}}
	}
	for _, m := range desc.Streams {
		info := &grpc.StreamServerInfo{
			FullMethod: "/" + desc.ServiceName + "/" + m.StreamName, IsClientStream: m.ClientStreams, IsServerStream: m.ServerStreams,
		}
		s.methods[info.FullMethod] = &method{path: info.FullMethod, streams: true, mayIdle: m.ClientStreams, serverStreams: m.ServerStreams, serve: func(c *Call) (any, error) {
			return nil, s.options.Stream(service, c, info, m.Handler)
		}}
	}
}

// ServeConn serves one client, and returns when its socket is closed and its calls
// have ended. stream is the socket itself, or TLS on top of it. The calls' contexts
// have the values of ctx.
func (s *Server) ServeConn(ctx context.Context, socket *Socket, stream io.ReadWriter) {
	c := newConn(ctx, s, socket, stream)
	s.mu.Lock()
	if s.conns == nil {
		s.mu.Unlock()
		socket.Close()
		return
	}
	s.conns[c] = struct{}{}
	s.serving.Add(1)
	s.mu.Unlock()
	defer s.serving.Done()

	c.serve()

	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
}

// Shutdown tells clients to go elsewhere, and waits for their calls to end. When
// ctx ends it closes the connections that are left.
func (s *Server) Shutdown(ctx context.Context) {
	s.mu.Lock()
	conns := s.conns
	s.conns = nil
	s.mu.Unlock()
	if conns == nil {
		return
	}
	dismiss := func() {
		for c := range conns {
			c.goAway(http2.ErrCodeNo)
		}
	}
	if ctx.Err() != nil {
		dismiss()
	}
	for c := range conns {
		c.giveNotice()
	}
	defer time.AfterFunc(noticeTimeout, dismiss).Stop()
	defer context.AfterFunc(ctx, func() {
		for c := range conns {
			c.socket.Close()
		}
	})()
	s.serving.Wait()
	close(s.work)
}

// start gives a call a goroutine. It needs the connection's lock.
func (s *Server) start(c *Call) {
	c.makeContext()
	s.opened.Add(1)
	if c.method.streams {
		go c.run()
		return
	}
	select {
	case s.work <- c:
	default:
		go s.runWorker(c)
	}
}

func (s *Server) runWorker(c *Call) {
	for c != nil {
		if c.run(); c.deep { // an idle worker would keep the stack, for which nobody is charged any more
			return
		}
		if c = nil; s.idleWorkers.Add(1) <= idleWorkersMax {
			c = <-s.work
		}
		s.idleWorkers.Add(-1)
	}
}
