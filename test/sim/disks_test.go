package sim

import (
	"path"
	"slices"
	"strings"
	"testing"
)

// These scenarios are about clusters in which voters restart, with and without --trust-disks.

func trustingPlan() plan {
	p := unflushedPlan()
	p.config.Settings.TrustDisks = true
	return p
}

// startAll starts the nodes, and returns once each has read the head.
func (w *world) startAll(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
	w.until("they have started", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.process.replica == nil })
	})
}

func TestTwoTrustedDisksOfThreeComeBackFromABlackout(t *testing.T) {
	runScenario(t, trustingPlan(), func(w *world) {
		leader := w.holder()
		blackout(w, nil)
		w.startAll(w.others(leader)...)
		w.awaitService(3*second, w.others(leader)...)
		leader.start()
	})
}

func TestWithTrustedDisksTheLeaderMayDieWhileAFollowerRestarts(t *testing.T) {
	runScenario(t, trustingPlan(), func(w *world) {
		leader, follower := w.holder(), w.follower()
		follower.kill()
		w.runFor(100 * ms)
		leader.losePower()
		w.startAll(follower)
		w.awaitService(3*second, w.others(leader)...)
		leader.start()
	})
}

// blackOutWithOneBehind cuts the power when the last confirmed writes are on only two disks.
func (w *world) blackOutWithOneBehind() (leader, ahead, behind *node) {
	leader = w.holder()
	ahead, behind = w.others(leader)[0], w.others(leader)[1]
	w.afterRenewal()
	ahead.backup = ahead.disk.Clone()
	behind.losePower()
	w.runFor(300 * ms)
	blackout(w, nil)
	return leader, ahead, behind
}

// expectWaiting requires that the running nodes do not take over, and that each gives this advice.
func (w *world) expectWaiting(advice string) {
	epoch := w.head.Epoch
	w.runFor(w.config.Lease + second)
	w.expect(w.head.Epoch == epoch, "nobody has taken over")
	for _, p := range w.processes() {
		said := p.replica.Status().WaitingFor
		w.expect(strings.Contains(said, advice) && !strings.Contains(said, "cairn recover"), "they advise: "+advice)
	}
}

func TestATrustedDiskThatLostItsLogClosesNoEpoch(t *testing.T) {
	for name, lose := range map[string]func(*node){
		"emptied": (*node).wipeDisk,
		"damaged": func(n *node) {
			names, _ := n.disk.List(dataDir)
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "manifest" }) {
				n.disk.WriteFile(path.Join(dataDir, name), nil)
			}
			n.damaged = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, trustingPlan(), func(w *world) {
				leader, ahead, behind := w.blackOutWithOneBehind()
				lose(ahead)
				w.startAll(ahead)
				ahead.kill() // the second process finds a sound log
				w.startAll(ahead, behind)
				w.expectWaiting("at least 1 with its disk")
				leader.start()
			})
		})
	}
}

func TestOnlyTheHeadSaysWhetherDisksAreTrusted(t *testing.T) {
	runScenario(t, unflushedPlan(), func(w *world) {
		leader, ahead, behind := w.blackOutWithOneBehind()
		ahead.rollBackDisk()
		w.config.Settings.TrustDisks = true
		w.startAll(ahead, behind)
		w.expectWaiting("start an empty node under the same --name")
		leader.start()
	})
}

// The old leader is alive throughout. A voter's node seals its epoch, restarts, and follows it again
// while the candidate's put is on its way.
func TestAForgottenSealDoesNotHelpTheOldLeader(t *testing.T) {
	runScenario(t, trustingPlan(), func(w *world) {
		leader := w.holder()
		taker, voter := w.others(leader)[0], w.others(leader)[1]
		w.afterRenewal()
		epoch := w.head.Epoch
		healBucket, healVoter := leader.cutFromBucket(), w.partition([]*node{leader}, []*node{voter})
		healTaker := w.partition([]*node{leader}, []*node{taker})
		taker.bucketFaults.slowHeads, voter.bucketFaults.slowHeads = ages, ages
		voter.kill()
		voter.start()
		w.until("the epoch is closed", func() bool { return taker.process.fence.Head.Epoch > epoch })

		voter.kill()
		healOther := w.partition([]*node{taker}, []*node{voter})
		w.startAll(voter)
		w.runFor(second) // for its record, which withdraws its request that the leader step down
		healVoter()
		healBucket() // so that the leader can read the new process's key
		leader.bucketFaults.slowWrites = ages
		w.runFor(2 * second)
		w.expect(w.head.Epoch == epoch && voter.process.replica.Route().Leader == leader.name, "it follows the old leader again")
		taker.bucketFaults, voter.bucketFaults = bucketFaults{}, bucketFaults{}
		w.awaitService(ages, taker)
		w.clearBucketFaults()
		healTaker()
		healOther()
	})
}

func TestANodeThatIsCutOffSaysThatTheLeaderIsAlive(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		heal := w.isolate(w.follower())
		w.runFor(2 * w.config.BucketTimeout)
		w.expect(strings.Contains(w.follower().process.replica.Status().WaitingFor, "which still leads"), "it does not blame the voters")
		heal()
	})
}
