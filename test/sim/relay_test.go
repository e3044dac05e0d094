package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func relayingPlan() plan {
	p := usualPlan(7, 3)
	p.config.DirectBytes = 0
	return p
}

func (w *world) learners() []*node {
	return slices.DeleteFunc(w.others(w.holder()), func(n *node) bool { return w.head.Voters.Names(n.name) })
}

func (w *world) votingFollower() *node {
	return w.others(w.holder())[slices.IndexFunc(w.others(w.holder()), func(n *node) bool { return w.head.Voters.Names(n.name) })]
}

// sentToLearners runs for d, and counts the entries that the leader itself sent them.
func (w *world) sentToLearners(d time.Duration) (entries int) {
	links, learners := &w.holder().process.links, w.learners()
	before := *links
	w.runFor(d)
	for _, n := range learners {
		entries += links[n.index].entriesSent - before[n.index].entriesSent
	}
	return entries
}

// expectCurrent runs for d, and fails if one of nodes falls more than limit behind.
func (w *world) expectCurrent(nodes []*node, d, limit time.Duration) {
	for end := w.now + d; w.now < end; {
		shown := w.shown
		w.runFor(limit)
		for _, n := range nodes {
			w.expect(n.process.shown.Position().Index >= shown, n.name+" keeps up")
		}
	}
}

func TestABusyLeaderSendsItsLearnersNoEntries(t *testing.T) {
	tell(t, relayingPlan(), func(w *world) {
		w.expect(w.sentToLearners(2*second) == 0, "the voters relay them")
		w.expectCurrent(w.learners(), second, 10*ms)
	})
}

func TestALeaderWithRoomToSpareServesItsLearnersItself(t *testing.T) {
	tell(t, usualPlan(7, 3), func(w *world) {
		w.expect(w.sentToLearners(second) > 100, "nothing takes a hop more")
	})
}

func TestALearnerThatStallsKeepsItsRelay(t *testing.T) {
	tell(t, relayingPlan(), func(w *world) {
		learner := w.learners()[0].process
		learner.pause()
		w.after(400*ms, learner.resume)
		w.expect(w.sentToLearners(second) == 0, "the leader is spared")
	})
}

func TestAnotherVoterStandsInForARelayThatFails(t *testing.T) {
	tell(t, relayingPlan(), func(w *world) {
		heal := w.cut([]*node{w.votingFollower()}, w.learners())
		w.expect(w.sentToLearners(2*second) == 0, "the leader is spared")
		w.expectCurrent(w.learners(), second, 10*ms)
		heal()
	})
}

func TestALearnerOutlastsAllItsRelays(t *testing.T) {
	tell(t, relayingPlan(), func(w *world) {
		learners := w.learners()
		voters := slices.DeleteFunc(w.others(w.holder()), func(n *node) bool { return slices.Contains(learners, n) })
		heal := w.cut(voters, learners)
		w.expectCurrent(learners, 12*second, w.config.ProgressTimeout)
		heal()
	})
}

func TestALearnerOutlastsItsRelay(t *testing.T) {
	tell(t, relayingPlan(), func(w *world) {
		epoch, voter, learners := w.head.Epoch, w.votingFollower(), w.learners()
		heal := w.cut([]*node{voter}, learners)
		w.expectCurrent(learners, 12*second, 300*ms)
		heal()
		w.runFor(20 * second)
		w.expect(w.sentToLearners(second) == 0, "relaying is taken up again")

		voter.process.pause()
		w.expectCurrent(learners, 2*second, 300*ms)
		voter.process.resume()
		w.expect(w.head.Epoch == epoch, "the leader stays")
	})
}

// A voter that missed an Append may still have an earlier epoch's entries in its place.
func TestAVoterRelaysOnlyTheLeadersEntries(t *testing.T) {
	tell(t, relayingPlan(), func(w *world) {
		voter, learner := w.votingFollower().process, w.learners()[0]
		last := voter.shown.Position()
		other := last
		other.Checksum++
		for _, through := range []entry.Position{last, other} {
			voter.do(fromClient, func() {
				before := len(voter.outboxes[learner.index])
				a := protocol.Append{Epoch: last.Epoch, After: w.states[last.Index-1].Position()}
				voter.replica.Receive(w.holder().process.self, &protocol.Relay{To: learner.name, Append: a, Through: through})
				w.expect(len(voter.outboxes[learner.index]) > before == (through == last), "it passes on its entry only if that is the leader's")
			})
		}
	})
}

// Learners that lost the leader would pass for witnesses of its death, and with two
// voters the other one needs no more.
func TestARelayThatFailsWhileNothingIsWrittenDeposesNobody(t *testing.T) {
	p := usualPlan(4, 2)
	p.config.DirectBytes = 0
	tell(t, p, func(w *world) {
		w.runFor(second)
		epoch := w.head.Epoch
		w.idle = true
		w.runFor(second)
		learners, heal := w.learners(), muteness(w, w.votingFollower())
		for end := w.now + 10*second; w.now < end; w.runFor(10 * ms) {
			for _, n := range learners {
				w.expect(n.process.replica.Route().Leader != "", "the learners keep their leader")
			}
		}
		w.expect(w.head.Epoch == epoch, "the leader stays")
		heal()
	})
}

func TestLearnersKeepAnIdleLeaderThoughEveryRelayFails(t *testing.T) {
	p := usualPlan(5, 3)
	p.config.DirectBytes = 0
	tell(t, p, func(w *world) {
		w.runFor(second)
		w.idle = true
		w.runFor(second)
		learners := w.learners()
		heal := w.cut(slices.DeleteFunc(w.others(w.holder()), func(n *node) bool { return slices.Contains(learners, n) }), learners)
		for end := w.now + 2*second; w.now < end; w.runFor(10 * ms) {
			for _, n := range learners {
				w.expect(n.process.replica.Route().Leader != "", "the learners keep their leader")
			}
		}
		heal()
	})
}
