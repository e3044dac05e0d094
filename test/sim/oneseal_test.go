package sim

import (
	"fmt"
	"testing"
	"time"
)

// oneSeals cuts the leader off until one follower has sealed the epoch for the other, which hears the leader again before it has that report.
func (w *world) oneSeals() (leader, candidate, sealer *node, deliverReport func()) {
	leader = w.holder()
	two, reconnect := w.others(leader), w.isolate(leader)
	w.trap[sealing] = func(n *node) {
		if sealer, candidate = two[0], two[1]; n != sealer {
			sealer, candidate = candidate, sealer
		}
		deliverReport = w.cut([]*node{sealer}, []*node{candidate})
	}
	w.finely("a follower seals the epoch", func() bool { return sealer != nil })
	reconnect()
	return leader, candidate, sealer, deliverReport
}

func (w *world) requireReadsAt(nodes ...*node) {
	reads := 0
	for _, n := range nodes {
		n.process.read(2*second, func() { reads++ })
	}
	w.runFor(2 * second)
	w.expect(reads == len(nodes), "the quorum answers reads")
}

// An idle leader has made no put by which it could know of the outage. A busy one has had puts land since the seal.
func TestOneSealJustBeforeAnOutageDoesNotDeposeALeader(t *testing.T) {
	for _, outageLease := range []time.Duration{0, time.Hour} {
		for _, after := range []time.Duration{0, 500 * ms} {
			for _, idle := range []bool{false, true} {
				t.Run(fmt.Sprintf("outage lease %v, %v later, idle %v", outageLease, after, idle), func(t *testing.T) {
					tell(t, sealPlan(outageLease), func(w *world) {
						w.idle = idle
						w.runFor(3 * second)
						w.afterRenewal()
						leader, candidate, _, deliverReport := w.oneSeals()
						w.runFor(after)
						heal := bucketOutage(w, nil)
						w.runFor(2 * w.config.Lease)
						w.requireReadsAt(leader, candidate)

						resume := pause(w, candidate)
						w.runFor(second)
						resume()
						w.runFor(second)
						w.requireReadsAt(leader, candidate)
						if w.idle = false; outageLease > 0 {
							w.awaitService(second, leader, candidate)
						}
						heal()
						deliverReport()
					})
				})
			}
		}
	}
}

func sealPlan(outageLease time.Duration) plan {
	p := usualPlan(3, 3)
	p.outageLease, p.requestGap, p.heartbeats = outageLease, 100*ms, true
	return p
}

func TestAFollowerThatHasSealedInVainIsBroughtBackIfTheBucketWorks(t *testing.T) {
	tell(t, sealPlan(0), func(w *world) {
		epoch := w.head.Epoch
		_, _, _, deliverReport := w.oneSeals()
		w.runFor(w.config.BucketTimeout + second)
		w.awaitService(second, w.holder())
		w.expect(w.head.Epoch > epoch, "there is a new epoch")
		deliverReport()
	})
}

func TestALeaderThatTakesNoWritesGivesWayToASealerThatAloneReachesTheBucket(t *testing.T) {
	tell(t, sealPlan(0), func(w *world) {
		leader, candidate, sealer, deliverReport := w.oneSeals()
		heal := both(leader.cutFromBucket(), candidate.cutFromBucket())
		w.runFor(w.config.Lease)
		w.awaitService(10*second, leader, sealer)
		heal()
		deliverReport()
	})
}

func TestNobodySealsWhenAllLinksPauseThoughTheLeadersComeBackLast(t *testing.T) {
	tell(t, sealPlan(0), func(w *world) {
		leader, epoch := w.holder(), w.head.Epoch
		w.trap[sealing] = func(n *node) { w.fail("%s seals the epoch", n.name) }
		first, last := w.isolate(w.follower()), w.isolate(leader)
		w.runFor(w.between(300*ms, second))
		for _, reconnect := range []func(){first, last} {
			reconnect()
			w.watchStreams()
			w.runFor(100 * ms)
		}
		heal := bucketOutage(w, nil)
		w.runFor(2 * w.config.Lease)
		w.requireReads()
		w.expect(w.head.Epoch == epoch, "the leader stays")
		w.trap[sealing] = nil
		heal()
	})
}
