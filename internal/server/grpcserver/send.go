package grpcserver

import (
	"encoding/binary"
	"math"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// lineRoomBytes of a connection's room are kept for the calls that wait for it.
const lineRoomBytes = frameBytesMax

// outgoing is what is left to write of a message.
type outgoing struct {
	prefix  [prefixBytes]byte
	written int // bytes of prefix
	piece   []byte
	rest    [][]byte
	left    int
}

// newOutgoing begins a message of size bytes with pieces.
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

// appendTo moves n of its bytes to b.
func (m *outgoing) appendTo(b []byte, n int) []byte {
	m.left -= n
	part := m.prefix[m.written:min(prefixBytes, m.written+n)]
	b, m.written = append(b, part...), m.written+len(part)
	for n -= len(part); n > 0; n -= len(part) {
		if len(m.piece) == 0 {
			m.piece, m.rest = m.rest[0], m.rest[1:]
		}
		part = m.piece[:min(n, len(m.piece))]
		b, m.piece = append(b, part...), m.piece[len(part):]
	}
	return b
}

// SendMsg returns once the connection has taken all of m.
func (c *Call) SendMsg(m any) error {
	defer c.Flush()
	return c.queue(m)
}

// TrySendMsg is SendMsg if m is under sizeMax, and that would not wait. Otherwise it writes nothing, and reports false.
func (c *Call) TrySendMsg(m proto.Message, sizeMax int) bool {
	size := proto.Size(m)
	if size >= sizeMax {
		return false
	}
	b := getBuffer(size)
	defer b.free()
	var err error
	if b.bytes, err = withCachedSizes.MarshalAppend(b.bytes, m); err != nil || !c.TryWrite(b.bytes) {
		return false
	}
	c.Flush()
	return true
}

func (c *Call) queue(m any) (err error) {
	message, scratch := m.(proto.Message), c.scratch
	c.scratch = nil
	size := proto.Size(message)
	if size >= hugeMessageBytes {
		encoded, err := encodeInPieces(message)
		if err != nil {
			return encodingError(err)
		}
		return c.Write(encoded...)
	}
	b := getLarge(size)
	defer b.freeLarge()
	if b.bytes, err = withCachedSizes.MarshalAppend(b.bytes, message); err != nil {
		return encodingError(err)
	}
	scratch.freeLarge()
	return c.Write(b.bytes)
}

func encodingError(err error) error {
	return status.Errorf(codes.Internal, "cannot encode the response: %v", err)
}

// Write copies a message that is encoded already, in pieces, waiting for room as it
// goes. Its end stays behind until a Flush.
func (c *Call) Write(pieces ...[]byte) error { return c.WritePart(lengthOf(pieces), pieces...) }

// WritePart is Write for the next part of a message of size bytes. Nothing else may be
// written until all its parts are. If they cannot be, the call must be aborted.
func (c *Call) WritePart(size int, pieces ...[]byte) error {
	if prefixBytes+size > math.MaxInt32 {
		return status.Errorf(codes.ResourceExhausted, "a response of %d bytes is too large to send", size)
	}
	if c.packs(size) && lengthOf(pieces) == size {
		return c.writePacked(size, pieces)
	}
	m := outgoing{written: prefixBytes, rest: pieces, left: lengthOf(pieces)}
	if c.toCome == 0 {
		if first := c.announcement(size); first != nil {
			if err := c.write(newOutgoing(len(first), [][]byte{first})); err != nil {
				return err
			}
		}
		m, c.toCome = newOutgoing(size, pieces), size
	}
	if c.toCome -= lengthOf(pieces); c.toCome < 0 {
		panic("rpc: a message is longer than announced")
	}
	return c.write(m)
}

func (c *Call) announcement(size int) []byte {
	if c.Announce == nil {
		return nil
	}
	return c.Announce(size)
}

func (c *Call) write(m outgoing) error {
	c.KeepTurn(nil)
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.blocked = true // is seen only while the lock is let go
	defer func() { c.blocked = false }()
	if c.IsWrite && !c.mayPass(m.left) {
		c.conn.unsentWrites.Add(1)
		defer c.conn.unsentWrites.Add(-1)
	}
	for m.left > 0 {
		if err := c.awaitRoom(m.left); err != nil {
			return err
		}
		n := min(m.left, c.window, c.conn.room())
		c.writeData(&m, n)
		c.conn.line.charge(c, n)
		c.conn.wakeLine()
	}
	return nil
}

// UnsentWrites returns how many responses to writes wait for room on the call's own connection.
func (c *Call) UnsentWrites() int64 { return c.conn.unsentWrites.Load() }

// TryWrite is Write if that would not wait. Otherwise it writes nothing, and reports false.
func (c *Call) TryWrite(pieces ...[]byte) bool {
	m := newOutgoing(lengthOf(pieces), pieces)
	if c.packs(m.left-prefixBytes) || c.announcement(m.left-prefixBytes) != nil || !c.conn.lockUnlessContended() {
		return false
	}
	defer c.conn.mu.Unlock()
	if c.ended || c.torn || !c.mayPass(m.left) {
		return false
	}
	c.writeData(&m, m.left)
	return true
}

// mayPass reports whether n bytes may be written without a turn. They may pass the line if they leave plenty of room for it.
// Otherwise a line of many streams would never end: each message would join it, and cost a wake-up and a write.
func (c *Call) mayPass(n int) bool {
	room := c.conn.room()
	if c.conn.line.first() != nil {
		room -= lineRoomBytes
	}
	return n <= min(c.window, room)
}

// Flush sends what has been written on the call's connection. It never waits for the client.
func (c *Call) Flush() {
	if conn := c.conn; conn.lockUnlessContended() {
		conn.flush()
		conn.mu.Unlock()
	} else if !conn.flushIsOwed.Swap(true) {
		go conn.flushLate()
	}
}

// Heartbeat is called at even intervals, and keeps the call's connection from being
// silent for more than busyTicks of them, or idleTicks if it has no other call. What
// it writes is an answer to a ping that was never sent, which a client reads and
// ignores. So it costs one write, where a message would bring a bandwidth probe back.
func (c *Call) Heartbeat(busyTicks, idleTicks int) {
	conn := c.conn
	if !conn.mu.TryLock() { // someone is about to write, and the caller has thousands more to see to
		return
	}
	defer conn.mu.Unlock()
	conn.quietTicks++
	if !c.ended && (conn.quietTicks >= idleTicks || conn.quietTicks >= busyTicks && len(conn.calls) > 1) {
		conn.writeFrame(http2.FramePing, http2.FlagPingAck, 0, make([]byte, len(bandwidthProbe)))
		conn.flush()
	}
}

// Stalled is called once in each StallTimeout. It reports whether the call was waiting for
// its client to read both now and the last time, and has sent less than StallBytes between.
func (c *Call) Stalled() bool {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	stalled := c.blocked && c.wasBlocked && c.sent < StallBytes
	c.wasBlocked, c.sent = c.blocked, 0
	return stalled
}

// Abort ends the call at once, also in the middle of a message. Clients try again after its code.
func (c *Call) Abort() { c.reset(http2.ErrCodeInternal) }

// TurnAway ends a call that has had no effect and no answer. gRPC makes it once more, and else reports Unavailable.
func (c *Call) TurnAway() { c.reset(http2.ErrCodeRefusedStream) }

func (c *Call) reset(code http2.ErrCode) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if !c.ended {
		c.conn.reset(c.id, code)
		c.conn.flush()
	}
}

func (c *conn) flushLate() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flushIsOwed.Store(false)
	c.flush()
}

// awaitRoom waits until some data may be written. Calls that wait for the
// connection, and not for a window of their own, are served in the line's order.
func (c *Call) awaitRoom(wanted int) error {
	conn := c.conn
	defer c.leaveLine()
	for flushed := false; ; flushed = !flushed {
		if err := c.over(); err != nil {
			return err
		}
		if c.window <= 0 {
			c.leaveLine()
		} else if conn.room() > 0 && conn.line.first() == c.place || c.mayPass(wanted) {
			return nil
		}
		if min(c.window, conn.window) <= 0 {
			conn.prompt = promptProbes
			conn.answerProbe()
		}
		if c.writable == nil {
			c.writable = make(chan struct{}, 1)
		}
		if c.window > 0 && c.place == nil {
			if c.place = conn.line.of(c).PushBack(c); conn.line.first() == c.place {
				conn.wakeLine() // in place of one that may have been woken
			}
		}
		// Nothing will make room while the client has yet to see what took it.
		if flushed {
			c.await(c.writable, nil)
		} else {
			conn.flush()
		}
	}
}

func (c *Call) leaveLine() {
	if c.place != nil {
		c.conn.line.of(c).Remove(c.place)
		c.place = nil
		c.conn.wakeLine()
	}
}

func (c *Call) writeData(m *outgoing, n int) {
	conn := c.conn
	if !c.begun && c.gzip {
		conn.writeRepeated(c.id, 0, gzipOpeningBlock)
	} else if !c.begun {
		conn.writeRepeated(c.id, 0, openingBlock)
	}
	c.begun = true
	c.tally.sentBytes.Add(uint64(n))
	c.SentBytes += n
	c.window, conn.window, c.sent = c.window-n, conn.window-n, c.sent+n
	conn.out = conn.out.withRoom(n + (1+n/frameBytesMax)*frameHeaderBytes)
	for ; n > 0; n -= frameBytesMax {
		length := min(n, frameBytesMax)
		conn.beginFrame(http2.FrameData, 0, c.id, length)
		conn.out.bytes = m.appendTo(conn.out.bytes, length)
	}
	c.torn = m.left > 0 || c.toCome > 0
}
