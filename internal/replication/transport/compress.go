package transport

import (
	"crypto/tls"
	"io"

	"github.com/klauspost/compress/s2"
)

// s2Protocol is the application protocol that the TLS handshake agrees on, if the dialler offers
// it. Everything that the dialler sends after its hello is then compressed as an s2 stream. That
// helps keys and small values most. Large values are compressed one by one already, but still have
// much in common with each other.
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

func newCompressor(w io.Writer) *s2.Writer {
	// With a concurrency of 1 it starts no goroutines, and so needs no closing.
	return s2.NewWriter(w, s2.WriterConcurrency(1), s2.WriterBlockSize(socketBytes))
}

func decompressor(conn *tls.Conn) io.Reader {
	if !compressed(conn) {
		return conn
	}
	return s2.NewReader(conn, s2.ReaderMaxBlockSize(socketBytes))
}
