package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"sync"

	"github.com/klauspost/compress/s2"
)

// s2Protocol is agreed on in the TLS handshake, if the dialler offers it. All that
// the dialler sends after its hello is then in s2's framing.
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

// sharedBytesMin is the least parcel that is compressed alone. A smaller one is
// quickly done again, and shrinks more beside its neighbours.
const sharedBytesMin = 2 << 10

type parcelPacker struct {
	*frameWriter
	packed bytes.Buffer
}

var parcelPackers = sync.Pool{New: func() any {
	p := new(parcelPacker)
	p.frameWriter = newFrameWriter(&p.packed, true)
	return p
}}

// pack returns p's frames as an s2 stream.
func (p *Parcel) pack() []byte {
	p.packing.Do(func() {
		w := parcelPackers.Get().(*parcelPacker)
		defer parcelPackers.Put(w)
		w.packed.Reset()
		w.writeFrames(p.frames...)
		_ = w.flush() // a buffer takes everything
		p.packed = bytes.Clone(w.packed.Bytes())
	})
	return p.packed
}

func unpack(conn *tls.Conn) io.Reader {
	if !compressed(conn) {
		return conn
	}
	return s2.NewReader(conn, s2.ReaderMaxBlockSize(socketBytes))
}
