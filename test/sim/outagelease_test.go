package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// outagePlan has a short lease, so that an outage soon outlasts it.
func outagePlan(nodes int, outageLease time.Duration) plan {
	p := usualPlan(nodes, 3)
	p.config.Lease, p.config.Settings.OutageLease = 4*second, outageLease
	p.requestGap = 50 * ms
	return p
}

func TestAQuorumConfirmsWritesUntilTheOutageLeaseEnds(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			runScenario(t, outagePlan(3, 20*second), func(w *world) {
				leader, epoch, heal := w.holder().process, w.head.Epoch, outage(w, nil)
				w.expectGap(15*second, second)
				left := leader.replica.Status().OutageLeaseLeft
				w.expect(0 < left && left < 6*second, "the leader says how much is left")
				w.runFor(left + 2*second)
				w.expect(!leader.replica.Route().Accepting, "writes have stopped")
				w.awaitReads(second)
				heal()
				w.awaitService(recoveryLimit, w.nodes...)
				w.runFor(w.config.Lease)
				w.expect(w.head.Epoch == epoch, "the leader stays")
			})
		})
	}
}

func TestAnOutageLeaseSlowsNoTakeover(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		w.requestGap = 5 * ms
		old := w.holder()
		old.kill()
		w.expectGap(3*second, 500*ms)
		old.start()
	})
}

// In bucket mode nobody need ask the leader for a seal, so only the short lease keeps two leaders apart.
func TestAnOutageLeaseDoesNothingInBucketMode(t *testing.T) {
	p := outagePlan(2, time.Hour)
	p.config.Settings.Replicas = 5
	runScenario(t, p, func(w *world) {
		old := w.holder()
		heal := w.exileWithoutStandby(old)
		w.awaitService(2*w.config.Lease, w.others(old)...)
		w.runFor(2 * second) // for clients to read from the old leader
		w.expect(!old.process.replica.Route().Accepting, "the old leader takes no writes")
		heal()
	})
}

func TestFollowersMayFailInTurnDuringAnOutage(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		for _, n := range w.others(leader) {
			n.process.pause()
			w.expectGap(5*second, second)
			n.process.resume()
			w.runFor(second)
		}
		heal()
	})
}

func TestKeyLeasesAreRenewedAndExpireInAnOutage(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		follower, heal := w.follower().process, bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		l := follower.grantKeyLease(ages)
		for range 9 {
			w.runFor(store.LeaseTTLMin * second / 3)
			follower.renewKeyLease(l, ages)
		}
		w.expect(l.alive, "the key lease lasts while it is renewed")
		w.runFor(2 * store.LeaseTTLMin * second)
		w.expect(!l.alive, "the key lease has expired")
		heal()
	})
}

func TestKeyLeasesStandStillInAnOutageWithoutAQuorum(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		l := leader.process.grantKeyLease(ages)
		w.until("it is granted", func() bool { return l.alive })
		reconnect := w.isolate(leader)
		w.runFor(3 * store.LeaseTTLMin * second)
		reconnect()
		w.awaitService(2*second, leader)
		w.expect(l.alive, "the key lease has outlasted the time in which nobody could renew it")
		heal()
	})
}

// The put lands, and so `cairn recover` would wait only for the short lease. The leader never hears of it.
func TestAShorterOutageLeaseBindsWhileItsPutIsInDoubt(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		w.afterRenewal()
		w.holder().bucketFaults.slowReplies = 2 * second
		for _, p := range w.processes() {
			p.replica.Settings.OutageLease = 0
		}
		w.config.Settings.OutageLease = 0
		w.until("the head has no outage lease", func() bool { return w.head.OutageLease == 0 })
		heal := bucketOutage(w, nil)
		w.runFor(2 * w.config.Lease)
		heal()
		w.holder().bucketFaults.slowReplies = 0
	})
}

func TestOneSealDoesNotDeposeALeaderInAnOutage(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		sealer, asker := w.others(leader)[0].process, w.others(leader)[1].process
		reconnect := w.isolate(sealer.node)
		w.runFor(second)
		sealer.do(asker.node.index, func() { sealer.replica.Receive(asker.self, &protocol.Seal{Epoch: w.head.Epoch, Tip: w.head.Tip}) })
		w.runFor(100 * ms)
		reconnect()
		w.runFor(2 * w.config.BucketTimeout)
		w.expect(sealer.replica.Route().Leader == "", "one follower has sealed the epoch")
		w.awaitService(second, leader)
		heal()
	})
}

func TestNoHandoverIsRiskedOnABucketThatIsBackForAMoment(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		leader, healLeader := w.holder().process, w.holder().cutFromBucket()
		heal := writeOutage(w, nil)
		w.runFor(w.config.Lease)
		leader.do(fromClient, func() {
			w.expect(errors.Is(leader.replica.HandOver(w.follower().name), protocol.ErrBadSuccessor), "a handover is refused")
		})
		heal()
		w.runFor(5 * second)
		heal = writeOutage(w, nil)
		w.expectGap(3*second, second)
		w.expect(w.holder() == leader.node, "the leader stays")
		heal()
		w.runFor(15 * second)
		w.expect(w.holder() != leader.node, "it hands over once only its own way to the bucket is cut")
		healLeader()
	})
}

func TestAFollowerThatRestartsInAnOutageServesButDoesNotVote(t *testing.T) {
	for name, crash := range map[string]fault{"killed": kill, "without power": powerLoss} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, outagePlan(3, time.Hour), func(w *world) {
				leader, epoch, heal := w.holder(), w.head.Epoch, bucketOutage(w, nil)
				restarted, other := w.others(leader)[0], w.others(leader)[1]
				// The random clients may send no write for a whole second, which would look like a gap.
				w.every(250*ms, func() { other.process.write(w.newWrite(other.process), second) })
				w.runFor(w.config.Lease)
				for range 2 {
					restart := crash(w, restarted)
					w.runFor(second)
					restart()
					w.until("it has started", func() bool { return restarted.process.replica != nil })
					w.awaitService(5*second, w.nodes...)
				}
				w.expectGap(second, second)
				w.expect(restarted.process.replica.Status().MemberState == protocol.Learner, "it is a learner")

				other.process.pause()
				w.runFor(second)
				confirmed := w.confirmedAt
				w.runFor(2 * second)
				w.expect(w.confirmedAt == confirmed, "it makes no quorum with the leader")
				other.process.resume()
				w.awaitService(2*second, w.nodes...)
				heal()
				w.awaitHealth()
				w.expect(w.head.Epoch == epoch, "the leader stays")
			})
		})
	}
}

// Only the restarted follower's disk has the writes of the outage, apart from the leader's.
func TestAFollowerThatRestartsInAnOutageKeepsItsShareOfTheTail(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		restarted, behind := w.others(leader)[0], w.others(leader)[1]
		reconnect := w.isolate(behind)
		w.runFor(2 * w.config.Lease)
		kill(w, restarted)()
		w.until("it has started", func() bool { return restarted.process.replica != nil })
		leader.kill()
		leader.wipeDisk()
		reconnect()
		heal()
		leader.start()
	})
}

// The head that is put back is the very one in its local snapshot, so only the others' records show the rollback.
func TestAProcessThatStartsOfflineDoesNotGoOnFromAHeadThatWasPutBack(t *testing.T) {
	runScenario(t, outagePlan(3, time.Hour), func(w *world) {
		old, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		old.kill()
		healOld, reconnect := old.cutFromBucket(), w.isolate(old)
		heal()
		w.awaitService(recoveryLimit, w.others(old)...)
		w.runFor(second) // for the successor's record
		newest := w.head
		w.replaceHead(old.snapshot.head)
		old.start()
		w.until("it has started", func() bool { return old.process.replica != nil })
		healOld()
		w.until("it has halted", func() bool { return old.process.replica.Halted() != nil })
		reconnect()
		w.replaceHead(newest)
	})
}

// Its own disk is enough to close the epoch, so it could put a head as soon as it has the bucket.
func TestAProcessThatStartsOfflineReadsTheRecordsBeforeItPutsAHead(t *testing.T) {
	p := outagePlan(2, time.Hour)
	p.config.Settings.TrustDisks = true
	runScenario(t, p, func(w *world) {
		old, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		old.kill()
		healOld := old.cutFromBucket()
		heal()
		w.awaitService(recoveryLimit, w.others(old)...)
		w.runFor(second) // for the successor's record
		reconnect, newest := w.isolate(old), w.head
		w.replaceHead(old.snapshot.head)
		old.start()
		w.until("it has started", func() bool { return old.process.replica != nil })
		healOld()
		w.runFor(w.config.Lease)
		w.expect(old.process.replica.Halted() != nil && w.head.Counter == old.snapshot.head.Counter, "it has halted, and put no head")
		reconnect()
		w.replaceHead(newest)
	})
}
