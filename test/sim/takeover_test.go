package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/known"
)

// leaveOldRecords puts those of nodes that came and went, of which no running process has heard.
func (w *world) leaveOldRecords(names int) {
	for i := range names {
		old := head.Node{Member: head.Member{Name: fmt.Sprint("old", i), Incarnation: 1}, Seen: w.head.Mark(), Left: true}
		w.expect(w.auditor().PutNode(context.Background(), old) == nil, "a record can be put")
	}
}

func TestAThrottledBucketDelaysATakeoverByUnderASecond(t *testing.T) {
	for _, c := range []struct{ readsPerSecond, oldNames int }{{3, 0}, {20, 50}, {3, 200}} {
		t.Run(fmt.Sprint(c.readsPerSecond, " reads and ", c.oldNames, " names"), func(t *testing.T) {
			p := usualPlan(3, 3)
			p.requestGap = 20 * ms
			tell(t, p, func(w *world) {
				w.leaveOldRecords(c.oldNames)
				for _, n := range w.nodes {
					n.stop(n.start)
					w.awaitHealth()
				}
				w.readsPerSecond = c.readsPerSecond
				w.runFor(2 * second)
				w.afterRenewal()
				old, reads := w.holder(), w.reads
				w.longestGap = 0
				old.kill()
				w.expectGap(second, second)
				w.expect(w.reads-reads <= 6*w.config.Hedge, "it has not read the old records")
				w.readsPerSecond = 0
				old.start()
			})
		})
	}
}

// Its record is too late for its notice, so it must read the head and the records side by side.
func TestAThrottledWinnerLeavesRoomForTwoReadsAtOnce(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		old.kill()
		w.finely("another has won", func() bool { return w.holder() != old })
		winner := w.holder()
		winner.weather.slowRecord = 600 * ms
		w.readsPerSecond, w.readsPaidAt = 3, w.now+second
		w.awaitService(5*second, winner)
		w.readsPerSecond = 0
		w.clearWeather()
		old.start()
	})
}

// It has no word of its leader's last flushes, so it has three listings to make.
func TestAThrottledStandbyTakesOver(t *testing.T) {
	tell(t, usualPlan(2, 1), func(w *world) {
		old := w.holder()
		old.kill()
		w.readsPerSecond = 3
		w.awaitService(w.config.Lease+10*second, w.others(old)...)
		w.readsPerSecond = 0
		old.start()
	})
}

func TestTheLastOfTwoVotersTakesOverOnAThrottledBucket(t *testing.T) {
	tell(t, usualPlan(2, 3), func(w *world) {
		old := w.holder()
		old.process.pause()
		w.readsPerSecond = 3
		w.awaitService(w.config.Lease+20*second, w.others(old)...)
		w.readsPerSecond = 0
		old.process.resume()
	})
}

// Most seeds take about two seconds.
func TestOneOfThreeVotersTakesOverAtOneReadASecond(t *testing.T) {
	tellTimes(t, 100, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		old.kill()
		w.readsPerSecond = 1
		w.awaitService(60*second, w.others(old)...)
		w.readsPerSecond = 0
		old.start()
	})
}

func TestAStandbyTakesOverAtOneReadASecond(t *testing.T) {
	known.SlowBug(t, "traces-1", "(?s)does not serve.*to finish taking over")
	tellTimes(t, 30, usualPlan(2, 1), func(w *world) {
		old := w.holder()
		old.kill()
		w.readsPerSecond = 1
		w.awaitService(90*second, w.others(old)...)
		w.readsPerSecond = 0
		old.start()
	})
}

func TestAThrottledWinnerKeepsTheRecordsThatItHasRead(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.leaveOldRecords(50)
		w.readsPerSecond = 20
		old := w.holder()
		old.kill()
		w.expectGap(6*second, 5*second) // twice what the limit allows for
		w.readsPerSecond = 0
		old.start()
	})
}

func TestNodesWithoutALeaderBackOffFromABucketThatRefusesReads(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.readsPerSecond, w.readsPaidAt = 1, w.now+5*second
		old.kill()
		w.runFor(4 * second)
		w.expect(w.refusedReads < 60, fmt.Sprint("few reads were refused, not ", w.refusedReads))
		w.readsPerSecond = 0
		w.awaitService(second, w.others(old)...)
		old.start()
	})
}

func TestAWinnerThatGaveNoticeReadsNothingAfterItsRecordHasLanded(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		old.kill()
		w.finely("another has won", func() bool { return w.holder() != old })
		winner := w.holder()
		winner.weather.slowRecord = 200 * ms
		w.runFor(150 * ms)
		winner.weather.refusesReads = true
		w.awaitService(200*ms, winner)
		w.clearWeather()
		old.start()
	})
}

// The first winner has read the records, and its own is on its way, when a held bid lands on the head that is put back.
func TestOfTwoWinnersOneServesThoughTheFirstReadTheRecordsEarly(t *testing.T) {
	for _, slow := range []time.Duration{420 * ms, 2500 * ms} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			tell(t, rollbackPlan(3), func(w *world) {
				w.idle = true
				w.runFor(3 * second)
				w.afterRenewal()
				old, last := w.holder(), w.head
				resume := pause(w, old)
				later, first := w.holdUpABid(450*ms, w.others(old))
				later.weather.refusesReads = true
				w.finely("the first has won", func() bool { return w.holder() == first })
				first.weather.slowRecord, old.weather = slow, outOfReach
				w.isolate(later)
				resume()
				w.runFor(80 * ms)
				w.replaceHead(last)
				w.finely("the bid has landed", func() bool { return w.holder() == later })
				later.weather = weather{}
				served := map[*node]bool{}
				for end := w.now + 5*second; w.now < end; w.runFor(ms) {
					for _, n := range []*node{first, later} {
						served[n] = served[n] || n.process.replica.Status().Leading
					}
				}
				w.expect(served[first] != served[later], "just one of them has served")
				w.forked = true
			})
		})
	}
}

// To the leader, the notice looks like that of a winner whose head has been put back.
func TestALeaderGoesOnAloneThoughABidderLeftItsNoticeAndDied(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		leader := w.holder()
		heal := w.isolate(leader)
		bidder, other := w.holdUpABid(time.Hour, w.others(leader))
		other.kill()
		bidder.weather.sparesRecord = true
		w.runFor(100 * ms)
		bidder.kill()
		record, err := w.auditor().ReadNode(context.Background(), w.head.Cluster, bidder.name)
		w.expect(err == nil && record.Bids == w.head.Epoch+1, "the notice stands")
		w.awaitService(3*second, leader)
		w.clearWeather()
		heal()
		bidder.start()
		other.start()
	})
}

// backUpPrefix returns what puts every object back, records too, and deletes all that are newer.
func (w *world) backUpPrefix() (putBack func()) {
	ctx, last, backup := context.Background(), w.head, map[string][]byte{}
	all, _ := w.objects.List(ctx, "")
	for _, o := range all {
		backup[o.Name], _, _ = w.objects.Get(ctx, o.Name)
	}
	return func() {
		all, _ := w.objects.List(ctx, "")
		for _, o := range all {
			w.expect(w.objects.Delete(ctx, o.Name) == nil, "an object can be deleted")
		}
		for name, data := range backup {
			_, err := w.objects.Put(ctx, name, data, bucket.Condition{})
			w.expect(err == nil, "an object can be put back")
		}
		w.replaceHead(last)
	}
}

func TestALeaderThatWasCutOffServesNothingThoughTheWholePrefixIsPutBack(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		old.weather = outOfReach
		w.isolate(old)
		putBack := w.backUpPrefix()
		w.awaitService(2*w.config.Lease, w.others(old)...)
		w.runFor(2 * second)
		putBack()
		w.runFor(5 * second)
		old.weather = weather{}
		served := w.probe(2*requestTimeout, []*node{old})
		w.runFor(10 * second)
		w.expect(!served(old), "it serves nothing")
		w.forked = true
	})
}

// Only the learner's record, which it writes again as it halts, tells of the write.
func TestNobodyTakesOverFromAWholePrefixThatIsPutBackWhileALearnerKnowsBetter(t *testing.T) {
	p := rollbackPlan(3)
	p.nodeCount = 4
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		old, putBack := w.holder(), w.backUpPrefix()
		voters, learner := w.votersAndLearner()
		setWeather(outOfReach, voters...)
		w.partition(voters, []*node{old, learner})
		w.awaitService(2*second, old, learner)
		old.kill()
		putBack()
		w.until("the learner has halted", func() bool { return learner.process.replica.Halted() != nil })
		w.runFor(second)
		w.clearWeather()
		served := w.probe(requestTimeout, voters)
		w.runFor(10 * second)
		w.expect(!served(voters[0]) && !served(voters[1]), "the voters serve nothing")
		w.forked = true
	})
}

// duringAPut runs to some moment of the leader's next put of the head.
func (w *world) duringAPut() {
	p := w.holder().process
	w.runFor(4 * second) // by when it seldom puts its record as well
	w.afterRenewal()
	w.finely("the leader puts the head", func() bool { return p.headPuts[headKey{w.head.Counter + 1, w.head.Epoch, w.head.Skipped}] != 0 })
	w.runFor(w.about(w.bucketLatency / 2))
}

// The followers have read that head by the time that they give the leader up.
func TestALeaderThatFallsSilentDuringAPutOfTheHeadCostsNoBid(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.duringAPut()
		old := w.holder()
		old.losePower()
		w.expectGap(3*second, w.config.LeaderTimeout+240*ms)
		old.start()
	})
}

func TestALeaderThatIsKilledDuringAPutOfTheHeadCostsOneMoreTrip(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.duringAPut()
		old := w.holder()
		old.kill()
		w.expectGap(3*second, 350*ms)
		old.start()
	})
}

// The follower cannot know that its leader has the longer timeout.
func TestTheLeaderOfTwoVotersOutlastsACutFromTheOther(t *testing.T) {
	p := usualPlan(2, 3)
	short := p.config.LeaderTimeout
	p.config.LeaderTimeout, p.config.BucketTimeout = 5*second, second
	tell(t, p, func(w *world) {
		leader, follower := w.holder(), w.follower()
		follower.leaderTimeout = short
		follower.stop(follower.start)
		w.runFor(second)
		w.awaitHealth()
		w.idle = true
		w.runFor(6 * second)
		w.afterRenewal()
		epoch, heal := w.head.Epoch, w.isolate(follower)
		w.runFor(8 * second)
		w.expect(w.holder() == leader && w.head.Epoch == epoch, "the leader is the same")
		heal()
		w.idle = false
	})
}

func init() {
	mistakes = append(mistakes, mistake{name: "a silent voter passes for one on a slow link", story: "TestTheLeaderOfTwoVotersOutlastsACut", edits: []edit{
		{"replication/protocol/voters.go", " || l.silentFor(p) >= l.voterTimeout()", ""}}})
}
