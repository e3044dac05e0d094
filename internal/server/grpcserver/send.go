package grpcserver

import (
	"encoding/binary"
	"math"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// An outgoing is the part of a message that is still to be written.
type outgoing struct {
	prefix  [prefixBytes]byte
	written int // bytes of prefix that have been written
	piece   []byte
	rest    [][]byte
	left    int // bytes in all
}

// newOutgoing returns the start of a message whose total length is size: its prefix, and then pieces.
func newOutgoing(size int, pieces [][]byte) outgoing {
	m := outgoing{rest: pieces, left: prefixBytes + lengthOf(pieces)}
	binary.BigEndian.PutUint32(m.prefix[1:], uint32(size))
	return m
}

func lengthOf(pieces [][]byte) (n int) {
	for _, piece := range pieces {
		n += len(piece)
	}
	return n
}

// appendTo consumes the next n bytes of m, and appends them to b.
func (m *outgoing) appendTo(b []byte, n int) []byte {
	m.left -= n
	part := m.prefix[m.written:min(prefixBytes, m.written+n)]
	b = append(b, part...)
	m.written += len(part)
	for n -= len(part); n > 0; n -= len(part) {
		if len(m.piece) == 0 {
			m.piece, m.rest = m.rest[0], m.rest[1:]
		}
		part = m.piece[:min(n, len(m.piece))]
		b = append(b, part...)
		m.piece = m.piece[len(part):]
	}
	return b
}

// SendMsg returns once the connection has taken all of m.
func (c *nativeCall) SendMsg(m any) error {
	defer c.Flush()
	return c.writeMessage(m)
}

// writeMessage encodes m and writes it, without flushing.
func (c *nativeCall) writeMessage(m any) (err error) {
	message := m.(proto.Message)
	size := proto.Size(message)
	b := getBuffer(size)
	defer b.free()
	b.bytes, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(b.bytes, message)
	if err != nil {
		return status.Errorf(codes.Internal, "cannot encode the response: %v", err)
	}
	return c.Write(b.bytes)
}

// Write implements Call.
func (c *nativeCall) Write(pieces ...[]byte) error { return c.WritePart(lengthOf(pieces), pieces...) }

// WritePart implements Call.
func (c *nativeCall) WritePart(size int, pieces ...[]byte) error {
	if prefixBytes+size > math.MaxInt32 {
		return status.Errorf(codes.ResourceExhausted, "a response of %d bytes is too large to send", size)
	}
	m := outgoing{written: prefixBytes, rest: pieces, left: lengthOf(pieces)}
	if c.partsLeft == 0 {
		m = newOutgoing(size, pieces)
		c.partsLeft = size
	}
	c.partsLeft -= lengthOf(pieces)
	if c.partsLeft < 0 {
		panic("grpcserver: a message is longer than announced")
	}
	return c.write(m)
}

// write appends m to the connection's buffer, and waits for flow control as often as it has to.
func (c *nativeCall) write(m outgoing) error {
	conn := c.conn
	conn.mu.Lock()
	defer conn.mu.Unlock()
	c.unsent = m
	defer c.stopWriting()
	for flushed := false; c.unsent.left > 0; {
		if err := c.contextError(); err != nil {
			return err
		}
		wrote := c.queued == nil && c.writeWhatFits()
		switch {
		case wrote:
			flushed = false
		case c.queued == nil && c.window > 0:
			c.queued = conn.writers.PushBack(c)
		case !flushed: // the client grants no more room until it has received what is buffered
			conn.flush()
			flushed = true
		default:
			c.awaitClient()
			flushed = false
		}
	}
	return nil
}

// writeWhatFits appends as much of c.unsent as flow control allows, and reports whether it appended anything.
func (c *nativeCall) writeWhatFits() bool {
	n := min(c.unsent.left, c.window, c.conn.room())
	if n <= 0 || c.ended {
		return false
	}
	c.writeData(&c.unsent, n)
	return true
}

func (c *nativeCall) stopWriting() {
	if c.queued != nil {
		c.conn.writers.Remove(c.queued)
	}
	c.queued, c.unsent = nil, outgoing{}
}

// TryWrite implements Call.
func (c *nativeCall) TryWrite(pieces ...[]byte) bool {
	m := newOutgoing(lengthOf(pieces), pieces)
	if !c.conn.lockUnlessContended() {
		return false
	}
	defer c.conn.mu.Unlock()
	if c.ended || c.midMessage || m.left > min(c.window, c.conn.room()) {
		return false
	}
	c.writeData(&m, m.left)
	return true
}

// Flush implements Call.
func (c *nativeCall) Flush() {
	if conn := c.conn; conn.lockUnlessContended() {
		conn.flush()
		conn.mu.Unlock()
	} else if !conn.flushPending.Swap(true) {
		go conn.flushLate()
	}
}

// Heartbeat implements Call. It sends the acknowledgement of a ping that was never sent, which a client reads and
// ignores. That costs one write, whereas a message would also bring a bandwidth probe back.
func (c *nativeCall) Heartbeat(busyTicks, idleTicks int) {
	conn := c.conn
	if !conn.mu.TryLock() { // the holder is likely to write anyway, and the caller has thousands more connections to visit
		return
	}
	defer conn.mu.Unlock()
	conn.quietTicks++
	if !c.ended && (conn.quietTicks >= idleTicks || conn.quietTicks >= busyTicks && len(conn.calls) > 1) {
		conn.writeFrame(http2.FramePing, http2.FlagPingAck, 0, make([]byte, len(bandwidthProbe)))
		conn.flush()
	}
}

// EndIfUnread implements Call.
func (c *nativeCall) EndIfUnread(timeout time.Duration, shouldEnd func() bool) {
	c.unreadTimeout, c.shouldEnd = timeout, shouldEnd
}

// awaitClient waits until there may be room to write, and applies the policy of EndIfUnread. It releases conn.mu
// meanwhile.
func (c *nativeCall) awaitClient() {
	if c.writable == nil {
		c.writable = make(chan struct{}, 1)
	}
	if c.sent >= StallBytes {
		c.sent, c.waited = 0, 0
	}
	if c.shouldEnd == nil {
		c.await(c.writable, nil)
		return
	}
	began := time.Now()
	c.await(c.writable, time.After(c.unreadTimeout-c.waited))
	c.waited += time.Since(began)
	if c.waited < c.unreadTimeout || c.sent >= StallBytes {
		return
	}
	c.sent, c.waited = 0, 0
	c.conn.mu.Unlock()
	defer c.conn.mu.Lock()
	if c.shouldEnd() {
		c.Abort()
	}
}

// Abort implements Call.
func (c *nativeCall) Abort() {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if !c.ended {
		c.conn.reset(c.id, http2.ErrCodeInternal)
		c.conn.flush()
	}
}

// flushLate flushes a contended connection on behalf of a caller that could not wait for the lock.
func (c *conn) flushLate() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flushPending.Store(false)
	c.flush()
}

// writeData appends the next n bytes of m as DATA frames, after the response's headers if those are still due.
func (c *nativeCall) writeData(m *outgoing, n int) {
	conn := c.conn
	if !c.sentHeaders {
		c.sentHeaders = true
		conn.writeHeaders(c.id, 0, ":status", "200", "content-type", contentType)
	}
	c.window -= n
	conn.window -= n
	c.sent += n
	conn.out = conn.out.withRoom(n + (1+n/frameBytesMax)*frameHeaderBytes)
	for ; n > 0; n -= frameBytesMax {
		length := min(n, frameBytesMax)
		conn.beginFrame(http2.FrameData, 0, c.id, length)
		conn.out.bytes = m.appendTo(conn.out.bytes, length)
	}
	c.midMessage = m.left > 0 || c.partsLeft > 0
}
