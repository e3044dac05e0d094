package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestALearnerThatHasLostItsLeaderLeavesOnlyOnceTheBucketHasItsLog(t *testing.T) {
	tell(t, usualPlan(4, 3), func(w *world) {
		w.runFor(3 * second)
		voters, learner := w.votersAndLearner()
		voters = append(voters, w.holder())
		heal := bucketOutage(w, nil)
		w.runFor(2 * second)
		for _, n := range voters {
			n.kill()
		}
		w.runFor(2 * second)
		heal()
		p := learner.process
		last := p.replica.Status().Last
		w.expect(last.Index > w.head.Tip.Index, "the learner has entries that the bucket lacks")
		w.stopCleanly(learner)
		w.expect(p.replica.Left(), "it has left")
		w.expect(slices.ContainsFunc(w.savedLogs(), func(l head.SavedLog) bool { return l.Node == learner.name && l.Last == last }), "it has saved its log")
		record, err := w.auditor().ReadNode(context.Background(), w.head.Cluster, learner.name)
		w.expect(err == nil && record.Holds == last, "its record says where its log ends")
		for _, n := range append(voters, learner) {
			n.start()
		}
	})
}

// It saves no log, so only its leaving notes that.
func TestALearnerThatIsDismissedSaysWhatItHoldsBeyondTheBucket(t *testing.T) {
	tell(t, usualPlan(4, 3), func(w *world) {
		w.runFor(3 * second)
		_, learner := w.votersAndLearner()
		heal := w.holder().cutFromBucket()
		w.runFor(2 * second)
		p := learner.process
		held := p.replica.Status().Last
		w.expect(held.Index > w.head.Tip.Index, "the learner has entries that the bucket lacks")
		w.stopCleanly(learner)
		w.expect(p.replica.Left(), "it has left")
		record, err := w.auditor().ReadNode(context.Background(), w.head.Cluster, learner.name)
		w.expect(err == nil && record.Holds.Compare(held) >= 0, "its record says where its log ends")
		heal()
		learner.start()
	})
}

func init() {
	const story = "TestALearnerThatHasLostItsLeaderLeavesOnly"
	mistakes = append(mistakes,
		mistake{name: "a node without a leader leaves at once", story: story, edits: []edit{
			{"replication/protocol/stepdown.go", "!m.bucketHasLog()", "m.vacancy == nil"}}},
		mistake{name: "without voters, a node leaves at once", story: "TestANodeThatIsCutOffDoesNotLeave", edits: []edit{
			{"replication/protocol/stepdown.go", "v != nil && (", "v != nil && (m.regime() == bucketMode || "}}},
		mistake{name: "a standby that is stopping does not take over", story: "TestAStandbyTakesOverInOrderToLeave", edits: []edit{
			{"replication/protocol/leaderless.go", " || m.mustFlush()", ""}}},
		mistake{name: "a standby waits out a dead leader's lease", story: "TestAStandbyLeavesAtOnce", edits: []edit{
			{"replication/protocol/stepdown.go", "m.holderGone()", "false"}}},
		mistake{name: "a node saves its log only once", story: "TestANodeSavesItsLogAgain", edits: []edit{
			{"replication/protocol/savelog.go", "s.saved && s.last == m.lastWhole() ||", "s.saved ||"}}},
		mistake{name: "a node leaves without saying what it holds", story: "TestALearnerThatIsDismissedSays", edits: []edit{
			{"replication/protocol/stepdown.go", "true, m.holdsThrough()", "true, entry.Position{}"}}})
}

func TestANodeSavesItsLogAgainOnceItHasFetchedABacklog(t *testing.T) {
	tellWithOutageLease(t, spillPlan(3), func(w *world) {
		leader := w.holder()
		behind, ahead := w.others(leader)[0], w.others(leader)[1]
		healBucket, heal := both(leader.cutFromBucket(), ahead.cutFromBucket()), w.isolate(behind)
		saved := func(end entry.Position) bool {
			return slices.ContainsFunc(w.savedLogs(), func(l head.SavedLog) bool { return l.Node == behind.name && l.Last == end })
		}
		last := func() entry.Position { return behind.process.replica.Status().Last }
		w.runFor(4 * w.config.Lease)
		before := last()
		w.expect(saved(before), "it has saved its log")
		leader.kill()
		heal()
		w.finely("it has fetched some", func() bool { return last() != before })
		ahead.kill()
		w.runFor(3 * w.config.Lease)
		w.expect(saved(last()), "it has saved what it fetched")
		healBucket()
		leader.start()
		ahead.start()
		w.awaitDrained()
	})
}

// The leader may be putting a head that makes it a voter, and would then count what it has acknowledged.
func TestANodeThatIsCutOffDoesNotLeaveWithUnflushedEntriesThoughThereAreNoVoters(t *testing.T) {
	tell(t, usualPlan(2, 1), func(w *world) {
		leader, n := w.holder(), w.follower()
		healBucket := leader.cutFromBucket()
		w.runFor(second / 2)
		heal, p := w.isolate(n), n.process
		w.expect(len(w.head.Voters) == 0 && p.replica.Status().Last.Index > w.head.Tip.Index, "it has entries that the bucket lacks")
		p.do(fromClient, p.replica.Leave)
		w.runFor(3 * second)
		w.expect(!p.replica.Left(), "it stays")
		healBucket()
		w.until("it has left, since the bucket has its log", p.replica.Left)
		heal()
		n.kill()
		n.start()
	})
}

// strandStandbys has a leader without voters end, once the others have entries that the bucket lacks.
func (w *world) strandStandbys(end func(*node)) (standbys []*node) {
	leader := w.holder()
	heal := leader.cutFromBucket()
	w.runFor(second / 2)
	end(leader)
	heal()
	w.runFor(second)
	for _, n := range w.others(leader) {
		w.expect(n.process.replica.Status().Last.Index > w.head.Tip.Index, "a standby has entries that the bucket lacks")
	}
	return w.others(leader)
}

// leaveWithin requires the nodes to stop cleanly in that time, and then starts all nodes.
func (w *world) leaveWithin(limit time.Duration, nodes []*node) {
	left := 0
	for _, n := range nodes {
		p := n.process
		n.stop(func() {
			w.expect(p.replica.Left(), "it has left")
			left++
		})
	}
	w.runFor(limit)
	w.expect(left == len(nodes), "all have left")
	for _, n := range w.nodes {
		n.start()
	}
}

func TestAStandbyLeavesAtOnceAfterItsLeaderIsKilled(t *testing.T) {
	tell(t, usualPlan(3, 1), func(w *world) { w.leaveWithin(2*second, w.strandStandbys((*node).kill)) })
}

func TestAStandbyTakesOverInOrderToLeaveAfterItsLeaderFallsSilent(t *testing.T) {
	tell(t, usualPlan(3, 1), func(w *world) { w.leaveWithin(leaveTimeout, w.strandStandbys((*node).losePower)) })
}
