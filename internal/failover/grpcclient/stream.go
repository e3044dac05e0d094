package grpcclient

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A stream is one call, and its grpc.ClientStream. As with any, one goroutine may send while another receives.
type stream struct {
	conn       *Conn
	ctx        context.Context // nil if it is unary
	deadline   time.Time       // may be zero
	oneRequest bool
	unary      bool          // its receiver is woken only by its end
	tag        any           // see Call.Start
	payer      Payer         // may be nil
	shortcut   Shortcut      // may be nil
	readable   chan struct{} // wakes the receiver

	sending

	mu sync.Mutex // guards receiving, and is taken before the connection's
	receiving
}

// fieldsUsual have room for the headers of any call of the API.
const fieldsUsual = 32

// NewStream implements grpc.ClientConnInterface. Its one option is WithShortcut. The caller must end ctx sooner or later.
func (c *Conn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	s := &stream{conn: c, ctx: ctx, oneRequest: !desc.ClientStreams, readable: make(chan struct{}, 1)}
	for _, option := range options {
		if with, ok := option.(WithShortcut); ok {
			s.shortcut = with.Shortcut
		}
	}
	s.deadline, _ = ctx.Deadline()
	fields := s.appendFields(make([]string, 0, fieldsUsual), ctx, method)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.register(s, fields); err != nil {
		return nil, err
	}
	c.wakeWriter()
	context.AfterFunc(ctx, func() { s.abandon(ctx) })
	return s, nil
}

// abandon ends a stream whose context has ended, and drops what it has received.
func (s *stream) abandon(ctx context.Context) {
	err := status.FromContextError(ctx.Err()).Err()
	s.end(err, true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.unary && len(s.inbox) > 0 {
		s.inbox, s.err = nil, err
	}
}

// end takes a stream off its connection. Its whole responses can still be received, and then err.
// The node is told if the end is our own doing, or if it would otherwise wait for more requests.
func (s *stream) end(err error, ours bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return
	}
	if s.err, s.partial = err, nil; err == io.EOF && s.prefixed > 0 {
		s.err = status.Error(codes.Internal, "cairn: the response ends in the middle of a message")
	}
	c := s.conn
	c.mu.Lock()
	if c.err == nil && (ours || !s.closed) {
		_ = c.frames.WriteRSTStream(s.id, http2.ErrCodeCancel)
		c.wakeWriter()
	}
	if delete(c.streams, s.id); s.unary {
		c.unaries--
	}
	s.closed = true
	s.leaveLine()
	wait.Wake(s.sent)
	c.mu.Unlock()
	wait.Wake(s.readable)
}

func (s *stream) Context() context.Context { return s.ctx }

// Header and Trailer return nothing, since a node's responses carry no metadata.
func (s *stream) Header() (metadata.MD, error) { return nil, nil }
func (s *stream) Trailer() metadata.MD         { return nil }
