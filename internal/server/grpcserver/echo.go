package grpcserver

import (
	"context"
	"encoding/binary"

	"golang.org/x/net/http2"
)

// echoes are a connection's own pings. One is on its way at a time, and the calls that ask meanwhile share the next.
type echoes struct {
	sent          uint64        // how many; each carries its number
	current, next chan struct{} // is closed by the answer; nil if there is no such ping
}

// ConfirmCaller returns nil only if the client of ctx's call was still waiting for it at some time after
// ConfirmCaller began. A live context does not show that, since a cancellation may be held up on its way.
// But the answer to a ping cannot overtake it.
func ConfirmCaller(ctx context.Context) error {
	call := CallOf(ctx)
	c := call.conn
	c.mu.Lock()
	if c.echoes.next == nil {
		c.echoes.next = make(chan struct{})
	}
	answered := c.echoes.next
	c.ping()
	c.flush()
	c.mu.Unlock()
	select {
	case <-answered:
		return call.ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ping writes the next ping, if one is wanted and it is its turn.
func (c *conn) ping() {
	if e := &c.echoes; e.current == nil && e.next != nil {
		e.sent, e.current, e.next = e.sent+1, e.next, nil
		c.writeFrame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, e.sent))
	}
}

func (c *conn) noteEcho(data [8]byte) {
	if e := &c.echoes; e.current != nil && binary.BigEndian.Uint64(data[:]) == e.sent {
		close(e.current)
		e.current = nil
		c.ping()
	}
}
