package governor

import "testing"

func TestGarbageIsBoundedAtEverySize(t *testing.T) {
	for live, want := range map[int64]int{0: garbagePercentMax, garbageBytesMin/2 - 1: 200, 1 << 40: garbagePercentMin} {
		if got := garbagePercent(128<<30, live); got != want {
			t.Errorf("with %d bytes live: %d%%, want %d%%", live, got, want)
		}
	}
}

func TestManyKeysAreNotMarkedMoreOftenThanMemoryRequires(t *testing.T) {
	const live = 2 << 30
	for memory, want := range map[int64]int{12 << 30: 100, 4 << 30: 50} {
		if got := garbagePercent(memory, live+1<<20); got < want-1 || got > want {
			t.Errorf("with %d bytes of memory: %d%%, want %d%%", memory, got, want)
		}
	}
}
