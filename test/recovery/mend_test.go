package recovery

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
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

func TestALeaderWaitsForAnAbsentNodeThatHasTheOnlySoundBacklog(t *testing.T) {
	s := start(t, "--backlog-bytes", "200000", "--recent-bytes", "50000", "--flush-interval", "1s")
	first := s.put(s.leader, "before", "")
	reconnect := s.cutFromBucket()
	keys := s.putUntilSpilled(s.leader, "k")
	s.awaitTrailThrough(s.other, 60)
	s.other.Kill()
	s.damageBothBacklogs()
	reconnect()
	s.must(cluster.Await(s.ctx, "a leader to wait", func(context.Context) error {
		return mustMention(s.leader.Log()+s.survivor.Log(), "there may be a sound copy on "+s.other.Name)
	}))
	s.must(s.other.Start())
	_, err := s.AwaitHead(s.ctx, "the backlog in the bucket", func(h head.Head) bool { return h.Tip.Revision >= first+int64(len(keys)) })
	s.must(err)
	for r := range clustertest.Client(t, s.leader.ClientAddress).Watch(s.ctx, "k-", clientv3.WithPrefix(), clientv3.WithRev(first)) {
		s.must(r.Err())
		if keys = keys[len(r.Events):]; len(keys) == 0 {
			return
		}
	}
	t.Errorf("the watch lacks %d events", len(keys))
}

func TestWritesThatAreDamagedInEveryBacklogCostNoKeyAfterACrash(t *testing.T) {
	s := start(t, "--backlog-bytes", "200000", "--recent-bytes", "50000", "--flush-interval", "1s")
	reconnect := s.cutFromBucket()
	want := append([]string{"flushed"}, s.putUntilSpilled(s.leader, "k")...)
	for _, n := range s.Nodes() {
		s.awaitTrailThrough(n, 40)
		n.Pause()
	}
	for _, n := range s.Nodes() {
		n.Kill()
		files, err := filepath.Glob(filepath.Join(n.DataDir, archive.SpillDir, "chunks*"))
		s.must(err)
		for _, file := range files[5:9] { // the nodes' chunks need not end alike
			data, err := os.ReadFile(file)
			s.must(err)
			data[binary.LittleEndian.Uint64(data[len(data)-8:])-1] ^= 1 // in its last block of records
			s.must(os.WriteFile(file, data, 0o600))
		}
	}
	reconnect()
	for _, n := range s.Nodes() {
		s.must(n.Start())
	}
	_, err := s.AwaitHead(s.ctx, "a snapshot past the damage", func(h head.Head) bool { return h.NewestSnapshot().At.Revision > int64(len(want)) })
	s.must(err)
	s.requireKeys(s.leader, want...)
}

// awaitTrailThrough waits until a node's checkpoint has an entry.
func (s *scene) awaitTrailThrough(n *cluster.Node, index int) {
	s.must(cluster.Await(s.ctx, "the checkpoint", func(context.Context) error {
		files, _ := os.ReadDir(filepath.Join(n.DataDir, checkpoint.Dir))
		for _, f := range files {
			var line, at int
			if _, err := fmt.Sscanf(f.Name(), "%d-%d", &line, &at); err == nil && at >= index {
				return nil
			}
		}
		return fmt.Errorf("it has %v", files)
	}))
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
