package transport

import "sync"

// frameCostBytes is what a frame counts for beyond its length, so that a bound
// on bytes also bounds tiny frames.
const frameCostBytes = 32

// A Batch is frames that arrive together or not at all. Once it has been sent,
// neither it nor they may be modified.
type Batch struct {
	parts []part
	weight
}

// A part is a frame, unless it is a parcel.
type part struct {
	frame  []byte
	parcel *Parcel
}

type weight struct{ cost, largest int }

func (w *weight) add(frames [][]byte) {
	for _, frame := range frames {
		w.cost, w.largest = w.cost+frameCostBytes+len(frame), max(w.largest, len(frame))
	}
}

// Add appends frames.
func (b *Batch) Add(frames ...[]byte) {
	b.add(frames)
	for _, frame := range frames {
		b.parts = append(b.parts, part{frame: frame})
	}
}

// Bytes returns what the batch counts for in a queue.
func (b *Batch) Bytes() int { return b.cost }

// AddParcel appends p's frames.
func (b *Batch) AddParcel(p *Parcel) {
	b.cost, b.largest = b.cost+p.cost, max(b.largest, p.largest)
	b.parts = append(b.parts, part{parcel: p})
}

// A Parcel is frames that go to several peers. The first stream that needs them
// compressed does that for all.
type Parcel struct {
	frames [][]byte
	weight
	packing sync.Once
	packed  []byte
}

// NewParcel returns a parcel that keeps frames.
func NewParcel(frames [][]byte) *Parcel {
	p := &Parcel{frames: frames}
	p.add(frames)
	return p
}
