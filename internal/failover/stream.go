package failover

import (
	"cmp"
	"context"
	"io"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
)

const (
	// backlogBytesMax bounds the requests that a stream keeps: those that have yet to be sent, and those that
	// have yet to be answered. Flow control does not bound the latter, since a large request can have a small
	// answer. It is room for the requests of 30,000 plain watches.
	backlogBytesMax = 4 << 20
	// overheadBytes is about what it costs to keep an empty request.
	overheadBytes = 64
)

// retainedBytes returns about how much memory it takes to keep a request.
func retainedBytes(request proto.Message) int { return proto.Size(request) + overheadBytes }

// A position records how far a stream has come, so that it can be resumed on another node. Each kind of
// stream has its own implementation. Its methods are called under the stream's lock.
type position interface {
	// send notes a request. The position may keep the request, and may change it before it is sent.
	send(request proto.Message)
	// receive notes a response, and may change it. It reports whether the caller gets it.
	receive(response any) (deliver bool, err error)
	// interrupt is called when an attempt has ended. It returns nil if the stream can be resumed, and
	// otherwise the error for the caller.
	interrupt(cause error) error
	// resume returns the requests that bring a new attempt to where the last one stopped.
	resume() []proto.Message
	// unansweredBytes returns the retainedBytes of the requests that it keeps until they are answered.
	unansweredBytes() int
	// waiting reports whether any request is still unanswered. It is called after each response.
	waiting() bool
}

// A holder is a position that can hold responses back.
type holder interface {
	// release fills in response with one that was held and may now be delivered. It reports whether there was
	// one.
	release(response any) bool
}

// errMessageType refuses a caller that has message types of its own.
var errMessageType = status.Error(codes.Unimplemented, "cairn: a stream that fails over takes etcd's own message types")

func (r *Retrier) interceptStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, streamer grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	s := &stream{loop: retryLoop{retrier: r, method: method}, shrunk: make(chan struct{}, 1)}
	// A caller that resumes streams by itself, such as package client behind a proxy, must be given the
	// checkpoints and headers that would otherwise stop here.
	md, _ := metadata.FromOutgoingContext(ctx)
	callerResumes := len(md[extension.ResumableKey]) > 0
	switch {
	case method == pb.Watch_Watch_FullMethodName:
		s.position, ctx = newWatchPosition(callerResumes), extension.AskResumable(ctx)
	case method == pb.KV_RangeStream_FullMethodName:
		s.position, ctx = &rangePosition{callerResumes: callerResumes}, extension.AskResumable(ctx)
	case method == pb.Lease_LeaseKeepAlive_FullMethodName:
		s.position = new(keepAlivePosition)
	case method == observeMethod:
		s.position = new(observePosition)
	case !desc.ClientStreams:
		s.position = new(startPosition)
	default:
		return streamer(ctx, desc, conn, method, options...)
	}
	s.ctx, s.end = context.WithCancel(ctx)
	s.dial = func(ctx context.Context) (grpc.ClientStream, error) {
		return streamer(ctx, desc, conn, method, options...)
	}
	first, err := s.open()
	if err != nil {
		s.end()
		return nil, err
	}
	s.current = first
	return s, nil
}

// A stream is a grpc.ClientStream that moves from node to node. As with any gRPC stream, one goroutine may
// send while another receives. The receiving goroutine does the moving, inside RecvMsg.
type stream struct {
	ctx  context.Context
	end  context.CancelFunc
	dial func(context.Context) (grpc.ClientStream, error)

	// Only the receiving goroutine uses these three.
	misplaced bool // it is to move to the node of its Affinity
	loop      retryLoop
	err       error // the error that ended the stream

	shrunk chan struct{} // wakes a caller that waits for the backlog to shrink

	mu         sync.Mutex // guards what follows, and the queue of each streamAttempt
	position   position
	current    *streamAttempt // only the receiver changes it
	closedSend bool
}

// A streamAttempt is the part of a stream that one node serves.
type streamAttempt struct {
	grpc.ClientStream
	cancel  context.CancelFunc
	attempt *attempt

	queue       []proto.Message // the requests that have yet to be sent
	queuedBytes int             // of the caller's requests that are queued or being sent; not of those from resume
	sending     bool            // a goroutine is in sendQueue
}

// open starts an attempt on the first node that accepts the stream.
func (s *stream) open() (*streamAttempt, error) {
	for {
		ctx, cancel := context.WithCancel(s.loop.begin(s.ctx))
		opened, err := s.dial(ctx)
		if err == nil {
			return &streamAttempt{ClientStream: opened, cancel: cancel, attempt: s.loop.last}, nil
		}
		cancel()
		if err := s.loop.again(s.ctx, err); err != nil {
			return nil, err
		}
	}
}

func (s *stream) SendMsg(m any) error {
	request, ok := m.(proto.Message)
	if !ok {
		return errMessageType
	}
	if s.ctx.Err() != nil {
		return io.EOF
	}
	request = proto.Clone(request)

	s.mu.Lock()
	s.position.send(request)
	s.current.attempt.asked()
	s.current.queue = append(s.current.queue, request)
	s.current.queuedBytes += retainedBytes(request)
	s.startSending()
	s.mu.Unlock()

	for s.backlogIsFull() && s.ctx.Err() == nil {
		select {
		case <-s.shrunk:
		case <-s.ctx.Done():
		}
	}
	return nil
}

func (s *stream) backlogIsFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current.queuedBytes+s.position.unansweredBytes() > cmp.Or(s.loop.retrier.BacklogBytes, backlogBytesMax)
}

// noteShrinking is called whenever the backlog may have shrunk.
func (s *stream) noteShrinking() { wait.Wake(s.shrunk) }

func (s *stream) CloseSend() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closedSend = true
	s.startSending()
	return nil
}

// startSending starts a goroutine to send the queued requests, unless one is running. The caller holds s.mu.
// A node may stop reading requests until its responses are read, so a goroutine that may also be the receiver
// must never wait for a request to be sent.
func (s *stream) startSending() {
	if !s.current.sending {
		s.current.sending = true
		go s.sendQueue(s.current)
	}
}

// sendQueue sends an attempt's requests until there are none left. It ignores errors: any error ends the
// attempt, RecvMsg learns why, and the position has all that the next attempt needs.
func (s *stream) sendQueue(l *streamAttempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(l.queue) > 0 {
		queue, bytes := l.queue, l.queuedBytes
		l.queue = nil
		s.mu.Unlock()
		for _, request := range queue {
			_ = l.SendMsg(request)
		}
		s.mu.Lock()
		l.queuedBytes -= bytes
		s.noteShrinking()
	}
	l.sending = false
	if s.closedSend {
		go l.CloseSend() // it takes the Transport's lock, which must not be taken under s.mu
	}
}

func (s *stream) RecvMsg(m any) error {
	for s.err == nil {
		if s.releaseHeld(m) {
			return nil
		}
		if s.misplaced {
			s.misplaced = false
			s.err = s.move(errMisplaced)
			continue
		}
		if err := s.current.RecvMsg(m); err != nil {
			s.err = s.move(err)
			continue
		}
		s.mu.Lock()
		deliver, err := s.position.receive(m)
		s.current.attempt.received(s.loop.method != pb.Watch_Watch_FullMethodName && s.loop.method != observeMethod, s.position.waiting())
		s.mu.Unlock()
		s.noteShrinking()
		if isResumePoint(m) && s.current.attempt.isMisplaced() {
			s.misplaced = true
		}
		if deliver {
			s.loop.progressed()
			return nil
		}
		s.err = err
	}
	s.end()
	return s.err
}

func (s *stream) releaseHeld(m any) bool {
	h, ok := s.position.(holder)
	if !ok {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return h.release(m)
}

// move replaces an attempt that has ended with a new one, or returns the error that ends the stream.
func (s *stream) move(cause error) error {
	s.current.cancel()
	s.mu.Lock()
	err := s.position.interrupt(cause)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	if err := s.loop.again(s.ctx, cause); err != nil {
		return err
	}
	next, err := s.open()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next.queue = s.position.resume()
	s.current = next
	s.startSending()
	s.noteShrinking()
	return nil
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) Header() (metadata.MD, error) { return s.currentAttempt().Header() }

func (s *stream) Trailer() metadata.MD { return s.currentAttempt().Trailer() }

func (s *stream) currentAttempt() *streamAttempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}
