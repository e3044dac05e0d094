package frontend

import (
	"context"
	"crypto/tls"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

// A handshake holds one of its address's turns while TLS computes, which it does after
// each read, and none while TLS waits for the client. A greeting that is replayed costs
// its sender next to nothing, and the node a key exchange and a signature.
type handshake struct {
	ctx  context.Context
	done func() // ends its turn; nil if it has none
}

func (h *handshake) endTurn() {
	if h != nil && h.done != nil {
		h.done()
		h.done = nil
	}
}

// handshakeTLS makes the handshake of TLS over c.
func (c *connection) handshakeTLS(ctx context.Context, secure *tls.Conn) error {
	c.handshake = &handshake{ctx: ctx}
	err := secure.HandshakeContext(ctx)
	c.handshake.endTurn()
	c.handshake = nil
	return err
}

func (c *connection) Read(p []byte) (int, error) {
	h := c.handshake
	h.endTurn()
	n, err := c.Socket.Read(p)
	if h != nil && err == nil {
		h.done, err = c.account.Begin(h.ctx, quota.Handshaking, 1)
	}
	return n, err
}

func (c *connection) Write(p []byte) (int, error) {
	c.handshake.endTurn()
	return c.Socket.Write(p)
}
