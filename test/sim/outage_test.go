package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/test/known"
)

// requireReads requires every node to answer a linearizable read, and to tell its clients that it serves.
func (w *world) requireReads() {
	w.requireReadsAtLeast()
	w.expectNoCaretaker()
}

// expectNoCaretaker fails if the leader has stepped down, which reads alone do not show.
func (w *world) expectNoCaretaker() {
	for _, p := range w.processes() {
		w.expect(!p.replica.Status().ReadsOnly, p.self.Name+" has a leader, and not only a caretaker")
	}
}

// requireReadsAtLeast is content with a caretaker.
func (w *world) requireReadsAtLeast() {
	reads := 0
	for _, p := range w.processes() {
		p.read(2*second, func() { reads++ })
	}
	w.runFor(2 * second)
	w.expect(reads == len(w.nodes), "every node answers a read")
	for _, p := range w.processes() {
		w.expect(p.replica.Status().Serves, p.self.Name+" says that it serves")
	}
}

func refusedPuts(w *world, _ *node) func() {
	for _, n := range w.nodes {
		n.weather.refusesPuts = true
	}
	return w.clearWeather
}

func resetStreams(w *world, n *node) func() {
	for _, other := range w.others(n) {
		w.breakStream(n.process.links[other.index].stream)
		w.breakStream(other.process.links[n.index].stream)
	}
	return func() {}
}

func pauseOthers(w *world, n *node) func() {
	return both(pause(w, w.others(n)[0]), pause(w, w.others(n)[1]))
}

// The hiccup comes at the very moment at which the bucket goes, so no node has had any warning.
func TestALeaderThatCannotBeReplacedIsNotDeposed(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap, p.heartbeats = 100*ms, true
	for bucket, outage := range map[string]fault{"down": bucketOutage, "refusing puts": refusedPuts} {
		for name, hiccup := range map[string]fault{"stall": pause, "cut": isolation, "reset": resetStreams, "stall of the others": pauseOthers} {
			for _, lasts := range []time.Duration{second, 6 * second} {
				t.Run(fmt.Sprintf("%s for %v with the bucket %s", name, lasts, bucket), func(t *testing.T) {
					tell(t, p, func(w *world) {
						w.afterRenewal()
						heal, end := outage(w, nil), hiccup(w, w.holder())
						w.runFor(lasts)
						end()
						if w.runFor(second); lasts == second {
							w.awaitService(second, w.nodes...) // writes too, while the lease lasts
						}
						w.runFor(w.config.Lease)
						w.requireReads()
						heal()
					})
				})
			}
		}
	}
}

// If it sent a put that empties the voters, only its lease could vouch for reads from then on.
func TestWithoutTheBucketAnIdleLeaderKeepsVotersThatStall(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		heal, resume := bucketOutage(w, nil), pauseOthers(w, w.holder())
		w.runFor(6 * second)
		next := headKey{w.head.Counter + 1, w.head.Epoch, w.head.Skipped}
		w.expect(w.holder().process.headPuts[next] == 0, "it has begun no put, since it could not read the head")
		resume()
		w.runFor(w.config.Lease)
		w.requireReads()
		heal()
		w.idle = false
	})
}

// The leader sets out to do without voters, and no head can name that change.
func TestWithoutTheBucketReadsGoOnThoughTheLogHasFilledTheDisks(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 50 * ms
	tell(t, p, func(w *world) {
		heal := bucketOutage(w, nil)
		w.runFor(2 * second)
		for _, n := range w.nodes {
			n.resizeDisk(n.disk.UsedBytes())
		}
		w.runFor(w.config.Lease + 5*second)
		w.requireReads()
		heal()
		for _, n := range w.nodes {
			n.resizeDisk(0)
		}
	})
}

// A read-only node shows a head's pending entries after a lease. Every read is checked against that.
func TestNoReadLacksWhatAReadOnlyNodeShowsOfAHeadThatIsNotAnnounced(t *testing.T) {
	for name, c := range map[string]struct {
		nodes  int
		outage fault
	}{
		"the voters vouch": {3, bucketOutage},
		"the head vouches": {1, func(w *world, n *node) func() {
			n.weather.losesRecord = true
			return w.clearWeather
		}},
	} {
		t.Run(name, func(t *testing.T) {
			p := usualPlan(c.nodes, c.nodes)
			p.requestGap = 100 * ms
			p.outageLease = 0 // or the leader commits those entries as soon as the disks work
			tell(t, p, func(w *world) {
				lasts := 2 * w.config.Lease
				for _, n := range w.nodes {
					n.diskHangs = w.now + lasts
				}
				w.until("a head has entries that are not committed", func() bool { return w.head.Tip.Index > w.shown })
				heal := c.outage(w, w.holder())
				w.runFor(lasts)
				w.expect(w.mirrored > w.shown, "a read-only node is ahead of every member")
				heal()
			})
		})
	}
}

// The put is still in doubt, but the head that is read shows that no read-only node has its entries.
func TestWithoutVotersReadsGoOnThoughAPutOfTheHeadIsRefused(t *testing.T) {
	p := usualPlan(1, 1)
	p.requestGap = 100 * ms
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		heal, leader := refusedPuts(w, nil), w.holder().process
		leader.write(w.newWrite(leader), second)
		w.runFor(2 * w.config.Lease)
		w.idle = false
		w.requireReads()
		heal()
	})
}

// A read-only node may come to show the last head's entries, and the leader cannot commit them once its lease has lapsed.
func TestReadsGoOnWithoutTheBucketThoughTheVotersWereLateToSyncTheLastHead(t *testing.T) {
	known.Bug(t, "F5", "not so: every node answers a read")
	tellOfVotersLateToSync(t, 0)
}

func TestTheOutageLeaseCommitsTheLastHeadThoughTheVotersWereLateToSyncIt(t *testing.T) {
	tellOfVotersLateToSync(t, protocol.DefaultOutageLease)
}

func tellOfVotersLateToSync(t *testing.T, outageLease time.Duration) {
	p := usualPlan(3, 3)
	p.outageLease = outageLease
	p.requestGap = 100 * ms
	tell(t, p, func(w *world) {
		for _, n := range w.nodes {
			n.diskHangs = w.now + 2*w.config.Lease
		}
		w.until("a head has entries that are not committed", func() bool { return w.head.Tip.Index > w.shown })
		heal := bucketOutage(w, w.holder())
		w.runFor(3 * w.config.Lease)
		w.requireReads()
		heal()
	})
}

// A head that has landed is then nearly always waiting for its record, and a read-only node may come to show it.
func TestWithoutVotersReadsGoOnThoughPutsAreRefusedInTheMiddleOfWrites(t *testing.T) {
	known.Bug(t, "F101", "not so: every node answers a read")
	p := usualPlan(1, 1)
	p.requestGap = 10 * ms
	tell(t, p, func(w *world) {
		heal := refusedPuts(w, nil)
		w.runFor(2 * w.config.Lease)
		w.requireReads()
		heal()
	})
}

// Any node that reaches the bucket may have taken over by then.
func TestWithoutVotersOrTheBucketReadsGoOnOnlyWhileTheLeaseLasts(t *testing.T) {
	p := usualPlan(1, 1)
	p.requestGap = 100 * ms
	tell(t, p, func(w *world) {
		heal := bucketOutage(w, nil)
		w.requireReads()
		w.runFor(w.config.Lease)
		w.holder().process.read(2*second, func() { w.fail("a read is answered after the lease") })
		w.runFor(3 * second)
		heal()
	})
}

func TestARequestForASealFromBeforeTheLastFlushIsIgnoredInAnOutage(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder()
		from, to := w.others(leader)[0].process, w.others(leader)[1].process
		old := &protocol.Seal{Epoch: w.head.Epoch, Tip: w.head.Tip}
		w.runFor(4 * second)
		heal := bucketOutage(w, nil)
		leader.process.pause()
		w.runFor(700 * ms)
		to.do(from.node.index, func() { to.replica.Receive(from.self, old) })
		w.runFor(300 * ms)
		leader.process.resume()
		w.awaitService(second, w.nodes...)
		heal()
	})
}

func TestAnOldRequestForASealIsIgnoredInAnOutageThoughNothingWasFlushedSince(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder()
		from, to := w.others(leader)[0].process, w.others(leader)[1].process
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		old := &protocol.Seal{Epoch: w.head.Epoch, Tip: w.head.Tip}
		w.runFor(4 * second)
		heal := bucketOutage(w, nil)
		leader.process.pause()
		w.runFor(700 * ms)
		to.do(from.node.index, func() { to.replica.Receive(from.self, old) })
		w.runFor(300 * ms)
		leader.process.resume()
		w.runFor(5 * second)
		w.requireReads()
		heal()
		w.idle = false
	})
}

// The voters have tried the bucket and sealed the epoch, and the bid is the first request to fail.
func TestReadsGoOnThoughTheBucketFailsInTheMiddleOfATakeoverFromALeaderThatStalled(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder()
		resume := pause(w, leader)
		w.holdUpAPlainBid(time.Hour, w.others(leader))
		heal := bucketOutage(w, nil)
		resume()
		w.runFor(5 * second)
		w.requireReadsAtLeast()
		heal()
		w.clearWeather()
	})
}

// The leader reads the records only when most nodes are silent, so its copies may be very old.
func TestAPetitionEndsWithTheProcessThatMadeIt(t *testing.T) {
	p := usualPlan(7, 3)
	p.requestGap = 50 * ms
	tell(t, p, func(w *world) {
		leader, epoch := w.holder(), w.head.Epoch
		learners := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return w.head.Voters.Names(n.name) })
		// With one dead, the three that petition do not outnumber the voters.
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
		w.runFor(w.config.Lease + 2*second)
		w.requireReads()
		endOutage()
		w.expect(w.head.Epoch == epoch, "the leader stays")
	})
}

// LeaseTimeToLive asks for it.
func TestTheLeadersClockCanBeReadInAnOutagePastTheLease(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 50 * ms
	tell(t, p, func(w *world) {
		heal := bucketOutage(w, nil)
		w.runFor(w.config.Lease + second)
		answers := 0
		for _, p := range w.processes() {
			p.submit(replica.NewWrite(store.Proposal{Command: store.Command{Kind: store.KindClock}}), 2*second, func(v store.Result, err error) {
				if err == nil && v.Clock > 0 {
					answers++
				}
			})
		}
		w.runFor(2 * second)
		w.expect(answers == len(w.nodes), "every node is told")
		heal()
	})
}

// The status page shows it.
func TestALeaderSaysWithinSecondsThatItsPutsFail(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 50 * ms
	for name, outage := range map[string]fault{"down": bucketOutage, "refusing puts": refusedPuts} {
		t.Run(name, func(t *testing.T) {
			tell(t, p, func(w *world) {
				failing := func() bool { return w.holder().process.replica.Status().BucketFailing }
				w.afterRenewal()
				w.expect(!failing(), "it says nothing before")
				heal := outage(w, nil)
				w.runFor(5 * second) // before a third of the lease has passed
				w.expect(failing(), "it says so")
				heal()
				w.until("it says so no longer", func() bool { return !failing() })
			})
		})
	}
}

func TestReadsGoOnThoughTheLeaderIsAskedToHandOverInAnOutage(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		heal := bucketOutage(w, nil)
		for range 2 { // before the leader has noticed it, and after its lease has lapsed
			handOver(w, w.follower())
			w.runFor(5 * second)
			w.requireReads()
			w.runFor(w.config.Lease)
		}
		heal()
		w.awaitHealth()
		successor := w.follower()
		handOver(w, successor)
		w.runFor(2 * second)
		w.expect(w.holder() == successor, "it hands over once the bucket is back")
	})
}

func TestReadsGoOnThoughTheLeaderIsAskedToHandOverWhileOnlyItsHeadCanBePut(t *testing.T) {
	for name, spoilt := range map[string]weather{"reads fail": {refusesReads: true}, "records cannot be put": {losesRecord: true}} {
		t.Run(name, func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				for _, n := range w.nodes {
					n.weather = spoilt
				}
				handOver(w, w.follower())
				w.runFor(5 * second)
				w.requireReads()
				w.clearWeather()
			})
		})
	}
}

// Later the leader gives way by itself, as the next story shows.
func TestALeaderThatCannotPutTheHeadDoesNotHandOverWhenAsked(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder().process
		for _, n := range w.nodes {
			n.weather = weather{refusesPuts: true, sparesRecord: true}
		}
		w.runFor(300 * ms) // for a put that is on its way
		handOver(w, w.follower())
		w.runFor(4 * second)
		w.expect(leader.replica.Status().Leading, "it still leads")
		w.clearWeather()
	})
}

// The followers' records land, but so does the leader's own, and it stays.
func TestReadsGoOnWhileOnlyTheRecordsCanBePut(t *testing.T) {
	tellOfOnlyRecords(t, usualPlan(3, 3), (*world).requireReads)
}

// A leader that can take no more writes gives way, in case the fault is its own.
func TestReadsOutlastTheWritesWhileOnlyTheRecordsCanBePut(t *testing.T) {
	p := usualPlan(3, 3)
	p.outageLease = 0
	tellOfOnlyRecords(t, p, (*world).requireReadsAtLeast)
}

func TestALeaderThatAloneCanPutOnlyItsRecordGivesWayWhenWritesStop(t *testing.T) {
	p := usualPlan(3, 3)
	p.outageLease, p.requestGap = 2*p.config.Lease, 50*ms
	tell(t, p, func(w *world) {
		old := w.holder()
		old.weather = weather{refusesPuts: true, sparesRecord: true}
		w.expectGap(3*w.config.Lease, 2*second)
		w.expect(w.holder() != old, "another leads")
		w.clearWeather()
	})
}

func tellOfOnlyRecords(t *testing.T, p plan, requireReads func(*world)) {
	tell(t, p, func(w *world) {
		for _, n := range w.nodes {
			n.weather = weather{refusesPuts: true, sparesRecord: true}
		}
		w.runFor(2 * w.config.Lease)
		requireReads(w)
		w.clearWeather()
	})
}
