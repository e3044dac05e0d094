package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/known"
)

// In these stories a head is put back, and the record that tells of it is hard to get at, or a second branch has begun.

// expectNoSuccessor fails if a later leader has served. One that had overlooked the record would
// lose no write in these stories, since it would inherit the chunks that the head no longer names.
func (w *world) expectNoSuccessor(epoch entry.Epoch) {
	w.expect(w.newest().Position().Epoch == epoch, "nobody has gone on from the older head")
}

// By then every other record is an hour newer. The operator who deletes it decides to do without.
func TestNobodyTakesOverFromAHeadThatIsPutBackThoughItsLeadersRecordCannotBeReadForHours(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		epoch := w.head.Epoch
		w.dieAfterWritesAlone(2, weather{cannotGet: objname.Node(w.head.Cluster, w.holder().name)})
		w.bucketSkew += 2 * time.Hour
		w.runFor(70 * second)
		w.expectNoSuccessor(epoch)
	})
}

func TestATakeoverGoesOnOnceARecordThatCannotBeReadIsDeleted(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		record := objname.Node(w.head.Cluster, old.name)
		old.kill()
		for _, n := range w.others(old) {
			n.weather.cannotGet = record
		}
		w.runFor(2 * w.config.Lease)
		w.expect(w.objects.Delete(context.Background(), record) == nil, "it can be deleted")
		w.clearWeather()
		w.awaitService(w.config.Lease, w.others(old)...)
		old.start()
	})
}

// The first winner dies before it has read the records. Two bids then outnumber the one put that was lost.
func TestNobodyTakesOverFromAHeadThatIsPutBackThoughASecondBidFollowsTheFirst(t *testing.T) {
	p := rollbackPlan(5)
	p.nodeCount = 5
	tell(t, p, func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(10 * second)
		w.afterRenewal()
		last, rest := w.head, w.others(old)
		for _, n := range rest {
			n.weather.refusesPuts, n.weather.refusesReads = true, true
		}
		w.isolate(old)
		w.awaitService(w.config.Lease, old)
		old.kill()
		w.replaceHead(last)
		for _, n := range rest {
			n.weather.refusesPuts = false
		}
		w.finely("the first bid has landed", func() bool { return w.holder() != old })
		first := w.holder()
		w.runFor(200 * ms)
		first.kill()
		w.finely("the second bid has landed", func() bool { return w.holder() != first })
		w.runFor(200 * ms)
		w.clearWeather()
		w.idle, w.forked = false, true
		w.runFor(2 * w.config.Lease)
		w.expectNoSuccessor(last.Epoch)
	})
}

// The bidder has heard the winner by then, so nobody goes on from its bid.
func TestNodesGoOnWhenTheNewestHeadIsBackThoughALosersBidLandedOnTheOlderOne(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		w.finely("its last put has landed", func() bool { return old.process.head.Counter == w.head.Counter })
		old.kill()
		w.runFor(ms)
		bidder, rival := w.holdUpABid(2*second, w.others(old))
		last := w.head
		w.awaitService(second, rival)
		w.clearWeather()
		newest := w.head
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == bidder })
		w.runFor(8 * second)
		w.expect(bidder.process.replica.Halted() != nil && rival.process.replica.Halted() != nil, "both have halted")
		w.replaceHead(newest)
		w.awaitService(w.config.Lease, bidder, rival)
		old.start()
	})
}

// The bidder heard the voters a moment ago, and so leads at once. Each branch then has a record, and neither says that it confirmed nothing.
func TestNodesGoOnWhenTheNewestHeadIsBackThoughASecondWinnerHasLed(t *testing.T) {
	known.Bug(t, "R1", "not so: the others go on from the newest head")
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		last := w.head
		old.kill()
		bidder, rival := w.holdUpABid(400*ms, w.others(old))
		bidder.weather.refusesReads = true
		w.finely("the rival has won", func() bool { return w.holder() == rival })
		heal := w.isolate(bidder)
		w.runFor(50 * ms)
		newest := w.head
		w.replaceHead(last)
		rival.weather.refusesPuts = true
		w.finely("the bid has landed", func() bool { return w.holder() == bidder })
		bidder.weather = weather{}
		w.runFor(5 * second)
		w.clearWeather()
		heal()
		old.start()
		w.replaceHead(newest)
		w.idle = false
		w.runFor(2 * w.config.Lease)
		w.expect(rival.process.replica.Halted() == nil, "the others go on from the newest head")
	})
}

// The learner saw the second branch before any record told it of the takeover on the first.
func TestEveryNodeGoesOnWhenTheNewestHeadIsBackThoughOneHadNotHeardOfItsEpoch(t *testing.T) {
	tellOfAnUnheardEpoch(t, func(*world, *node) {})
}

// As above, but the first branch has gone on to a further epoch by the time that the learner reads the head.
func TestEveryNodeGoesOnWhenTheNewestHeadIsBackThoughOneSeesOnlyALaterEpoch(t *testing.T) {
	tellOfAnUnheardEpoch(t, func(w *world, learner *node) {
		learner.weather.refusesReads = true
		w.runFor(w.config.Lease)
		leader := w.holder()
		leader.kill()
		w.until("another leads", func() bool { return w.holder() != leader })
		leader.start()
		w.clearWeather()
	})
}

func tellOfAnUnheardEpoch(t *testing.T, onceItIsBack func(w *world, learner *node)) {
	p := rollbackPlan(3)
	p.nodeCount = 4
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(10 * second)
		w.afterRenewal()
		old, rival := w.holder(), w.head
		learner := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return !rival.Voters.Names(n.name) })]
		w.runFor(w.config.Lease / 2)
		for _, n := range w.others(learner) {
			n.weather.losesRecord = true
		}
		learner.weather.refusesReads = true
		heal := w.isolate(learner)
		old.kill()
		w.finely("another has won", func() bool { return w.holder() != old })
		newest := w.head
		for _, n := range w.others(learner) {
			n.cutFromBucket()
		}
		// What a bid that was held up makes of the older head.
		rival.Counter, rival.Epoch, rival.Holder = rival.Counter+1, rival.Epoch+1, head.Member{Name: old.name, Incarnation: 1}
		w.replaceHead(rival)
		learner.weather = weather{}
		w.until("the learner has halted", func() bool { return learner.process.replica.Halted() != nil })
		w.replaceHead(newest)
		w.clearWeather()
		heal()
		old.start()
		w.idle = false
		onceItIsBack(w, learner)
		shown := w.shown
		w.runFor(4 * w.config.Lease)
		w.expect(w.shown > shown, "the others serve")
		w.expect(learner.process.replica.Halted() == nil, "the learner goes on too")
	})
}

// The second winner has served, since no record told of the first. To go on from the first branch would lose its writes.
func TestNodesStayHaltedWhenTheFirstBranchIsBackIfTheSecondHasServed(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		last := w.head
		old.kill()
		later, first := w.holdUpABid(2*second, w.others(old))
		later.weather.refusesReads, first.weather.losesRecord = true, true
		w.finely("the first has won", func() bool { return w.holder() == first })
		w.isolate(later)
		first.weather.refusesPuts = true
		newest := w.head
		w.runFor(100 * ms)
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == later })
		w.until("the first has halted", func() bool { return first.process.replica.Halted() != nil })
		later.weather = weather{}
		w.awaitService(w.config.Lease, later)
		w.runFor(2 * second) // for the first to see that head
		later.kill()
		w.replaceHead(newest)
		w.clearWeather()
		w.idle, w.forked = false, true
		for end := w.now + 2*w.config.Lease; w.now < end; {
			w.runFor(10 * ms)
			w.expect(first.process.replica.Halted() != nil && w.head.Counter == newest.Counter, "it is still halted, and has put no head")
		}
	})
}

// The lost put flushed nothing. It named a new voter, with whom alone the leader then confirmed a write.
func TestNobodyTakesOverFromAHeadThatIsPutBackByAChangeOfVotersThoughASecondBidFollows(t *testing.T) {
	p := rollbackPlan(3)
	p.nodeCount = 4
	tell(t, p, func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(10 * second)
		w.afterRenewal()
		last := w.head
		var voters []*node
		var learner *node
		for _, n := range w.others(old) {
			if last.Voters.Names(n.name) {
				voters = append(voters, n)
			} else {
				learner = n
			}
		}
		for _, n := range voters {
			n.weather.refusesPuts, n.weather.refusesReads = true, true
		}
		w.partition(voters, []*node{old, learner})
		w.finely("the voters change", func() bool { return w.head.Voters.Names(learner.name) })
		w.runFor(300 * ms)
		old.weather.refusesPuts = true
		w.awaitService(second, old)
		old.kill()
		learner.kill()
		w.expect(w.head.Tip == last.Tip, "nothing has been flushed")
		lost := w.head.Counter
		w.replaceHead(last)
		for _, n := range voters {
			n.weather.refusesPuts = false
		}
		// A winner that cannot read the records gives way.
		w.await(8*w.config.Lease, func() string {
			if w.head.Counter <= lost {
				return "the bids do not outnumber the puts that were lost"
			}
			return ""
		})
		w.clearWeather()
		w.idle, w.forked = false, true
		w.runFor(2 * w.config.Lease)
	})
}

// The bidder hears that it has won. If it led at once, its record would tell of a second branch.
func TestNodesGoOnWhenTheNewestHeadIsBackThoughACutOffBidderHeardOfItsWin(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		last, bidder, rival := w.head, w.others(old)[0], w.others(old)[1]
		bidder.weather = weather{slowWrites: 2 * second, sparesRecord: true, refusesReads: true}
		rival.weather = weather{refusesPuts: true, sparesRecord: true}
		old.kill()
		w.finely("it has bid", func() bool {
			return bidder.process.headPuts[headKey{last.Counter + 1, last.Epoch + 1, last.Skipped}] != 0
		})
		w.finely("its rival has bid", func() bool {
			return rival.process.headPuts[headKey{last.Counter + 1, last.Epoch + 1, last.Skipped}] != 0
		})
		heal := w.isolate(bidder)
		rival.weather = weather{}
		w.finely("the rival has won", func() bool { return w.holder() == rival })
		w.runFor(200 * ms)
		newest := w.head
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == bidder })
		w.runFor(100 * ms)
		w.clearWeather()
		w.runFor(5 * second)
		heal()
		w.replaceHead(newest)
		old.start()
		w.idle = false
	})
}

// It has read the records in search of petitions. A put after that could only lose, or land on a head that was put back.
func TestALeaderThatHasReadOfItsSuccessorPutsNothingOnAHeadThatIsPutBack(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		heal, last := w.isolate(old), w.head
		w.runFor(450 * ms)
		// Two petitions would depose it.
		voter := w.others(old)[0]
		if voter == w.holder() {
			voter = w.others(old)[1]
		}
		w.expect(w.objects.Delete(context.Background(), objname.Node(last.Cluster, voter.name)) == nil, "a record can be deleted")
		voter.weather.losesRecord = true
		w.runFor(200 * ms)
		newest := w.head
		w.expect(newest.Epoch > last.Epoch, "there is a successor")
		w.replaceHead(last)
		old.process.write(w.newWrite(old.process), second)
		w.runFor(2 * second)
		w.expect(w.head.Counter == last.Counter, "the head stays as it was put back")
		w.clearWeather()
		heal()
		w.replaceHead(newest)
		w.idle = false
	})
}

// While the first winner's record is on its way, the head is put back, a second winner serves, and the first one's head is put back.
func TestAWinnerWhoseRecordIsSlowConfirmsNothingIfASecondHasServedMeanwhile(t *testing.T) {
	tell(t, rollbackPlan(1), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		last := w.head
		old.kill()
		first, later := w.others(old)[0], w.others(old)[1]
		first.weather.refusesPuts, later.weather.refusesPuts, later.delayed = true, true, delayedPut{"head", 3 * second}
		w.until("a bid hangs", func() bool { return later.delayed.prefix == "" })
		later.weather.refusesReads, first.weather = true, weather{slowRecord: 8 * second}
		w.isolate(later)
		w.finely("the first has won", func() bool { return w.holder() == first })
		w.runFor(1500 * ms)
		w.states = w.states[:w.shown+1] // nobody has been shown what it has flushed
		first.weather.refusesReads = true
		newest := w.head
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == later })
		later.weather = weather{}
		w.until("the second serves", func() bool { return later.process.replica.Status().Leading })
		w.awaitService(second, later)
		later.kill()
		w.replaceHead(newest)
		w.clearWeather()
		w.idle, w.forked = false, true
		w.runFor(w.config.Lease)
	})
}

// A winner that hears most nodes reads no petitions, so only its announcement can tell it of the second.
func TestAWinnerWhoseRecordIsSlowConfirmsNothingThoughItHearsAFollower(t *testing.T) {
	tell(t, rollbackPlan(1), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		last := w.head
		old.weather = outOfReach
		resume := pause(w, old)
		first, later := w.others(old)[0], w.others(old)[1]
		first.weather.refusesPuts, later.weather.refusesPuts, later.delayed = true, true, delayedPut{"head", 3 * second}
		w.until("a bid hangs", func() bool { return later.delayed.prefix == "" })
		later.weather.refusesReads, first.weather = true, weather{slowRecord: 8 * second}
		w.isolate(later)
		w.finely("the first has won", func() bool { return w.holder() == first })
		resume()
		w.runFor(1500 * ms)
		first.weather.refusesReads = true
		newest := w.head
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == later })
		later.weather = weather{}
		w.until("the second serves", func() bool { return later.process.replica.Status().Leading })
		w.awaitService(second, later)
		later.kill()
		w.replaceHead(newest)
		w.clearWeatherOf(first)
		w.idle, w.forked = false, true
		w.runFor(w.config.Lease)
	})
}

// It checked the head just before it was replaced, and with so long a ProgressTimeout that check still counts.
func TestALeaderThatCanReadOnlyTheRecordsRepeatsNoPutOnceTheyTellOfASuccessor(t *testing.T) {
	p := rollbackPlan(3)
	p.config.ProgressTimeout, p.config.Lease = 6*second, 60*second
	tell(t, p, func(w *world) {
		old := w.holder()
		w.afterRenewal()
		old.weather.refusesPuts = true
		last := w.head
		w.until("it puts the head", func() bool { return old.process.headPuts[headKey{last.Counter + 1, last.Epoch, last.Skipped}] != 0 })
		hear := deafness(w, old)
		w.runFor(700 * ms)
		old.weather.cannotGet = objname.Head
		heal := both(hear, muteness(w, old))
		w.awaitService(2*second, w.others(old)...)
		w.runFor(second)
		newest := w.head
		w.replaceHead(last)
		old.weather.refusesPuts = false
		w.runFor(3 * second)
		w.expect(w.head.Counter == last.Counter, "the head stays as it was put back")
		w.clearWeather()
		heal()
		w.replaceHead(newest)
	})
}
