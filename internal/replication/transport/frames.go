package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// After the greetings, each end sends a run of 4-byte little-endian words:
// a frame's length, followed by the frame; or endOfBatch. A batch with no frames
// is a heartbeat.
const endOfBatch = 1<<32 - 1

// A frameWriter writes batches to a stream. It leaves errors for flush to report.
type frameWriter struct {
	out        *bufio.Writer
	compressor *s2.Writer // into out, or nil if the stream is not compressed
	word       [4]byte
}

func newFrameWriter(w io.Writer, compress bool) *frameWriter {
	f := &frameWriter{out: bufio.NewWriterSize(w, recordBytes)}
	if compress {
		f.compressor = newCompressor(f.out)
	}
	return f
}

func (f *frameWriter) write(b []byte) {
	if f.compressor != nil {
		f.compressor.Write(b)
	} else {
		f.out.Write(b)
	}
}

func (f *frameWriter) writeWord(word uint32) {
	f.write(binary.LittleEndian.AppendUint32(f.word[:0], word))
}

func (f *frameWriter) writeFrames(frames ...[]byte) {
	for _, frame := range frames {
		f.writeWord(uint32(len(frame)))
		f.write(frame)
	}
}

func (f *frameWriter) writeBatch(b *Batch) {
	for _, part := range b.parts {
		switch p := part.parcel; {
		case p == nil:
			f.writeFrames(part.frame)
		case f.compressor == nil || p.cost < sharedBytesMin:
			f.writeFrames(p.frames...)
		default:
			f.endPacking()
			f.out.Write(p.pack())
		}
	}
	f.writeWord(endOfBatch)
}

// endPacking ends an s2 stream. A reader takes several in a row for one.
func (f *frameWriter) endPacking() {
	if f.compressor != nil {
		f.compressor.Flush()
		f.compressor.Reset(f.out)
	}
}

func (f *frameWriter) flush() error {
	f.endPacking()
	return f.out.Flush()
}

// readBatches calls yield with each whole batch, which it may not keep, until r fails.
func readBatches(r io.Reader, yield func(frames [][]byte)) error {
	var word [4]byte
	var frames [][]byte
	for cost := 0; ; {
		if _, err := io.ReadFull(r, word[:]); err != nil {
			return err
		}
		length := binary.LittleEndian.Uint32(word[:])
		if length == endOfBatch {
			yield(frames)
			clear(frames)
			frames, cost = frames[:0], 0
			continue
		}
		if cost += frameCostBytes + int(length); length > FrameBytesMax || cost > QueueBytesMax {
			return fmt.Errorf("%w: a frame of %d bytes in a batch of %d", codec.ErrCorrupt, length, cost)
		}
		frame := make([]byte, length)
		if _, err := io.ReadFull(r, frame); err != nil {
			return err
		}
		frames = append(frames, frame)
	}
}
