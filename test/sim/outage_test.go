package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

var outages = map[string]fault{"down": bucketOutage, "refusing writes": writeOutage}

// The longer stall outlasts the streams between the nodes.
func TestALeaderThatStallsInAnOutageIsKept(t *testing.T) {
	for name, outage := range outages {
		for _, stall := range []time.Duration{second, 5 * second} {
			for _, nodes := range []int{2, 3, 5} {
				t.Run(fmt.Sprint(name, " for ", stall, " of ", nodes), func(t *testing.T) {
					p := usualPlan(nodes, 3)
					p.requestGap = 50 * ms
					runScenario(t, p, func(w *world) {
						leader, epoch := w.holder(), w.head.Epoch
						heal := outage(w, nil)
						leader.process.pause()
						w.runFor(stall)
						leader.process.resume()
						w.awaitService(second, w.nodes...)
						heal()
						w.runFor(w.config.BucketTimeout)
						w.expect(w.head.Epoch == epoch, "the leader stays")
					})
				})
			}
		}
	}
}

// Messages that waited in the streams arrive in any order, so the followers may
// hear that they have both lost the leader before they hear the leader again.
func TestANetworkThatStallsInAnOutageDeposesNobody(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		leader, epoch, heal := w.holder(), w.head.Epoch, bucketOutage(w, nil)
		followers := w.others(leader)
		healLeader, healFollowers := w.isolate(leader), w.partition(followers[:1], followers[1:])
		w.runFor(900 * ms)
		healFollowers()
		w.runFor(watchdogInterval)
		healLeader()
		w.awaitService(second, w.nodes...)
		heal()
		w.runFor(w.config.BucketTimeout)
		w.expect(w.head.Epoch == epoch, "the leader stays")
	})
}

func TestTheCheckHasPassedWhenTheLeaderTimeoutEnds(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		old := w.holder().process
		logs := []*strings.Builder{w.others(old.node)[0].process.recordLog(), w.others(old.node)[1].process.recordLog()}
		old.pause()
		w.runFor(w.config.LeaderTimeout + 2*w.tick)
		w.expect(strings.Contains(fmt.Sprint(logs), "acquiring the lease"), "a follower has tried to acquire the lease")
		old.resume()
	})
}

func TestACheckFromBeforeTheLeaderWasLastHeardDoesNotCount(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder().process
		leader.pause()
		w.runFor(200 * ms) // late, but not lost
		leader.resume()
		w.runFor(150 * ms)
		heal := bucketOutage(w, nil)
		leader.pause()
		w.runFor(second)
		leader.resume()
		w.awaitService(second, w.nodes...)
		heal()
	})
}

func TestNewsOfACheckFromBeforeTheLastFlushDoesNotCount(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder()
		from, to := w.others(leader)[0].process, w.others(leader)[1].process
		old := &protocol.LeaderStatus{Epoch: w.head.Epoch, Lost: true, Eligible: true, CheckPassed: true, Last: from.replica.Status().Last}
		w.runFor(4 * second)
		heal := bucketOutage(w, nil)
		leader.process.pause()
		w.runFor(500 * ms)
		to.do(from.node.index, func() { to.replica.Receive(from.self, old) })
		w.runFor(500 * ms)
		leader.process.resume()
		w.awaitService(second, w.nodes...)
		heal()
	})
}

func TestStreamsThatBreakInAKnownOutageDeposeNobody(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease*2/3 + second) // until the leader says that it cannot write
		for _, n := range w.others(leader) {
			w.breakStream(leader.process.links[n.index].stream)
		}
		w.runFor(100 * ms)
		w.awaitService(second, w.nodes...)
		heal()
	})
}

// The leader's transport has given up on them, and they wake to broken streams.
func TestFollowersThatStallInAnOutageDeposeNobody(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		followers, heal := w.others(w.holder()), bucketOutage(w, nil)
		for _, n := range followers {
			n.process.pause()
		}
		w.runFor(streamSilenceMax + 500*ms)
		for _, n := range followers {
			n.process.resume()
		}
		w.runFor(500 * ms)
		w.awaitService(second, w.nodes...)
		heal()
	})
}

func TestReadsGoOnInAnOutageThoughNoDiskCanBeWritten(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		heal := bucketOutage(w, nil)
		for _, n := range w.nodes {
			heal = both(heal, failingDisk(w, n))
		}
		w.runFor(w.config.Lease + second)
		w.awaitReads(second)
		heal()
	})
}

func TestALeaderThatStaysSilentIsReplacedWhenTheOutageEnds(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			runScenario(t, usualPlan(3, 3), func(w *world) {
				old, heal := w.holder(), outage(w, nil)
				old.process.pause()
				w.runFor(w.about(10 * second))
				w.expect(strings.Contains(w.follower().process.replica.Status().WaitingFor, "the bucket"), "the followers say what they wait for")
				heal()
				w.awaitService(w.config.BucketTimeout+second, w.others(old)...)
				old.process.resume()
			})
		})
	}
}

func TestASilentLeaderIsReplacedThroughASlowBucket(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		for _, n := range w.nodes {
			n.bucketFaults.slowWrites = 2 * second
		}
		old.process.pause()
		w.expectGap(10*second, 2*3*second+second) // the check and the put of the head at their slowest
		w.clearBucketFaults()
		old.process.resume()
	})
}

// Behind a proxy, the address of a dead process still accepts connections.
func TestALeaderWhoseStreamsBreakIsReplacedWithoutACheck(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		for _, n := range w.others(old) {
			n.bucketFaults.slowRecords = second
		}
		old.kill()
		old.dark = true
		w.expectGap(3*second, 400*ms)
		w.clearBucketFaults()
		old.start()
	})
}

func TestOneVotersCheckServesForAll(t *testing.T) {
	for slow := range 2 {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			runScenario(t, usualPlan(3, 3), func(w *world) {
				w.afterRenewal()
				old := w.holder()
				w.others(old)[slow].bucketFaults.slowRecords = 2 * second
				old.process.pause()
				w.expectGap(3*second, 490*ms)
				w.clearBucketFaults()
				old.process.resume()
			})
		})
	}
}

func TestARequestForASealFromBeforeTheLastFlushIsIgnoredInAnOutage(t *testing.T) {
	runScenario(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder()
		from, to := w.others(leader)[0].process, w.others(leader)[1].process
		old := &protocol.Seal{Epoch: w.head.Epoch, Tip: w.head.Tip}
		w.runFor(4 * second)
		heal := bucketOutage(w, nil)
		leader.process.pause()
		w.runFor(500 * ms)
		to.do(from.node.index, func() { to.replica.Receive(from.self, old) })
		w.runFor(500 * ms)
		leader.process.resume()
		w.awaitService(second, w.nodes...)
		heal()
	})
}

// The leader reads the records only when most nodes are silent, so its copies may be very old.
func TestARequestToStepDownEndsWithTheProcessThatMadeIt(t *testing.T) {
	p := usualPlan(7, 3)
	p.requestGap = 50 * ms
	runScenario(t, p, func(w *world) {
		leader, epoch := w.holder(), w.head.Epoch
		learners := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return w.head.Voters.Names(n.name) })
		// With one dead, the three that ask do not outnumber the voters.
		learners[0].kill()
		heal := w.partition(learners, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(learners, n) }))
		w.runFor(3 * second)
		for _, n := range learners {
			n.kill()
		}
		heal()
		for _, n := range learners {
			n.start()
		}
		w.awaitHealth()

		endOutage, heal := bucketOutage(w, nil), w.isolate(leader)
		w.runFor(second)
		heal()
		w.awaitReads(3 * second)
		endOutage()
		w.expect(w.head.Epoch == epoch, "the leader stays")
	})
}
