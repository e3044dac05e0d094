package grpcclient

import (
	"bytes"
	"container/list"
	"context"
	"encoding/binary"
	"io"
	"runtime"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// backlogBytesMax is how much may wait for the writer before data is held back. It is
	// also the most of other calls' requests that goes ahead of one that has its turn.
	backlogBytesMax = 128 << 10
	// With fewer than batchBytes to write and busyCalls under way, the writer first lets the goroutines run that may have more.
	batchBytes = 1 << 10
	busyCalls  = 16
)

// sending is the half of a stream that its connection's lock guards.
type sending struct {
	id      uint32
	window  int
	unsent  []byte        // of the request that is being sent
	closing bool          // no request follows that one
	closed  bool          // the node has been told so, or the stream has ended
	place   *list.Element // in the connection's line
	sent    chan struct{} // wakes the sender; is made when first needed
}

// encode returns a request with gRPC's prefix, in a buffer for the caller to put back.
func encode(request any) (*[]byte, error) {
	message := request.(proto.Message)
	size := proto.Size(message)
	b := getBuffer(prefixBytes + size)
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(binary.BigEndian.AppendUint32(append(*b, 0), uint32(size)), message)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "cannot encode the request: %v", err)
	}
	*b = encoded
	return b, nil
}

// SendMsg returns once the connection has taken all of m. If the stream has ended, RecvMsg says why.
func (s *stream) SendMsg(m any) error {
	request, err := encode(m)
	if err != nil {
		s.end(err, true)
		return err
	}
	defer putBuffer(request)
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if !s.send(s.ctx, *request) && !s.oneRequest {
		return io.EOF
	}
	return nil
}

// send reports whether the connection has taken all of a request. It needs the lock, and lets go of that to wait.
func (s *stream) send(ctx context.Context, request []byte) bool {
	c := s.conn
	if s.closed {
		return false
	}
	s.unsent, s.closing = request, s.oneRequest
	s.joinLine()
	c.serveLine()
	c.wakeWriter()
	for len(s.unsent) > 0 && !s.closed {
		if s.sent == nil {
			s.sent = make(chan struct{}, 1)
		}
		c.mu.Unlock()
		select {
		case <-s.sent:
		case <-ctx.Done():
			s.abandon(ctx)
		}
		c.mu.Lock()
	}
	whole := len(s.unsent) == 0
	s.unsent = nil
	return whole
}

func (s *stream) CloseSend() error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if !s.closed {
		s.closed = true
		_ = s.conn.frames.WriteData(s.id, true, nil)
		s.conn.wakeWriter()
	}
	return nil
}

// The rest of this file, but for write and giveCredit, needs the connection's lock.

// takesAtOnce reports whether a new stream could send a request of that size without waiting.
func (c *Conn) takesAtOnce(size int) bool {
	return c.line.Len() == 0 && size <= min(c.window, c.streamWindow) && c.out.Len()+size <= backlogBytesMax/2 // which leaves room for headers
}

func (s *stream) growWindow(n int) {
	s.window += n
	s.joinLine()
}

func (s *stream) joinLine() {
	if len(s.unsent) > 0 && s.window > 0 && s.place == nil && !s.closed {
		s.place = s.conn.line.PushBack(s)
	}
}

func (s *stream) leaveLine() {
	if s.place != nil {
		s.conn.line.Remove(s.place)
		s.place = nil
	}
}

// serveLine takes a frame from each waiting stream in turn, while the connection has room.
// Whoever makes room does that, so that no sender is woken until all its request is taken.
func (c *Conn) serveLine() {
	for c.line.Len() > 0 && c.window > 0 && c.out.Len() < backlogBytesMax {
		s := c.line.Front().Value.(*stream)
		s.leaveLine()
		n := min(len(s.unsent), s.window, c.window, frameBytesMax)
		if n <= 0 { // a setting has shrunk its window
			continue
		}
		s.closed = s.closing && n == len(s.unsent)
		_ = c.frames.WriteData(s.id, s.closed, s.unsent[:n])
		s.unsent, s.window, c.window = s.unsent[n:], s.window-n, c.window-n
		if s.joinLine(); len(s.unsent) == 0 {
			wait.Wake(s.sent)
		}
	}
}

func (c *Conn) wakeWriter() { wait.Wake(c.written) }

// giveCredit lets the node send n more bytes on a stream, or with id 0 on the connection.
func (c *Conn) giveCredit(id uint32, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.frames.WriteWindowUpdate(id, uint32(n))
	c.wakeWriter()
}

// write is the only goroutine that waits for the socket, so a node that does not read holds no caller past its deadline.
func (c *Conn) write(done <-chan struct{}) {
	var taken bytes.Buffer
	for {
		select {
		case <-c.written:
		case <-done:
			return
		}
		c.mu.Lock()
		if c.out.Len() < batchBytes && c.unaries >= busyCalls {
			c.mu.Unlock()
			runtime.Gosched()
			c.mu.Lock()
		}
		c.serveLine()
		if c.out, taken = taken, c.out; c.line.Len() > 0 && c.window > 0 {
			c.wakeWriter()
		}
		c.mu.Unlock()
		if _, err := taken.WriteTo(c.socket); err != nil {
			c.socket.Close()
			return
		}
	}
}
