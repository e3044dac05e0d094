package grpcserver

import "encoding/binary"

// A Listener takes a stream's small messages on the connection's reader, which spares waking a goroutine for each.
// It is offered one only while RecvMsg is waiting, so the two get them in order. Neither method may wait.
type Listener interface {
	// Take is called with the connection's lock, and must not keep the message. What it declines goes to RecvMsg.
	// What it takes is not charged to the client.
	Take(message []byte) bool
	// Taken is called without the lock, once the reader has run out of bytes.
	Taken()
}

// Listen sets a stream's Listener, unless its account is anonymous.
func (c *Call) Listen(l Listener) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if !c.account.Anonymous() {
		c.listener = l
	}
}

// offer returns what is left of a frame's data when the listener has had its pick. It needs the connection's lock.
func (c *Call) offer(data []byte) (rest []byte) {
	if c.listener == nil || !c.idle || len(c.inbox) > 0 || c.prefixed > 0 || c.refusal != nil {
		return data
	}
	for rest = data; len(rest) >= prefixBytes && c.isPlain(rest[0]); {
		end := prefixBytes + int(binary.BigEndian.Uint32(rest[1:]))
		if end > len(rest) || !c.listener.Take(rest[prefixBytes:end]) {
			break
		}
		rest = rest[end:]
	}
	if len(rest) < len(data) {
		c.giveCredit(len(data) - len(rest))
		c.conn.listeners = append(c.conn.listeners, c.listener)
	}
	return rest
}

// tellListeners is for the reader, without the lock.
func (c *conn) tellListeners() {
	for _, l := range c.listeners {
		l.Taken()
	}
	clear(c.listeners)
	c.listeners = c.listeners[:0]
}
