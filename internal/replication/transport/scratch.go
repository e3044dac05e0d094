package transport

import (
	"slices"
	"sync"
)

// scratches are buffers that all connections share, so that one that was busy once holds no memory for it.
type scratches struct{ sync.Pool }

// Each use has its own, or all would in time be as long as the longest.
var batchScratches, answerScratches, recordScratches scratches

// scratchBytesMax is the most that anyone borrows.
const scratchBytesMax = leanBytesMax

// borrow returns an empty buffer with room for so many bytes, which Put takes back.
func (s *scratches) borrow(bytes int) *[]byte {
	b, ok := s.Get().(*[]byte)
	if !ok {
		b = new([]byte)
	}
	*b = slices.Grow((*b)[:0], bytes)
	return b
}
