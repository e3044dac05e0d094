package grpcserver

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// overheadBytes is charged for each message or header in addition to its length, for its bookkeeping.
	overheadBytes = 64
	// callWindowBytes is a call's receive window, and so the most that a client can send unasked. The rest of a larger
	// message stays in the client until the server has reserved memory for it.
	callWindowBytes = 64 << 10
	// CallBytesFree is how much a call may hold without a charge, since the limit on streams already allows for that
	// much. So small requests, watches and lease renewals are served however much memory other calls hold.
	CallBytesFree = 16 << 10

	// A message of at least queuedBytesMin must wait for a seat to be decoded. The threshold for an anonymous caller
	// is lower, but leaves room for a name and a password. In the worst case, decoding costs one unit for every
	// decodedBytesPerUnit, and allocates fifty times the message's size.
	queuedBytesMin, anonymousQueuedBytesMin = 32 << 10, 2 << 10
	decodedBytesPerUnit                     = 64

	// While a handler waits for a message, the message must be completed or grow by StallBytes in every StallTimeout.
	// That allows a message of any size over a link of 2 KB/s.
	StallTimeout = 10 * time.Second
	StallBytes   = 16 << 10
)

// ErrStalled ends a call whose client has stopped sending. It is Unavailable so that clients try again.
var ErrStalled = status.Error(codes.Unavailable, "cairn: the request did not arrive in time")

// A Progress enforces StallTimeout on one arriving message. The zero value is ready for a new message.
type Progress struct {
	due      int
	deadline time.Time
}

// Deadline returns the time at which the message counts as stalled, given how many bytes have arrived so far.
func (p *Progress) Deadline(arrived int) time.Time {
	if arrived >= p.due {
		p.due, p.deadline = arrived+StallBytes, time.Now().Add(StallTimeout)
	}
	return p.deadline
}

// receive assembles a DATA frame's bytes into messages. conn.mu must be held.
func (c *nativeCall) receive(data []byte, paddedBytes int, last bool) error {
	if c.halfClosed {
		return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeStreamClosed}
	}
	c.credit -= paddedBytes
	if c.credit < 0 {
		return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeFlowControl}
	}
	wasIdle := c.prefixed == 0
	c.halfClosed = last
	c.giveCredit(paddedBytes - len(data))
	if c.exchange != nil {
		c.exchange.receive(data)
		return nil
	}
	for len(data) > 0 && c.refusal == nil {
		if c.partial == nil {
			n := copy(c.prefix[c.prefixed:], data)
			data = data[n:]
			c.prefixed += n
			if c.prefixed < prefixBytes {
				break
			}
			c.refusal = c.beginMessage(len(data))
			if c.refusal != nil {
				break
			}
		}
		n := min(len(data), c.missing)
		c.refusal = c.charge(int64(n))
		if c.refusal != nil {
			break
		}
		c.partial = c.partial.withRoom(n)
		c.partial.bytes = append(c.partial.bytes, data[:n]...)
		data = data[n:]
		c.missing -= n
		if c.missing == 0 {
			c.inbox = append(c.inbox, c.partial)
			c.partial, c.prefixed = nil, 0
		}
	}
	if c.halfClosed && c.prefixed > 0 && c.refusal == nil {
		c.refusal = status.Error(codes.Internal, "the request ends in the middle of a message")
	}
	if len(c.inbox) > 0 || c.halfClosed || c.refusal != nil || wasIdle || c.exceedsWindow() {
		wait.Wake(c.readable)
	}
	return nil
}

// beginMessage checks a message's prefix and allocates its buffer. The buffer has room only for the bytes that
// have arrived, and not for the announced size: otherwise a prefix of five bytes could hold megabytes.
func (c *nativeCall) beginMessage(arrived int) error {
	o := &c.conn.server.options
	size := int(binary.BigEndian.Uint32(c.prefix[1:]))
	switch {
	case c.prefix[0] != 0:
		return status.Error(codes.Unimplemented, "compressed messages are not supported")
	case size > o.MessageBytesMax: // clients recognise this error by grpc-go's wording
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, o.MessageBytesMax)
	}
	if err := c.charge(overheadBytes); err != nil {
		return err
	}
	c.missing = size
	if len(c.inbox) > 0 && size < 1<<pooledShiftMin {
		c.partial = &buffer{make([]byte, 0, size)} // a window holds very many small messages, and a pooled buffer for each would waste memory
	} else {
		c.partial = getBuffer(min(size, arrived))
	}
	return nil
}

// cost returns what is charged for a message or a header of the given size.
func cost(size int) int64 { return int64(size + overheadBytes) }

// charge adds n bytes to what the call holds, or returns the error that refuses them. conn.mu must be held.
func (c *nativeCall) charge(n int64) error {
	if !c.arrivals.Try(c.held + n - c.large.Bytes() - CallBytesFree) {
		return OverLimit(c.arrivals.Refuse())
	}
	c.held += n
	return nil
}

// Charge implements Call.
func (c *nativeCall) Charge(bytes int64) error {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	return c.charge(bytes)
}

// release undoes the charge for the message that was last received.
func (c *nativeCall) release() {
	c.held, c.inUse = c.held-c.inUse, 0
	c.large.Set(0)
	c.arrivals.Set(min(c.arrivals.Bytes(), max(c.held-CallBytesFree, 0)))
}

// exceedsWindow reports whether the client has nearly used up its window, and needs more to finish the current
// message.
func (c *nativeCall) exceedsWindow() bool {
	return c.partial != nil && c.missing > c.credit && c.credit < frameBytesMax
}

// awaitRest reserves memory for the whole of the current message, and then gives the client the credit to send the
// rest. It releases conn.mu while it waits.
func (c *nativeCall) awaitRest() {
	if c.large.Bytes() == 0 { // padding can use up the window a second time
		large, size := c.client.Holding(admission.Requests), cost(c.partial.len()+c.missing)
		c.conn.mu.Unlock()
		_ = large.Await(c.ctx, size) // fails only if the context has ended
		c.conn.mu.Lock()
		if c.contextError() != nil {
			large.Set(0)
			return
		}
		c.large = large
		c.arrivals.Set(min(c.arrivals.Bytes(), max(c.held-size-CallBytesFree, 0)))
	}
	if c.exceedsWindow() {
		c.conn.writeUint32s(http2.FrameWindowUpdate, c.id, uint32(c.missing))
		c.credit, c.unreturned = c.credit+c.missing, c.unreturned-c.missing
		c.conn.flush()
	}
}

// giveCredit returns n bytes of the call's window to the client. It appends WINDOW_UPDATE only once a quarter of
// the window is due, and reports whether it did.
func (c *nativeCall) giveCredit(n int) bool {
	c.unreturned += n
	if c.unreturned < callWindowBytes/4 || c.halfClosed {
		return false
	}
	c.conn.writeUint32s(http2.FrameWindowUpdate, c.id, uint32(c.unreturned))
	c.credit, c.unreturned = c.credit+c.unreturned, 0
	return true
}

// RecvMsg waits for the next message, and decodes it into m. The message stays charged to the client until the
// next RecvMsg, or the end of the call.
func (c *nativeCall) RecvMsg(m any) error {
	message, err := c.next()
	if err == io.EOF && !c.method.streams {
		return errNoRequest
	} else if err != nil {
		return err
	}
	defer message.free()
	return Decode(c.ctx, c.client, message.len(), func() error { return decode(message.bytes, m) })
}

// Decode runs f, which decodes the given number of a client's bytes. If they are many, it first waits for a seat.
func Decode(ctx context.Context, client *admission.Client, bytes int, f func() error) error {
	switch cost := int64(bytes / decodedBytesPerUnit); {
	case client.Anonymous() && bytes >= anonymousQueuedBytesMin:
		return client.Do(ctx, admission.Unauthenticated, cost, f)
	case bytes >= queuedBytesMin:
		return client.Do(ctx, admission.Receiving, cost, f)
	}
	return f()
}

func decode(message []byte, m any) error {
	if err := proto.Unmarshal(message, m.(proto.Message)); err != nil {
		return status.Errorf(codes.Internal, "cannot unmarshal the request: %v", err)
	}
	return nil
}

// next waits for a whole message. StallTimeout is enforced only here, because at other times it may be the
// server's own flow control that holds the client up.
func (c *nativeCall) next() (*buffer, error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	var progress Progress
	for {
		switch err := c.contextError(); {
		case err != nil:
			return nil, err
		case c.inUse > 0:
			c.release()
		case len(c.inbox) > 0:
			message := c.inbox[0]
			c.inbox[0] = nil
			c.inbox = c.inbox[1:]
			c.inUse = cost(message.len())
			wrote := c.giveCredit(prefixBytes + message.len())
			if wrote {
				c.conn.flush()
			}
			return message, nil
		case c.refusal != nil:
			return nil, c.refusal
		case c.halfClosed:
			return nil, io.EOF
		case c.exceedsWindow():
			c.awaitRest()
			progress = Progress{}
		case c.readable == nil:
			c.readable = make(chan struct{}, 1)
		case c.prefixed == 0 && c.method.mayIdle:
			c.await(c.readable, nil)
		case time.Until(progress.Deadline(c.partial.len())) <= 0:
			c.refusal = ErrStalled
		default:
			c.await(c.readable, time.After(time.Until(progress.deadline)))
		}
	}
}
