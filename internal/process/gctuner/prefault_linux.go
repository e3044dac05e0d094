//go:build !race

package gctuner

import (
	"context"
	"runtime/metrics"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// Memory is kept ready for aheadIntervals of the heap's present growth, within limits.
	aheadIntervals = 4
	aheadBytesMin  = 64 << 20
	aheadBytesMax  = 256 << 20
	prefaultersMax = 4
)

// A reserve is address space that the heap will grow into, from the bottom up.
type reserve struct {
	heap       uintptr // plus the heap's size, is where it grows next
	start, end uintptr
}

// heapBytes returns how much of the heap's address space has memory behind it, as
// far as the runtime knows, and how much has not.
func heapBytes() (backed, released uintptr) {
	const heap = "/memory/classes/heap/"
	samples := []metrics.Sample{{Name: heap + "released:bytes"},
		{Name: heap + "objects:bytes"}, {Name: heap + "unused:bytes"}, {Name: heap + "free:bytes"}, {Name: heap + "stacks:bytes"}}
	metrics.Read(samples)
	for _, s := range samples[1:] {
		backed += uintptr(s.Value.Uint64())
	}
	return backed, uintptr(samples[0].Value.Uint64())
}

// prefault has the kernel supply memory a little before the heap needs it, until
// ctx ends. Otherwise the write that first touches a huge page waits for it, and
// all others wait behind that one: 6 ms, in a virtual machine whose host has to
// find the memory too. See journal/35-loading.md.
//
// No byte changes, so a wrong guess at where the heap ends only costs time.
func (r reserve) prefault(ctx context.Context) {
	last, ready := r.end, r.end
	for ticks := time.Tick(interval); r.start < r.end; {
		backed, _ := heapBytes()
		top := r.heap + backed
		if top < last { // the runtime has given memory back
			last, ready = top, top
		}
		goal := min(top+min(max(aheadIntervals*(top-last), aheadBytesMin), aheadBytesMax), r.end)
		var all errgroup.Group
		all.SetLimit(prefaultersMax)
		// A page at a time, because the process can map nothing during a call.
		for last, ready = top, max(ready, top, r.start)&^(hugePageBytes-1); ready+hugePageBytes <= goal; ready += hugePageBytes {
			page := ready
			all.Go(func() error {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_POPULATE_WRITE) // Linux before 5.14 refuses
				return nil
			})
		}
		_ = all.Wait()
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
