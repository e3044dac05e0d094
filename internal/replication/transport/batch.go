package transport

import "github.com/cairn-kv/cairn/internal/format/parcel"

// A Batch is frames that arrive together or not at all. Once it has been sent,
// neither it nor they may be modified.
type Batch struct {
	// Frames are all of them, in order.
	Frames [][]byte
	// Parcels are runs of those that are compressed once, wherever they go.
	Parcels []*parcel.Parcel
	// Lean asks for the fewest bytes on the wire, at some cost in time. See lean.go.
	Lean bool

	starts        []int // of the parcels among the frames
	quotable      []int // likewise
	cost, largest int
}

// Add appends frames.
func (b *Batch) Add(frames ...[]byte) {
	b.Frames = append(b.Frames, frames...)
	for _, frame := range frames {
		b.cost, b.largest = b.cost+parcel.FrameCostBytes+len(frame), max(b.largest, len(frame))
	}
}

// AddQuotable appends a frame of which the peer is likely to send parts back. See ledger.go.
func (b *Batch) AddQuotable(frame []byte) {
	b.quotable = append(b.quotable, len(b.Frames))
	b.Add(frame)
}

// AddParcel appends p's frames.
func (b *Batch) AddParcel(p *parcel.Parcel) {
	if p.Shared() {
		b.Parcels, b.starts = append(b.Parcels, p), append(b.starts, len(b.Frames))
		if !b.Lean {
			p.Travels.Store(true)
		}
	}
	b.Add(p.Frames...)
}

// Bytes returns what the batch counts for in a queue.
func (b *Batch) Bytes() int { return b.cost }

// fullBytes is where a batch should end. The peer sees nothing of one until it has all, so if one held a whole window
// of entries, then packing, sending and applying would take turns. Smaller ones gain nothing, since the peer reads socketBytes at a time.
const fullBytes = 2 * socketBytes

// Full reports whether the batch should be sent now, and further frames go in another.
func (b *Batch) Full() bool { return b.cost >= fullBytes }
