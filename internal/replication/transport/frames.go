package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

// After the greetings, each end sends a run of 4-byte little-endian words: endOfBatch, or a kind
// and a length, followed by so many bytes. A batch with no frames is a heartbeat.
const (
	endOfBatch = 1<<32 - 1

	kindMask   = 3 << 30
	kindFrame  = 0 << 30
	kindPacked = 1 << 30 // frames, packed as a parcel is
	kindParcel = 2 << 30 // the same, and the receiver has a use for them packed
	kindLean   = 3 << 30 // all of a batch's frames: see lean.go
)

const (
	// packedBytesMin is the least that is worth compressing.
	packedBytesMin = 512
	// packedBytesMax is where a long run of frames is split, so that its two ends work at the same time.
	packedBytesMax = 256 << 10
)

// A frameWriter writes batches to a stream. It leaves errors for flush to report.
type frameWriter struct {
	out      *bufio.Writer
	compress bool
	lean     *leanWriter // or nil
	word     [4]byte
	packed   []byte
}

func newFrameWriter(w io.Writer, compress bool) *frameWriter {
	return &frameWriter{out: bufio.NewWriterSize(w, recordBytes), compress: compress}
}

func (f *frameWriter) write(word uint32, b []byte) {
	f.out.Write(binary.LittleEndian.AppendUint32(f.word[:0], word|uint32(len(b))))
	f.out.Write(b)
}

func (f *frameWriter) writeFrames(frames ...[]byte) {
	for len(frames) > 0 {
		n, bytes := 0, 0
		for ; n < len(frames) && bytes < packedBytesMax; n++ {
			bytes += len(frames[n])
		}
		if f.compress && bytes >= packedBytesMin {
			f.packed = parcel.Pack(f.packed[:0], frames[:n])
			f.write(kindPacked, f.packed)
		} else {
			for _, frame := range frames[:n] {
				f.write(kindFrame, frame)
			}
		}
		frames = frames[n:]
	}
	if cap(f.packed) > 4*packedBytesMax { // one huge frame must not hold memory for ever
		f.packed = nil
	}
}

func (f *frameWriter) writeBatch(b *Batch) {
	if f.lean != nil {
		if record := f.lean.encode(b); record != nil {
			f.write(kindLean, record)
			f.write(endOfBatch, nil)
			return
		}
	}
	written := 0
	if f.compress {
		for i, p := range b.Parcels {
			f.writeFrames(b.Frames[written:b.starts[i]]...)
			f.write(kindParcel, p.Packed())
			written = b.starts[i] + len(p.Frames)
		}
	}
	f.writeFrames(b.Frames[written:]...)
	f.write(endOfBatch, nil)
}

func (f *frameWriter) flush() error { return f.out.Flush() }

// readBatches calls yield with each whole batch, which it may not keep, until r fails.
func readBatches(r io.Reader, l *ledger, yield func(*Batch)) error {
	lean := leanReader{ledger: l}
	var header [4]byte
	var b Batch
	scratch := make([]byte, packedBytesMax/2)
	for {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return err
		}
		word := binary.LittleEndian.Uint32(header[:])
		if word == endOfBatch {
			yield(&b)
			clear(b.Frames)
			clear(b.Parcels)
			b = Batch{Frames: b.Frames[:0], Parcels: b.Parcels[:0], starts: b.starts[:0]}
			continue
		}
		if err := b.read(r, word&kindMask, int(word&^kindMask), scratch, &lean); err != nil {
			return err
		}
	}
}

// read adds what follows a word. What nobody keeps is read into scratch, or into a longer one.
func (b *Batch) read(r io.Reader, kind uint32, length int, scratch []byte, lean *leanReader) error {
	badLean := kind == kindLean && (lean.ledger == nil || length > 2*leanBytesMax)
	badFrame := kind == kindFrame && length > FrameBytesMax
	if badLean || badFrame || length > QueueBytesMax {
		return fmt.Errorf("%w: %d bytes of kind %d", codec.ErrCorrupt, length, kind>>30)
	}
	bytes := scratch[:min(length, len(scratch))]
	if kind == kindFrame || kind == kindParcel || length > scratchBytesMax {
		bytes = make([]byte, length)
	} else if length > len(scratch) {
		long := batchScratches.borrow(length)
		defer batchScratches.Put(long)
		bytes = (*long)[:length]
	}
	if _, err := io.ReadFull(r, bytes); err != nil {
		return err
	}
	if kind == kindLean {
		return lean.decode(b, bytes)
	}
	if kind == kindFrame {
		b.Add(bytes)
	} else if p, err := parcel.Unpack(bytes, QueueBytesMax-b.cost); err != nil {
		return err
	} else if kind == kindParcel {
		b.AddParcel(p)
	} else {
		b.Add(p.Frames...)
	}
	if b.largest > FrameBytesMax || b.cost > QueueBytesMax {
		return fmt.Errorf("%w: a frame of %d bytes in a batch of %d", codec.ErrCorrupt, b.largest, b.cost)
	}
	return nil
}
