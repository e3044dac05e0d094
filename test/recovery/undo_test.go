package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestTheHeadOfARecoveryOfVotersIsRefusedOnceALeaderHasSleptThroughItsUndoing(t *testing.T) {
	s := startQuick(t, 3)
	s.awaitThreeVoters()
	s.undoBehindTheLeadersBack(func() []byte {
		s.recoverWithout(s.Nodes(), "is given up")
		return s.readHead()
	})
}

func TestARebuiltHeadIsRefusedOnceALeaderHasSleptThroughItsUndoingWhateverTheClocksSay(t *testing.T) {
	s := startQuick(t, 1)
	s.undoBehindTheLeadersBack(func() []byte {
		s.replaceHead(nil)
		s.recoverWithout(s.Nodes(), string(head.Missing))
		h, err := head.Decode(s.readHead())
		s.must(err)
		h.Surveyed += time.Hour.Milliseconds() // as by a clock that is ahead
		return h.Encode()
	})
}

// undoBehindTheLeadersBack pauses every node for a recovery and its undoing, lets the leader go on, and puts the recovery's head back.
func (s *lossScene) undoBehindTheLeadersBack(recover func() (recovered []byte)) {
	s.writeSome("early")
	for _, n := range s.Nodes() {
		n.Pause()
	}
	// A put may still be on its way, and the command waits until the head stands still.
	s.requireRefusal("", "no\n")
	before := s.readHead()
	h, err := head.Decode(before)
	s.must(err)
	leader := s.Nodes()[slices.IndexFunc(s.Nodes(), func(n *cluster.Node) bool { return n.Name == h.Holder.Name })]
	recovered := recover()
	s.replaceHead(before)

	leader.Resume()
	c := clustertest.Client(s.t, leader.ClientAddress)
	for i := range 10 {
		s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, c, fmt.Sprint("late", i)) }))
	}
	for _, n := range s.Others(leader) {
		n.Resume()
	}
	s.awaitFlush()
	s.replaceHead(recovered)
	s.awaitHalt(head.RolledBack)
	s.recover(string(head.RolledBack))
	s.requireAllKept()
}

func TestANodeThatSleptWhileTheWholeBucketWasPutBackAndRebuiltStopsNoOther(t *testing.T) {
	s := startQuick(t, 1)
	sleeper := s.Nodes()[0]
	s.writeSome("early")
	s.must(sleeper.Stop(s.ctx))
	backup, kept := s.download(), maps.Clone(s.confirmed)
	s.must(sleeper.Start())
	s.writeSome("given up")
	sleeper.Pause()
	s.requireRefusal("", "no\n") // which waits for any put that is on its way
	for name := range s.download() {
		s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
	}
	s.upload(backup)
	s.must(s.Adopt(s.ctx, s.BucketURL()))
	s.replaceHead(nil)
	s.recover(string(head.Missing))

	sleeper.Resume()
	s.awaitHalt(head.RolledBack)
	s.must(cluster.Await(s.ctx, "an attempt to save its log", func(context.Context) error { return mustMention(sleeper.Log(), "the log in the bucket") }))
	other, err := s.NewNode()
	s.must(err)
	s.must(other.Start())
	s.must(other.AwaitReady(s.ctx))
	// It cannot tell this from a copy that runs beside its own bucket, so it joins only once it is restarted.
	s.must(cluster.Await(s.ctx, "the sleeper to ask for a restart", func(context.Context) error { return mustMention(sleeper.Log(), "restart this node") }))
	_ = sleeper.Stop(s.ctx) // a node that has halted exits with 1
	s.must(errors.Join(sleeper.Start(), sleeper.AwaitReady(s.ctx)))
	s.confirmed = kept
	s.requireAllKept()
}
