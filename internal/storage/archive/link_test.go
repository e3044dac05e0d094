package archive_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestARestoreKeepsWhatItHasDownloadedThroughAnOutage(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotBytes: 1000})
	l.Run(40, 10)
	s := l.Latest.Snapshots[len(l.Latest.Snapshots)-1]
	var mu sync.Mutex
	gets := map[string]int{}
	l.Bucket.Intercept(func(_, name string) error {
		mu.Lock()
		defer mu.Unlock()
		gets[name]++
		if name == objname.Part(s, s.Parts-1) && gets[name] <= 3*AttemptsMax {
			return ErrFlaky
		}
		return nil
	})
	l.WantRestorable(nil)
	if got := gets[objname.Part(s, 0)]; s.Parts < 2 || got != 1 {
		t.Errorf("the first of %d parts was downloaded %d times", s.Parts, got)
	}
}

func TestASnapshotLeavesTheLinkToAFlushThatIsBehindButIsNotStarved(t *testing.T) {
	l := NewLeader(t, Options{BlockBytes: 100, PartBytes: 10}, Policy{SnapshotBytes: 1})
	for range 300 {
		l.Write()
	}
	l.Flush()
	// stepsWithPuts lets time pass with writes, and counts the steps that upload parts of a snapshot.
	stepsWithPuts := func(d time.Duration, flush bool) (steps int) {
		for range d / time.Second {
			l.Now = l.Now.Add(time.Second)
			l.Write()
			if flush {
				l.Flush()
			}
			var once sync.Once
			l.Bucket.Intercept(func(verb, name string) error {
				if verb == "put" && strings.HasPrefix(name, "snapshots/") {
					once.Do(func() { steps++ })
				}
				return nil
			})
			if err := l.Keeper.Step(l.Ctx); err != nil {
				t.Fatal(err)
			}
		}
		return steps
	}
	l.Write()
	stepsWithPuts(time.Second, false)
	l.Now = l.Now.Add(FlushLagMax)
	if got := stepsWithPuts(3*SnapshotRest, false); got != 3 {
		t.Errorf("the snapshot took %d steps in the time of three rests", got)
	}
	if got := stepsWithPuts(3*time.Second, true); got != 3 {
		t.Errorf("the snapshot took %d steps of 3 once the flush had caught up", got)
	}
}

func TestASnapshotKeepsItsPaceUnderALongFlushInterval(t *testing.T) {
	const interval = 15
	l := NewLeader(t, Options{BlockBytes: 100, PartBytes: 10}, Policy{SnapshotBytes: 1, FlushInterval: interval * time.Second})
	for i := range 40 * PartsInFlight {
		l.Put(fmt.Sprint(i), 20)
	}
	for second := 0; len(l.Latest.Snapshots) == 0; second++ {
		if l.Now = l.Now.Add(time.Second); second%interval == 0 {
			l.Flush()
		}
		l.Write()
		if err := l.Keeper.Step(l.Ctx); err != nil || second > 120 {
			t.Fatalf("there is no snapshot after %d s: %v", second, err)
		}
	}
}
