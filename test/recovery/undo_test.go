package recovery

import (
	"context"
	"fmt"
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
		s.recoverPastPaused("did not answer")
		return s.readHead()
	})
}

func TestARebuiltHeadIsRefusedOnceALeaderHasSleptThroughItsUndoingWhateverTheClocksSay(t *testing.T) {
	s := startQuick(t, 1)
	s.undoBehindTheLeadersBack(func() []byte {
		s.replaceHead(nil)
		s.recoverPastPaused(string(head.Missing))
		h, err := head.Decode(s.readHead())
		s.must(err)
		h.Surveyed += time.Hour.Milliseconds() // as by a clock that is ahead
		return h.Encode()
	})
}

// undoBehindTheLeadersBack pauses every node for a recovery and its undoing, lets the leader go on, and puts the recovery's head back.
func (s *lossScene) undoBehindTheLeadersBack(recover func() (recovered []byte)) {
	s.writeSome("early")
	leader, err := s.Leader(s.ctx)
	s.must(err)
	for _, n := range s.Nodes() {
		n.Pause()
	}
	// A put may still be on its way, and the command waits until the head stands still.
	s.requireRefusal("", "no\n")
	before := s.readHead()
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
