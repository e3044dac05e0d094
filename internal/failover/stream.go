package failover

import (
	"context"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/failover/grpcclient"
	"github.com/cairn-kv/cairn/internal/format/extension"
)

const (
	// backlogBytesMax bounds the requests that a stream keeps: those that have yet to be sent, and
	// those that are kept until they are answered. Flow control does not bound the latter, since a
	// large request can have a small answer. It is room for 30,000 plain watches.
	backlogBytesMax = 4 << 20
	// overheadBytes is about what it costs to keep an empty request.
	overheadBytes = 64
)

// retainedBytes returns what it costs to keep a request.
func retainedBytes(request proto.Message) int { return proto.Size(request) + overheadBytes }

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
	// waiting reports whether the node still owes an answer, after a response.
	waiting() bool
}

// A holder is a position that can hold responses back.
type holder interface {
	// release fills in a response that was held, if there is one.
	release(response any) bool
	// holds reports whether there is one, though it may have to wait for others.
	holds() bool
}

// errMessageType refuses a caller that has message types of its own.
var errMessageType = status.Error(codes.Unimplemented, "cairn: a stream that fails over takes etcd's own message types")

func (r *Retrier) interceptStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, streamer grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	options = keepingEncoding(options)
	s := &stream{loop: retryLoop{retrier: r, method: method}, shrunk: make(chan struct{}, 1)}
	// A caller that resumes streams by itself needs all that this one does.
	callerResumes := len(metadata.ValueFromOutgoingContext(ctx, extension.ResumableKey)) > 0
	switch {
	case method == pb.Watch_Watch_FullMethodName:
		s.position, ctx = newWatchPosition(callerResumes), extension.AskResumable(ctx)
	case method == pb.KV_RangeStream_FullMethodName:
		s.position, ctx = &rangePosition{callerResumes: callerResumes}, extension.AskResumable(ctx)
	case method == pb.Lease_LeaseKeepAlive_FullMethodName:
		s.position = new(keepAlivePosition)
	case method == observeMethod:
		s.position = &observePosition{callerResumes: slices.Contains(metadata.ValueFromOutgoingContext(ctx, extension.ObservedKey), extension.Nobody)}
		ctx = metadata.AppendToOutgoingContext(r.signingIn(ctx, conn), extension.ObservedKey, extension.Nobody)
	case !desc.ClientStreams:
		s.position = new(startPosition)
	default:
		return streamer(ctx, desc, conn, method, options...)
	}
	if s.outlet, _ = ctx.Value(outletKey{}).(Outlet); s.outlet != nil {
		options = append(slices.Clip(options), grpcclient.WithShortcut{Shortcut: shortcut{s}})
	}
	s.ctx, s.end = context.WithCancel(ctx)
	s.signIn = func() bool { return signedInAgain(r.signingIn(s.ctx, conn), rpctypes.ErrGRPCInvalidAuthToken) }
	s.dial = func(ctx context.Context) (grpc.ClientStream, error) {
		if p, ok := s.position.(*observePosition); ok && p.observed > 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, extension.ObservedKey, strconv.FormatInt(p.observed, 10),
				extension.ObservedKey, extension.Winner(p.key, p.revision))
		}
		if p, ok := s.position.(*watchPosition); ok && p.nextID > 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, extension.NextWatchIDKey, strconv.FormatInt(p.nextID, 10))
		}
		return streamer(ctx, desc, conn, method, options...)
	}
	s.openOther = func(ctx context.Context, desc *grpc.StreamDesc, method string) (grpc.ClientStream, error) {
		return streamer(ctx, desc, conn, method)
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
	ctx    context.Context
	end    context.CancelFunc
	dial   func(context.Context) (grpc.ClientStream, error)
	signIn func() bool // reports whether the next leg will have a good token
	outlet Outlet      // may be nil

	openOther func(context.Context, *grpc.StreamDesc, string) (grpc.ClientStream, error) // makes a call that is not sent again

	// These belong to the receiver.
	moved     bool
	roomTries int  // since all its watches last had room
	follows   bool // it is to follow its Affinity before it receives more
	loop      retryLoop
	err       error // that ended the stream

	shrunk chan struct{} // wakes a caller that waits for the backlog to shrink

	mu         sync.Mutex // guards what follows, and the same of each leg
	position   position
	current    *streamAttempt // only the receiver changes it
	closedSend bool
	followedAt time.Time
}

// A streamAttempt is the part of a stream that one node serves.
type streamAttempt struct {
	grpc.ClientStream
	cancel  context.CancelFunc
	attempt *attempt

	queue       []proto.Message // that have yet to be sent
	queuedBytes int             // the weight of the caller's own among them, and among those being sent
	sending     bool            // a goroutine is in sendQueue
}

// open starts a leg on whichever node will have it.
func (s *stream) open() (*streamAttempt, error) {
	for {
		ctx, cancel := context.WithCancel(s.loop.begin(s.ctx))
		s.loop.last.cancel = cancel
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
	return !s.payForBacklog() || s.backlogBytes() > backlogBytesMax
}

// backlogBytes, like payForBacklog, needs the lock.
func (s *stream) backlogBytes() int { return s.current.queuedBytes + s.position.unansweredBytes() }

func (s *stream) payForBacklog() bool { return s.outlet == nil || s.outlet.Keep(s.backlogBytes()) }

// noteShrinking is called, with the lock, whenever the backlog may have shrunk.
func (s *stream) noteShrinking() {
	s.payForBacklog()
	wait.Wake(s.shrunk)
}

func (s *stream) CloseSend() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closedSend = true
	s.startSending()
	return nil
}

// startSending needs the lock. A node may stop reading requests until its responses
// are read, so whoever may be the receiver must not wait for one to be sent.
func (s *stream) startSending() {
	if !s.current.sending {
		s.current.sending = true
		go s.sendQueue(s.current)
	}
}

// sendQueue sends a leg's requests until there are none. It ignores errors: any of them
// ends the leg, the receiver learns why, and the position has all that the next leg needs.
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
	if s.closedSend {
		_ = l.CloseSend()
	}
	l.sending = false
}

func (s *stream) RecvMsg(m any) error {
	wasOver := s.err != nil
	err := s.receive(m)
	p, isWatch := s.position.(*watchPosition)
	r, _ := m.(*pb.WatchResponse)
	if !isWatch || r == nil || status.Code(err) != codes.Unavailable || isNoLeader(err) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !wasOver {
		p.giveUp()
	}
	if p.handOver(r) {
		return nil
	}
	return err
}

func (s *stream) receive(m any) error {
	for s.err == nil {
		if s.releaseHeld(m) {
			return nil
		}
		if s.follows {
			s.follows = false
			s.followAffinity()
		}
		if err := s.current.RecvMsg(m); err != nil {
			s.err = s.move(err)
			continue
		}
		if s.outlet != nil {
			if _, ok := extension.Announced(m.(proto.Message)); ok {
				return nil
			}
		}
		list, isList := s.position.(*rangePosition)
		if err := s.current.attempt.accept(m, isList && !list.begun); err != nil {
			s.err = s.move(err)
			continue
		}
		// Otherwise the caller would give up a new watch, and resume the others from their last events, which may be compacted.
		if refusedForToken(m) && s.signIn() {
			s.err = s.move(errWatchLacksToken)
			continue
		}
		s.mu.Lock()
		deliver, err := s.position.receive(m)
		s.current.attempt.received(s.loop.method != pb.Watch_Watch_FullMethodName && s.loop.method != observeMethod, s.position.waiting())
		s.noteShrinking()
		h, isHolder := s.position.(holder)
		held := isHolder && h.holds()
		if p, ok := s.position.(*watchPosition); ok && len(p.restoring) == 0 {
			s.roomTries = 0
		}
		s.follows = !held && s.movesCheaply(m) && s.isLeftBehind()
		s.mu.Unlock()
		if deliver {
			s.loop.progressed()
			return nil
		}
		if s.outlet != nil && !held && proto.Size(m.(proto.Message)) >= extension.AnnouncedBytesMin {
			s.outlet.Dropped()
		}
		if err != nil && s.mayFindRoom(m) {
			s.loop.noteStrain()
			err = s.move(err)
		}
		s.err = err
	}
	if cause := context.Cause(s.ctx); s.outlet != nil && status.Code(cause) == codes.Unavailable { // as when a proxy stops
		s.err = cause
	}
	s.end()
	return s.err
}

// movesCheaply reports whether s would have nothing to replay if it moved after that response. It needs the lock.
func (s *stream) movesCheaply(response any) bool {
	if p, ok := s.position.(*watchPosition); ok { // a request for progress may never be answered, and resume makes it again
		r, _ := response.(*pb.WatchResponse)
		return r.GetWatchId() == extension.CheckpointID && len(p.creating)+len(p.restoring) == 0
	}
	_, renews := s.position.(*keepAlivePosition)
	return renews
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
	err := s.position.interrupt(cause)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	// etcd's client takes a lack of room as final, and a whole fleet's streams move at once. One that lacks a good
	// token can go on only once its caller has signed in, which that does when a watch or a keep-alive breaks.
	if s.moved && s.loop.lasts() && foundNoRoom(cause) {
		cause = status.Error(codes.Unavailable, status.Convert(cause).Message())
		if wasAnonymous(cause) && s.loop.method != observeMethod {
			return cause
		}
	}
	s.moved = true
	if _, wasShed := s.current.ClientStream.(shedStream); wasShed {
		s.loop.stay()
	} else if err := s.loop.again(s.ctx, cause); err != nil {
		return err
	}
	next, err := s.open()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current, next.queue = next, s.position.resume()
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
