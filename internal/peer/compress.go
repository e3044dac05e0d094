package peer

import (
	"crypto/tls"
	"io"

	"github.com/klauspost/compress/s2"
)

// s2Protocol is agreed on in the TLS handshake, if the dialler offers it and the
// listener's build knows it. All that the dialler sends after its hello is then
// one s2 stream.
const s2Protocol = "cairn-s2"

// secureConfig returns the TLS settings for one end of a stream.
func (t *Transport) secureConfig(compress bool) *tls.Config {
	c := t.config.Credentials.tls.Clone()
	if compress {
		c.NextProtos = []string{s2Protocol}
	}
	return c
}

func compressed(conn *tls.Conn) bool { return conn.ConnectionState().NegotiatedProtocol == s2Protocol }

// A packer may hold back what is written to it, until Flush.
type packer interface {
	io.Writer
	Flush() error
}

type verbatim struct{ io.Writer }

func (verbatim) Flush() error { return nil }

func pack(conn *tls.Conn) packer {
	if !compressed(conn) {
		return verbatim{conn}
	}
	// With a concurrency of 1 it starts no goroutines, and so needs no closing.
	return s2.NewWriter(conn, s2.WriterConcurrency(1), s2.WriterBlockSize(socketBytes))
}

func unpack(conn *tls.Conn) io.Reader {
	if !compressed(conn) {
		return conn
	}
	return s2.NewReader(conn, s2.ReaderMaxBlockSize(socketBytes))
}
