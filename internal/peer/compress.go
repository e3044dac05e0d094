package peer

import (
	"io"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A Compression is "s2", "zstd" or empty. Both ends must use the same. With s2
// each flush stands alone; zstd also refers to the last 8 MB of the stream.
type Compression string

type flushWriter interface {
	io.Writer
	Flush() error
}

type uncompressed struct{ io.Writer }

func (uncompressed) Flush() error { return nil }

func (c Compression) writer(w io.Writer) flushWriter {
	switch c {
	case "s2":
		return s2.NewWriter(w, s2.WriterConcurrency(1), s2.WriterBlockSize(socketBytes))
	case "zstd":
		z, _ := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(8<<20), zstd.WithEncoderCRC(false))
		return z
	}
	return uncompressed{w}
}

func (c Compression) reader(r io.Reader) io.Reader {
	switch c {
	case "s2":
		return s2.NewReader(r)
	case "zstd":
		z, _ := zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false))
		return z
	}
	return r
}
