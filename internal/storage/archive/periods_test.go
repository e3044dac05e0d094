package archive_test

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

func TestNothingIsCompactedOrDeletedUntilTheClusterHasDecided(t *testing.T) {
	l := NewLeader(t, Small, Policy{Retention: time.Second, SnapshotChunks: 4, IndexChunks: 3})
	run := func(keep head.Keep) (deleted int) {
		seen := map[string]bool{}
		for range 40 {
			l.Keeper.Obey(keep)
			l.Run(1, 3)
			objects := l.Names("")
			for _, name := range objects {
				seen[name] = true
			}
			deleted = len(seen) - len(objects)
		}
		return deleted
	}
	if deleted := run(head.Keep{}); deleted > 0 || l.State().Compacted() > 0 {
		t.Errorf("undecided, it deleted %d objects and compacted to %d", deleted, l.State().Compacted())
	}
	if deleted := run(head.Keep{Decided: true, Periods: head.Periods{Retention: time.Second}}); deleted == 0 || l.Latest.Floor.Index == 0 {
		t.Errorf("decided, it deleted %d objects and left the floor at %v", deleted, l.Latest.Floor)
	}
}
