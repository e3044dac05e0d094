package governor

import "testing"

func TestProcessorsFollowTheLoadButNotACollection(t *testing.T) {
	p := processors{most: 48, now: 48}
	for _, phase := range []struct {
		what      string
		cores     float64
		intervals int
		want      int
	}{
		{"a light load", 2, 5 * idleIntervals, processorsMin},
		{"a collection", processorsMin, busyIntervals - 1, processorsMin},
		{"a light load", 2, 1, processorsMin},
		{"another collection", processorsMin, busyIntervals - 1, processorsMin},
		{"a load of 5 cores", 5, 5 * idleIntervals, 16},
		{"a storm", 48, 3 * busyIntervals, 48},
	} {
		for range phase.intervals {
			p.adjust(min(phase.cores, float64(p.now)))
		}
		if p.now != phase.want {
			t.Fatalf("after %s there are %d processors, want %d", phase.what, p.now, phase.want)
		}
	}
}

func TestGarbageIsBoundedAtEverySize(t *testing.T) {
	for live, want := range map[int64]int{0: garbagePercentMax, garbageBytesMax - 1: 100, 40 << 30: garbagePercentMin} {
		if got := garbagePercent(128<<30, live, 0); got != want {
			t.Errorf("with %d bytes live: %d%%, want %d%%", live, got, want)
		}
	}
}

func TestManyKeysAreNotMarkedMoreOftenThanMemoryRequires(t *testing.T) {
	const keys, live = 1 << 30, 2 << 30
	for memory, want := range map[int64]int{12 << 30: 100, 4 << 30: 50} {
		if got := garbagePercent(memory, live+1<<20, keys); got < want-1 || got > want {
			t.Errorf("with %d bytes of memory: %d%%, want %d%%", memory, got, want)
		}
	}
}

func TestGarbageGivesWayToBuffers(t *testing.T) {
	const data = 256 << 20
	for _, buffers := range []int64{0, 1 << 30, 1500 << 20, 1900 << 20} {
		live := data + buffers
		if peak := live + live*int64(garbagePercent(12<<30, live, data))/100; peak > data+spareBytes {
			t.Errorf("with %d bytes of buffers the heap grows to %d", buffers, peak)
		}
	}
}
