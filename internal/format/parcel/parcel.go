// Package parcel compresses a run of entries once, for every peer's stream and every node's local log.
//
// A packed parcel is one s2 block of frames, each behind its length. Blocks that are joined with
// s2.ConcatBlocks are one again, of all their frames.
package parcel

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// FrameCostBytes is what a frame counts for beyond its length, so that a bound
	// on bytes also bounds tiny frames.
	FrameCostBytes = 32
	// sharedBytesMin is the least parcel that is packed alone. A smaller one is
	// quickly done again, and shrinks more beside its neighbours.
	sharedBytesMin = 2 << 10
	// pieceBytes of a long run are compressed at a time, while they are in the processor's cache.
	pieceBytes = 256 << 10
	// scratchBytesMax is the largest buffer that is kept for the next parcel.
	scratchBytesMax = 4 << 20
)

// A Parcel is frames that nobody modifies. It is safe for concurrent use.
type Parcel struct {
	Frames [][]byte
	// Bytes is their length, with FrameCostBytes for each.
	Bytes int
	// Travels says that it goes or came over a stream in its packed form. Otherwise a log has no one to share that with.
	Travels atomic.Bool

	packing sync.Once
	packed  []byte
}

// A Part is a slice of a frame.
type Part struct {
	Bytes []byte
	Dense bool // it is compressed already
}

// New returns a parcel that keeps frames.
func New(frames [][]byte) *Parcel {
	p := &Parcel{Frames: frames}
	for _, frame := range frames {
		p.Bytes += FrameCostBytes + len(frame)
	}
	return p
}

// Shared reports whether p is large enough that its users should take it Packed.
func (p *Parcel) Shared() bool { return p.Bytes >= sharedBytesMin }

// StartsWith reports whether p's first frame is that very one, and not a copy.
func (p *Parcel) StartsWith(frame []byte) bool { return same(p.Frames[0], frame) }

// EndsWith is StartsWith for the last. Consecutive entries that start and end as p does are p's,
// since each names the checksum of the one before.
func (p *Parcel) EndsWith(frame []byte) bool { return same(p.Frames[len(p.Frames)-1], frame) }

func same(a, b []byte) bool { return len(a) > 0 && len(a) == len(b) && &a[0] == &b[0] }

// Packed returns p's block. The first caller makes it for all.
func (p *Parcel) Packed() []byte {
	p.packing.Do(func() {
		block := borrow()
		defer block.giveBack()
		block.bytes = Pack(block.bytes, p.Frames)
		p.packed = bytes.Clone(block.bytes)
	})
	return p.packed
}

// Pack appends a block of frames to b.
func Pack(b []byte, frames [][]byte) []byte {
	plain := borrow()
	defer plain.giveBack()
	var word [binary.MaxVarintLen64]byte
	total := 0
	for _, frame := range frames {
		total += binary.PutUvarint(word[:], uint64(len(frame))) + len(frame)
	}
	b = binary.AppendUvarint(b, uint64(total))
	for i, frame := range frames {
		if plain.bytes = codec.AppendBytes(plain.bytes, frame); len(plain.bytes) >= pieceBytes || i == len(frames)-1 {
			b, plain.bytes = appendPiece(b, plain.bytes), plain.bytes[:0]
		}
	}
	return b
}

// appendPiece adds plain to the block that b ends with, whose length counts it already. The encoder begins with
// the piece's own length, which is no longer than that. So it is lent the end of b for it, which saves a copy.
func appendPiece(b, plain []byte) []byte {
	var lent [binary.MaxVarintLen64]byte
	at := len(b) - binary.PutUvarint(lent[:], uint64(len(plain)))
	n := copy(lent[:], b[at:])
	b = slices.Grow(b, s2.MaxEncodedLen(len(plain)))
	b = b[:at+len(s2.Encode(b[at:cap(b)], plain))]
	copy(b[at:], lent[:n])
	return b
}

// Unpack returns the parcel that block is, which keeps block. A frame shares
// its memory with a few small neighbours at most, so one that is held keeps little else alive.
func Unpack(block []byte, bytesMax int) (*Parcel, error) {
	if n, err := s2.DecodedLen(block); err != nil || n > bytesMax {
		return nil, fmt.Errorf("%w: a block of impossible length", codec.ErrCorrupt)
	}
	plain := borrow()
	defer plain.giveBack()
	var err error
	if plain.bytes, err = s2.Decode(plain.bytes[:cap(plain.bytes)], block); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	count, r := 0, codec.NewReader(plain.bytes)
	for ; r.Len() > 0 && r.Err() == nil; count++ {
		r.Bytes()
	}
	if r.Err() != nil || count > bytesMax/FrameCostBytes {
		return nil, fmt.Errorf("%w: a block of impossible frames", codec.ErrCorrupt)
	}
	frames, r := make([][]byte, count), codec.NewReader(plain.bytes)
	for i := range frames {
		frames[i] = r.Bytes()
	}
	for run := range entry.Neighbours(frames) {
		own := bytes.Join(run, nil)
		for i, frame := range run {
			run[i], own = own[:len(frame):len(frame)], own[len(frame):]
		}
	}
	p := New(frames)
	p.packing.Do(func() { p.packed = block })
	return p, nil
}

type scratch struct{ bytes []byte }

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func borrow() *scratch { return scratches.Get().(*scratch) }

func (s *scratch) giveBack() {
	if cap(s.bytes) <= scratchBytesMax {
		s.bytes = s.bytes[:0]
		scratches.Put(s)
	}
}
