package crypt

import (
	"encoding/binary"
	"io"
	"slices"
)

const (
	// StreamMagic begins a file that a Writer wrote. Pieces follow, each behind its length in 4 bytes. The first is the wrapped
	// key of the others, whose context is their number. Nothing marks the end, so the content must show if it was cut short.
	StreamMagic = "cairn-encrypted1"

	streamPieceBytes = 1 << 20
)

// A stream is one end of such a file.
type stream struct {
	key    *Key
	pieces uint64
}

func (s *stream) nextContext() []byte {
	s.pieces++
	return binary.LittleEndian.AppendUint64(nil, s.pieces)
}

type writer struct {
	stream
	to io.Writer
}

// Writer returns a writer that encrypts to w, or w itself if r is nil.
func (r *Ring) Writer(w io.Writer) (io.Writer, error) {
	if r == nil {
		return w, nil
	}
	out := &writer{stream{key: r.NewKey()}, w}
	_, err := w.Write(appendFramed([]byte(StreamMagic), r.Wrap(out.key)))
	return out, err
}

func appendFramed(b, piece []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(b, uint32(len(piece))), piece...)
}

func (w *writer) Write(p []byte) (n int, _ error) {
	for plain := range slices.Chunk(p, streamPieceBytes) {
		if _, err := w.to.Write(appendFramed(nil, w.key.Encrypted(plain, w.nextContext()))); err != nil {
			return n, err
		}
		n += len(plain)
	}
	return n, nil
}

type reader struct {
	stream
	from   io.Reader
	unread []byte
}

// Reader decrypts a file that begins with StreamMagic.
func (r *Ring) Reader(from io.Reader) (_ io.Reader, err error) {
	if _, err := io.CopyN(io.Discard, from, int64(len(StreamMagic))); err != nil {
		return nil, err
	}
	in := &reader{from: from}
	wrapped, err := in.readFramed()
	if err == nil {
		in.key, err = r.Unwrap(wrapped)
	}
	return in, err
}

func (r *reader) readFramed() ([]byte, error) {
	var length uint32
	if err := binary.Read(r.from, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	if length > 2*streamPieceBytes {
		return nil, errForged
	}
	piece := make([]byte, length)
	_, err := io.ReadFull(r.from, piece)
	return piece, err
}

func (r *reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		piece, err := r.readFramed()
		if err == nil {
			r.unread, err = r.key.Decrypt(piece, r.nextContext())
		}
		if err != nil {
			return 0, err
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
