package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/recovery"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// moveSurvivor leaves one node with the key "tail", running at a new address that the bucket does not let it publish.
func (s *scene) moveSurvivor() (moved *cluster.Node) {
	s.put(s.survivor, "tail", "")
	s.requireKeys(s.survivor, "flushed", "tail")
	s.other.Pause() // lest it take over
	s.survivor.Pause()
	for _, n := range s.Nodes() {
		n.Kill()
	}
	moved, err := s.NewNode("--name", s.survivor.Name, "--data-dir", s.survivor.DataDir)
	s.must(err)
	s.must(s.Emulator().SetClient(s.ctx, moved.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	s.must(moved.Start())
	s.must(cluster.Await(s.ctx, "a start", func(context.Context) error { return mustMention(moved.Log(), "waiting for the bucket") }))
	return moved
}

func TestARecoveryDoesNotGoOnWithoutANodeThatTheBucketRefusesAtANewAddress(t *testing.T) {
	s := start(t)
	moved := s.moveSurvivor()
	s.requireRefusal("["+s.survivor.Name+"] "+unheard, "", "--yes", giveUp(s.leader, s.other))
	s.must(s.Emulator().ResetClient(s.ctx, moved.Name))
	s.recoverWithout([]*cluster.Node{s.leader, s.other})
	s.requireKeys(moved, "flushed", "tail")
}

// The bucket lets it in while the question is on the screen.
func TestARecoveryDoesNotGoOnWithoutANodeThatHasShownItselfSinceThePlanWasMade(t *testing.T) {
	s := start(t)
	moved := s.moveSurvivor()
	objects, err := s3.Open(s.ctx, s.BucketURL())
	s.must(err)
	a := archive.New(objects, archive.Options{})
	plan, err := recovery.NewPlan(s.ctx, a, recovery.Options{AssumeStopped: true, GiveUp: []string{s.leader.Name, s.other.Name, s.survivor.Name}, Logger: slog.New(slog.DiscardHandler)})
	s.must(err)
	h, err := s.Head(s.ctx)
	s.must(err)
	s.must(s.Emulator().ResetClient(s.ctx, moved.Name))
	s.must(cluster.Await(s.ctx, "its record", func(ctx context.Context) error {
		record, _ := a.ReadNode(ctx, h.Cluster, s.survivor.Name)
		return mustMention(record.PeerAddress, moved.PeerAddress)
	}))
	if _, err := plan.Apply(s.ctx); !errors.Is(err, recovery.ErrStale) {
		t.Fatalf("the plan was carried out, or not refused for that reason: %v", err)
	}
	s.recoverWithout([]*cluster.Node{s.leader, s.other}, s.survivor.Name+" saved its log")
	s.requireKeys(moved, "flushed", "tail")
}

func TestTheKeysOfASurvivorCanBeSavedThoughAChunkIsLostWithTheOtherVoters(t *testing.T) {
	s := startQuick(t, 3, "--leader-timeout", "2s", "--recent-bytes", "1") // as if they had run for long
	s.awaitThreeVoters()
	s.writeSome("early")
	s.awaitFlush()
	before := s.download()
	s.writeSome("in the gap")
	s.awaitFlush()
	gap := s.download()
	s.writeSome("late")
	s.awaitFlush()
	leader, err := s.Leader(s.ctx)
	s.must(err)
	other, survivor := s.Others(leader)[0], s.Others(leader)[1]
	s.writeSome("last")
	c := clustertest.Client(t, survivor.ClientAddress)
	s.must(cluster.Await(s.ctx, "a read", func(ctx context.Context) error {
		_, err := s.keys(ctx, c)
		return err
	}))
	for _, n := range s.Nodes() {
		n.Pause() // lest it take over
	}
	leader.Kill()
	other.Kill()
	survivor.Resume()
	for name := range gap {
		if before[name] == nil && strings.Contains(name, "chunks/") {
			s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
		}
	}
	if said, err := s.cairn("", "recover", "--yes", assumeStopped, giveUp(leader, other)); err == nil || !strings.Contains(said, "Do not stop") {
		t.Errorf("recover did not refuse, or did not say how to save the keys: %v", err)
	}

	logged := len(survivor.Log())
	s.replaceHead(nil)
	s.must(cluster.Await(s.ctx, "a halt", func(context.Context) error { return mustMention(survivor.Log(), string(head.Missing)) }))
	s.must(cluster.Await(s.ctx, "a saved log", func(context.Context) error { return mustMention(survivor.Log()[logged:], "saved the log") }))
	if said, err := s.cairn("", "recover", "--yes"); err == nil || !strings.Contains(said, "snapshot save") {
		t.Fatalf("recover did not refuse: %v", err)
	}
	s.must(cluster.Await(s.ctx, "a node that doubts only those that are gone", func(context.Context) error {
		_, err := s.saveFrom(c)
		if err := mustMention(fmt.Sprint(err), "cannot tell"); err != nil {
			return err
		}
		return os.WriteFile(consentFile.FindStringSubmatch(err.Error())[1], nil, 0o600)
	}))
	s.awaitWholeSnapshot(c)
}
