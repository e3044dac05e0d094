package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
)

// TestZonedSeeds runs a tenth as many seeds as TestSeeds, with zones and their faults.
func TestZonedSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+9)/10, runZonedSeed) }

func runZonedSeed(seed uint64, trace io.Writer) (*world, error) {
	d := newDice(seed + 1<<61)
	p := drawPlan(d)
	p.drawValues(d)
	p.drawOutages(d)
	p.drawZones(d)
	p.drawRollout(d)
	p.keepLaggards(seed)
	w := newWorld(p, d, trace)
	w.messages = *messages
	w.say("", "ZONES %q", p.zones[:p.nodeCount])
	return w, w.play(zonedSwarm)
}

// zonedPlan has a node in each of the given zones.
func zonedPlan(replicas int, zones ...string) plan {
	p := usualPlan(len(zones), replicas)
	p.requestGap = 20 * ms
	copy(p.zones[:], zones)
	return p
}

// fiveInThree has neighbours by name in one zone, so a leader that chose by name would not spread the voters.
var fiveInThree = []string{"x", "x", "y", "y", "z"}

func (w *world) makeLeader(n *node) {
	handOver(w, n)
	w.until(n.name+" leads", func() bool { return w.holder() == n })
	w.awaitHealth()
}

func TestLosingAZoneWithItsDisksCostsWhatASilentLeaderCosts(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			p := zonedPlan(replicas, fiveInThree...)
			p.requestGap = 5 * ms
			tell(t, p, func(w *world) {
				w.afterRenewal()
				rebuild := wholeZone(destruction)(w, w.holder())
				w.expectFailover(3*second, 490*ms) // as in TestASilentLeaderIsReplacedAfterTheLeaderTimeout
				w.expectGap(0, 700*ms)
				rebuild()
				w.awaitHealth()

				_, outside := w.splitAtZone(w.holder())
				epoch, failover := w.head.Epoch, w.longestGap
				w.longestGap = 0
				rebuild = wholeZone(destruction)(w, pick(w.dice, outside...))
				w.expectGap(3*second, 150*ms)
				w.expect(w.head.Epoch == epoch, "a leader in another zone stays")
				w.longestGap = failover // for the story's log
				rebuild()
			})
		})
	}
}

func TestALostZonesSeatStaysEmptySoASecondZoneMayFollow(t *testing.T) {
	tell(t, zonedPlan(3, fiveInThree...), func(w *world) {
		w.makeLeader(w.nodes[0])
		first := wholeZone(destruction)(w, w.nodes[4])
		w.runFor(3 * second)
		w.expect(w.votersIn("x") == 1 && w.votersIn("y") == 1 && len(w.head.Voters) == 2, "each zone that is left has one voter")
		next := wholeZone(destruction)(w, w.holder())
		w.awaitService(3*second, w.nodes[2:4]...)
		w.until("the last zone has the votes", func() bool { return w.votersIn("y") == 2 })
		both(first, next)()
	})
}

// Each side has a voter whose seal is enough, and a learner that has lost the leader too.
func TestTwoZonesThatAreCutApartDoNotTakeTheLeaseByTurns(t *testing.T) {
	tell(t, zonedPlan(3, "x", "x", "y", "y"), func(w *world) {
		epoch, heal := w.head.Epoch, zoneCut(w, w.holder())
		w.runFor(12 * second)
		w.expect(w.head.Epoch <= epoch+1, "there is at most one takeover")
		inside, _ := w.splitAtZone(w.holder())
		w.awaitService(100*ms, inside...)
		heal()
	})
}

func TestALeaderWhoseZoneIsCutOffIsReplaced(t *testing.T) {
	tell(t, zonedPlan(3, fiveInThree...), func(w *world) {
		w.makeLeader(w.nodes[0])
		epoch, heal := w.head.Epoch, zoneCut(w, w.holder())
		w.awaitService(5*second, w.nodes[2:]...)
		w.runFor(8 * second)
		w.expect(w.head.Epoch == epoch+1 && w.votersIn("x") == 0, "the other zones take over, and keep the lease")
		heal()
	})
}

func TestARollingRestartAddsZones(t *testing.T) {
	tell(t, zonedPlan(3, "", "", "", "", ""), func(w *world) {
		for _, i := range w.Perm(len(w.nodes)) {
			n := w.nodes[i]
			w.stopCleanly(n)
			w.zones[i] = fiveInThree[i]
			n.start()
			w.awaitHealth()
			w.expect(len(w.head.Voters) == 3, "no seat is empty")
		}
		w.expect(w.votersIn("x") == 1 && w.votersIn("y") == 1, "each zone has one voter")
		w.expectGap(0, second)
	})
}

// The first node is in fact in zone x.
func TestANodeWhoseZoneWasForgottenGetsNoVoteEvenIfItLeads(t *testing.T) {
	tell(t, zonedPlan(3, "", "x", "y", "y", "z"), func(w *world) {
		w.until("the nodes with zones have the votes", func() bool { return w.votersIn("") == 0 })
		voters := w.head.Voters
		w.makeLeader(w.nodes[0])
		w.runFor(2 * second)
		w.expect(slices.Equal(w.head.Voters, voters), "the voters stay")
		w.afterRenewal()
		w.longestGap = 0
		rebuild := both(destruction(w, w.nodes[0]), destruction(w, w.nodes[1]))
		w.expectGap(3*second, second)
		rebuild()
	})
}

// The first node is in fact in zone x. Its flag names a zone that does not exist, or another node's.
func TestANodeWithAWrongZoneCostsNoSeatAndMovesNoVoters(t *testing.T) {
	for _, wrong := range []string{"xx", "y", "z"} {
		t.Run(wrong, func(t *testing.T) {
			tell(t, zonedPlan(3, wrong, "x", "y", "y", "z"), func(w *world) {
				w.makeLeader(w.nodes[0])
				w.runFor(second)
				voters := w.head.Voters
				w.runFor(3 * second)
				w.expect(len(voters) == 3 && slices.Equal(w.head.Voters, voters), "three voters stay")
				w.longestGap = 0
				rebuild := destruction(w, w.nodes[0])
				w.expectGap(3*second, second)
				rebuild()
			})
		})
	}
}

// The voters change twice for each node, and the zone goes at any moment of that.
func TestAZoneThatIsDestroyedAmidARollingRestartTakesNoWriteWithIt(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			p := usualPlan(5, replicas)
			p.zones, p.requestGap = [nodesMax]string{"x", "x", "y", "y", "z"}, 20*ms
			tell(t, p, func(w *world) {
				restarted := pick(w.dice, w.nodes...)
				restarted.stop(restarted.start)
				w.runFor(w.between(50*ms, 2*second))
				replace := wholeZone(destruction)(w, pick(w.dice, w.holder(), pick(w.dice, w.nodes...)))
				w.runFor(3 * second)
				replace()
			})
		})
	}
}
