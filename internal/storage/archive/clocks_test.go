package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestRestoreByTimePassesOverAWrongClock(t *testing.T) {
	for _, skew := range []time.Duration{5 * time.Hour, 20 * time.Second, -20 * time.Second, -5 * time.Hour} {
		for _, newLeaders := range []bool{false, true} {
			t.Run(fmt.Sprint(skew, newLeaders), func(t *testing.T) {
				l := newLeader(t, small, Policy{SnapshotChunks: 4, IndexChunks: 3})
				lastBy := map[time.Time]entry.Index{}
				for second := range 20 {
					if second == 8 || second == 11 {
						if l.skew = skew - l.skew; newLeaders {
							l.takeOver()
						}
					}
					l.run(1, 3)
					lastBy[l.now.Add(time.Second/2)] = l.head.Tip.Index
					if newLeaders && (second == 7 || second == 10) {
						lastBy[l.now.Add(time.Second/2)]++ // the next epoch's first entry
					}
				}
				for then, index := range lastBy {
					state, _, err := l.reader().RestoreAt(l.ctx, RestorePoint{Time: then})
					if err != nil {
						t.Fatal(err)
					}
					l.wantState(state, index)
				}
			})
		}
	}
}

func TestNoWallClockEndsHistoryEarlyOrKeepsItForEver(t *testing.T) {
	for _, skew := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		l := newLeader(t, small, Policy{Retention: 100 * time.Second, RestorePeriod: 200 * time.Second, SnapshotChunks: 4})
		// To a keeper whose clock is hours ahead, stamps are hours behind.
		l.skew = skew
		l.run(30, 3)
		l.skew = 0
		l.takeOver()
		if l.run(60, 3); l.State().Compacted() > 1 {
			t.Fatalf("stamps off by %v: compacted to %d within the retention", skew, l.State().Compacted())
		}
		if l.run(100, 3); l.State().Compacted() <= 1 || l.head.Floor.Index > 0 {
			t.Fatalf("stamps off by %v: compacted to %d, with the floor at %v", skew, l.State().Compacted(), l.head.Floor)
		}
		if l.run(100, 3); l.head.Floor.Index == 0 {
			t.Fatalf("stamps off by %v: the floor never rose", skew)
		}
	}
}

func TestWritesThatFollowAnOutageDoNotTakeItsAge(t *testing.T) {
	l := newLeader(t, small, Policy{Retention: 100 * time.Second})
	l.run(30, 3)
	old := l.State().Revision()
	// The keeper's step hangs through the outage, and goes on once there are new chunks.
	l.now, l.stood = l.now.Add(201*time.Second), 200*time.Second
	l.put("young", 10)
	l.flush()
	if err := l.keeper.compact(l.ctx); err != nil || l.State().Compacted() != old {
		t.Errorf("it compacted to %d, and the outage came after %d: %v", l.State().Compacted(), old, err)
	}
}
