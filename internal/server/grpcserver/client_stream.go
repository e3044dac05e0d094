package grpcserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A Forward is a call option that makes a stream write some of its responses, still encoded, to the Call To. They
// are written during RecvMsg, which returns only the other responses. To keep the order, nothing else may be sent
// on To during RecvMsg, and each response that RecvMsg returns must be sent before it is called again.
type Forward struct {
	grpc.EmptyCallOption
	To Call
	// Route reports whether to forward a response, and whether more responses follow in the same group. A group is
	// held back until its last response has arrived, and is then sent even if the stream has failed since. Route is
	// called only during RecvMsg, but perhaps on another goroutine, and perhaps twice for one response. It must not
	// block.
	Route func(response []byte) (forward, more bool)
}

// A clientStream is one call of a Client, and its grpc.ClientStream.
type clientStream struct {
	client     *Client
	ctx        context.Context
	sender     nativeCall // sends the requests; its context ends when no more responses can arrive
	oneRequest bool
	forward    *Forward // may be nil
	readable   chan struct{}

	// The Client's lock guards the rest.
	closedSend bool
	prefix     [prefixBytes]byte
	prefixed   int // bytes of prefix that have arrived
	partial    response
	missing    int // bytes that partial still lacks
	inbox      []response
	inUse      []response // responses that the receiver has taken and not yet released
	err        error      // returned once the inbox is empty
	parked     bool       // the receiver is waiting in RecvMsg with nothing left to send, so the reader may forward for it

	// These are for flow control: see credit.go.
	credit             int // bytes that the node may still send
	held               int // bytes that arrived within the window, and are still in memory
	charged            int // bytes charged to Credit.windows
	taken, takenBefore int // bytes released in this rateInterval, and in the last
	spareIntervals     int // consecutive rateIntervals in which credit exceeded targetWindow
}

// A response is a message from the node, which may still be arriving.
type response struct {
	buffer  *buffer
	size    int
	account *memory.Account // where its memory is reserved, or nil if it is within the window
}

// receive assembles a DATA frame's bytes into responses. If it returns an error, the connection must end.
func (s *clientStream) receive(f *http2.DataFrame) error {
	data := f.Data()
	s.credit -= int(f.Length) - len(data)
	for len(data) > 0 && s.err == nil {
		if s.prefixed < prefixBytes {
			n := copy(s.prefix[s.prefixed:], data)
			data = data[n:]
			s.prefixed += n
			if s.prefixed < prefixBytes {
				s.spend(n)
				break
			}
			s.beginResponse()
			s.spend(n)
		}
		if s.err != nil {
			break
		}
		n := min(len(data), s.missing)
		b := s.partial.buffer.withRoom(n)
		b.bytes = append(b.bytes, data[:n]...)
		data = data[n:]
		s.partial.buffer = b
		s.missing -= n
		if s.partial.account == nil {
			s.spend(n)
		}
		if s.missing == 0 && s.err == nil {
			s.finishResponse()
		}
	}
	if s.credit < 0 || s.prefix[0] != 0 || f.StreamEnded() {
		return errors.New("the node sent more than it may, a compressed message, or no status")
	}
	if s.exceedsWindow() {
		wait.Wake(s.readable)
	}
	return nil
}

func (s *clientStream) beginResponse() {
	s.missing = int(binary.BigEndian.Uint32(s.prefix[1:]))
	s.partial.size = s.missing
	if len(s.inbox) > 0 && s.missing < 1<<pooledShiftMin {
		s.partial.buffer = &buffer{make([]byte, 0, s.missing)} // as in nativeCall.beginMessage
	} else {
		s.partial.buffer = getBuffer(min(s.missing, s.credit))
	}
}

// finishResponse forwards the response that has just been completed, if it can without waiting. Otherwise it puts
// the response in the inbox.
func (s *clientStream) finishResponse() {
	r := s.partial
	s.partial, s.prefixed = response{}, 0
	if s.parked && len(s.inbox) == 0 && s.forward != nil {
		if forward, more := s.forward.Route(r.buffer.bytes); forward && !more && s.tryForward(r.buffer.bytes) {
			if calls := s.client.unflushed; len(calls) == 0 || calls[len(calls)-1] != s.forward.To {
				s.client.unflushed = append(calls, s.forward.To)
			}
			s.release(r)
			r.buffer.free()
			s.adjustWindow()
			return
		}
	}
	s.inbox = append(s.inbox, r)
	wait.Wake(s.readable)
}

func (s *clientStream) tryForward(response []byte) bool {
	pieces := s.client.forwarding[:]
	defer clear(pieces)
	pieces[0] = response
	return s.forward.To.TryWrite(pieces...)
}

// end notes that nothing more will arrive. The responses that are whole can still be received.
func (s *clientStream) end(err error) {
	if s.err != nil {
		return
	}
	s.err = err
	if err == io.EOF && s.prefixed > 0 {
		s.err = status.Error(codes.Internal, "the response ends in the middle of a message")
	}
	if s.partial.account != nil {
		s.release(s.partial)
	}
	s.partial, s.missing, s.credit = response{}, 0, 0
	delete(s.client.streams, s.sender.id)
	s.sender.end()
}

// reset ends the stream with err, and tells the node to cancel it.
func (s *clientStream) reset(err error) {
	if s.err == nil {
		s.client.conn.writeUint32s(http2.FrameRSTStream, s.sender.id, uint32(http2.ErrCodeCancel))
	}
	s.end(err)
}

// close releases all that the stream is charged. It does not return the buffers to their pools, since the receiver
// may still be reading one.
func (s *clientStream) close() {
	conn := s.client.conn
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if s.err == nil {
		s.reset(status.FromContextError(context.Canceled).Err())
		defer conn.flush()
	}
	for _, r := range append(s.inUse, s.inbox...) {
		s.release(r)
	}
	s.inbox, s.inUse, s.held = nil, nil, 0
	s.adjustWindow()
	s.client.credit.streams.Add(-1)
}

// next waits for a response, which stays charged until the following call. If keep is true, the earlier responses
// stay charged too.
func (s *clientStream) next(keep bool) (*buffer, error) {
	conn := s.client.conn
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if !keep && len(s.inUse) > 0 {
		for _, r := range s.inUse {
			s.release(r)
		}
		clear(s.inUse)
		s.inUse = s.inUse[:0]
	}
	for {
		if err := s.ctx.Err(); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		wrote := s.adjustWindow()
		switch kept := len(s.inUse) - 1; {
		case wrote:
			conn.flush()
		case len(s.inbox) == 0 && s.err != nil:
			return nil, s.err
		case kept >= 0 && s.inUse[kept].account == nil && s.err == nil && !s.oneRequest:
			s.reserveForKept()
		case len(s.inbox) > 0:
			r := s.inbox[0]
			s.inbox[0] = response{}
			s.inbox = s.inbox[1:]
			s.inUse = append(s.inUse, r)
			return r.buffer, nil
		case s.exceedsWindow():
			s.reserveForPartial()
		default:
			s.parked = len(s.inUse) == 0
			s.sender.await(s.readable, nil)
			s.parked = false
		}
	}
}

// onlyResponse waits for a unary call to end, and returns its single response.
func (s *clientStream) onlyResponse() (*buffer, error) {
	response, err := s.next(false)
	if err == nil {
		_, err = s.next(true)
		if err == io.EOF {
			return response, nil
		}
	}
	if err == nil || err == io.EOF {
		err = status.Error(codes.Internal, "the call does not have just one response")
	}
	return nil, err
}

// RecvMsg waits for the next response that is not forwarded.
func (s *clientStream) RecvMsg(m any) error {
	var group []*buffer
	for {
		response, err := s.next(len(group) > 0)
		if err != nil {
			return err
		}
		forward, more := false, false
		if s.forward != nil {
			forward, more = s.forward.Route(response.bytes)
		}
		if !forward {
			defer response.free()
			return decodeResponse(response, m)
		}
		group = append(group, response)
		if more {
			continue
		}
		for _, b := range group {
			if err := s.forward.To.Write(b.bytes); err != nil {
				return err
			}
			b.free()
		}
		clear(group)
		group = group[:0]
		s.forward.To.Flush()
	}
}

func decodeResponse(response *buffer, m any) error {
	if err := proto.Unmarshal(response.bytes, m.(proto.Message)); err != nil {
		return status.Errorf(codes.Internal, "cannot unmarshal the response: %v", err)
	}
	return nil
}

// SendMsg returns once the connection has taken all of m, or the stream has ended.
func (s *clientStream) SendMsg(m any) error {
	err := s.sender.writeMessage(m)
	switch {
	case s.sender.contextError() != nil && s.oneRequest:
		return nil // as in grpc-go, RecvMsg returns the reason
	case s.sender.contextError() != nil:
		return io.EOF
	case err != nil:
		s.client.conn.mu.Lock()
		s.reset(err)
		s.client.conn.mu.Unlock()
	case s.oneRequest:
		return s.CloseSend()
	}
	s.sender.Flush()
	return err
}

func (s *clientStream) CloseSend() error {
	conn := s.client.conn
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if !s.closedSend && s.err == nil {
		s.closedSend = true
		conn.writeFrame(http2.FrameData, http2.FlagDataEndStream, s.sender.id, nil)
		conn.flush()
	}
	return nil
}

func (s *clientStream) Context() context.Context { return s.ctx }

// Header and Trailer return nothing, since a node's responses carry no metadata.
func (s *clientStream) Header() (metadata.MD, error) { return nil, nil }
func (s *clientStream) Trailer() metadata.MD         { return nil }
