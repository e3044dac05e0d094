package recovery

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

func TestAWatchIsServedInAnOutageThoughAFileOfItsNodesBacklogIsDamaged(t *testing.T) {
	s := start(t, "--backlog-bytes", "200000", "--recent-bytes", "50000")
	first := s.put(s.leader, "before", "")
	s.cutFromBucket()
	keys := s.putUntilSpilled(s.leader, "k")
	files, err := filepath.Glob(filepath.Join(s.leader.DataDir, archive.SpillDir, "chunks*"))
	s.must(err)
	s.must(os.Truncate(files[9], 20))
	for r := range clustertest.Client(t, s.leader.ClientAddress).Watch(s.ctx, "k-", clientv3.WithPrefix(), clientv3.WithRev(first)) {
		for _, e := range r.Events {
			if string(e.Kv.Key) != keys[0] || len(e.Kv.Value) != 20_000 {
				t.Fatalf("got %s with %d bytes, and not %s", e.Kv.Key, len(e.Kv.Value), keys[0])
			}
			if keys = keys[1:]; len(keys) == 0 {
				return
			}
		}
	}
	t.Errorf("the watch lacks %d events", len(keys))
}

// damageBothBacklogs writes on, and then damages early files of the leader and the survivor.
func (s *scene) damageBothBacklogs() {
	s.putUntilSpilled(s.survivor, "later")
	for _, dir := range []string{s.survivor.DataDir, s.leader.DataDir} {
		files, err := filepath.Glob(filepath.Join(dir, archive.SpillDir, "chunks*"))
		s.must(err)
		for _, file := range files[5:30] { // the nodes' chunks need not end alike
			s.must(os.Truncate(file, 20))
		}
	}
}

func TestAWatchEndsIfNoNodeCanMendTheBacklog(t *testing.T) {
	s := start(t, "--backlog-bytes", "200000", "--recent-bytes", "50000")
	first := s.put(s.leader, "before", "")
	s.cutFromBucket()
	s.putUntilSpilled(s.leader, "k")
	s.other.Kill()
	s.damageBothBacklogs()
	var err error
	for r := range clustertest.Client(t, s.leader.ClientAddress).Watch(s.ctx, "k-", clientv3.WithPrefix(), clientv3.WithRev(first)) {
		err = r.Err()
	}
	const named = "in the data directory is damaged"
	if err == nil || !strings.Contains(err.Error(), named) {
		t.Fatalf("the watch ended with %v", err)
	}
	s.awaitMention(s.leader, named)
}

func TestAFollowerCatchesUpInAnOutageThoughNoNodeCanMendTheBacklog(t *testing.T) {
	known.SlowBug(t, "tally-3", "(?s)the follower has not caught up.*cannot copy the backlog")
	s := start(t, "--backlog-bytes", "200000", "--recent-bytes", "50000")
	s.cutFromBucket()
	s.other.Pause()
	s.putUntilSpilled(s.leader, "k")
	s.damageBothBacklogs()
	s.other.Resume()
	ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
	defer cancel()
	c := clustertest.Client(t, s.other.ClientAddress)
	if err := cluster.Await(ctx, "a read", func(ctx context.Context) error {
		_, err := c.Get(ctx, "later-79")
		return err
	}); err != nil {
		t.Fatal("the follower has not caught up:", err)
	}
}
