package recovery

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// startAlone returns a cluster whose only node is its own quorum, and has flushed the key "flushed".
func startAlone(t *testing.T) *scene {
	t.Parallel()
	s := &scene{t: t, ctx: clustertest.Context(t)}
	s.Cluster = clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--lease", "3s"}, EmulatorFlags: quickBucket})
	s.leader = s.Nodes()[0]
	s.putAndFlush("flushed")
	return s
}

func (s *scene) putAndFlush(key string) {
	revision := s.put(s.leader, key, "")
	_, err := s.AwaitHead(s.ctx, "a flush", func(h head.Head) bool { return h.Tip.Revision >= revision })
	s.must(err)
}

// cutFromBucket makes all of a node's requests to the bucket fail, until mend is called.
func (s *scene) cutFromBucket(n *cluster.Node) (mend func()) {
	down := emulator.Defaults()
	down.Outage = emulator.OutageErrors
	s.must(s.Emulator().SetClient(s.ctx, n.Name, down))
	return func() { s.must(s.Emulator().ResetClient(s.ctx, n.Name)) }
}

// killUnflushed kills the leader while only its disk has the key "unflushed", and returns that key's revision.
func (s *scene) killUnflushed() int64 {
	defer s.cutFromBucket(s.leader)()
	defer s.leader.Kill()
	return s.put(s.leader, "unflushed", "")
}

// awaitUnready waits until a node's /readyz gives a reason that includes text.
func (s *scene) awaitUnready(n *cluster.Node, text string) {
	s.t.Helper()
	s.must(cluster.Await(s.ctx, fmt.Sprintf("%s to say %q", n, text), func(ctx context.Context) error {
		said, err := n.Get(ctx, "/readyz")
		if err == nil {
			s.t.Fatalf("%s is ready", n)
		}
		if strings.Contains(string(said), text) {
			return nil
		}
		return err
	}))
}

func TestTheOnlyVoterWaitsOnAWrongDiskAndRecoveryReusesNoRevision(t *testing.T) {
	t.Parallel()
	for found, loseDisk := range map[string]func(*scene) (lost int64){
		"is new": func(s *scene) int64 {
			lost := s.killUnflushed()
			s.must(s.leader.WipeDisk())
			return lost
		},
		"is a copy": func(s *scene) int64 {
			s.must(s.leader.BackUpDisk())
			lost := s.killUnflushed()
			s.must(s.leader.RollBackDisk())
			return lost
		},
		"has been rolled back": func(s *scene) int64 {
			s.must(s.leader.BackUpDisk())
			s.putAndFlush("flushed")
			lost := s.killUnflushed()
			// As with a snapshot of the volume, the lock file stays the one that it was.
			kept := s.leader.DataDir + ".lock"
			s.must(os.Rename(s.leader.DataDir+"/lock", kept))
			s.must(s.leader.RollBackDisk())
			s.must(os.Rename(kept, s.leader.DataDir+"/lock"))
			return lost
		},
	} {
		t.Run(found, func(t *testing.T) {
			s := startAlone(t)
			lost := loseDisk(s)
			s.must(s.leader.Start())
			s.awaitUnready(s.leader, "this --data-dir "+found)
			s.recover("only the disks of [n0] hold is LOST")
			s.requireKeys(s.leader, "flushed")
			if next := s.put(s.leader, "next", ""); next <= lost {
				t.Errorf("revision %d follows the lost revision %d", next, lost)
			}
		})
	}
}

func TestNoOtherProcessReplacesTheOnlyVoterWhileItIsPaused(t *testing.T) {
	s := startAlone(t)
	first := s.leader
	mend := s.cutFromBucket(first)
	twin, err := s.NewNode("--name", first.Name)
	s.must(err)
	first.Pause()
	s.must(exec.Command("cp", "-a", first.DataDir, twin.DataDir).Run())
	first.Resume()
	s.put(first, "unflushed", "")
	first.Pause()

	s.must(twin.Start())
	stranger, err := s.AddNode()
	s.must(err)
	s.awaitUnready(twin, "this --data-dir is a copy")
	s.awaitUnready(stranger, "the only voter, n0")
	twin.Kill()
	mend()
	first.Resume()
	s.requireKeys(first, "flushed", "unflushed")
	s.requireKeys(stranger, "flushed", "unflushed")
}

func TestTheOnlyVoterServesNothingWhenItWakesAfterARecovery(t *testing.T) {
	s := startAlone(t)
	old := clustertest.Client(t, s.leader.ClientAddress)
	_, err := s.keys(s.ctx, old)
	s.must(err)
	mend := s.cutFromBucket(s.leader)
	s.leader.Pause()
	successor, err := s.AddNode()
	s.must(err)
	s.recover("n0 did not answer")
	s.requireKeys(successor, "flushed")
	s.put(successor, "later", "")
	successor.Pause() // so that nothing tells the old leader
	s.leader.Resume()

	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if keys, err := s.keys(ctx, old); err == nil {
		t.Errorf("the old leader read %q", keys)
	}
	ctx, cancel = context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if _, err := old.Put(ctx, "stale", ""); err == nil {
		t.Error("the old leader confirmed a write")
	}
	successor.Resume()
	mend()
	s.requireKeys(s.leader, "flushed", "later")
}
