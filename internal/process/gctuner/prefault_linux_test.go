//go:build !race

package gctuner

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyMemoryJustAheadOfAGrowingHeapIsMadeReadyAndNoByteChanges(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 2*aheadBytesMax, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Madvise(memory[:1], unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("this system cannot supply memory ahead of its use", err)
	}
	defer unix.Munmap(memory)
	const top, used = 32 << 20, 48 << 20
	memory[used] = 7
	start := uintptr(unsafe.Pointer(&memory[0]))
	end := start + uintptr(len(memory))
	p := prefaulter{reserve{start: start, end: end}, end, end}
	for shrinking := end; shrinking > start+top; shrinking -= aheadBytesMin / 2 {
		p.follow(shrinking, true)
	}
	p.follow(start+top-growthBytesMin, true)
	p.follow(start+top, true)

	for at, want := range map[uintptr]byte{top / 2: 0, top + aheadBytesMin*3/4: 1, top + 2*aheadBytesMin: 0} {
		var resident byte
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start+at, 1, uintptr(unsafe.Pointer(&resident))); errno != 0 || resident&1 != want {
			t.Errorf("at %d MB, resident is %d: %v", at>>20, resident, errno)
		}
	}
	if memory[used] != 7 {
		t.Error("a byte has changed")
	}
}
