package recovery

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// A copy that has been recovered looks just as the cluster's own bucket would after a recovery.
func TestALogThatACopyOfTheBucketDisplacesIsSetAside(t *testing.T) {
	s := startQuick(t, 3)
	s.writeSome("early")
	s.strandWrites()
	onCopy := newLossScene(t, cluster.Config{Replicas: 1, EmulatorFlags: quickBucket})
	// Without the records, the recovery has no nodes to look for.
	objects := s.download()
	maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, "nodes/") })
	onCopy.upload(objects)
	onCopy.recover("from the bucket alone")
	for _, n := range s.Nodes() {
		s.must(os.RemoveAll(filepath.Join(n.DataDir, "set-aside"))) // of earlier starts
		flags := n.Flags
		n.Flags = append(slices.Clip(flags), "--bucket", onCopy.BucketURL())
		s.must(n.Start())
		n.Flags = flags
	}
	for _, n := range s.Nodes() {
		s.must(n.AwaitReady(s.ctx))
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}

	for _, n := range s.Nodes() {
		aside, err := filepath.Glob(filepath.Join(n.DataDir, "set-aside", "*"))
		s.must(err)
		if len(aside) == 0 { // as for a follower that lagged
			s.must(n.WipeDisk())
		} else {
			n.Flags = append(n.Flags, "--data-dir", aside[0])
		}
	}
	s.startAll()
	s.requireAllKept()
}
