package sim

import (
	"fmt"
	"slices"
)

// drawZones puts the nodes of some plans in zones, evenly or at random, and may add learners to choose from.
func (p *plan) drawZones(d dice) {
	if !d.chance(0.4) {
		return
	}
	p.nodeCount = min(p.nodeCount+pick(d, 0, 0, 1, 3), nodesMax)
	names, even := []string{"x", "y", "z", ""}[:pick(d, 2, 3, 3, 3, 4)], d.chance(0.5)
	for i := range p.nodeCount {
		p.zones[i] = pick(d, names...)
		if even {
			p.zones[i] = names[i%len(names)]
		}
	}
}

func (n *node) zone() string { return n.w.zones[n.index] }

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

func zoneFault(w *world, n *node) func() {
	return pick(w.dice, wholeZone(kill), wholeZone(powerLoss), wholeZone(pause), zoneCut)(w, n)
}

func (w *world) votersByZone() map[string]int {
	counts := map[string]int{}
	for _, v := range w.head.Voters {
		counts[w.node(v.Name).zone()]++
	}
	return counts
}

// unevenness names a running learner that would spread the voters more evenly, or returns "".
func (w *world) unevenness() string {
	counts := w.votersByZone()
	for _, n := range w.nodes {
		isLearner := n.process != nil && !w.head.Voters.Names(n.name)
		for _, v := range w.head.Voters {
			if isLearner && counts[w.node(v.Name).zone()] > counts[n.zone()]+1 {
				return fmt.Sprintf("%s does not vote in place of %s, though the zones are %q", n.name, v.Name, w.zones)
			}
		}
	}
	return ""
}

// loseZone requires the other zones to go on without one that holds no quorum, and a leader among them to stay.
func loseZone(w *world) {
	w.runFor(w.config.BucketTimeout + second) // for what the faults set in motion
	w.awaitHealth()
	n := pick(w.dice, w.holder(), pick(w.dice, w.nodes...))
	inside, outside := w.splitAtZone(n)
	if len(outside) == 0 || w.votersByZone()[n.zone()] >= w.head.Quorum() {
		return
	}
	kinds := []fault{wholeZone(kill), wholeZone(powerLoss), wholeZone(pause), wholeZone(exile)}
	// Of two sides that are both alive, the larger wins. Where one seal is enough, either may take over.
	if len(outside) > len(inside) && len(outside) >= w.head.Quorum() && w.head.Seals() > 1 {
		kinds = append(kinds, zoneCut, zoneCut)
	}
	epoch, leaderSpared := w.head.Epoch, slices.Contains(outside, w.holder())
	w.tracef("", "A ZONE IS LOST")
	pick(w.dice, kinds...)(w, n)
	w.runFor(w.between(second, 8*second))
	w.awaitService(recoveryLimit, outside...)
	if leaderSpared && w.head.Epoch != epoch {
		w.fail("needless takeover: epoch %d followed %d", w.head.Epoch, epoch)
	}
}
