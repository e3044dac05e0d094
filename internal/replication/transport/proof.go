package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// Whoever can write to the bucket can publish a record, and would be sent every write. So in an encrypted cluster
// each side follows its hello or welcome with a proof that it has the key, which holds for that one TLS session.

// These keep one side's proof from serving as the other's.
const dialler, listener = "EXPORTER-cairn-dialler", "EXPORTER-cairn-listener"

const (
	challengeBytes = 32
	// proofInterval is how long a connection may outlast the last key that its two ends shared.
	proofInterval = time.Second
)

var errUnproven = errors.New("the two nodes share no encryption key")

func challenge(conn *tls.Conn, side string) ([]byte, error) {
	if err := conn.Handshake(); err != nil {
		return nil, err
	}
	state := conn.ConnectionState()
	return state.ExportKeyingMaterial(side, nil, challengeBytes)
}

// writeWithProof sends a hello or a welcome.
func (t *Transport) writeWithProof(conn *tls.Conn, message []byte, side string) error {
	if keys := t.config.Keys; keys != nil {
		c, err := challenge(conn, side)
		if err != nil {
			return err
		}
		message = append(message, greeting(keys.Prove(c))...)
	}
	_, err := conn.Write(message)
	return err
}

// readProof checks that of the other side. Until ctx ends, it closes conn if that proof no longer holds.
func (t *Transport) readProof(ctx context.Context, conn *tls.Conn, side string) error {
	if t.config.Keys == nil {
		return nil
	}
	r, err := readGreeting(conn)
	if err != nil {
		return errors.Join(errUnproven, err)
	}
	c, err := challenge(conn, side)
	if err != nil {
		return err
	}
	proof := r.Take(r.Len())
	if !t.config.Keys.Proven(c, proof) {
		return errUnproven
	}
	t.goroutines.Go(func() {
		for wait.Doze(ctx, proofInterval) == nil && t.config.Keys.Proven(c, proof) {
		}
		if ctx.Err() == nil {
			conn.NetConn().Close()
		}
	})
	return nil
}
