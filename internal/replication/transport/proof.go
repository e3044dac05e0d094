package transport

import (
	"crypto/tls"
	"errors"
)

// Whoever can write to the bucket can publish a record, and would be sent every write. So in an encrypted cluster
// each side follows its hello or welcome with a proof that it has the key, which holds for that one TLS session.

// These keep one side's proof from serving as the other's.
const dialler, listener = "EXPORTER-cairn-dialler", "EXPORTER-cairn-listener"

const challengeBytes = 32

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

// readProof checks that of the other side.
func (t *Transport) readProof(conn *tls.Conn, side string) error {
	if t.config.Keys == nil {
		return nil
	}
	r, err := readGreeting(conn)
	if err != nil {
		return errors.Join(errUnproven, err)
	}
	c, err := challenge(conn, side)
	if err == nil && !t.config.Keys.Proven(c, r.Take(r.Len())) {
		return errUnproven
	}
	return err
}
