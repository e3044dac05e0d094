package history

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// slabBytesMin is the usual size of a slab. It holds several chunks, so that little of it is wasted
// at the end.
const slabBytesMin = 16 << 20

// An arena provides the buffers for one reader's downloads. It cuts them from slabs in order, so
// that a slab can be reused once the reader has decoded all that is in it.
//
// Slabs are mapped outside Go's heap. Taking hundreds of megabytes from the heap at once would
// start a garbage collection that is already overdue, and writes would wait for all of it.
type arena struct {
	slabBytes  int64
	slab, left []byte
	all, spare [][]byte
	mapped     *atomic.Int64
}

func (h *History) newArena(fetches []fetch) *arena {
	var largest int64
	for _, f := range fetches {
		if f.buffered {
			largest = max(largest, f.bytes)
		}
	}
	return &arena{slabBytes: min(max(h.ownBytes(slabBytesMin), 2*largest), totalBytes(fetches)), mapped: &h.mapped}
}

// MappedBytes returns the memory that readers hold outside Go's heap.
func (h *History) MappedBytes() int64 { return h.mapped.Load() }

// cut returns a buffer of n bytes, or nil if no memory can be mapped. If it had to begin another
// slab, it also returns the previous one as full. The reader puts that in a.spare once it has
// finished with the earlier buffers.
func (a *arena) cut(n int64) (buffer, full []byte) {
	if int64(len(a.left)) < n {
		if len(a.spare) == 0 {
			if err := a.grow(); err != nil {
				return nil, nil
			}
		}
		full = a.slab
		last := len(a.spare) - 1
		a.slab, a.spare = a.spare[last], a.spare[:last]
		a.left = a.slab
	}
	buffer, a.left = a.left[:n:n], a.left[n:]
	return buffer, full
}

func (a *arena) grow() error {
	slab, err := unix.Mmap(-1, 0, int(a.slabBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		a.all, a.spare = append(a.all, slab), append(a.spare, slab)
		a.mapped.Add(a.slabBytes)
	}
	return err
}

// close unmaps the slabs. Nothing may still be downloading into them or decoding from them.
func (a *arena) close() {
	for _, slab := range a.all {
		_ = unix.Munmap(slab) // fails only on what Mmap did not return
		a.mapped.Add(-a.slabBytes)
	}
}
