//go:build !race

package gctuner

import (
	"cmp"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePagesSetting = "/sys/kernel/mm/transparent_hugepage/enabled"
	reserveBytesMax  = 32 << 30
	// pieceBytes is the size of each allocation. If a piece overlaps pages that were in use before, the
	// runtime clears all of it, so small pieces bound the memory that is touched.
	pieceBytes = 64 << 20
)

// reserveHugePages makes the heap grow into huge pages from now on. Most systems give huge pages only to a
// program that asks for them, and Go does not ask.
//
// With them, lookups among a million keys miss the TLB less. See journal/522-the-collector-at-a-high-rate.md.
//
// Go cannot be told where to put its heap. So this function allocates up to reserveBytesMax of address
// space without touching it, marks it for huge pages, and frees it for the runtime to use again.
func reserveHugePages() (r reserve) {
	var system unix.Sysinfo_t
	if !setting(hugePagesSetting, "[madvise]") && !setting(hugePagesSetting, "[always]") ||
		setting("/proc/sys/vm/overcommit_memory", "2") || limited(unix.RLIMIT_AS) || limited(unix.RLIMIT_DATA) ||
		strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") || unix.Sysinfo(&system) != nil {
		return r
	}
	// The collector is turned off meanwhile, or it would count the untouched pieces as memory in use.
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(math.MaxInt64)
	size := min(int64(system.Totalram)*int64(system.Unit), limit, reserveBytesMax)
	backed, released := heapBytes()
	before := backed + released
	pieces := make([][]byte, size/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // a refusal leaves small pages
		start := uintptr(unsafe.Pointer(&pieces[i][0]))
		r.start, r.end = min(cmp.Or(r.start, start), start), max(r.end, start+pieceBytes)
	}
	// What a restore allocated meanwhile lies among the pieces, far above where the heap will go on from.
	backed, released = heapBytes()
	after := backed + released
	stranded := after - min(after, before+uintptr(len(pieces))*pieceBytes)
	r.heap = r.end - after - stranded
	clear(pieces)
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
	debug.SetMemoryLimit(limit)
	return r
}

func setting(path, value string) bool {
	b, _ := os.ReadFile(path)
	return strings.Contains(string(b), value)
}

func limited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY
}
