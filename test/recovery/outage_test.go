package recovery

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// cutFromBucket leaves the bucket to the operator alone, once the outage lease is in force.
func (s *scene) cutFromBucket() (reconnect func()) {
	decided, err := s.AwaitHead(s.ctx, "the outage lease", func(h head.Head) bool { return h.Keep.OutageLease > 0 && len(h.Voters) == 3 })
	s.must(err)
	_, err = s.AwaitHead(s.ctx, "the leader to know of it", func(h head.Head) bool { return h.Counter > decided.Counter })
	s.must(err)
	for _, n := range s.Nodes() {
		s.must(s.Emulator().SetClient(s.ctx, n.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	}
	return func() {
		for _, n := range s.Nodes() {
			s.must(s.Emulator().ResetClient(s.ctx, n.Name))
		}
	}
}

// putUntilSpilled writes many times what the backlog may hold in memory, and returns the keys.
func (s *scene) putUntilSpilled(n *cluster.Node, prefix string) (keys []string) {
	for i := range 80 {
		keys = append(keys, fmt.Sprintf("%s-%02d", prefix, i))
		s.put(n, keys[i], strings.Repeat("x", 20_000))
	}
	if files, _ := os.ReadDir(filepath.Join(n.DataDir, archive.SpillDir)); len(files) < 50 {
		s.t.Fatalf("%s has spilled only %d chunks", n, len(files))
	}
	return keys
}

func TestTheSurvivorsBacklogIsKeptAndLongerOnesNeverComeBack(t *testing.T) {
	t.Parallel()
	for _, headLost := range []bool{false, true} {
		t.Run(fmt.Sprint("head lost: ", headLost), func(t *testing.T) {
			s := start(t, "--backlog-bytes", "200000", "--recent-bytes", "50000")
			reconnect := s.cutFromBucket()
			want := append([]string{"flushed"}, s.putUntilSpilled(s.survivor, "kept")...)
			s.other.Pause() // so that the survivor's disk is needed for the next write
			s.put(s.survivor, "last", "")
			s.survivor.Kill()
			s.other.Resume()
			s.putUntilSpilled(s.other, "lost")
			s.other.Pause()
			s.leader.Kill()

			reconnect()
			if headLost {
				s.must(os.Remove(s.ObjectPath("head")))
				(&lossScene{scene: s}).requireNoStart(s.survivor, head.Missing)
			} else {
				s.must(s.survivor.Start())
			}
			s.recoverWithout(s.Others(s.survivor), "--assume-stopped")
			if headLost {
				s.must(s.survivor.Start())
			}
			s.requireKeys(s.survivor, append(want, "last")...)
			s.put(s.survivor, "new", "")
			s.must(s.leader.Start())
			s.other.Resume()
			for _, n := range s.Nodes() {
				s.requireKeys(n, append(want, "last", "new")...)
			}
			_, err := s.AwaitHead(s.ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
			s.must(err)
			s.verify()
		})
	}
}

func TestNodesThatWereGivenUpAndWakeWithoutTheBucketConfirmNothing(t *testing.T) {
	s := start(t)
	reconnect := s.cutFromBucket()
	client := clustertest.Client(t, s.leader.ClientAddress)
	s.put(s.leader, "lost", "")
	for _, n := range s.Nodes() {
		n.Pause()
	}
	s.recoverWithout(s.Nodes())
	for _, n := range s.Nodes() {
		n.Resume()
	}
	ctx, cancel := context.WithTimeout(s.ctx, 4*time.Second)
	defer cancel()
	read := make(chan error)
	go func() {
		_, err := client.Get(ctx, "lost")
		read <- err
	}()
	if _, err := client.Put(ctx, "late", ""); err == nil {
		t.Error("a write was confirmed after the recovery")
	}
	if <-read == nil {
		t.Error("a linearizable read was answered after the recovery")
	}
	reconnect()
	_, err := s.AwaitHead(s.ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	s.must(err)
	s.requireKeys(s.leader, "flushed")
}

func TestARecoveryWaitsForAQuorumThatIsOnlyCutOff(t *testing.T) {
	s := start(t)
	reconnect := s.cutFromBucket()
	said, err := os.Create(filepath.Join(t.TempDir(), "said"))
	s.must(err)
	defer said.Close()
	cmd := s.command(s.ctx, "recover", "--yes", "--give-up", strings.Join(names(s.Nodes()), ","), "--bucket", s.BucketURL())
	cmd.Stderr = said
	s.must(cmd.Start())
	s.must(cluster.Await(s.ctx, "the recovery to wait", func(context.Context) error {
		if text, _ := os.ReadFile(said.Name()); !strings.Contains(string(text), "--assume-stopped") {
			return fmt.Errorf("it has said %q", text)
		}
		return nil
	}))
	s.put(s.leader, "late", "")
	reconnect()
	if cmd.Wait() == nil || s.ctx.Err() != nil {
		t.Error("the recovery did not give way to the cluster")
	}
	s.requireKeys(s.survivor, "flushed", "late")
}

// killAllInAnOutage leaves a backlog on every disk, brings the bucket back, and returns all the keys.
func killAllInAnOutage(t *testing.T) (s *scene, keys []string) {
	s = start(t, "--backlog-bytes", "2000000", "--recent-bytes", "50000")
	reconnect := s.cutFromBucket()
	keys = []string{"flushed"}
	value := make([]byte, 200_000)
	for i := range 200 { // more than a segment, so that the local log is trimmed
		keys = append(keys, fmt.Sprintf("kept-%03d", i))
		_, _ = rand.Read(value) // or it would be packed to a few bytes
		s.put(s.Nodes()[i%3], keys[i+1], string(value))
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}
	reconnect()
	return s, keys
}

func TestABacklogThatARecoveredCopyOfTheBucketDisplacesIsSetAside(t *testing.T) {
	s, keys := killAllInAnOutage(t)
	onCopy := newLossScene(t, cluster.Config{Replicas: 1, EmulatorFlags: quickBucket})
	original, err := s3.Open(s.ctx, s.BucketURL())
	s.must(err)
	objects := (&lossScene{scene: s, objects: original}).download()
	maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, "nodes/") })
	onCopy.upload(objects)
	s.must(onCopy.Adopt(s.ctx, onCopy.BucketURL()))
	onCopy.recoverWithout(s.Nodes(), "from the bucket alone")
	for _, n := range s.Nodes() {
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
		aside, _ := filepath.Glob(filepath.Join(n.DataDir, "set-aside", "*"))
		if len(aside) != 1 {
			t.Fatalf("%s has set aside %v", n, aside)
		}
		n.Flags = append(n.Flags, "--data-dir", aside[0])
		s.must(n.Start())
	}
	s.must(s.AwaitReady(s.ctx))
	s.requireKeys(s.survivor, keys...)
}

func TestANodeWhoseBacklogWasDeletedSaysSoAndTheOthersLoseNothing(t *testing.T) {
	s, keys := killAllInAnOutage(t)
	s.must(os.RemoveAll(filepath.Join(s.leader.DataDir, archive.SpillDir)))
	s.must(s.leader.Start())
	if err := s.leader.AwaitExit(s.ctx); err == nil || !strings.Contains(s.leader.Log(), "removed from backlog/") {
		t.Fatalf("it ended with %v", err)
	}
	s.must(s.leader.WipeDisk())
	for _, n := range s.Nodes() {
		s.must(n.Start())
	}
	s.must(s.AwaitReady(s.ctx))
	s.requireKeys(s.leader, keys...)
}
