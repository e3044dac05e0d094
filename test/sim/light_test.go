package sim

import (
	"io"
	"slices"
	"testing"
)

// TestLightSeeds runs a tenth as many seeds as TestSeeds, with light nodes.
func TestLightSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+9)/10, runLightSeed) }

func runLightSeed(seed uint64, trace io.Writer) (*world, error) {
	d := newDice(seed + 1<<60)
	p := drawPlan(d)
	p.drawValues(d)
	p.drawOutages(d)
	p.drawLights(d)
	p.drawLaggardBytes(d.fork("laggards"))
	if own := d.fork("thin"); own.chance(0.7) {
		p.fickle, p.valueBytes, p.config.DirectBytes = true, max(p.valueBytes, 300), pick(own, 0, 0, p.config.DirectBytes)
		p.memoryBytes = min(p.memoryBytes, 1) * (p.memoryNeeded() + p.config.LaggardBytes)
	}
	p.checkpoints = d.chance(0.3)
	w := newWorld(p, d, trace)
	w.messages = *messages
	return w, w.play(lightSwarm)
}

// lightPlan has three full nodes, and then light ones.
func lightPlan(lights ...kind) plan {
	p := usualPlan(3+len(lights), 3)
	p.requestGap, p.config.Lease = 25*ms, 4*second
	copy(p.roles[3:], lights)
	return p
}

func (w *world) lightNodes() (lights []*node) {
	for _, p := range w.processes() {
		if p.isLight() {
			lights = append(lights, p.node)
		}
	}
	return lights
}

func TestOneLightNodeTakesTheSeatOfALostVoterInItsZone(t *testing.T) {
	p := lightPlan(roomyLight, roomyLight, roomyLight, roomyLight)
	copy(p.zones[:], []string{"x", "y", "z", "x", "y", "z", "z"})
	p.requestGap = 5 * ms // so that a gap between writes is the cluster's
	tell(t, p, func(w *world) {
		w.makeLeader(w.nodes[0])
		w.runFor(second)
		w.longestGap = 0
		rebuild := destruction(w, w.nodes[2])
		w.runFor(2*w.config.Lease - second)
		w.expect(len(w.lightNodes()) == 4, "the voter has its time to come back")
		w.expectGap(3*second, 150*ms)
		w.expect(len(w.head.Voters) == 3 && w.votersIn("z") == 1, "its seat is taken")
		w.runFor(3 * w.config.Lease)
		w.expect(len(w.lightNodes()) == 3, "the others stay light")
		rebuild()
	})
}

func TestALeaderWithNoVotersWaitsOnlyOneLeaseBeforeItRecruits(t *testing.T) {
	tell(t, lightPlan(roomyLight, roomyLight), func(w *world) {
		lost := w.others(w.holder())[:2]
		rebuild := both(destruction(w, lost[0]), destruction(w, lost[1]))
		w.runFor(w.config.Lease + 3*second/2)
		w.expect(len(w.lightNodes()) == 0, "both are recruited")
		rebuild()
	})
}

func TestARecruitWritesOnlyWhatTheBucketLacks(t *testing.T) {
	p := lightPlan(roomyLight)
	p.config.WindowBytes, p.diskLatency = 2<<10, 30*ms
	tell(t, p, func(w *world) {
		rebuild := destruction(w, w.others(w.holder())[0])
		w.until("it is recruited", func() bool { return len(w.lightNodes()) == 0 })
		w.runFor(1500 * ms)
		w.expect(w.head.Voters.Names(w.nodes[3].name), "it votes")
		rebuild()
	})
}

func TestARollingRestartLeavesLightNodesLight(t *testing.T) {
	tell(t, lightPlan(roomyLight, roomyLight), func(w *world) {
		for _, n := range w.nodes {
			p := n.process
			w.stopCleanly(n)
			w.runFor(w.config.Lease)
			n.start()
			w.awaitHealth()
			w.expect(p.replica.Left() && len(w.lightNodes()) == 2, "it left cleanly, and nobody was recruited")
		}
		w.expectGap(0, 500*ms)
	})
}

func TestALeaderSaysThatItsLightNodesAreTooSmallToVote(t *testing.T) {
	tell(t, lightPlan(smallLight), func(w *world) {
		start := kill(w, w.others(w.holder())[0])
		w.runFor(3 * w.config.Lease)
		w.expect(w.holder().process.replica.Status().LacksFullNodes, "it says so")
		start()
		w.awaitHealth()
		w.expect(!w.holder().process.replica.Status().LacksFullNodes, "that is over")
	})
}

func TestLightNodesAloneTakeNoLeaseAndStopAtOnce(t *testing.T) {
	tell(t, lightPlan(roomyLight, roomyLight), func(w *world) {
		for _, n := range w.nodes[:3] {
			w.stopCleanly(n)
		}
		w.runFor(3 * w.config.Lease)
		w.expect(w.head.Released, "the lease is free")
		for _, n := range w.nodes[:3] {
			n.start()
		}
		w.awaitHealth()

		w.until("the light node has an entry that the bucket lacks", func() bool { return w.nodes[3].process.replica.Status().Last.Index > w.head.Tip.Index })
		for _, n := range w.nodes[:3] {
			n.losePower()
		}
		p := w.nodes[3].process
		w.nodes[3].stop(func() {})
		w.runFor(2 * second)
		w.expect(p.replica.Left(), "nothing waits for a light node's entries")
		for _, n := range w.nodes {
			n.start()
		}
	})
}

// The voters start with --light again, and only their disks have the last writes.
func TestVotersThatWereLightOutlastAPowerCut(t *testing.T) {
	tell(t, lightPlan(roomyLight, roomyLight, roomyLight), func(w *world) {
		for _, n := range w.nodes[:3] {
			destruction(w, n)
			w.await(mendLimit, func() string {
				if w.head.Voters.Names(n.name) || len(w.head.Voters) < 3 {
					return n.name + " has not been replaced"
				}
				return ""
			})
		}
		for _, n := range w.nodes[3:] {
			n.losePower()
			n.start()
		}
		w.runFor(second)
		w.awaitService(mendLimit, w.nodes[3:]...)
		for _, n := range w.nodes[:3] {
			n.start()
		}
	})
}

func TestALightNodeServesThroughAnOutageAndRestartsWithASpillButNoLog(t *testing.T) {
	p := spillPlan(3)
	p.nodeCount, p.roles[3] = 4, roomyLight
	tellWithOutageLease(t, p, func(w *world) {
		light, heal := w.nodes[3], refusedPuts(w, nil)
		w.runFor(20 * second)
		w.awaitService(second, light)
		w.expect(len(light.process.spill.Chunks()) > 0, "it has spilled")
		light.losePower()
		light.start()
		w.runFor(5 * second)
		heal()
		w.awaitService(serviceLimit, light)
		w.expect(slices.Equal(w.lightNodes(), []*node{light}), "it is still light")
	})
}

func init() {
	const light = "replication/protocol/light.go"
	mistakes = append(mistakes,
		mistake{name: "a light node bids", story: "TestLightNodesAloneTakeNoLease", edits: []edit{
			{"replication/protocol/leaderless.go", "!m.Light && ", ""}}},
		mistake{name: "a light node calls its memory synced", search: "TestLightSeeds", seed: 1, edits: []edit{
			{light, "return 0, s.matched", "return s.matched, s.matched"}}},
		mistake{name: "a light node stays so under a voter's name", story: "TestVotersThatWereLightOutlastAPowerCut", edits: []edit{
			{light, "m.head.Voters.Names(m.Self.Name)", "false"}}},
		mistake{name: "a recruit writes its whole memory", story: "TestARecruitWritesOnly", edits: []edit{
			{light, "m.disk.synced < m.disposableOnDisk()", "false"}}},
		mistake{name: "any light node is recruited", story: "TestALeaderSaysThatItsLightNodesAreTooSmall", edits: []edit{
			{light, "p.ack.HasRoom && ", ""}}},
		mistake{name: "a light node is recruited at once", story: "TestARollingRestartLeavesLightNodesLight", edits: []edit{
			{light, "return 2 * l.Lease", "return 0"}}})
}
