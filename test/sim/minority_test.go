package sim

import (
	"slices"
	"testing"
)

// cutOffWithALearner parts the leader and one learner from the other nodes. The two are as many as a quorum.
func (w *world) cutOffWithALearner() (majority []*node, heal func()) {
	learner := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return !w.head.Voters.Names(n.name) })]
	majority = slices.DeleteFunc(w.others(w.holder()), func(n *node) bool { return n == learner })
	return majority, w.partition([]*node{w.holder(), learner}, majority)
}

func TestALeaderThatIsCutOffWithALearnerLeavesTheVotersToTheMajority(t *testing.T) {
	p := usualPlan(6, 3)
	p.requestGap = 40 * ms
	tell(t, p, func(w *world) {
		majority, heal := w.cutOffWithALearner()
		for _, n := range majority {
			n.weather.losesRecord = true // so the leader finds the voters silent before it finds their petitions
		}
		w.after(1500*ms, w.clearWeather)
		for until := w.now + 4*second; w.now < until; w.runFor(10 * ms) {
			w.expect(len(w.head.Voters) == 3 || slices.Contains(majority, w.holder()), "the voters stand")
		}
		w.awaitService(second, majority...)
		heal()
	})
}

// The majority cannot petition until the leader's side has all the votes.
func TestAMinorityThatHasAllTheVotesGivesThemUp(t *testing.T) {
	p := usualPlan(6, 3)
	p.requestGap = 40 * ms
	tell(t, p, func(w *world) {
		majority, heal := w.cutOffWithALearner()
		reconnect := func() {}
		for _, n := range majority {
			reconnect = both(reconnect, n.cutFromBucket())
		}
		w.until("the minority has all the votes", func() bool { return len(w.head.Voters) == 2 })
		epoch := w.head.Epoch
		reconnect()
		w.awaitService(10*second, majority...)
		w.expect(w.head.Epoch == epoch+1, "the majority wins the next epoch")
		heal()
	})
}
