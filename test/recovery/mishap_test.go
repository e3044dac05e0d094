package recovery

import (
	"context"
	"testing"

	"github.com/cairn-kv/cairn/internal/bucket"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/test/cluster"
)

// In these stories an operator follows the guides, and more than one thing goes wrong.

// spoilHead damages the newest head, and returns it as it was.
func (s *lossScene) spoilHead() (newest []byte) {
	s.must(cluster.Await(s.ctx, "the head to stand still", func(ctx context.Context) error {
		data, etag, err := s.objects.Get(ctx, "head")
		if err != nil || data[0] != '{' { // a put that failed may have landed
			return err
		}
		newest = data
		_, err = s.objects.Put(ctx, "head", data[1:], bucket.Condition{ETag: etag})
		return err
	}))
	return newest
}

func (s *lossScene) awaitSavedLogs() {
	for _, n := range s.Nodes() {
		s.must(cluster.Await(s.ctx, n.Name+" to save its log", func(context.Context) error { return mustMention(n.Log(), "saved the log") }))
	}
}

func TestSavedLogsAreKeptThoughTheHeadHasBeenPutBack(t *testing.T) {
	s := startQuick(t, 3, "--flush-interval", "1h", "--leader-timeout", "2s")
	s.awaitThreeVoters()
	s.writeSome("unflushed")
	newest := s.spoilHead()
	s.awaitHalt(head.Damaged)
	s.awaitSavedLogs()
	for _, n := range s.Nodes() {
		n.Kill()
		s.must(n.WipeDisk())
	}
	s.replaceHead(newest)
	s.recover()
	s.startAll()
	s.requireAllKept()
}
