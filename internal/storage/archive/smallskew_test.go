package archive_test

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/test/known"
)

func TestATimeHasItsWritesThoughTheLeadersClockIsASecondAhead(t *testing.T) {
	known.Bug(t, "K119", "lacks a write")
	l := NewLeader(t, Small, archive.Policy{})
	l.Skew = time.Second
	var at time.Time
	var want int64
	for i := range 3 {
		l.Now = l.Now.Add(time.Minute)
		if l.Put("key", 1); i == 1 {
			at, want = l.Now.Add(time.Millisecond), l.State().Revision()
		}
		l.Flush()
	}
	if state, _, err := l.Reader().RestoreAt(l.Ctx, archive.RestorePoint{Time: at}); err == nil && state.Revision() < want {
		t.Errorf("revision %d lacks a write that had committed", state.Revision())
	}
}
