package grpcserver

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A grpcGoServer is the Server that leaves HTTP/2 to grpc-go. It registers no service with
// grpc-go, and takes every call through the handler for unknown services. That handler runs
// before the request is read, so a call is counted from its headers on, as on a nativeServer.
type grpcGoServer struct {
	registry
	server   *grpc.Server
	listener *Handoff
	start    sync.Once
	handlers sync.WaitGroup // of anonymous calls, which grpc-go does not wait for: see handle

	// closing ends when Shutdown stops waiting, and closes every socket.
	closing  context.Context
	closeAll context.CancelFunc
}

func newGRPCGoServer(o Options) *grpcGoServer {
	s := &grpcGoServer{registry: newRegistry(o), listener: NewHandoff(new(net.TCPAddr))}
	s.closing, s.closeAll = context.WithCancel(context.Background())
	s.server = grpc.NewServer(
		grpc.UnknownServiceHandler(s.handle), grpc.ForceServerCodecV2(rawCodec{}), grpc.WaitForHandlers(true),
		grpc.MaxRecvMsgSize(o.MessageBytesMax), grpc.MaxHeaderListSize(uint32(o.HeaderBytesMax)),
		grpc.StaticStreamWindowSize(callWindowBytes), grpc.StaticConnWindowSize(connWindowBytes),
		grpc.ConnectionTimeout(prefaceTimeout),
		// By default grpc-go hangs up on a client that pings more than once in five minutes, as etcd's clients do.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}))
	return s
}

func (s *grpcGoServer) ServeConn(ctx context.Context, socket *Socket, stream io.ReadWriter) {
	s.start.Do(func() { go s.server.Serve(s.listener) }) // Serve returns only at Shutdown, and closes the listener
	open, closed := context.WithCancel(s.closing)
	defer closed()
	s.listener.Give(&grpcGoConn{Conn: socket, stream: stream, values: context.WithoutCancel(ctx), closed: closed})
	<-open.Done()
	socket.Close()
}

func (s *grpcGoServer) Shutdown(ctx context.Context) {
	defer s.closeAll()
	defer context.AfterFunc(ctx, s.closeAll)()
	s.server.GracefulStop()
	s.handlers.Wait()
}

// handle admits one call and runs its handler.
func (s *grpcGoServer) handle(_ any, stream grpc.ServerStream) (err error) {
	path, _ := grpc.MethodFromServerStream(stream)
	c := &grpcGoCall{ServerStream: stream, method: s.methods[path]}
	if c.method == nil {
		return unknownMethod(path)
	}
	from, _ := peer.FromContext(stream.Context())
	c.conn = from.Addr.(grpcGoAddr).conn
	c.ctx, c.cancel = context.WithCancel(context.WithValue(withValues{stream.Context(), c.conn.values}, callKey{}, c))
	defer c.cancel()
	c.client, err = s.options.Client(c.ctx)
	if err != nil {
		return err
	}
	c.arrivals, c.response = c.client.Holding(admission.Arrivals), c.client.Holding(admission.Responses)
	first := c.conn.calls.Add(1) == 1
	defer c.conn.calls.Add(-1)

	if !c.client.Anonymous() {
		if err := c.client.Take(admission.Streams, 1); err != nil {
			return OverLimit(err)
		}
		defer c.client.Release(admission.Streams, 1)
		return c.run()
	}
	// A handler that is blocked in grpc-go's RecvMsg or SendMsg wakes only when this function
	// returns. So the handler of a call that can be evicted runs on a goroutine of its own.
	result := make(chan error, 2)
	var evict io.Closer
	if !first { // see nativeCall.admit
		evict = closerFunc(sync.OnceFunc(func() { result <- errEvicted }))
	}
	defer s.options.Admission.AddAnonymousCall(c.ctx, path, evict)()
	s.handlers.Go(func() { result <- c.run() })
	return <-result
}

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}

// A grpcGoConn is a connection as grpc-go sees it: TLS, if any, is already beneath it.
type grpcGoConn struct {
	net.Conn
	stream io.ReadWriter
	values context.Context // for the contexts of its calls
	closed context.CancelFunc
	calls  atomic.Int32
}

func (c *grpcGoConn) Read(p []byte) (int, error)  { return c.stream.Read(p) }
func (c *grpcGoConn) Write(p []byte) (int, error) { return c.stream.Write(p) }
func (c *grpcGoConn) RemoteAddr() net.Addr        { return grpcGoAddr{c.Conn.RemoteAddr(), c} }

func (c *grpcGoConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

// A grpcGoAddr leads from a call back to its connection, of which grpc-go shows a handler only the address.
type grpcGoAddr struct {
	net.Addr
	conn *grpcGoConn
}

// withValues is a context that also has the values of a second one.
type withValues struct {
	context.Context
	values context.Context
}

func (c withValues) Value(key any) any {
	if value := c.Context.Value(key); value != nil {
		return value
	}
	return c.values.Value(key)
}

// rawCodec passes bytes through grpc-go unchanged. A grpcGoCall does its own encoding and decoding.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) { return mem.BufferSlice{v.(mem.Buffer)}, nil }

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

// A grpcGoCall is a Call on a grpcGoServer.
type grpcGoCall struct {
	grpc.ServerStream
	conn     *grpcGoConn
	method   *method
	ctx      context.Context
	cancel   context.CancelFunc
	client   *admission.Client
	aborted  atomic.Bool
	response admission.Holding
	arrivals admission.Holding // covers charged, beyond CallBytesFree
	charged  int64
	partial  []byte // the parts of a message that WritePart has been given so far

	// These are set by EndIfUnread.
	unreadTimeout time.Duration
	shouldEnd     func() bool
}

var errAborted = status.Error(codes.Internal, "cairn: the response was abandoned")

func (c *grpcGoCall) run() error {
	defer c.arrivals.Set(0)
	defer c.response.Set(0)
	response, err := c.method.serve(c)
	if c.aborted.Load() {
		return errAborted
	}
	if err == nil && response != nil {
		return c.SendMsg(response)
	}
	return err
}

func (c *grpcGoCall) Context() context.Context     { return c.ctx }
func (c *grpcGoCall) Client() *admission.Client    { return c.client }
func (c *grpcGoCall) Response() *admission.Holding { return &c.response }

func (c *grpcGoCall) Charge(bytes int64) error {
	if !c.arrivals.Try(c.charged + bytes - CallBytesFree) {
		return OverLimit(c.arrivals.Refuse())
	}
	c.charged += bytes
	return nil
}

func (c *grpcGoCall) RecvMsg(m any) error {
	var message []byte
	err := c.ServerStream.RecvMsg(&message)
	if err == io.EOF && !c.method.streams {
		return errNoRequest
	}
	if err != nil {
		return err
	}
	return Decode(c.ctx, c.client, len(message), func() error { return decode(message, m) })
}

func (c *grpcGoCall) SendMsg(m any) error {
	message, err := proto.Marshal(m.(proto.Message))
	if err != nil {
		return status.Errorf(codes.Internal, "cannot encode the response: %v", err)
	}
	return c.send(message)
}

func (c *grpcGoCall) Write(pieces ...[]byte) error { return c.WritePart(lengthOf(pieces), pieces...) }

// WritePart collects the parts, because grpc-go sends only whole messages.
func (c *grpcGoCall) WritePart(size int, pieces ...[]byte) error {
	if c.partial == nil {
		c.partial = make([]byte, 0, size)
	}
	for _, piece := range pieces {
		c.partial = append(c.partial, piece...)
	}
	if len(c.partial) < size {
		return nil
	}
	message := c.partial
	c.partial = nil
	return c.send(message)
}

// send gives a message to grpc-go, which queues it whatever its size. For a large message it then
// waits until grpc-go has written it, so that its memory stays charged to the client until then.
func (c *grpcGoCall) send(message []byte) error {
	if c.shouldEnd != nil {
		defer c.closeIfUnread()()
	}
	if len(message) < CallBytesFree {
		return c.ServerStream.SendMsg(mem.SliceBuffer(message))
	}
	written := make(closeOnPut)
	if err := c.ServerStream.SendMsg(mem.NewBuffer(&message, written)); err != nil {
		return err
	}
	select {
	case <-written:
		return nil
	case <-c.ctx.Done():
		return status.FromContextError(c.ctx.Err()).Err()
	}
}

// closeOnPut is the mem.BufferPool of a single buffer. It is closed when grpc-go frees that buffer.
type closeOnPut chan struct{}

func (closeOnPut) Get(length int) *[]byte { return new(make([]byte, length)) }
func (c closeOnPut) Put(*[]byte)          { close(c) }

func (c *grpcGoCall) Abort() {
	c.aborted.Store(true)
	c.cancel()
}

// TryWrite always reports false, because grpc-go cannot say whether a send would wait.
func (c *grpcGoCall) TryWrite(...[]byte) bool { return false }

// Flush has nothing to do, because grpc-go flushes by itself.
func (c *grpcGoCall) Flush() {}

// EndIfUnread is blunter than on a nativeServer. grpc-go does not show a message's progress, so the timeout
// is for each whole message. It cannot reset a stream that has data queued, so the connection is closed instead.
func (c *grpcGoCall) EndIfUnread(timeout time.Duration, shouldEnd func() bool) {
	c.unreadTimeout, c.shouldEnd = timeout, shouldEnd
}

// closeIfUnread applies the policy of EndIfUnread until the function that it returns is called.
func (c *grpcGoCall) closeIfUnread() (stop func()) {
	sending, sent := context.WithCancel(context.Background())
	timeout, shouldEnd := c.unreadTimeout, c.shouldEnd
	late := time.AfterFunc(timeout, func() {
		for !shouldEnd() {
			if wait.Sleep(sending, timeout) != nil {
				return
			}
		}
		c.conn.Close()
	})
	return func() {
		late.Stop()
		sent()
	}
}

// Heartbeat does nothing, because grpc-go gives no access to frames. A client that hears no heartbeat probes instead.
func (c *grpcGoCall) Heartbeat(int, int) {}

// SlowMessages returns a channel that is never signaled, because grpc-go shows a message only once it is whole.
func (c *grpcGoCall) SlowMessages() <-chan struct{} { return nil }
