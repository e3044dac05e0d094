package recovery

import (
	"context"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
)

// To put a backup back rewrites every object, so the bucket is then both a copy and rolled back.
func TestABackupThatIsPutBackInPlaceIsRecoveredBeforeItIsAdoptedAndLosesNothing(t *testing.T) {
	s := startQuick(t, 1)
	n := s.Nodes()[0]
	s.writeSome("early")
	backup := s.download()
	s.writeSome("late")
	n.Kill()
	s.upload(backup)
	s.must(n.Start())
	if err := n.AwaitExit(s.ctx); err == nil || len(s.savedLogs()) == 0 {
		t.Fatalf("the node ended with %v, and saved %v", err, s.savedLogs())
	}
	if err := s.Adopt(s.ctx, s.BucketURL()); err == nil || !strings.Contains(err.Error(), "rolled back") {
		t.Fatalf("adopt ended with %v", err)
	}
	s.recover()
	s.must(n.Start())
	s.must(cluster.Await(s.ctx, "the advice to adopt", func(context.Context) error { return mustMention(n.Log(), "cairn adopt") }))
	s.must(s.Adopt(s.ctx, s.BucketURL()))
	s.requireAllKept()
}
