package grpcserver

import (
	"encoding/binary"

	"golang.org/x/net/http2"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	frameHeaderBytes = 9
	// backlogBytesMax is how many bytes may wait for a flush before calls must wait to add data. It also bounds how
	// much of one call's large message is sent before another call gets its turn.
	backlogBytesMax = 128 << 10
	// A write of largeWriteBytes is enough to make a client's window grow, so the next promptProbes bandwidth probes
	// are acknowledged at once. At other times, a probe is acknowledged after largeWriteBytes have followed it, which
	// is too few to make the window grow.
	largeWriteBytes = 32 << 10
	promptProbes    = 16
)

// bandwidthProbe is the payload of the ping with which grpc-go's client estimates how large its windows should be.
// The client sends one whenever it receives data, unless the last is still unacknowledged.
var bandwidthProbe = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

// The methods in this file must be called with c.mu held, except for keepWriting.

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

// answerPing acknowledges a ping, but usually delays the acknowledgement of a bandwidth probe. Each
// acknowledgement lets the client send another probe, so prompt ones would triple the packets that a trickle of
// events takes. However, the client mistakes the delay for latency, which keeps its windows from growing. So a
// client that has recently been sent much data is answered at once.
func (c *conn) answerPing(data [8]byte) {
	if data == bandwidthProbe && !c.probePending {
		if c.promptAcksLeft == 0 {
			c.probePending, c.sinceProbe = true, 0
			return
		}
		c.promptAcksLeft--
	}
	c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, data[:])
}

// room returns how many bytes of data may be appended now.
func (c *conn) room() int { return min(c.window, backlogBytesMax-c.out.len()) }

// serveWriters hands new room to the calls that wait for it, oldest first, so a new call can never overtake a
// waiting one. It copies their messages itself. If each call's goroutine had to be scheduled before the next could
// write, a queue that once formed on a proxy's connection would never empty.
func (c *conn) serveWriters() {
	for c.writers.Len() > 0 && c.room() > 0 {
		call := c.writers.Remove(c.writers.Front()).(*nativeCall)
		call.queued = nil
		call.writeWhatFits()
		wait.Wake(call.writable)
	}
}

// flush sends the frames in c.out without waiting for the client. The caller makes at most one write, during which
// c.mu is released. If other goroutines add frames meanwhile, a new goroutine writes those together.
func (c *conn) flush() {
	if c.flushing {
		return
	}
	c.flushing = true
	more := c.writeOnce()
	if more {
		go c.keepWriting()
	}
}

// keepWriting continues a flush until nothing is left to write.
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

// writeOnce writes c.out to the socket, and releases c.mu while it does. It reports whether more remains to be
// written, in which case the caller must keep flushing.
func (c *conn) writeOnce() (more bool) {
	if c.out != nil {
		c.sinceProbe += c.out.len()
		if c.probePending && c.sinceProbe >= largeWriteBytes {
			c.probePending = false
			c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, bandwidthProbe[:])
		}
		if c.out.len() >= largeWriteBytes {
			c.promptAcksLeft = promptProbes
		}
		out := c.out
		c.out = nil
		c.quietTicks = 0
		c.serveWriters()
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
