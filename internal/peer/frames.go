package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cairn-kv/cairn/internal/codec"
)

// After the greetings, the dialler sends a run of 4-byte little-endian words:
// a frame's length, followed by the frame; or endOfBatch. A batch with no frames
// is a heartbeat.
const endOfBatch = 1<<32 - 1

// frameCostBytes is what a frame counts for beyond its length, so that a bound
// on bytes also bounds tiny frames.
const frameCostBytes = 32

// writeBatch leaves errors for w.Flush to report.
func writeBatch(w *bufio.Writer, frames [][]byte) {
	for _, frame := range frames {
		w.Write(binary.LittleEndian.AppendUint32(w.AvailableBuffer(), uint32(len(frame))))
		w.Write(frame)
	}
	w.Write(binary.LittleEndian.AppendUint32(w.AvailableBuffer(), endOfBatch))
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
