package archive_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

func TestRestoreByTimePassesOverAWrongClock(t *testing.T) {
	for _, skew := range []time.Duration{5 * time.Hour, 20 * time.Second, -20 * time.Second, -5 * time.Hour} {
		for _, newLeaders := range []bool{false, true} {
			t.Run(fmt.Sprint(skew, newLeaders), func(t *testing.T) {
				l := NewLeader(t, Small, Policy{SnapshotChunks: 4, IndexChunks: 3})
				lastBy := map[time.Time]entry.Index{}
				for second := range 20 {
					if second == 8 || second == 11 {
						if l.Skew = skew - l.Skew; newLeaders {
							l.TakeOver()
						}
					}
					l.Run(1, 3)
					lastBy[l.Now.Add(time.Second/2)] = l.Latest.Tip.Index
					if newLeaders && (second == 7 || second == 10) {
						lastBy[l.Now.Add(time.Second/2)]++ // the next epoch's first entry
					}
				}
				for then, index := range lastBy {
					state, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Time: then})
					if err != nil {
						t.Fatal(err)
					}
					l.WantState(state, index)
				}
			})
		}
	}
}

func TestNoWallClockEndsHistoryEarlyOrKeepsItForEver(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, skew := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		l := NewLeader(t, Small, Policy{Retention: 100 * time.Second, RestorePeriod: 200 * time.Second, SnapshotChunks: 4})
		// To a keeper whose clock is hours ahead, stamps are hours behind.
		l.Skew = skew
		l.Run(30, 3)
		l.Skew = 0
		l.TakeOver()
		if l.Run(60, 3); l.State().Compacted() > 1 {
			t.Fatalf("stamps off by %v: compacted to %d within the retention", skew, l.State().Compacted())
		}
		if l.Run(100, 3); l.State().Compacted() <= 1 || l.Latest.Floor.Index > 0 {
			t.Fatalf("stamps off by %v: compacted to %d, with the floor at %v", skew, l.State().Compacted(), l.Latest.Floor)
		}
		if l.Run(100, 3); l.Latest.Floor.Index == 0 {
			t.Fatalf("stamps off by %v: the floor never rose", skew)
		}
	}
}

func TestWritesThatFollowAnOutageDoNotTakeItsAge(t *testing.T) {
	l := NewLeader(t, Small, Policy{Retention: 100 * time.Second})
	l.Run(30, 3)
	old := l.State().Revision()
	// The keeper's step hangs through the outage, and goes on once there are new chunks.
	l.Now, l.Stood = l.Now.Add(201*time.Second), 200*time.Second
	l.Put("young", 10)
	l.Flush()
	if err := l.Keeper.Compact(l.Ctx); err != nil || l.State().Compacted() != old {
		t.Errorf("it compacted to %d, and the outage came after %d: %v", l.State().Compacted(), old, err)
	}
}
