package transport

// frameCostBytes is added to each frame's length when it is counted, so that a bound on bytes also
// bounds the number of tiny frames.
const frameCostBytes = 32

// A Batch is a list of frames that arrive together or not at all. Once it has been sent, neither
// the batch nor its frames may be modified.
type Batch struct {
	frames        [][]byte
	cost, largest int
}

// Add appends frames.
func (b *Batch) Add(frames ...[]byte) {
	b.frames = append(b.frames, frames...)
	for _, frame := range frames {
		b.cost += frameCostBytes + len(frame)
		b.largest = max(b.largest, len(frame))
	}
}

// Bytes returns the batch's size, as it counts against QueueBytesMax.
func (b *Batch) Bytes() int { return b.cost }
