package archive

import (
	"strings"
	"sync"
	"testing"
	"time"
)

func TestARestoreKeepsWhatItHasDownloadedThroughAnOutage(t *testing.T) {
	l := newLeader(t, small, Policy{SnapshotBytes: 1000})
	l.run(40, 10)
	s := l.head.Snapshots[len(l.head.Snapshots)-1]
	var mu sync.Mutex
	gets := map[string]int{}
	l.bucket.intercept(func(_, name string) error {
		mu.Lock()
		defer mu.Unlock()
		gets[name]++
		if name == partName(s, s.Parts-1) && gets[name] <= 3*attemptsMax {
			return errFlaky
		}
		return nil
	})
	l.wantRestorable(nil)
	if got := gets[partName(s, 0)]; s.Parts < 2 || got != 1 {
		t.Errorf("the first of %d parts was downloaded %d times", s.Parts, got)
	}
}

func TestASnapshotLeavesTheLinkToAFlushThatIsBehindButIsNotStarved(t *testing.T) {
	l := newLeader(t, Options{BlockBytes: 100, PartBytes: 10}, Policy{SnapshotBytes: 1})
	for range 300 {
		l.write()
	}
	l.flush()
	// stepsWithPuts lets time pass with writes, and counts the steps that upload parts of a snapshot.
	stepsWithPuts := func(d time.Duration, flush bool) (steps int) {
		for range d / time.Second {
			l.now = l.now.Add(time.Second)
			l.write()
			if flush {
				l.flush()
			}
			var once sync.Once
			l.bucket.intercept(func(verb, name string) error {
				if verb == "put" && strings.HasPrefix(name, "snapshots/") {
					once.Do(func() { steps++ })
				}
				return nil
			})
			if err := l.keeper.Step(l.ctx); err != nil {
				t.Fatal(err)
			}
		}
		return steps
	}
	l.write()
	stepsWithPuts(time.Second, false)
	l.now = l.now.Add(flushLagMax)
	if got := stepsWithPuts(3*snapshotRest, false); got != 3 {
		t.Errorf("the snapshot took %d steps in the time of three rests", got)
	}
	if got := stepsWithPuts(3*time.Second, true); got != 3 {
		t.Errorf("the snapshot took %d steps of 3 once the flush had caught up", got)
	}
}
