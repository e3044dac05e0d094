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
	for live, want := range map[uint64]int{0: garbagePercentMax, garbageBytes - 1: 100, 40 << 30: garbagePercentMin} {
		if got := garbagePercent(live); got != want {
			t.Errorf("with %d bytes live: %d%%, want %d%%", live, got, want)
		}
	}
}
