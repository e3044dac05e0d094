package etcdapi

import (
	"context"
	"crypto/tls"

	"github.com/cairn-kv/cairn/internal/base/admission"
)

// handshakeCost is the cost of a key exchange and a signature, in package admission's units.
const handshakeCost = 300

// A handshake makes a TLS handshake's computation wait for admission, because a replayed ClientHello costs its
// sender almost nothing. TLS computes after each read. So the handshake takes a seat when a read returns, and
// leaves it at the next read or write, which may wait for the client.
type handshake struct {
	ctx  context.Context
	seat *admission.Seat // nil if it has none
}

func (h *handshake) leaveSeat() {
	if h != nil && h.seat != nil {
		h.seat.Leave()
		h.seat = nil
	}
}

// handshakeTLS makes the handshake of secure, which must be a TLS connection over c.
func (c *connection) handshakeTLS(ctx context.Context, secure *tls.Conn) error {
	c.handshake = &handshake{ctx: withConnection(ctx, c)}
	err := secure.HandshakeContext(ctx)
	c.handshake.leaveSeat()
	c.handshake = nil
	return err
}

func (c *connection) Read(p []byte) (int, error) {
	h := c.handshake
	h.leaveSeat()
	n, err := c.Socket.Read(p)
	if h == nil || err != nil {
		return n, err
	}
	seat, err := c.client.Enter(h.ctx, admission.Unauthenticated, handshakeCost)
	if err == nil {
		h.seat = &seat
	}
	return n, err
}

func (c *connection) Write(p []byte) (int, error) {
	c.handshake.leaveSeat()
	return c.Socket.Write(p)
}
