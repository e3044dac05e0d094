package sim

import (
	"io"
	"slices"
	"testing"
)

// TestCutSeeds runs a twentieth as many seeds as TestSeeds. Most have learners, and each has just one fault: cutForGood.
func TestCutSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+19)/20, runCutSeed) }

func runCutSeed(seed uint64, trace io.Writer) (*world, error) {
	d := newDice(seed).fork("cuts")
	w := drawWorld(d.Uint64(), trace, func(p *plan) {
		p.nodeCount = 2 + d.IntN(nodesMax-1)
		if d.chance(0.3) {
			p.drawZones(d)
		}
	})
	return w, w.play(func(w *world) {
		w.startClients()
		for _, n := range w.nodes {
			n.start()
		}
		w.awaitHealth()
		cutForGood(w)
		w.checkBucket()
	})
}

func cutPlan(nodes, replicas int) plan {
	p := usualPlan(nodes, replicas)
	p.requestGap = 100 * ms
	return p
}

// otherVoters returns the voters but the leader.
func (w *world) otherVoters() []*node {
	return slices.DeleteFunc(w.others(w.holder()), func(n *node) bool { return !w.head.Voters.Names(n.name) })
}

// One voter's new process cannot seal, so the other four cannot take over while the voters stand.
func TestALeaderEmptiesTheVotersBeforeItGivesWayToNodesThatCannotSeal(t *testing.T) {
	tell(t, cutPlan(5, 3), func(w *world) {
		majority, epoch := w.others(w.holder()), w.head.Epoch
		w.otherVoters()[0].restartWith(nil, false)
		heal := w.isolate(w.holder())
		w.requireSteadyWrites(3 * second)
		w.expect(w.head.Epoch == epoch+1, "the lead has moved once")
		w.awaitService(second, majority...)
		heal()
	})
}

// The three hear the leader, which does not hear them, and so they restore what each head names. One is a voter, which cannot seal alone.
func TestALeaderGivesWayThoughThePetitionersKeepRestoring(t *testing.T) {
	p := cutPlan(5, 3)
	p.datagrams, p.bucketLatency, p.config.RecentBytes, p.config.LaggardBytes, p.config.OldBytes = true, 200*ms, 1<<10, 0, 0
	// In about one telling in three, the restores come too often for any change of the voters to end between them.
	tellTimes(t, 3**tellings, p, func(w *world) {
		voters := w.otherVoters()
		own, majority, epoch := []*node{w.holder(), voters[0]}, append(w.learners(), voters[1]), w.head.Epoch
		voters[0].restartWith(nil, false)
		heal := w.cut(majority, own)
		w.requireSteadyWrites(w.stallLimit())
		w.expect(w.head.Epoch == epoch+1 && slices.Contains(majority, w.holder()), "the lead has moved once, to the larger side")
		heal()
	})
}

func TestALeaderStaysIfNoOtherSideIsLarger(t *testing.T) {
	p := zonedPlan(3, "x", "y", "z", "x", "y", "z")
	p.requestGap = 100 * ms
	tell(t, p, func(w *world) {
		epoch, heal := w.head.Epoch, both(zoneCut(w, w.nodes[0]), zoneCut(w, w.nodes[1]))
		w.requireSteadyWrites(2 * second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		heal()
	})
}

// Each zone hears the next, which does not hear it.
func TestASideIsOnlyThoseThatHearEachOther(t *testing.T) {
	p := zonedPlan(3, "x", "y", "z", "x", "y", "z")
	p.requestGap, p.datagrams = 100*ms, true
	tell(t, p, func(w *world) {
		epoch, heal := w.head.Epoch, func() {}
		for i := range 3 {
			from, _ := w.splitAtZone(w.nodes[i])
			to, _ := w.splitAtZone(w.nodes[i+1])
			heal = both(heal, w.cut(from, to))
		}
		w.requireSteadyWrites(2 * second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		heal()
	})
}

func TestAReleasedHeadGoesToTheLargestSide(t *testing.T) {
	tell(t, cutPlan(7, 3), func(w *world) {
		voters, learners, epoch := w.otherVoters(), w.learners(), w.head.Epoch
		own, largest, third := []*node{w.holder(), voters[0]}, learners[:3], []*node{voters[1], learners[3]}
		heal := both(w.partition(own, slices.Concat(largest, third)), w.partition(largest, third))
		w.requireSteadyWrites(3 * second)
		w.expect(w.head.Epoch == epoch+1 && slices.Contains(largest, w.holder()), "the lead has moved once, to the largest side")
		heal()
	})
}

func TestALeaderThatGaveWayComesBackSoonIfThePetitionersHaveDied(t *testing.T) {
	tell(t, cutPlan(3, 1), func(w *world) {
		others := w.others(w.holder())
		heal := w.isolate(w.holder())
		w.finely("the head is released", func() bool { return w.head.Released })
		for _, n := range others {
			n.losePower()
		}
		w.requireSteadyWrites(6 * second)
		heal()
		for _, n := range others {
			n.start()
		}
	})
}

// Either side has enough voters to seal any epoch of the other's.
func TestTwoHalvesOfTheVotersDoNotDeposeEachOtherForEver(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]plan{"two voters": cutPlan(4, 2), "four voters": cutPlan(4, 5)} {
		p.bucketLatency = 300 * ms
		t.Run(name, func(t *testing.T) {
			tell(t, p, func(w *world) {
				nodes, epoch := slices.Concat([]*node{w.holder()}, w.learners(), w.otherVoters()), w.head.Epoch
				heal := w.partition(nodes[:2], nodes[2:])
				w.requireSteadyWrites(7 * second)
				w.expect(w.head.Epoch <= epoch+1, "the lead has moved at most once")
				heal()
			})
		})
	}
}

// Its heartbeats are lost, and the heads with them. But entries come so often that it never loses the leader.
func TestALearnerThatHearsOnlyItsRelayGetsTheHeads(t *testing.T) {
	p := cutPlan(4, 3)
	p.config.DirectBytes, p.config.FlushInterval, p.datagrams, p.requestGap = 0, 200*ms, true, 20*ms
	tell(t, p, func(w *world) {
		learner := w.learners()[0]
		heal := w.cut([]*node{w.holder()}, []*node{learner})
		for range 100 {
			w.runFor(100 * ms)
			w.expect(learner.process.head.Counter+5 > w.head.Counter, "the learner has a recent head")
		}
		heal()
	})
}

func init() {
	const petition, leaderless = "replication/protocol/petition.go", "replication/protocol/leaderless.go"
	mistakes = append(mistakes,
		mistake{name: "a leader gives way to nodes that cannot seal", search: "TestCutSeeds", seed: 20, edits: []edit{
			{petition, "(l.regime() == bucketMode || p.record.Closed == l.head.Voters.Sum())", "!l.quorumActiveIn(l.head.Voters)"},
			{"replication/protocol/stepdown.go", "l.now + l.lateAfter(l.uploads.HeadTook())", "l.now + l.Lease"}}},
		mistake{name: "a leader gives way to a side that is no larger", search: "TestCutSeeds", seed: 2, edits: []edit{
			{petition, "p.record.Side <= heard || ", ""}}},
		mistake{name: "a leader forgets a petition while its writer restores", story: "TestALeaderGivesWayThoughThePetitionersKeep", edits: []edit{
			{petition, "l.now < l.petitionedAt+l.quorumPatience()", "l.now == l.petitionedAt"}}},
		mistake{name: "a side counts nodes that do not hear it", story: "TestASideIsOnly", edits: []edit{
			{petition, " && p.stance.HearsYou", ""}}},
		mistake{name: "any side takes a released head", story: "TestAReleasedHeadGoes", edits: []edit{
			{leaderless, "if m.leavesHeadToSuccessor() {", "if false {"}}},
		mistake{name: "a leader that gave way stays out for a lease", story: "TestALeaderThatGaveWayComesBackSoon", edits: []edit{
			{"replication/protocol/stepdown.go", "l.now + l.lateAfter(l.uploads.HeadTook())", "l.now + l.Lease"}}},
		mistake{name: "half of the voters depose a leader that never heard them", story: "TestTwoHalvesOfTheVoters", edits: []edit{
			{leaderless, " && m.heardIn == m.epoch", ""}}},
		mistake{name: "a leader gives way to a follower that cannot read the bucket", story: "TestReadsGoOnThoughAPutOfTheHeadLosesItsAnswer", edits: []edit{
			{"replication/protocol/follow.go", " && (s.reads || !s.serving)", ""}}},
		mistake{name: "heads go round a relay", story: "TestALearnerThatHearsOnlyItsRelay", edits: []edit{
			{"replication/protocol/lead.go", "l.relayMissedHead(p)", ""}}},
		mistake{name: "a late read of the head is repeated eightfold", story: "TestATakeoverEndsHoweverLongTheChunksTakeToRead/slow_link", edits: []edit{
			{"replication/protocol/announce.go", "late := a.open > 0", "late := false"}}},
	)
}
