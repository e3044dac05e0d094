package recovery

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestARestoreToATimeLeavesOutAWriteThatCommittedOnlyLater(t *testing.T) {
	restoreToAStall(t)
}

// No entry is made while they wait, and the next one names only the last of them.
func TestARestoreToATimeLeavesOutSeveralWritesThatWaitedTogether(t *testing.T) {
	restoreToAStall(t, "a", "b", "c")
}

var liveFollower = regexp.MustCompile(`(?m)^cairn_follower_live\{.*\} 1$`)

// restoreToAStall deletes a key, and puts those others, while nothing can commit.
func restoreToAStall(t *testing.T, others ...string) {
	s := startQuick(t, 3)
	s.put(s.Nodes()[0], "key", "precious")
	reconnect := s.cutFromBucket()
	h, err := s.Head(s.ctx)
	s.must(err)
	var leader *cluster.Node
	for _, n := range s.Nodes() {
		if n.Name == h.Holder.Name {
			leader = n
		} else {
			n.Pause()
		}
	}
	c := clustertest.Client(t, leader.ClientAddress)
	brief, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	for _, key := range others {
		go func() { _, _ = c.Put(brief, key, "") }()
	}
	_, _ = c.Delete(brief, "key") // which cannot commit yet
	then := time.Now()
	if shown, err := c.Get(s.ctx, "key", clientv3.WithSerializable()); err != nil || shown.Count != 1 {
		t.Fatal(shown, err)
	}
	time.Sleep(time.Duration(len(others)) * time.Second / 2) // beyond the second within which they might count
	for _, n := range s.Others(leader) {
		n.Resume()
	}
	// With the bucket back, a follower that had yet to hear the leader could take over. The time would then rightly be refused.
	s.must(cluster.Await(s.ctx, "both followers to answer", func(ctx context.Context) error {
		metrics, err := leader.Get(ctx, "/metrics")
		if err == nil && len(liveFollower.FindAll(metrics, -1)) < 2 {
			err = errors.New("one is silent")
		}
		return err
	}))
	reconnect()
	s.writeSome("later")
	said, err := s.cairn("", "restore", "--time", then.Format(time.RFC3339Nano), "--to", "file://"+t.TempDir()+"/drill")
	if s.must(err); !strings.Contains(said, "holds 1 key") {
		t.Error("it lacks a key that the leader showed after that time")
	}
}
