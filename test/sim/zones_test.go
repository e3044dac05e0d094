package sim

import (
	"slices"
	"testing"
	"time"
)

// zonedPlan has three voters, and a node in each of the given zones. Neighbours by name share a zone, so a leader
// that chose by name would not spread the voters.
func zonedPlan(zones ...string) plan {
	p := usualPlan(len(zones), 3)
	copy(p.zones[:], zones)
	return p
}

func sixInThreeZones() plan { return zonedPlan("x", "x", "y", "y", "z", "z") }

// whileSpread runs the scenario, and fails as soon as two voters share a zone.
func (w *world) whileSpread(scenario func()) {
	over := false
	w.every(10*ms, func() {
		w.expect(over || len(w.votersByZone()) == len(w.head.Voters), "each voter is in a zone of its own")
	})
	scenario()
	over = true
}

// outsideLeadersZone returns a voter from another zone than the leader's.
func (w *world) outsideLeadersZone() *node {
	_, outside := w.splitAtZone(w.holder())
	return outside[slices.IndexFunc(outside, func(n *node) bool { return w.head.Voters.Names(n.name) })]
}

func TestTheVotersStaySpreadThroughRestartsHandoversAndTakeovers(t *testing.T) {
	p := sixInThreeZones()
	p.requestGap = 40 * ms
	runScenario(t, p, func(w *world) {
		w.whileSpread(func() {
			for _, n := range w.nodes {
				n.stop(n.start)
				w.runFor(second)
				w.awaitHealth()
			}
			for _, n := range w.nodes {
				handOver(w, n)
				w.until(n.name+" leads", func() bool { return w.holder() == n })
				w.awaitHealth()
			}
			for _, f := range []fault{kill, pause} {
				end := f(w, w.holder())
				w.runFor(3 * second)
				end()
				w.awaitHealth()
			}
		})
	})
}

// The limits are those of the scenarios that lose one node of three.
func TestLosingAZoneCostsWhatOneNodeCosts(t *testing.T) {
	for _, c := range []struct {
		name           string
		fault          fault
		leader, others time.Duration // the longest gap, with the leader in the zone and not
	}{
		{"killed", wholeZone(kill), 400 * ms, 150 * ms},
		{"without power", wholeZone(powerLoss), second, 150 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			runScenario(t, sixInThreeZones(), func(w *world) {
				end := c.fault(w, w.outsideLeadersZone())
				w.expectGap(5*second, c.others)
				w.expect(len(w.head.Voters) == 3, "a learner has filled the vacancy")
				end()
				w.awaitHealth()
				w.afterRenewal()
				end = c.fault(w, w.holder())
				w.expectGap(5*second, c.leader)
				end()
			})
		})
	}
}

// The leader still hears the other node of its zone, and the two are as many as a quorum.
func TestALeaderWhoseZoneIsCutOffLeavesTheVotersToTheMajority(t *testing.T) {
	p := sixInThreeZones()
	p.requestGap = 40 * ms
	p.bucketLatency = 400 * ms // so the leader finds the voters silent before it finds their requests to step down
	runScenario(t, p, func(w *world) {
		_, outside := w.splitAtZone(w.holder())
		zone, heal := w.holder().zone(), zoneCut(w, w.holder())
		w.awaitService(5*second, outside...)
		w.expect(w.holder().zone() != zone, "another zone leads")
		heal()
	})
}

// The majority cannot ask the leader to step down until its zone has all the votes.
func TestAZoneThatIsCutOffWithAllTheVotesGivesThemUp(t *testing.T) {
	p := sixInThreeZones()
	p.requestGap = 40 * ms
	runScenario(t, p, func(w *world) {
		leader := w.holder()
		_, outside := w.splitAtZone(leader)
		heal, reconnect := zoneCut(w, leader), func() {}
		for _, n := range outside {
			reconnect = both(reconnect, n.cutFromBucket())
		}
		w.runFor(w.config.BucketTimeout)
		w.expect(len(w.votersByZone()) == 3, "the leader waits for requests before it changes the voters")
		w.until("one zone has all the voters", func() bool { return len(w.votersByZone()) == 1 })
		reconnect()
		w.awaitService(recoveryLimit, outside...)
		heal()
	})
}

func TestANodeThatKeepsFailingDoesNotKeepMovingTheVoters(t *testing.T) {
	p := zonedPlan("x", "x", "y", "z")
	p.requestGap = 100 * ms
	runScenario(t, p, func(w *world) {
		handOver(w, w.nodes[0])
		w.until("a leads", func() bool { return w.holder() == w.nodes[0] })
		w.awaitHealth()
		flaky, returns := w.nodes[3], 0
		for range 8 {
			resume := pause(w, flaky)
			w.runFor(2 * second)
			resume()
			w.runFor(4 * second)
			if w.head.Voters.Names(flaky.name) {
				returns++
			}
		}
		w.expect(returns <= 1, "it gets its vote back only the first time")
		for limit := w.now + 15*second; !w.head.Voters.Names(flaky.name); w.runFor(4 * second) {
			w.expect(w.now < limit, "it is tried again, though it goes on failing")
			resume := pause(w, flaky)
			w.runFor(2 * second)
			resume()
		}
	})
}
