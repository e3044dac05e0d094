package failover

import (
	"context"
	"io"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/extension"
)

const (
	// heldBytesMax is how much a caller may send while its stream is between nodes,
	// before it is made to wait. Each request counts for heldOverheadBytes more.
	heldBytesMax      = 256 << 10
	heldOverheadBytes = 64
	// unansweredBytesMax is how much a caller may send beyond the answers that it has
	// read, all of which is kept to be sent again. Flow control does not bound that,
	// since a large request can have a small answer. It is room for 30,000 plain watches.
	unansweredBytesMax = 4 << 20
)

// weigh returns what it costs to keep a request.
func weigh(request proto.Message) int { return proto.Size(request) + heldOverheadBytes }

// A position is how far one kind of stream has come. It is used under its stream's lock.
type position interface {
	// send notes a request, which is now its own, and may change it.
	send(request proto.Message)
	// receive notes a response, and may change it. It reports whether the caller gets it.
	receive(response any) (deliver bool, err error)
	// interrupt is told that the node has failed. It returns nil if the stream can be resumed.
	interrupt(cause error) error
	// resume returns the requests that take a new stream to where this one was.
	resume() []proto.Message
	// unansweredBytes returns the weight of the requests that it keeps until they are answered.
	unansweredBytes() int
}

// A holder is a position that can hold responses back.
type holder interface {
	// release fills in a response that was held, if there is one.
	release(response any) bool
}

// errMessageType refuses a caller that has message types of its own.
var errMessageType = status.Error(codes.Unimplemented, "cairn: a stream that fails over takes etcd's own message types")

func (r *Retrier) interceptStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, streamer grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	s := &stream{loop: retryLoop{retrier: r, method: method}}
	// A caller that resumes streams by itself needs all that this one does.
	md, _ := metadata.FromOutgoingContext(ctx)
	callerResumes := len(md[extension.ResumableKey]) > 0
	switch {
	case method == pb.Watch_Watch_FullMethodName:
		s.position, ctx = newWatchPosition(callerResumes), extension.AskResumable(ctx)
	case method == pb.KV_RangeStream_FullMethodName:
		s.position, ctx = &rangePosition{callerResumes: callerResumes}, extension.AskResumable(ctx)
	case method == pb.Lease_LeaseKeepAlive_FullMethodName:
		s.position = new(keepAlivePosition)
	case method == "/v3electionpb.Election/Observe":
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
	var err error
	if s.current, err = s.open(); err != nil {
		s.end()
		return nil, err
	}
	return s, nil
}

// A stream is a grpc.ClientStream that moves from node to node. As with any, one
// goroutine may send while another receives. It is the receiver that moves it.
type stream struct {
	ctx  context.Context
	end  context.CancelFunc
	dial func(context.Context) (grpc.ClientStream, error)

	// These two belong to the receiver.
	loop retryLoop
	err  error // that ended the stream

	mu         sync.Mutex // guards what follows, and the queue of each leg
	position   position
	current    *leg // only the receiver changes it
	closedSend bool
	// caughtUp is nil while requests go straight to the node. Otherwise it is
	// closed when they do so again.
	caughtUp  chan struct{}
	heldBytes int // sent by the caller since then
	// answered is not nil while the caller waits to send, and is closed once it may.
	answered chan struct{}
}

// A leg is the part of a stream that one node serves.
type leg struct {
	grpc.ClientStream
	cancel context.CancelFunc
	queue  []proto.Message // that have yet to be sent
}

// open starts a leg on whichever node will have it.
func (s *stream) open() (*leg, error) {
	for {
		ctx, cancel := context.WithCancel(s.loop.begin(s.ctx))
		opened, err := s.dial(ctx)
		if err == nil {
			return &leg{ClientStream: opened, cancel: cancel}, nil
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
	current, caughtUp := s.current, s.caughtUp
	if caughtUp != nil {
		current.queue = append(current.queue, request)
		s.heldBytes += weigh(request)
	}
	if s.position.unansweredBytes() > unansweredBytesMax {
		s.answered = make(chan struct{})
	}
	full, answered := s.heldBytes > heldBytesMax, s.answered
	s.mu.Unlock()

	switch {
	case caughtUp == nil:
		s.sendOn(current, request)
	case full:
		s.await(caughtUp)
	}
	if answered != nil {
		s.await(answered)
	}
	return nil
}

func (s *stream) await(done <-chan struct{}) {
	select {
	case <-done:
	case <-s.ctx.Done():
	}
}

// sendOn does not fail. Any error ends the leg, and the receiver learns why.
func (s *stream) sendOn(l *leg, request proto.Message) {
	if l.SendMsg(request) == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == l {
		s.hold()
	}
}

// hold makes requests wait in the queue. It needs the lock.
func (s *stream) hold() {
	if s.caughtUp == nil {
		s.caughtUp = make(chan struct{})
	}
}

func (s *stream) CloseSend() error {
	s.mu.Lock()
	s.closedSend = true
	current, held := s.current, s.caughtUp != nil
	s.mu.Unlock()
	if held {
		return nil
	}
	return current.CloseSend()
}

func (s *stream) RecvMsg(m any) error {
	for s.err == nil {
		if s.releaseHeld(m) {
			return nil
		}
		if err := s.current.RecvMsg(m); err != nil {
			s.err = s.move(err)
			continue
		}
		s.mu.Lock()
		deliver, err := s.position.receive(m)
		if s.answered != nil && s.position.unansweredBytes() <= unansweredBytesMax {
			close(s.answered)
			s.answered = nil
		}
		s.mu.Unlock()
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

// move replaces a leg that has failed, or returns the error that ends the stream.
func (s *stream) move(cause error) error {
	s.current.cancel()
	s.mu.Lock()
	s.hold()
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
	s.hold() // the failed leg's sender may have let go
	s.current, next.queue = next, s.position.resume()
	// The node may stop reading requests until its responses are read, so the receiver cannot send them.
	go s.catchUp(next)
	return nil
}

// catchUp sends a new leg's queue, and then lets requests go straight to it.
func (s *stream) catchUp(l *leg) {
	for {
		s.mu.Lock()
		queue, isCurrent := l.queue, s.current == l
		l.queue = nil
		if isCurrent && len(queue) == 0 {
			if s.closedSend {
				_ = l.CloseSend() // it never fails
			}
			close(s.caughtUp)
			s.caughtUp, s.heldBytes = nil, 0
		}
		s.mu.Unlock()
		if !isCurrent || len(queue) == 0 {
			return
		}
		for _, request := range queue {
			if l.SendMsg(request) != nil {
				return
			}
		}
	}
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) Header() (metadata.MD, error) { return s.currentLeg().Header() }

func (s *stream) Trailer() metadata.MD { return s.currentLeg().Trailer() }

func (s *stream) currentLeg() *leg {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}
