//go:build !race

package gctuner

import (
	"context"
	"runtime/metrics"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	hugePageBytes = 2 << 20
	// Memory is kept ready for aheadIntervals of the heap's present growth, within limits.
	aheadIntervals = 5
	aheadBytesMin  = 64 << 20
	aheadBytesMax  = 256 << 20
	prefaultersMax = 4
	// growthBytesMin in an interval is a heap that grows.
	growthBytesMin = 1 << 20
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
// While the node is quiet it asks for no huge pages, or the kernel would slowly make whole ones again of those that are mostly released.
func (r reserve) prefault(ctx context.Context, quiet func() bool) {
	p, advised := prefaulter{r, r.end, r.end}, unix.MADV_HUGEPAGE
	for r.start < r.end {
		advice := unix.MADV_HUGEPAGE
		if quiet() {
			advice = unix.MADV_NOHUGEPAGE
		}
		if advice != advised {
			advised = advice
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start, r.end-r.start, uintptr(advice)) // a refusal leaves things as they are
		}
		backed, _ := heapBytes()
		p.follow(r.heap+backed, advice == unix.MADV_HUGEPAGE)
		if wait.Doze(ctx, interval) != nil {
			return
		}
	}
}

type prefaulter struct {
	reserve
	last, ready uintptr // where the heap ended, and the memory that is ready
}

// follow takes where the heap ends now. No byte changes, so a wrong guess only costs time. It does nothing unless
// the heap grows, or it would follow a shrinking one down and take back all that the runtime had released.
func (p *prefaulter) follow(top uintptr, wanted bool) {
	if top < p.last { // the runtime has given memory back
		p.last, p.ready = top, top
	}
	growth := top - p.last
	if p.last = top; growth < growthBytesMin || !wanted {
		return
	}
	goal := min(top+min(max(aheadIntervals*growth, aheadBytesMin), aheadBytesMax), p.end)
	var all errgroup.Group
	all.SetLimit(prefaultersMax)
	// A page at a time, because the process can map nothing during a call.
	for p.ready = max(p.ready, top, p.start) &^ (hugePageBytes - 1); p.ready+hugePageBytes <= goal; p.ready += hugePageBytes {
		page := p.ready
		all.Go(func() error {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_POPULATE_WRITE) // Linux before 5.14 refuses
			return nil
		})
	}
	_ = all.Wait()
}
