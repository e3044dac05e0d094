package grpcserver

import (
	"encoding/binary"

	"golang.org/x/net/http2"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	frameHeaderBytes = 9
	// backlogBytesMax is how much may wait for a flush before data is held back. It
	// is also the most of a large message that goes ahead of another call's turn.
	backlogBytesMax = 128 << 10
	// probeBytes are written between two answers to bandwidth probes.
	probeBytes = 128 << 10
	// promptProbes are answered at once after a client's window has held a call back.
	promptProbes = 16
)

// bandwidthProbe is the ping that gRPC's Go client sends on receiving data, unless
// the last one is still unanswered, to learn how large its windows should be.
var bandwidthProbe = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

// All of conn's methods in this file need its lock.

// beginFrame appends a frame's header, and makes room for its payload.
func (c *conn) beginFrame(kind http2.FrameType, flags http2.Flags, id uint32, length int) {
	c.out = c.out.withRoom(frameHeaderBytes + length)
	b := append(c.out.bytes, byte(length>>16), byte(length>>8), byte(length), byte(kind), byte(flags))
	c.out.bytes = binary.BigEndian.AppendUint32(b, id)
}

func (c *conn) writeFrame(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	c.beginFrame(kind, flags, id, len(payload))
	c.out.bytes = append(c.out.bytes, payload...)
}

func (c *conn) writeUint32s(kind http2.FrameType, id uint32, payload ...uint32) {
	c.beginFrame(kind, 0, id, 4*len(payload))
	for _, v := range payload {
		c.out.bytes = binary.BigEndian.AppendUint32(c.out.bytes, v)
	}
}

func (c *conn) writeSettings(settings ...http2.Setting) {
	var payload []byte
	for _, s := range settings {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(s.ID)), s.Val)
	}
	c.writeFrame(http2.FrameSettings, 0, 0, payload)
}

// answerPing holds a bandwidth probe's answer until probeBytes have been written since the last. Each answer brings
// another probe, and reading that costs more than sending an event does. The client also widens its windows to twice
// what it got meanwhile, and so sends fewer updates of them. But it takes the wait for the link's latency, which keeps
// them from growing further, so one whose windows have lately been too small does not wait.
func (c *conn) answerPing(data [8]byte) {
	if data == bandwidthProbe && !c.probed {
		c.probed = true
		c.answerProbe()
		return
	}
	c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, data[:])
}

func (c *conn) answerProbe() {
	if c.probed && (c.prompt > 0 || c.sinceProbe+c.out.len() >= probeBytes) {
		c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, bandwidthProbe[:])
		c.probed, c.prompt, c.sinceProbe = false, max(0, c.prompt-1), -c.out.len()
	}
}

// room is how much data the connection will take now.
func (c *conn) room() int { return min(c.window, backlogBytesMax-c.out.len()) }

func (c *conn) wakeLine() {
	if first := c.line.first(); first != nil {
		wait.Wake(first.Value.(*Call).writable)
	}
}

// flush has all frames so far written, without waiting for the client. It lets go
// of the lock for one write at most: frames that others add meanwhile share the
// next, which a goroutine makes.
func (c *conn) flush() {
	if c.flushing {
		return
	}
	if c.flushing = true; c.writeOnce() {
		go c.keepWriting()
	}
}

func (c *conn) keepWriting() {
	for more := true; more; {
		if drained := c.socket.drained(); drained != nil {
			<-drained
		}
		c.mu.Lock()
		more = c.writeOnce()
		c.mu.Unlock()
	}
}

// writeOnce reports whether its caller must go on, or else ends the flush.
func (c *conn) writeOnce() (more bool) {
	if c.out != nil {
		c.answerProbe()
		c.sinceProbe += c.out.len()
		out := c.out
		c.out, c.quietTicks = nil, 0
		c.wakeLine()
		c.flushed.Signal()
		c.mu.Unlock()
		if _, err := c.stream.Write(out.bytes); err != nil {
			c.socket.Close()
		}
		out.free()
		more = c.socket.drained() != nil
		c.mu.Lock()
	}
	c.flushing = more || c.out != nil
	c.closeIfDone()
	return c.flushing
}
