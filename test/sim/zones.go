package sim

import (
	"fmt"
	"slices"
)

// drawZones puts the nodes in zones, evenly or at random, and may add learners to choose from.
func (p *plan) drawZones(d dice) {
	p.nodeCount = min(p.nodeCount+pick(d, 0, 0, 1, 2), nodesMax)
	names, even := []string{"x", "y", "z", ""}[:pick(d, 2, 3, 3, 3, 4)], d.chance(0.5)
	for i := range p.nodeCount {
		p.zones[i] = pick(d, names...)
		if even {
			p.zones[i] = names[i%len(names)]
		}
	}
}

func (n *node) zone() string { return n.w.zones[n.index] }

// spreadSeats returns how many nodes with a zone could vote, with no quorum in any zone.
func (p *plan) spreadSeats() (seats int) {
	inZone := map[string]int{}
	for _, zone := range p.candidateZones() {
		inZone[zone]++
		if zone != "" && inZone[zone] < p.quorum() {
			seats++
		}
	}
	return seats
}

// seats returns how many nodes their zones allow to vote.
func (p *plan) seats() int {
	seats := p.spreadSeats()
	if seats < p.quorum() {
		return len(p.candidateZones())
	}
	for _, zone := range p.candidateZones() {
		if zone == "" {
			seats++
		}
	}
	return seats
}

func (w *world) votersIn(zone string) (count int) {
	for _, v := range w.head.Voters {
		if w.node(v.Name).zone() == zone {
			count++
		}
	}
	return count
}

// needlessQuorum complains of a zone that holds a quorum though the nodes allow otherwise.
func (w *world) needlessQuorum() string {
	for _, zone := range w.zones {
		if zone != "" && w.votersIn(zone) >= w.quorum() && w.spreadSeats() >= w.quorum() {
			return fmt.Sprintf("zone %s holds a quorum, though the zones are %q", zone, w.zones[:w.nodeCount])
		}
	}
	return ""
}

// splitAtZone returns the nodes in n's zone, and the rest. A node without a zone fails alone.
func (w *world) splitAtZone(n *node) (inside, outside []*node) {
	for _, other := range w.nodes {
		if other == n || n.zone() != "" && other.zone() == n.zone() {
			inside = append(inside, other)
		} else {
			outside = append(outside, other)
		}
	}
	return inside, outside
}

// wholeZone returns a fault that is f at every node of a zone.
func wholeZone(f fault) fault {
	return func(w *world, n *node) func() {
		inside, _ := w.splitAtZone(n)
		end := func() {}
		for _, n := range inside {
			end = both(end, f(w, n))
		}
		return end
	}
}

// zoneCut cuts a zone off from the others. Its nodes still reach each other, and the bucket.
func zoneCut(w *world, n *node) func() { return w.partition(w.splitAtZone(n)) }

// destruction ends a machine in silence, disk and all.
func destruction(_ *world, n *node) func() {
	n.losePower()
	n.wipeDisk()
	return n.start
}

// zonedSwarm is the script of every seed with zones.
func zonedSwarm(w *world) {
	w.kinds = []fault{pick(w.dice, wholeZone(kill), wholeZone(powerLoss), wholeZone(pause)), zoneCut}
	swarmThen(w, loseZone, loseZone, loseZone, loseFollower, loseLeader, cutForGood, stopAll)
}

// loseZone requires the other zones to go on without one that holds no quorum.
func loseZone(w *world) {
	w.runFor(w.config.BucketTimeout + second) // for what the faults set in motion
	w.awaitHealth()
	n := pick(w.dice, w.holder(), pick(w.dice, w.nodes...))
	_, outside := w.splitAtZone(n)
	if len(outside) == 0 || w.votersIn(n.zone()) >= w.quorum() {
		return
	}
	epoch, leaderSpared := w.head.Epoch, slices.Contains(outside, w.holder())
	w.say("", "A ZONE IS LOST")
	wholeZone(pick(w.dice, kill, destruction, destruction, pause, exile))(w, n)
	w.runFor(w.between(second, 8*second))
	w.awaitService(mendLimit, outside...)
	if leaderSpared && w.head.Epoch != epoch {
		w.fail("needless takeover: epoch %d followed %d", w.head.Epoch, epoch)
	}
}
