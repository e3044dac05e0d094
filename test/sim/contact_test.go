package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// twoOf returns a plan for two nodes. They are both voters if replicas is 3, and the
// holder and its standby if it is 5.
func twoOf(replicas int) plan {
	p := usualPlan(2, replicas)
	p.requestGap = 50 * ms
	return p
}

func (w *world) awaitStandby() {
	for deadline := w.now + w.config.Lease; len(w.head.Voters) == 0 && w.head.Standby == (head.Member{}); w.runFor(10 * ms) {
		w.expect(w.now < deadline, "the head names a standby")
	}
	w.runFor(second) // for the follower to hear of it
}

// exileWithoutStandby cuts a leader off from the nodes, and once it has dropped its standby, from the
// bucket too. Only the lease then protects its reads.
func (w *world) exileWithoutStandby(leader *node) (heal func()) {
	heal = w.isolate(leader)
	w.runFor(second)
	w.expect(w.head.Standby == head.Member{}, "the leader has dropped its standby")
	return both(heal, leader.cutFromBucket())
}

func TestOfTwoNodesTheLeaderIsReplacedWithoutWaitingForItsLease(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for name, c := range map[string]struct {
			strike fault
			gap    time.Duration
		}{"killed": {kill, 1200 * ms}, "without power": {powerLoss, 3 * second}, "cut off from everything": {exile, 3 * second}} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				runScenario(t, twoOf(replicas), func(w *world) {
					w.awaitStandby()
					end := c.strike(w, w.holder())
					w.expectGap(5*second, c.gap)
					end()
				})
			})
		}
	}
}

// An idle leader would otherwise put no head for seconds, however long its own timeout is.
func TestOfTwoNodesAFollowerThatIsCutOffDeposesNobody(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for name, cut := range map[string]fault{"both ways": isolation, "deaf": deafness, "mute": muteness} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				p := twoOf(replicas)
				p.bucketLatency = 400 * ms
				runScenario(t, p, func(w *world) {
					w.awaitStandby()
					w.idle = true
					w.runFor(2*second + w.about(2*second))
					epoch, heal := w.head.Epoch, cut(w, w.follower())
					w.runFor(10 * second)
					heal()
					w.runFor(2 * w.config.BucketTimeout) // a leader that meets a seal steps down
					w.expect(w.head.Epoch == epoch, "the leader stays")
					w.idle = false
				})
			})
		}
	}
}

// expectNoStaleRead has the old leader asked for a read once its successor has confirmed a write.
func (w *world) expectNoStaleRead(old *node) {
	w.awaitService(5*second, w.others(old)...)
	w.expect(w.now < old.process.leaseEnd && old.process.replica.Route().Leader == old.name, "it thinks that it has the lease")
	old.process.read(second, func() {})
	w.runFor(second)
}

func TestALeaderThatItsStandbyHasReplacedAnswersNoRead(t *testing.T) {
	runScenario(t, twoOf(5), func(w *world) {
		w.awaitStandby()
		old := w.holder()
		heal := exile(w, old)
		w.expectNoStaleRead(old)
		heal()
	})
}

func TestAStandbyIsInForceBeforeTheLeaderKnowsThatItsPutLanded(t *testing.T) {
	runScenario(t, twoOf(5), func(w *world) {
		old, follower := w.holder(), w.follower()
		w.idle = true
		heal := w.isolate(follower)
		w.runFor(2 * second)
		w.expect(w.head.Standby == head.Member{}, "the leader has dropped its standby")
		w.afterRenewal()
		w.runFor(second)
		heal()
		old.bucketFaults.slowReplies = time.Minute
		for deadline := w.now + w.config.Lease; w.head.Standby == (head.Member{}); w.runFor(ms) {
			w.expect(w.now < deadline, "the head names the standby again")
		}
		heal = w.isolate(old)
		w.expectNoStaleRead(old)
		w.runFor(second)
		w.expect(old.process.replica.Status().Unconfirmed, "the old leader says that there is no leader")
		w.idle = false
		w.clearBucketFaults()
		heal()
	})
}

// The old leader has sent a put that names the other follower, and that follower goes on answering it.
func TestAnotherFollowerDoesNotConfirmReadsInPlaceOfTheStandby(t *testing.T) {
	p := usualPlan(3, 0)
	p.requestGap = 50 * ms
	runScenario(t, p, func(w *world) {
		w.awaitStandby()
		w.idle = true // or the put in doubt would be an earlier one
		w.runFor(second)
		w.afterRenewal()
		w.runFor(second)
		old, standby := w.holder(), w.node(w.head.Standby.Name)
		minority := w.others(standby)
		heal := both(w.partition(minority, []*node{standby}), both(minority[0].cutFromBucket(), minority[1].cutFromBucket()))
		w.awaitService(5*second, standby)
		for _, n := range minority {
			w.expect(n.process.replica.Route().Leader == old.name, n.name+" still asks the old leader")
			n.process.read(second, func() {})
		}
		w.runFor(second)
		w.idle = false
		heal()
	})
}

// It wakes with most of its lease left, and with writes to flush.
func TestALeaderThatItsStandbyReplacedInAPauseUploadsNothing(t *testing.T) {
	runScenario(t, twoOf(5), func(w *world) {
		w.awaitStandby()
		old := w.holder()
		old.process.pause()
		heal := w.isolate(old)
		w.awaitService(5*second, w.others(old)...)
		w.expect(w.now < old.process.leaseEnd, "its lease still runs")
		old.process.resume()
		w.runFor(2 * second)
		heal()
	})
}

func TestARestartedStandbyWaitsForTheLease(t *testing.T) {
	runScenario(t, twoOf(5), func(w *world) {
		w.awaitStandby()
		old, standby, epoch := w.holder(), w.follower(), w.head.Epoch
		heal := exile(w, old)
		standby.kill()
		standby.start()
		w.runFor(w.config.Lease)
		w.expect(w.head.Epoch == epoch, "it has not taken over")
		w.awaitService(w.config.Lease, standby)
		heal()
	})
}

func TestALeaderAndItsMinoritySayThatThereIsNoLeaderHoweverLongTheLease(t *testing.T) {
	for _, nodes := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			p := usualPlan(nodes, 5)
			p.requestGap, p.config.Lease = 50*ms, time.Hour
			runScenario(t, p, func(w *world) {
				w.awaitStandby()
				old := w.holder()
				others := w.others(old)
				minority := append([]*node{old}, others[:(nodes-1)/4]...)
				heal := both(w.partition(minority, others[len(minority)-1:]), old.cutFromBucket())
				w.runFor(3200 * ms)
				for _, n := range minority {
					s := n.process.replica.Status()
					w.expect(s.Unconfirmed && s.Leader == "", n.name+" says that there is no leader")
				}
				heal()
			})
		})
	}
}

func TestALeaderThatReachesEitherItsFollowersOrTheBucketStaysConfirmed(t *testing.T) {
	loseFollowers := func(w *world, leader *node) func() {
		end := func() {}
		for _, n := range w.others(leader) {
			end = both(end, pause(w, n))
		}
		return end
	}
	for name, strike := range map[string]fault{
		"no bucket":    bucketOutage,
		"no followers": loseFollowers,
		"no bucket and no disks": func(w *world, leader *node) func() {
			return both(bucketOutage(w, nil), both(failingDisk(w, leader), failingDisk(w, w.follower())))
		},
		"no followers and no puts": func(w *world, leader *node) func() { return both(writeOutage(w, nil), loseFollowers(w, leader)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := usualPlan(3, 3)
			p.requestGap = 50 * ms
			runScenario(t, p, func(w *world) {
				leader := w.holder()
				w.idle = true
				w.runFor(2 * second)
				end := strike(w, leader)
				for until := w.now + 2*w.config.Lease; w.now < until; w.runFor(50 * ms) {
					w.expect(leader.process.replica.Status().Leader == leader.name, "it says that it leads")
				}
				w.idle = false
				end()
			})
		})
	}
}
