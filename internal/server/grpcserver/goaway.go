package grpcserver

import (
	"math"
	"time"

	"golang.org/x/net/http2"
)

const (
	// noticeTimeout is how long a client has to show that it has read the notice. A stopping node waits no longer for a silent one.
	noticeTimeout = 200 * time.Millisecond
	// lingerTimeout is how long a client that was sent GOAWAY has to hang up first. Closing
	// with its bytes unread would reset the connection, and lose our last answers.
	lingerTimeout = 500 * time.Millisecond
)

// noticePing follows the notice. No number of an echo gets as high.
var noticePing = [8]byte([]byte("stopping"))

// giveNotice tells the client to make no more calls here, but still takes those that are on their way, which not
// every client would make again. They have all arrived when the ping is answered, and then goAway follows.
func (c *conn) giveNotice() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.dismissed {
		c.noticed = true
		c.writeUint32s(http2.FrameGoAway, 0, math.MaxInt32, uint32(http2.ErrCodeNo))
		c.writeFrame(http2.FramePing, 0, 0, noticePing[:])
		c.flush()
	}
}

// goAway tells the client that its newer calls were not looked at, so that it may
// make them elsewhere, and has the connection end after the older ones.
func (c *conn) goAway(code http2.ErrCode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeGoAway(code)
	c.flush()
}

// writeGoAway needs the lock. It repeats itself only to give an error.
func (c *conn) writeGoAway(code http2.ErrCode) {
	if !c.dismissed || code != http2.ErrCodeNo {
		c.dismissed = true
		c.writeUint32s(http2.FrameGoAway, 0, c.lastID, uint32(code))
	}
}

// closeIfDone is called whenever the last call may have ended, or its last bytes left.
func (c *conn) closeIfDone() {
	if c.dismissed && len(c.calls) == 0 && !c.flushing && c.out.len() == 0 {
		c.linger()
	}
}

func (c *conn) linger() {
	_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // fails only if it is closed
}
