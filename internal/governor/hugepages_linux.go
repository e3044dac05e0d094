//go:build !race

package governor

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	hugePagesSetting = "/sys/kernel/mm/transparent_hugepage/enabled"
	reserveBytesMax  = 64 << 30
	// pieceBytes bounds the memory that is touched if a piece lands on pages that
	// were in use before, which the runtime then clears.
	pieceBytes = 64 << 20
)

// reserveHugePages has the heap grow into huge pages from now on. Most systems give
// them only to those who ask, as Go does not.
//
// It is for failover. Linux closes a killed process's sockets only after it has
// freed its memory, so with gigabytes in small pages, followers and clients go
// on waiting for a dead leader for 400 ms. See journal/04-a-leaders-death.md.
//
// Go cannot be told where to put its heap. So this allocates address space that
// it never touches, marks it, and hands it back for the runtime to use again.
func reserveHugePages() {
	var system unix.Sysinfo_t
	if !setting(hugePagesSetting, "[madvise]") && !setting(hugePagesSetting, "[always]") ||
		setting("/proc/sys/vm/overcommit_memory", "2") || limited(unix.RLIMIT_AS) || limited(unix.RLIMIT_DATA) ||
		strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") || unix.Sysinfo(&system) != nil {
		return
	}
	// The runtime would take the untouched pieces for memory in use, and collect.
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(math.MaxInt64)
	size := min(int64(system.Totalram)*int64(system.Unit), limit, reserveBytesMax)
	pieces := make([][]byte, size/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // a refusal leaves small pages
	}
	clear(pieces)
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
	debug.SetMemoryLimit(limit)
}

func setting(path, value string) bool {
	b, _ := os.ReadFile(path)
	return strings.Contains(string(b), value)
}

func limited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY
}
