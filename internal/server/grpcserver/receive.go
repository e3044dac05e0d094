package grpcserver

import (
	"encoding/binary"
	"io"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// overheadBytes are charged for each message or header, beside its length.
	overheadBytes = 64
	// streamBytesSure are never refused to a stream that has been let in. Its watches
	// and leases must not end because other calls hold all that their client may.
	streamBytesSure = 16 << 10

	// UnvettedBytesMax is the largest message that is decoded unasked for an anonymous account.
	// It has room for a name and a password, and takes a tenth of a millisecond at worst.
	UnvettedBytesMax = 2 << 10
	// From QueuedBytesMin, decoding waits for a core. It can take 2 ms for
	// each 32 KiB, and make fifty times as much garbage.
	QueuedBytesMin = 32 << 10

	// A message that a call waits for must be finished, or grow by StallBytes, in each
	// StallTimeout. That allows any size over a link of 2 KB/s.
	StallTimeout = 10 * time.Second
	StallBytes   = 16 << 10
	// On a connection that brings busyBytes in that time, it may instead be waiting for its turn.
	busyBytes = 4 * StallBytes
)

// ErrStalled ends a call whose client has stopped sending. Clients try again after this code.
var ErrStalled = status.Error(codes.Unavailable, "cairn: the request did not arrive in time")

// receive gathers a frame's data into messages. It needs the connection's lock.
func (c *Call) receive(data []byte, paddedBytes int, last bool) error {
	if c.halfClosed {
		return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeStreamClosed}
	}
	if c.credit -= paddedBytes; c.credit < 0 {
		return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeFlowControl}
	}
	if c.bodyLeft >= 0 {
		if c.bodyLeft -= int64(len(data)); c.bodyLeft < 0 || last && c.bodyLeft > 0 {
			return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeProtocol}
		}
	}
	c.conn.arrived += int64(len(data))
	c.tally.receivedBytes.Add(uint64(len(data)))
	c.ReceivedBytes += len(data)
	wasIdle := c.prefixed == 0
	c.halfClosed = last
	c.noteRequest()
	c.giveCredit(paddedBytes - len(data))
	if c.exchange != nil {
		c.exchange.receive(data)
		return nil
	}
	if data = c.offer(data); len(data) == 0 && !last {
		return nil
	}
	for len(data) > 0 && c.refusal == nil {
		if c.partial == nil {
			n := copy(c.prefix[c.prefixed:], data)
			if data, c.prefixed = data[n:], c.prefixed+n; c.prefixed < prefixBytes {
				break
			}
			if c.refusal = c.beginMessage(len(data)); c.refusal != nil {
				break
			}
		}
		n := min(len(data), c.missing)
		if c.refusal = c.charge(int64(n)); c.refusal != nil {
			break
		}
		c.partial = c.partial.withRoom(n)
		c.partial.bytes, data = append(c.partial.bytes, data[:n]...), data[n:]
		if c.missing -= n; c.missing == 0 {
			c.partial.packed = c.gzip && c.prefix[0] == 1
			c.inbox, c.partial, c.prefixed = append(c.inbox, c.partial), nil, 0
		}
	}
	if c.halfClosed && c.prefixed > 0 && c.refusal == nil {
		c.refusal = status.Error(codes.Internal, "the request ends in the middle of a message")
	}
	if len(c.inbox) > 0 || c.halfClosed || c.refusal != nil || wasIdle || c.unvetted > 0 {
		wait.Wake(c.readable)
	}
	return nil
}

// beginMessage makes room for the bytes that have arrived, and not for all that are
// announced: five bytes must not be enough to hold megabytes.
func (c *Call) beginMessage(arrived int) error {
	o := &c.conn.server.options
	size := int(binary.BigEndian.Uint32(c.prefix[1:]))
	switch {
	case c.prefix[0] == 1 && c.compressed:
		return status.Error(codes.Unimplemented, "messages can be compressed only with gzip")
	case !c.isPlain(c.prefix[0]) && !(c.prefix[0] == 1 && c.gzip):
		return status.Errorf(codes.Internal, "a message's compressed flag is %d, which its grpc-encoding does not explain", c.prefix[0])
	case size > o.MessageBytesMax: // clients know this error by gRPC's words
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, o.MessageBytesMax)
	}
	if err := c.charge(overheadBytes); err != nil {
		return err
	}
	c.missing = size
	if size > UnvettedBytesMax && c.account.Anonymous() {
		c.unvetted += size
	}
	if len(c.inbox) > 0 && size < 1<<pooledShiftMin {
		c.partial = &buffer{bytes: make([]byte, 0, size)} // a window has room for very many
	} else {
		c.partial = getBuffer(min(size, arrived))
	}
	return nil
}

// isPlain reports whether a message with that compressed flag can be decoded as it is.
func (c *Call) isPlain(flag byte) bool { return flag == 0 || flag == 1 && c.plain }

func cost(size int) int64 { return int64(size + overheadBytes) }

// charge counts n bytes against the client, until the call ends at the latest. Bytes
// that cannot be refused and do not fit go uncounted, or they would use up other
// clients' room. The limit on streams bounds them.
func (c *Call) charge(n int64) error {
	if err := c.account.TakeMore(quota.Bytes, n, c.charged); err == nil {
		c.charged += n
	} else if !c.method.streams || c.held+n > streamBytesSure {
		return c.conn.server.options.OverLimit(err)
	}
	c.held += n
	return nil
}

// release undoes the charge for the message that was last received.
func (c *Call) release() {
	c.letGo(c.inUse)
	c.inUse = 0
}

// Retain keeps the message that was last received charged, though the next is asked for,
// until release is called, once, or the call ends.
func (c *Call) Retain() (bytes int64, release func()) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	n := c.inUse
	c.inUse = 0
	return n, func() {
		c.conn.mu.Lock()
		defer c.conn.mu.Unlock()
		if !c.finished.Load() { // or run releases everything
			c.letGo(n)
		}
	}
}

func (c *Call) letGo(n int64) {
	c.held -= n
	if excess := c.charged - c.held; excess > 0 {
		c.account.Release(quota.Bytes, excess)
		c.charged = c.held
	}
}

// giveCredit lets the client send n more bytes, sooner or later. It reports whether it wrote a frame.
func (c *Call) giveCredit(n int) bool {
	if c.owed += n; c.owed < c.conn.server.callWindowBytes()/4 || c.halfClosed {
		return false
	}
	c.conn.writeUint32s(http2.FrameWindowUpdate, c.id, uint32(c.owed))
	c.credit, c.owed = c.credit+c.owed, 0
	return true
}

// RecvMsg waits for the next message. That stays charged to the client until the
// one after is asked for, or the call ends.
func (c *Call) RecvMsg(m any) error {
	message, err := c.next()
	if err == io.EOF && !c.method.streams {
		return status.Error(codes.Internal, "the call has no request")
	} else if err != nil {
		return err
	}
	defer message.free()
	if message.packed {
		plain, err := c.unpack(message.bytes)
		if err != nil {
			return err
		}
		message = &buffer{bytes: plain}
	}
	if c.isPrompt() && !c.screened { // its first bytes came after it had been given a goroutine
		if err := c.conn.server.screen(c, message.bytes, message.len()); err != nil {
			return err
		}
	}
	return c.inTurnIfLarge(message.len(), func() error { return c.decode(message, m.(proto.Message)) })
}

// next waits for a message. Its client is timed only here, since at other times it may
// be our own flow control that holds it up.
func (c *Call) next() (*buffer, error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	var timeout <-chan time.Time
	had := 0        // how much of the message there was when it had last grown enough
	var turns turns // since then
	for {
		switch err := c.over(); {
		case err != nil:
			return nil, err
		case c.inUse > 0:
			c.release()
		case c.unvetted > 0:
			if err := c.vet(); err != nil {
				return nil, err
			}
		case len(c.inbox) > 0:
			message := c.inbox[0]
			c.inbox[0], c.inbox, c.inUse = nil, c.inbox[1:], cost(message.len())
			if c.giveCredit(prefixBytes + message.len()) {
				c.conn.flush()
			}
			return message, nil
		case c.refusal != nil:
			return nil, c.refusal
		case c.halfClosed:
			return nil, io.EOF
		case c.readable == nil:
			c.readable = make(chan struct{}, 1)
		case timeout == nil && (c.prefixed > 0 || !c.method.mayIdle):
			timeout, had = time.After(StallTimeout), c.partial.len()
			turns = c.conn.turnsFromNow()
		default:
			c.idle = timeout == nil
			late := c.await(c.readable, timeout)
			c.idle = false
			turns.count(c.conn)
			switch {
			case !late:
			case len(c.inbox) > 0 || c.partial.len() >= had+StallBytes:
				timeout = nil
			case turns.excuse(c.conn):
				timeout = time.After(StallTimeout)
			default:
				c.refusal = ErrStalled
			}
		}
	}
}

// turns tell a request that waits for its turn on a busy connection from one that has stalled. They need the connection's lock.
type turns struct {
	since, timed int64 // what the connection had brought when the wait began, and when its latest StallTimeout did
	rivals       int64 // the most calls that it has been seen to have since
}

func (c *conn) turnsFromNow() turns { return turns{c.arrived, c.arrived, int64(len(c.calls))} }

func (t *turns) count(c *conn) { t.rivals = max(t.rivals, int64(len(c.calls))) }

// excuse reports whether the request gets another StallTimeout, since the others have not had two turns yet.
func (t *turns) excuse(c *conn) bool {
	busy := c.arrived-t.timed >= busyBytes
	t.timed = c.arrived
	return busy && c.arrived-t.since < 2*StallBytes*t.rivals
}

// vet lets go of the connection's lock while it asks Options.Vet.
func (c *Call) vet() error {
	announced := c.unvetted
	c.unvetted = 0
	c.conn.mu.Unlock()
	defer c.conn.mu.Lock()
	return c.conn.server.options.Vet(c.ctx, announced)
}
