package sim

import (
	"fmt"
	"testing"
)

// restartWith stops each node cleanly, starts it with that --replicas, and waits until it is ready.
func (w *world) restartWith(replicas int, nodes ...*node) {
	settings := w.config.Settings
	settings.Replicas = replicas
	w.rollout = &settings
	for _, n := range nodes {
		old := n.process
		n.stop(n.start)
		w.until(n.name+" is back", func() bool {
			p := n.process
			return p != old && p.replica != nil && p.replica.Status().Ready
		})
	}
}

func TestReplicasChangeByARollingRestart(t *testing.T) {
	for _, c := range []struct{ nodes, from, to int }{{5, 3, 5}, {5, 5, 3}, {3, 1, 3}, {3, 3, 1}} {
		t.Run(fmt.Sprintf("from_%d_to_%d", c.from, c.to), func(t *testing.T) {
			runScenario(t, usualPlan(c.nodes, c.from), func(w *world) {
				w.restartWith(c.to, w.nodes[1:]...)
				w.runFor(2 * w.config.BucketTimeout)
				w.expect(w.head.Replicas == c.from, "one node that disagrees keeps the setting as it is")
				w.restartWith(c.to, w.nodes[0])
				w.expectGap(2*second, 400*ms)
				w.config.Settings.Replicas = c.to
			})
		})
	}
}

func TestALeaderThatIsCutOffChangesNoSetting(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		odd := w.follower()
		w.restartWith(1, odd)
		handOver(w, odd)
		w.until("it leads", func() bool { return odd.process.replica.Status().Leading })
		for _, n := range w.others(odd) {
			n.process.pause()
		}
		w.runFor(w.config.Lease)
		w.expect(w.head.Replicas == 3, "the setting stays")
		for _, n := range w.others(odd) {
			n.process.resume()
		}
		w.restartWith(3, odd)
	})
}

// With no replicas a quorum is one node, and --replicas 1 would put confirmed writes on a single disk.
func TestALoneLeaderInBucketModeChangesNoSetting(t *testing.T) {
	runScenario(t, usualPlan(2, 0), func(w *world) {
		odd := w.follower()
		w.restartWith(1, odd)
		handOver(w, odd)
		w.until("it leads", func() bool { return odd.process.replica.Status().Leading })
		resume := pause(w, w.follower())
		w.runFor(2 * w.config.BucketTimeout)
		w.expect(w.head.Replicas == 0, "the setting stays")
		resume()
		w.restartWith(0, odd)
	})
}

// A rollout has reached one zone of three. Its two nodes are as many as a quorum, and if their leader
// became the only voter, the other four could not take over.
func TestAZoneThatIsCutOffChangesNoSetting(t *testing.T) {
	p := sixInThreeZones()
	p.requestGap = 40 * ms
	runScenario(t, p, func(w *world) {
		inside, outside := w.splitAtZone(w.follower())
		w.restartWith(1, inside...)
		handOver(w, inside[0])
		w.until("it leads", func() bool { return inside[0].process.replica.Status().Leading })
		w.runFor(2 * second)
		heal, reconnect := zoneCut(w, inside[0]), func() {}
		for _, n := range outside {
			reconnect = both(reconnect, n.cutFromBucket()) // or they would usually take over first
		}
		w.runFor(2 * second)
		reconnect()
		w.awaitService(recoveryLimit, outside...)
		w.expect(w.head.Replicas == 3, "the setting stays")
		heal()
		w.restartWith(3, inside...)
	})
}

// changeReplicasAndSplit has the leader of five nodes put a head with that --replicas, under a
// fault that keeps the put in doubt. It then cuts the leader and one voter off from the other
// three, which take over. Those two are a quorum of three replicas, and not of five.
func changeReplicasAndSplit(w *world, replicas int, doubt bucketFaults) {
	five, holdouts := w.nodes[:5], w.nodes[5:]
	w.restartWith(replicas, five...)
	w.restartWith(w.config.Settings.Replicas, holdouts...) // so that they do not vote
	w.afterRenewal()
	leader, epoch := w.holder(), w.head.Epoch
	var side, rest []*node
	for _, n := range five {
		if n != leader && len(side) == 0 && w.head.Voters.Names(n.name) {
			side = []*node{leader, n}
		} else if n != leader {
			rest = append(rest, n)
		}
	}
	leader.bucketFaults = doubt
	for _, n := range holdouts {
		n.kill()
	}
	w.runFor(second)
	heal := w.partition(side, rest)
	w.until("the three take over", func() bool { return w.head.Epoch > epoch })
	w.awaitService(ages, rest...)
	w.clearBucketFaults()
	heal()
	w.config.Settings.Replicas = replicas
	w.endRollout()
	for _, n := range holdouts {
		n.start()
	}
}

func unflushedPlanOfSeven(replicas int) plan {
	p := unflushedPlan()
	p.nodeCount, p.config.Settings.Replicas = 7, replicas
	return p
}

func TestALargerQuorumBindsWhileItsPutIsInDoubt(t *testing.T) {
	runScenario(t, unflushedPlanOfSeven(3), func(w *world) { changeReplicasAndSplit(w, 5, bucketFaults{slowReplies: ages}) })
}

func TestASmallerQuorumIsNotEnoughUntilItsPutHasLanded(t *testing.T) {
	runScenario(t, unflushedPlanOfSeven(5), func(w *world) { changeReplicasAndSplit(w, 3, bucketFaults{slowHeads: ages}) })
}
