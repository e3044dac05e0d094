package archive_test

import (
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

func TestOfTwoSavesOfALogThatOverlapTheFirstStays(t *testing.T) {
	l := archivetest.Busy(t)
	first, entries := l.SavedLog("a", l.Latest.Tip.Index, nil)
	second := first
	second.Seen.Counter--
	overtaken := false
	l.Bucket.Intercept(func(verb, name string) error {
		if strings.HasSuffix(name, "/entries") && !overtaken {
			overtaken = true
			l.Save(first, entries)
		}
		return nil
	})
	l.Save(second, entries)
	logs, err := l.Archive.SavedLogs(l.Ctx, first.Seen.Cluster)
	if err != nil || len(logs) != 1 || logs[0].Seen != first.Seen {
		t.Fatalf("got %+v, %v; want only %+v", logs, err, first)
	}
}
