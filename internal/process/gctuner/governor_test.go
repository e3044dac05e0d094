package gctuner

import "testing"

func TestProcessorsFollowTheLoadButNotACollection(t *testing.T) {
	p := processors{limit: 48, current: 48}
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
		{"a load of 5 cores", 5, 5 * idleIntervals, 11},
		{"a storm", 48, 3 * busyIntervals, 48},
		{"that load again", 5, 5 * idleIntervals, 12},
		{"a light load", 2, 2 * idleIntervals, processorsMin},
	} {
		for range phase.intervals {
			p.adjust(min(phase.cores, float64(p.current)))
		}
		if p.current != phase.want {
			t.Fatalf("after %s there are %d processors, want %d", phase.what, p.current, phase.want)
		}
	}
}

func TestGarbageIsBoundedAtEverySize(t *testing.T) {
	for live, want := range map[int64]int{0: garbagePercentMax, garbageBytesMin/2 - 1: 200, 1 << 40: garbagePercentMin} {
		if got := garbagePercent(128<<30, live, 0); got != want {
			t.Errorf("with %d bytes live: %d%%, want %d%%", live, got, want)
		}
	}
}

func TestManyKeysAreNotMarkedMoreOftenThanMemoryRequires(t *testing.T) {
	const live = 2 << 30
	for memory, want := range map[int64]int{12 << 30: 100, 4 << 30: 50} {
		if got := garbagePercent(memory, live+1<<20, 0); got < want-1 || got > want {
			t.Errorf("with %d bytes of memory: %d%%, want %d%%", memory, got, want)
		}
	}
}

func TestALargeHeapGetsMoreRoomOnlyWhileItFillsThatSoon(t *testing.T) {
	const live = 2 << 30
	for allocated, want := range map[int64]int{live / 4: 100, live / 2: 150, 10 * live: 200} {
		if got := garbagePercent(20<<30, live, allocated); got < want-1 || got > want {
			t.Errorf("with %d bytes allocated lately: %d%%, want %d%%", allocated, got, want)
		}
	}
}

func TestRoomForGarbageFollowsTheLoadAndNotTheMachine(t *testing.T) {
	const live = busyGarbageBytes/3 - 1
	var meter allocationMeter
	for _, phase := range []struct {
		bytesPerSecond uint64
		seconds        int
		memory         int64
		least, most    int
	}{
		{5 << 20, 60, 128 << 30, 99, 100},
		{600 << 20, 1, 128 << 30, 299, 300},
		{4 << 30, 60, 1 << 40, 299, 300},
		{4 << 30, 1, 2 << 30, 119, 120},
		{0, 90, 128 << 30, 99, 100},
	} {
		for range phase.seconds * 10 {
			meter.add(meter.total + phase.bytesPerSecond/10)
		}
		if got := garbagePercent(phase.memory, live, meter.recentBytes); got < phase.least || got > phase.most {
			t.Errorf("%+v: %d%%", phase, got)
		}
	}
}

func TestOnlyAQuietNodeWithMuchToGiveBackCollectsForThat(t *testing.T) {
	const live = 1 << 30
	var r releaser
	if r.due(false, live, 3*live) || r.due(true, live, live+live/5) || !r.due(true, live, 2*live) {
		t.Error("it collects while it is busy or for little, or not at all")
	}
	for range releaseIntervals - 1 {
		if r.due(true, live, 2*live) {
			t.Fatal("it collects again too soon")
		}
	}
	if !r.due(true, live, 2*live) {
		t.Error("it never collects again")
	}
}
