package grpcserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	// clientReadBytes is the most that a Client reads before it flushes the responses that it has forwarded. A Client
	// that falls behind reads more at once, and so makes fewer writes.
	clientReadBytes = 256 << 10
	// flushesInline is how many sockets one goroutine flushes in a row. That many take about as long as a round trip,
	// and much longer than it takes to start another goroutine.
	flushesInline = 16
	// timeoutMax is the longest timeout that fits in the eight digits of the grpc-timeout header, in milliseconds.
	timeoutMax = 99_999_999 * time.Millisecond
)

// A Client is a proxy's connection to one node. It replaces grpc-go's client, which gives all streams the same
// window and passes each message through another goroutine. Here each stream's window is charged to a Credit, and
// the goroutine that reads the connection writes each response directly to the Call that it is for. See
// journal/240-the-proxys-own-client.md.
type Client struct {
	conn      *conn // used only for sending. conn.mu is "the Client's lock", and also guards streams, nextID and err.
	credit    *Credit
	authority string
	scheme    string

	streams map[uint32]*clientStream
	nextID  uint32
	err     error // why the connection ended

	// Only the goroutine that runs Serve uses these fields.
	framer     *http2.Framer
	unflushed  []Call
	forwarding [1][]byte // the argument for TryWrite, which would otherwise be allocated for each response
}

// NewClient calls secure to make any TLS handshake on raw, and waits for the server's first frame. The caller must
// then call Serve.
func NewClient(raw net.Conn, secure func(net.Conn) (net.Conn, error), scheme, authority string, credit *Credit) (*Client, error) {
	socket := &Socket{Conn: raw}
	secured, err := secure(socket)
	if err != nil {
		return nil, err
	}
	c := &Client{conn: newSender(socket, secured), credit: credit, scheme: scheme, authority: authority, streams: map[uint32]*clientStream{}, nextID: 1}
	c.conn.out = getBuffer(len(http2.ClientPreface))
	c.conn.out.bytes = append(c.conn.out.bytes, http2.ClientPreface...)
	c.conn.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: WindowBytesMin}, http2.Setting{ID: http2.SettingEnablePush})
	c.conn.writeUint32s(http2.FrameWindowUpdate, 0, connWindowBytes-initialWindowBytes)
	c.framer = newFramer(bufio.NewReaderSize(flushingReader{c}, clientReadBytes), frameBytesMax)
	frame, err := c.framer.ReadFrame()
	if _, ok := frame.(*http2.SettingsFrame); !ok {
		return nil, fmt.Errorf("the server does not speak HTTP/2: %w", errors.Join(err, http2.ConnectionError(http2.ErrCodeProtocol)))
	}
	return c, c.handle(frame)
}

// Serve reads the connection until that fails, and then ends all calls as Unavailable.
func (c *Client) Serve() (err error) {
	var ticking sync.WaitGroup
	defer ticking.Wait()
	done := make(chan struct{})
	defer close(done)
	ticking.Go(func() { c.adjustWindows(done) })

	for err == nil {
		var frame http2.Frame
		frame, err = c.framer.ReadFrame()
		if err == nil {
			err = c.handle(frame)
		}
	}
	c.conn.socket.Close()
	c.flushAll()
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.err = status.Errorf(codes.Unavailable, "cairn: the connection to a node has ended: %v", err)
	for _, s := range c.streams {
		s.end(c.err)
	}
	return err
}

// A flushingReader flushes the responses forwarded so far before each read, which may block.
type flushingReader struct{ client *Client }

func (r flushingReader) Read(p []byte) (int, error) {
	r.client.flushAll()
	return r.client.conn.stream.Read(p)
}

// flushAll flushes the calls that responses have been forwarded to, and then the Client's own connection.
func (c *Client) flushAll() {
	flush := func(calls []Call) {
		for _, call := range calls {
			call.Flush()
		}
		clear(calls)
	}
	for ; len(c.unflushed) > flushesInline; c.unflushed = c.unflushed[flushesInline:] {
		go flush(c.unflushed[:flushesInline])
	}
	flush(c.unflushed)
	c.unflushed = c.unflushed[:0]
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.conn.flush()
}

// handle acts on a frame. The server is a Cairn node, so any breach of the protocol ends the whole connection.
func (c *Client) handle(frame http2.Frame) error {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	s := c.streams[frame.Header().StreamID]
	switch f := frame.(type) {
	case *http2.DataFrame:
		c.conn.giveCredit(int(f.Length))
		if s != nil {
			return s.receive(f)
		}
	case *http2.MetaHeadersFrame:
		if s != nil && f.StreamEnded() && s.closedSend {
			s.end(statusOf(f))
		} else if s != nil && f.StreamEnded() {
			s.reset(statusOf(f))
		}
	case *http2.RSTStreamFrame:
		if s != nil && f.ErrCode == http2.ErrCodeInternal {
			c.credit.noteAbort()
		}
		if s != nil {
			s.end(s.resetError(f.ErrCode))
		}
	case *http2.GoAwayFrame:
		return errors.New("the node is stopping")
	default:
		return c.conn.handleFrame(frame)
	}
	return nil
}

// statusOf returns the error that a response's last headers report, or io.EOF.
func statusOf(f *http2.MetaHeadersFrame) error {
	code, message := codes.Unknown, "the response has no gRPC status"
	for _, h := range f.RegularFields() {
		if n, err := strconv.ParseUint(h.Value, 10, 32); h.Name == "grpc-status" && err == nil {
			code = codes.Code(n)
		} else if h.Name == "grpc-message" {
			message, err = url.PathUnescape(h.Value)
			if err != nil {
				message = h.Value
			}
		}
	}
	if code == codes.OK {
		return io.EOF
	}
	return status.Error(code, message)
}

// resetError returns the error for a stream that the node has reset, with the code that grpc-go's client would
// give.
func (s *clientStream) resetError(reason http2.ErrCode) error {
	code := codes.Internal
	switch deadline, limited := s.ctx.Deadline(); {
	case reason == http2.ErrCodeRefusedStream:
		code = codes.Unavailable
	case reason == http2.ErrCodeCancel && limited && time.Now().After(deadline):
		code = codes.DeadlineExceeded
	case reason == http2.ErrCodeCancel:
		code = codes.Canceled
	}
	return status.Errorf(code, "cairn: the node has reset the stream: %v", reason)
}

// open writes a call's headers, and does not flush them. The metadata must pass CheckForwardable.
func (c *Client) open(ctx context.Context, method string) (*clientStream, error) {
	fields := append(make([]string, 0, 24),
		":method", "POST", ":scheme", c.scheme, ":path", method, ":authority", c.authority, "content-type", contentType, "te", "trailers")
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < timeoutMax {
		fields = append(fields, "grpc-timeout", strconv.FormatInt(max(0, time.Until(deadline).Milliseconds())+1, 10)+"m")
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	for key, values := range md {
		for _, value := range values {
			fields = append(fields, key, value)
		}
	}

	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	switch {
	case ctx.Err() != nil:
		return nil, status.FromContextError(ctx.Err()).Err()
	case c.err != nil:
		return nil, c.err
	case c.nextID > math.MaxInt32:
		c.conn.socket.Close()
		return nil, status.Error(codes.Unavailable, "cairn: the connection to a node has used up its stream ids")
	}
	s := &clientStream{client: c, ctx: ctx, readable: make(chan struct{}, 1), credit: WindowBytesMin}
	s.sender = nativeCall{conn: c.conn, id: c.nextID, window: c.conn.callWindow, sentHeaders: true}
	s.sender.ctx, s.sender.cancel = context.WithCancel(ctx)
	c.streams[c.nextID], c.conn.calls[c.nextID] = s, &s.sender
	c.conn.writeHeaders(c.nextID, 0, fields...)
	c.nextID += 2
	c.credit.streams.Add(1)
	s.adjustWindow()
	return s, nil
}

// NewStream implements grpc.ClientConnInterface. It ignores every option except a *Forward. The stream holds
// memory until ctx ends.
func (c *Client) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	s, err := c.open(ctx, method)
	if err != nil {
		return nil, err
	}
	s.oneRequest = !desc.ClientStreams
	for _, option := range options {
		if forward, ok := option.(*Forward); ok {
			s.forward = forward
		}
	}
	context.AfterFunc(ctx, s.close)
	s.sender.Flush()
	return s, nil
}

// An Encoded is a reply that is not decoded. After a call that succeeds it holds memory until Free is called.
type Encoded struct {
	Bytes []byte
	Free  func()
}

func (e *Encoded) set(to Encoded) { *e = to }

// Invoke implements grpc.ClientConnInterface. The reply may be an *Encoded, or embed one.
func (c *Client) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	s, err := c.open(ctx, method)
	if err != nil {
		return err
	}
	s.oneRequest = true
	_ = s.SendMsg(request) // if this fails, onlyResponse returns the reason
	response, err := s.onlyResponse()
	if encoded, ok := reply.(interface{ set(Encoded) }); ok && err == nil {
		encoded.set(Encoded{response.bytes, func() { s.close(); response.free() }})
		return nil
	}
	defer s.close()
	if err != nil {
		return err
	}
	defer response.free()
	return decodeResponse(response, reply)
}
