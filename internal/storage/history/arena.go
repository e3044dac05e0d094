package history

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// slabBytesMin is the least memory that a long scan takes at a time for its downloads.
const slabBytesMin = 16 << 20

// An arena cuts the buffers of one reader's downloads from slabs, in order, so
// that a slab can be used again when the reader has got past it.
//
// Slabs are outside Go's heap. Hundreds of megabytes taken from that at once start
// a collection that is already overdue, and writes then wait for all of it.
type arena struct {
	slabBytes  int64
	slab, left []byte
	all, spare [][]byte
	mapped     *atomic.Int64
}

func (h *History) newArena(fetches []fetch) *arena {
	var largest, total int64
	for _, f := range fetches {
		if f.buffered {
			largest, total = max(largest, f.Bytes()), total+f.Bytes()
		}
	}
	return &arena{slabBytes: min(max(h.options.ownBytes(slabBytesMin), 2*largest), total), mapped: &h.mapped}
}

// MappedBytes returns the memory that readers hold outside Go's heap.
func (h *History) MappedBytes() int64 { return h.mapped.Load() }

// cut returns a buffer of n bytes, or nil if the system has none, and the slab
// before it if that had no room.
func (a *arena) cut(n int64) (buffer, full []byte) {
	if int64(len(a.left)) < n {
		if len(a.spare) == 0 && !a.grow() {
			return nil, nil
		}
		last := len(a.spare) - 1
		full, a.slab, a.spare = a.slab, a.spare[last], a.spare[:last]
		a.left = a.slab
	}
	buffer, a.left = a.left[:n:n], a.left[n:]
	return buffer, full
}

func (a *arena) grow() bool {
	slab, err := unix.Mmap(-1, 0, int(a.slabBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		a.all, a.spare = append(a.all, slab), append(a.spare, slab)
		a.mapped.Add(a.slabBytes)
	}
	return err == nil
}

// close must wait until nothing downloads into the slabs, or decodes from them.
func (a *arena) close() {
	for _, slab := range a.all {
		_ = unix.Munmap(slab) // fails only on what Mmap did not return
		a.mapped.Add(-a.slabBytes)
	}
}
