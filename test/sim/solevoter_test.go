package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestTheOnlyVoterConfirmsFromItsDiskAndFlushesWithinASecond(t *testing.T) {
	runScenario(t, usualPlan(1, 1), func(w *world) {
		for range 20 {
			shown := w.shown
			w.expect(w.head.Tip.Index < shown, "writes are confirmed ahead of the bucket")
			w.runFor(w.config.FlushInterval)
			w.expect(w.head.Tip.Index >= shown, "the bucket has what was confirmed a second ago")
			w.runFor(w.about(second))
		}
	})
}

func TestAKilledLeaderThatNobodyCanSealIsBackWithoutWaitingForItsLease(t *testing.T) {
	trusted := usualPlan(1, 3)
	trusted.config.Settings.TrustDisks = true
	for name, p := range map[string]plan{"the only voter": usualPlan(1, 1), "with learners": usualPlan(3, 1), "bucket mode with trusted disks": trusted} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, p, func(w *world) {
				n := w.holder()
				n.kill()
				n.start()
				w.expectGap(5*second, 2*second)
			})
		})
	}
}

func TestAKilledSingleNodeThatTrustsNoDiskIsBackOnceItsLeaseIsOver(t *testing.T) {
	runScenario(t, usualPlan(1, 3), func(w *world) {
		n := w.holder()
		n.kill()
		n.start()
		w.expectGap(20*second, 19*second)
	})
}

func TestTheOnlyVoterIsBackFromAPowerCutOnceItsLeaseIsOver(t *testing.T) {
	runScenario(t, usualPlan(1, 1), func(w *world) {
		n := w.holder()
		n.losePower()
		n.start()
		w.expectGap(20*second, 19*second)
	})
}

func TestWithTrustedDisksTheOnlyVoterIsBackFromAPowerCutAtOnce(t *testing.T) {
	p := usualPlan(1, 1)
	p.config.Settings.TrustDisks = true
	runScenario(t, p, func(w *world) {
		n := w.holder()
		n.losePower()
		n.lock.File = w.newID()
		n.start()
		w.expectGap(5*second, 2*second)
	})
}

func TestWithTrustedDisksTheOnlyVoterHasAnOutageLease(t *testing.T) {
	p := usualPlan(1, 1)
	p.config.Settings.TrustDisks, p.config.Settings.OutageLease = true, time.Minute
	runScenario(t, p, func(w *world) {
		heal := bucketOutage(w, nil)
		w.expectGap(2*w.config.Lease, 500*ms)
		w.awaitService(second, w.holder())
		heal()
	})
}

func TestTheSurvivorOfThreeIsNeverItsOwnQuorum(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		others := w.others(w.holder())
		for _, n := range others {
			n.kill()
			w.runFor(5 * second)
		}
		for range 100 {
			w.expect(len(w.head.Voters) == 0 && w.shown <= w.head.Tip.Index, "the bucket has every confirmed write")
			w.runFor(200 * ms)
		}
		for _, n := range others {
			n.start()
		}
	})
}

func TestTheOnlyVoterWaitsOnADiskThatLacksConfirmedWrites(t *testing.T) {
	// killUnflushed kills the node while only its disk has the newest confirmed writes.
	killUnflushed := func(n *node) {
		heal := n.cutFromBucket()
		n.w.runFor(2 * second)
		n.kill()
		heal()
	}
	for found, swap := range map[string]func(*node){
		"is new": func(n *node) {
			killUnflushed(n)
			n.wipeDisk()
		},
		"has been rolled back": func(n *node) {
			n.backup = n.disk.Clone()
			n.w.runFor(2 * second)
			n.w.idle = true // so that the head says no more of the disk than that it reached the tip
			n.w.runFor(3 * second)
			n.w.idle = false
			killUnflushed(n)
			n.rollBackDisk()
		},
		"is a copy": func(n *node) {
			heal := n.cutFromBucket()
			n.w.runFor(second)
			n.backup = n.disk.Clone()
			killUnflushed(n)
			heal()
			n.rollBackDisk()
			n.lock.File = n.w.newID()
		},
	} {
		t.Run(found, func(t *testing.T) {
			runScenario(t, usualPlan(2, 1), func(w *world) {
				n, epoch := w.holder(), w.head.Epoch
				swap(n)
				// The second process must find what the first did.
				for range 2 {
					n.kill()
					n.start()
					w.runFor(w.config.Lease * 3 / 2)
					w.expect(w.head.Epoch == epoch, "nobody has taken over")
					w.expect(strings.Contains(n.process.replica.Status().WaitingFor, found), "it says that its disk "+found)
				}
				w.returnSoleVotersDisk()
			})
		})
	}
}

// startTwin starts a second process under n's name, on another machine, from a snapshot of n's volume.
func (n *node) startTwin() *node {
	twin := newNode(n.w, n.index)
	twin.disk, twin.lock.File = n.disk.Clone(), n.lock.File
	twin.start()
	return twin
}

// twinPlan has an outage lease, which must not lengthen the time for which the only voter goes on.
func twinPlan() plan {
	p := usualPlan(1, 1)
	p.config.Settings.OutageLease = time.Hour
	return p
}

func TestATwinOfTheOnlyVoterDoesNotTakeOverWhileThatRuns(t *testing.T) {
	runScenario(t, twinPlan(), func(w *world) {
		w.idle = true // so that the twin's disk stays as good as the original
		w.runFor(3 * second)
		holder, twin := w.head.Holder, w.holder().startTwin()
		defer twin.kill()
		w.runFor(3 * w.config.Lease)
		w.expect(w.head.Holder == holder, "the first process still leads")
		w.idle = false
	})
}

func TestTheOnlyVoterWakesToServeNothingOnceItsTwinHasTakenOver(t *testing.T) {
	runScenario(t, twinPlan(), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		first := w.holder()
		first.process.pause()
		heal := first.cutFromBucket()
		twin := first.startTwin()
		defer twin.kill()
		w.until("the twin is the voter", func() bool { return w.head.Voters.Contains(twin.process.self) })
		w.awaitService(second, twin)

		first.process.resume()
		w.idle = false // and every request goes to the first process
		w.runFor(5 * second)
		w.idle = true
		first.kill()
		heal()
		twin.stop(first.start)
		w.until("the twin has stopped", func() bool { return twin.process == nil })
	})
}

// A learner's put would not test the head by which the voter has judged its disk.
func TestALearnerDoesNotTakeOverOnTheWordOfARestartedVoter(t *testing.T) {
	runScenario(t, usualPlan(2, 1), func(w *world) {
		n, epoch := w.holder(), w.head.Epoch
		n.losePower()
		n.start()
		w.until("it has started", func() bool { return n.process.replica != nil && n.record == n.process.self })
		n.bucketFaults.refusals++
		w.runFor(2 * w.config.Lease)
		w.expect(w.head.Epoch == epoch, "the learner has not taken over")
		n.bucketFaults.refusals--
	})
}

func TestTheOnlyVoterGoesOnThroughTheBucketWhileItsDiskFails(t *testing.T) {
	for name, strike := range map[string]fault{"failing": failingDisk, "full": func(_ *world, n *node) func() {
		n.resizeDisk(1)
		return func() { n.resizeDisk(0) }
	}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, usualPlan(1, 1), func(w *world) {
				n := w.holder()
				mend := strike(w, n)
				w.expectGap(10*second, second)
				w.expect(len(w.head.Voters) == 0, "the cluster is in bucket mode")
				n.kill()
				n.start()
				w.runFor(3 * second)
				w.awaitService(5*second, n)
				mend()
			})
		})
	}
}

func TestTheOnlyVoterHandsOverToALearnerWhenItIsStopped(t *testing.T) {
	runScenario(t, usualPlan(2, 1), func(w *world) {
		old, next := w.holder(), w.follower()
		old.stop(func() {})
		w.expectGap(5*second, second)
		w.expect(old.process == nil && w.head.Voters.String() == head.Voters{next.process.self}.String(), "the learner is the only voter")
		old.wipeDisk()
		old.start()
	})
}

func TestTheOnlyVoterKeepsLeadingThoughItsLearnersCannotReachIt(t *testing.T) {
	runScenario(t, usualPlan(3, 1), func(w *world) {
		epoch := w.head.Epoch
		heal := w.isolate(w.holder())
		w.expectGap(2*w.config.Lease, 500*ms)
		// It counts as no quorum once its lease has lapsed, but there is still nobody to give way to.
		mend := bucketOutage(w, nil)
		w.runFor(w.config.Lease + second)
		mend()
		w.awaitService(5*second, w.holder())
		w.expect(w.head.Epoch == epoch, "the leader stays")
		heal()
	})
}

// A machine that is cloned with its memory has the original's boot id, so their locks look alike.
func TestACloneOfTheHoldersMachineWaitsForTheLease(t *testing.T) {
	for name, p := range map[string]plan{"by default": usualPlan(1, 3), "with no replicas": usualPlan(1, 0)} {
		t.Run(name, func(t *testing.T) {
			p.requestGap = 100 * ms
			runScenario(t, p, func(w *world) {
				first, holder := w.holder(), w.head.Holder
				clone := newNode(w, first.index)
				clone.disk, clone.lock = first.disk.Clone(), first.lock
				clone.start()
				defer clone.kill()
				w.runFor(2 * w.config.Lease)
				w.expect(w.head.Holder == holder, "the first process still leads")
			})
		})
	}
}

// Machines that were cloned before any node ran may give their lock files the same inode.
func TestAnotherNodeWithALockLikeTheHoldersWaitsForTheLease(t *testing.T) {
	p := usualPlan(2, 0)
	p.config.Settings.TrustDisks, p.requestGap = true, 100*ms
	runScenario(t, p, func(w *world) {
		leader, other := w.holder(), w.follower()
		leader.process.pause()
		other.kill()
		other.lock = leader.lock
		other.start()
		w.runFor(2 * w.config.Lease)
		w.expect(w.holder() == other, "the other node has taken over")
		leader.process.resume()
	})
}
