package sim

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

func init() {
	mistakes = append(mistakes,
		mistake{name: "light nodes outnumber a quorum", story: "TestAQuorumDoesNotGiveWayToOneVoterAndItsLightNodes", edits: []edit{
			{"replication/protocol/petition.go", " || l.holdsMostFullNodes()", ""}}},
		mistake{name: "a new stream from the leader is no new link", story: "TestARelayedLearnersReadOutlastsABreakInTheLeadersStream", edits: []edit{
			{"replication/protocol/directory.go", "p.dialled = true", "p.dialled = false"}}},
		mistake{name: "a node that the leader cannot reach is relayed to", story: "TestARelayedLearnerThatGetsNoReplies", edits: []edit{
			{"replication/protocol/routes.go", " || p.ack.Round < p.directRound", ""}}},
		mistake{name: "a setting that cannot be put shuts the line", story: "TestAnHeirServesThoughTheOutageLeaseWasUnsetInTheOutage", edits: []edit{
			{"replication/protocol/succession.go", "h.Keep.OutageLease && !l.putsFail()", "h.Keep.OutageLease"}}},
	)
}

func TestAQuorumDoesNotGiveWayToOneVoterAndItsLightNodes(t *testing.T) {
	tell(t, lightPlan(roomyLight, smallLight), func(w *world) {
		leader, lone, epoch := w.holder(), w.votingFollower(), w.head.Epoch
		far := append(w.lightNodes(), lone)
		var near []*node
		for _, n := range w.nodes[:3] {
			if n != lone {
				near = append(near, n)
			}
		}
		heal := w.partition(near, far)
		for range 30 {
			w.runFor(500 * ms)
			w.expect(w.holder() == leader && w.head.Epoch == epoch && len(w.head.Voters) >= 2, "the leader keeps its place and its voters")
		}
		w.awaitService(second, near...)
		heal()
	})
}

// The relay gives the learner its leader back before the leader's own stream, which carries the replies, is made again.
func TestARelayedLearnersReadOutlastsABreakInTheLeadersStream(t *testing.T) {
	tell(t, relayingPlan(), func(w *world) {
		leader, learner := w.holder(), w.learners()[0]
		heal := w.cut([]*node{leader}, []*node{learner})
		w.breakStream(leader.process.links[learner.index].stream)
		w.runFor(50 * ms)
		answered := false
		learner.process.read(10*second, func() { answered = true })
		w.runFor(50 * ms)
		heal()
		w.runFor(second)
		w.expect(answered, "the read is answered within a second")
	})
}

func TestARelayedLearnerThatGetsNoRepliesSaysThatItDoesNotServe(t *testing.T) {
	tell(t, relayingPlan(), func(w *world) {
		for range 5 { // it takes an entry that is relayed at the right moment
			for _, learner := range w.learners() {
				heal := w.cut([]*node{w.holder()}, []*node{learner})
				w.runFor(10 * second)
				answered := false
				learner.process.read(5*second, func() { answered = true })
				w.runFor(5 * second)
				w.expect(answered || !learner.process.replica.Status().Serves, "it answers a read, or says that it does not serve")
				heal()
				w.awaitHealth()
			}
		}
	})
}

func TestAnHeirServesThoughTheOutageLeaseWasUnsetInTheOutage(t *testing.T) {
	tellOfHeirs(t, linePlan(), auto, func(w *world) {
		w.set(changeOf(t, []string{"outage-lease=10m"}))
		w.until("it is in force", func() bool { return w.head.Keep.OutageLease == 10*time.Minute })
		w.runFor(2 * second)
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.awaitLine(true)
		w.runFor(5 * second)
		w.set(changeOf(t, nil, "outage-lease"))
		w.runFor(5 * second)
		leader.kill()
		w.awaitService(5*second, w.others(leader)...)
		heal()
		leader.start()
		w.until("the flags' lease is back", func() bool { return w.head.Keep.OutageLease == time.Hour })
	})
}

func TestTheLineOfSuccessionOutlastsAnyNumberOfShortStalls(t *testing.T) {
	known.Bug(t, "replication-R4", "the line is open")
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		leading := func() *node { return w.node(w.nodes[0].process.replica.Route().Leader) }
		for last := w.head.Award.Last; w.head.Epoch+16 < last; w.runFor(second) {
			resume := pause(w, leading())
			w.runFor(350 * ms)
			resume()
		}
		w.runFor(2 * w.config.Lease)
		w.expect(leading().process.replica.Status().LineOpen, "the line is open")
	})
}

func TestALightNodeTakesTheSeatOfAVoterThatCannotFinishItsRestore(t *testing.T) {
	known.Bug(t, "replication-R6", "three voters")
	p := lightPlan(roomyLight)
	p.config.RecentBytes, p.config.LaggardBytes = 1<<10, 0
	tell(t, p, func(w *world) {
		stuck := w.votingFollower()
		heal, resume := stuck.cutFromBucket(), pause(w, stuck)
		w.runFor(w.config.Lease)
		resume()
		w.until("it is restoring", func() bool { return stuck.process.replica.Status().Restoring })
		w.runFor(20 * w.config.Lease)
		w.expect(len(w.head.Voters) == 3, "there are three voters")
		heal()
	})
}

func TestALeaderThatStopsHandsOverToAFollowerThatReachesTheBucket(t *testing.T) {
	known.Bug(t, "ledger-3", "does not serve")
	tell(t, usualPlan(3, 3), func(w *world) {
		for whom := range 2 {
			old := w.holder()
			cutOff, well := w.others(old)[whom], w.others(old)[1-whom]
			w.idle = true // so that neither follower is ahead
			heal := cutOff.cutFromBucket()
			w.runFor(w.config.Lease)
			old.stop(func() {})
			w.awaitService(2*second, well)
			heal()
			old.kill()
			old.start()
			w.idle = false
			w.awaitHealth()
		}
	})
}
