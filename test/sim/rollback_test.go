package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/known"
)

// In these stories a node is cut off, the others go on, and the very head that it knew last is put back.

// putBackBehind puts last back, and lets away reach the bucket again. It must then confirm
// nothing and answer no read. Once the newest head is back, all must serve.
func (w *world) putBackBehind(away *node, last head.Head, after time.Duration, reconnect func()) {
	w.awaitService(2*w.config.Lease, w.others(away)...)
	w.runFor(after)
	newest := w.head
	w.replaceHead(head.Version{Head: last})
	if after > 0 {
		w.until("the others have halted", func() bool { return w.others(away)[0].process.replica.Halted() != nil })
		w.runFor(second)
	}
	away.weather = weather{}
	served := w.probe(2*requestTimeout, []*node{away})
	w.until("it has halted", func() bool { return away.process.replica.Halted() != nil })
	w.runFor(4 * second)
	w.expect(!served(away), "it serves nothing")
	reconnect()
	w.replaceHead(newest)
}

func (w *world) clearWeatherOf(nodes ...*node) {
	for _, n := range nodes {
		n.weather = weather{}
	}
}

func rollbackPlan(replicas int) plan {
	p := usualPlan(3, replicas)
	p.bucketLatency, p.requestGap = 20*ms, 50*ms
	return p
}

// It has not yet missed its voters, so its put lands.
func TestALeaderThatWasCutOffAMomentAgoConfirmsNothingOnAHeadThatIsPutBack(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		old.weather.refusesPuts, old.weather.refusesReads = true, true
		w.putBackBehind(old, w.head.Head, 0, w.isolate(old))
	})
}

func TestALeaderThatWasCutOffAMomentAgoAnswersNoReadByAHeadThatIsPutBack(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		heal, last := w.isolate(old), w.head
		w.awaitService(second, w.others(old)...)
		newest := w.head
		w.replaceHead(last)
		old.process.read(second, func() {})
		w.runFor(2 * second)
		heal()
		w.replaceHead(newest)
		w.idle = false
	})
}

// It has read the records, but before there was a successor.
func TestALeaderThatLostItsVotersAndThenTheBucketConfirmsNothingOnAHeadThatIsPutBack(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		refusedPuts(w, nil)
		heal := w.isolate(old)
		w.runFor(3 * second)
		w.clearWeather()
		old.weather.refusesPuts, old.weather.refusesReads = true, true
		w.putBackBehind(old, w.head.Head, 2*second, heal)
	})
}

// It has no lease to lapse, and so repeats its bid for as long as it is cut off.
func TestACandidateThatWasCutOffConfirmsNothingOnAHeadThatIsPutBack(t *testing.T) {
	tell(t, rollbackPlan(1), func(w *world) {
		away := w.follower()
		away.weather.refusesPuts, away.weather.refusesReads = true, true
		heal := w.isolate(away)
		w.runFor(2 * w.config.Lease)
		last := away.process.head
		w.putBackBehind(away, last, second, func() {
			w.expect(w.head.Counter == last.Counter, "it has put no head")
			heal()
		})
	})
}

// replaceUnrecorded cuts off an idle leader, and lets the others elect one whose record does not land.
func (w *world) replaceUnrecorded() (old *node, last head.Version, heal func()) {
	old, w.idle = w.holder(), true
	w.runFor(3 * second)
	w.afterRenewal()
	heal, last = w.isolate(old), w.head
	w.runFor(w.config.LeaderTimeout - w.config.Heartbeat) // for their trials of the bucket, but not their bids
	for _, n := range w.others(old) {
		n.weather.losesRecord = true
	}
	w.until("there is a successor", func() bool { return w.holder() != old })
	w.probe(second, w.others(old))
	w.runFor(200 * ms)
	return old, last, heal
}

func TestALeaderThatWasCutOffAnswersNoStaleReadThoughNoRecordTellsOfItsSuccessor(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old, last, heal := w.replaceUnrecorded()
		newest := w.head
		w.replaceHead(last)
		old.process.read(second, func() {})
		w.runFor(2 * second)
		w.clearWeather()
		heal()
		w.replaceHead(newest)
		w.idle = false
	})
}

// The old leader has rightly found nothing in the records, and goes on.
func TestASuccessorWhoseRecordLandsAfterARollbackServesNothing(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old, last, heal := w.replaceUnrecorded()
		newest := w.head
		w.replaceHead(last)
		old.weather.refusesPuts = true // or only a recovery would end the story
		w.clearWeatherOf(w.others(old)...)
		served := w.probe(second, w.others(old))
		w.runFor(second)
		w.expect(!slices.ContainsFunc(w.others(old), served), "the successor serves nothing")
		w.replaceHead(newest)
		w.clearWeather()
		heal()
		w.idle = false
	})
}

func TestAWinnerThatCannotPutItsRecordGivesWay(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old, _, heal := w.replaceUnrecorded()
		w.clearWeatherOf(w.others(w.holder())...)
		heal()
		w.awaitService(2*w.config.Lease, old)
		w.clearWeather()
		w.idle = false
	})
}

// bidOverOlderHead puts back the last head that away knew, and lets it reach the bucket again, but not the leader.
func (w *world) bidOverOlderHead(last head.Head, away ...*node) {
	w.holder().cutFromBucket() // so it does not notice
	w.replaceHead(head.Version{Head: last})
	w.clearWeatherOf(away...)
	for end := w.now + w.config.Lease; w.now < end; w.runFor(second) {
		w.probe(second, away)
	}
	for _, n := range away {
		w.expect(n.process.replica.Halted() != nil, "it has halted")
	}
	w.forked = true
}

// No voter has the writes that the bucket alone confirmed.
func TestNobodyTakesOverFromAHeadThatIsPutBackBeforeItsLeaderNotices(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			tell(t, rollbackPlan(replicas), func(w *world) {
				w.idle = true
				w.runFor(150 * second) // by when records are seldom refreshed
				w.idle = false
				leader := w.holder()
				away := w.others(leader)
				for _, n := range away {
					n.weather.refusesPuts, n.weather.refusesReads = true, true
				}
				w.isolate(leader)
				w.runFor(w.config.Lease + 2*second)
				w.bidOverOlderHead(away[0].process.head, away...)
			})
		})
	}
}

// dieAfterOneWrite has a leader without voters confirm a write and die, and puts the head back by that one put.
func (w *world) dieAfterOneWrite() {
	leader := w.holder()
	w.isolate(leader)
	last := w.head
	w.awaitService(second, leader)
	leader.kill()
	w.replaceHead(last)
	w.idle, w.forked = false, true
	w.runFor(2 * w.config.Lease)
}

func TestNobodyTakesOverFromAHeadThatIsPutBackJustAfterItsLeaderDied(t *testing.T) {
	tell(t, rollbackPlan(1), func(w *world) {
		w.idle = true
		w.runFor(10 * second)
		w.afterRenewal()
		w.dieAfterOneWrite()
	})
}

// A put that hung must not land on top of the one that told of the write.
func TestNobodyTakesOverFromAHeadThatIsPutBackThoughAnOldRecordLandsLate(t *testing.T) {
	tell(t, rollbackPlan(1), func(w *world) {
		leader := w.holder()
		w.idle = true
		w.runFor(10 * second)
		leader.delayed = delayedPut{"nodes/", 5 * second}
		w.until("a put of its record hangs", func() bool { return leader.delayed.prefix == "" })
		w.runFor(4500 * ms)
		w.dieAfterOneWrite()
	})
}

// dieAfterWritesAlone cuts off an idle leader, has it confirm some writes through the bucket and die, and puts back the head from before them.
func (w *world) dieAfterWritesAlone(writes int, then weather) {
	leader := w.holder()
	w.idle = true
	w.runFor(10 * second)
	w.afterRenewal()
	for _, n := range w.others(leader) {
		n.weather.refusesPuts, n.weather.refusesReads = true, true
	}
	last := w.head
	w.isolate(leader)
	for range writes {
		w.awaitService(w.config.Lease, leader)
	}
	leader.kill()
	w.replaceHead(last)
	for _, n := range w.others(leader) {
		n.weather = then
	}
	w.idle, w.forked = false, true
	w.runFor(2 * w.config.Lease)
}

func TestNobodyTakesOverFromAHeadThatIsPutBackThoughItsLeadersRecordCannotBeRead(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.dieAfterWritesAlone(2, weather{cannotGet: objname.Node(w.head.Cluster, w.holder().name)})
	})
}

// The bid has the counter of the head that was lost. So has the record of the winner's follower, which is read before the old leader's.
func TestNobodyTakesOverFromAHeadThatIsPutBackByOnePutThoughItsLeaderIsLastByName(t *testing.T) {
	tellOfALeaderLastByName(t, func(w *world) { w.dieAfterWritesAlone(1, weather{slowReplies: 100 * ms, sparesRecord: true}) })
}

func TestNobodyTakesOverFromAHeadThatIsPutBackByOnePutThoughTheWinnerReadsTheRecordsLate(t *testing.T) {
	tellOfALeaderLastByName(t, func(w *world) {
		old := w.holder()
		w.every(second, func() {
			if w.holder() != old {
				w.clearWeather()
			}
		})
		w.dieAfterWritesAlone(1, weather{refusesReads: true})
	})
}

func tellOfALeaderLastByName(t *testing.T, story func(w *world)) {
	tell(t, rollbackPlan(3), func(w *world) {
		if old, last := w.holder(), w.node("c"); old != last {
			w.node("a").weather.refusesPuts, w.node("b").weather.refusesPuts = true, true
			old.kill()
			w.until("the last by name leads", func() bool { return w.holder() == last })
			w.clearWeather()
			old.start()
			w.awaitHealth()
		}
		story(w)
	})
}

// The others see a second winner of their epoch, and halt. No record tells of it, so it has confirmed nothing.
func TestNodesGoOnWhenTheNewestHeadIsBackThoughABidLandedOnTheOlderOne(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		last := w.head
		old.kill()
		bidder, rival := w.holdUpABid(2*second, w.others(old))
		bidder.weather.refusesReads = true
		w.finely("the rival has won", func() bool { return w.holder() == rival })
		heal := w.isolate(bidder)
		old.start()
		w.awaitService(2*second, rival)
		newest := w.head
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == bidder })
		w.clearWeather()
		w.runFor(5 * second)
		heal()
		w.replaceHead(newest)
		w.idle = false
		w.runFor(2 * w.config.Lease)
		w.expect(rival.process.replica.Halted() == nil, "the others go on from the newest head")
	})
}

// finely is until, to the millisecond.
func (w *world) finely(what string, holds func() bool) {
	for end := w.now + w.config.Lease; !holds(); w.runFor(ms) {
		w.expect(w.now < end, what)
	}
}

// makeSealsFinal gives the nodes a shorter lease, so that their seals dismiss too. A winner can then serve
// without hearing from anybody again, and nothing but its announcement stops a second one.
func makeSealsFinal(nodes ...*node) {
	for _, n := range nodes {
		n.process.replica.Lease -= ms
	}
}

// holdUpABid is holdUpAPlainBid with final seals.
func (w *world) holdUpABid(d time.Duration, two []*node) (bidder, other *node) {
	makeSealsFinal(two...)
	return w.holdUpAPlainBid(d, two)
}

// holdUpAPlainBid runs until one of two nodes has sent a bid, which hangs for d before it lands. Its later puts fail.
func (w *world) holdUpAPlainBid(d time.Duration, two []*node) (bidder, other *node) {
	bidder, other = two[0], two[1]
	for _, n := range two {
		n.delayed, n.weather = delayedPut{"head", d}, weather{refusesPuts: true, sparesRecord: true}
	}
	w.finely("a bid is sent", func() bool { return bidder.delayed.prefix == "" || other.delayed.prefix == "" })
	if other.delayed.prefix == "" {
		bidder, other = other, bidder
	}
	other.delayed, other.weather, bidder.weather.sparesRecord = delayedPut{}, weather{}, false
	return bidder, other
}

// Under some kinds of encryption an ETag is no digest of the bytes.
func TestWritesGoOnWhenTheHeadIsStoredAgainUnderAnotherETag(t *testing.T) {
	for name, missing := range map[string]time.Duration{"in place": 0, "after it was lost": 4 * second} {
		t.Run(name, func(t *testing.T) {
			tell(t, rollbackPlan(3), func(w *world) {
				newest := w.head
				w.replaceHead(head.Version{})
				w.runFor(missing)
				etag, err := w.objects.Put(context.Background(), "head", append(newest.Encode(), '\n'), bucket.Condition{})
				w.expect(err == nil && etag != newest.ETag, "the head has another ETag")
				w.head = head.Version{Head: newest.Head, ETag: etag}
				w.runFor(5 * second)
				w.expect(w.head.Counter > newest.Counter, "the head has moved")
			})
		})
	}
}

// Each renewal then takes two puts, which must not pass for the leader's own trouble.
func TestASlowBucketDeposesNoLeaderWithoutVoters(t *testing.T) {
	tell(t, rollbackPlan(1), func(w *world) {
		epoch := w.head.Epoch
		for _, n := range w.nodes {
			n.weather.slowWrites = 2 * second
		}
		w.runFor(60 * second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		w.clearWeather()
	})
}

// A bid that lands on a head that is put back wins an epoch that has a leader already. This
// second winner has inherited a write that the first gave up, and a learner hears them both.
func TestAFollowerDoesNotMixUpTwoWinnersOfOneEpoch(t *testing.T) {
	p := rollbackPlan(5)
	p.nodeCount = 6
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		old, last := w.holder(), w.head
		var voters []*node
		var learner *node
		for _, n := range w.others(old) {
			if last.Voters.Names(n.name) {
				voters = append(voters, n)
			} else {
				learner = n
			}
		}
		late, rest := voters[0], voters[1:]
		old.cutFromBucket()
		w.cut([]*node{old}, rest)
		old.process.write(w.newWrite(old.process), second)
		w.runFor(20 * ms)
		old.kill()

		late.weather = weather{slowWrites: 2 * second, sparesRecord: true, refusesReads: true}
		learner.weather.refusesReads = true
		w.until("it has bid", func() bool {
			return late.process.headPuts[headKey{last.Counter + 1, last.Epoch + 1, last.Skipped}] != 0
		})
		heal := w.partition([]*node{late, learner}, rest)
		shown := w.shown
		w.until("another serves", func() bool { return w.shown > shown })
		first := w.holder()
		w.expect(first != late, "its bid is still on its way")
		first.cutFromBucket()
		w.replaceHead(last)
		w.forked = true
		// It leads only if it finds nothing in the records, and is then kept from confirming by the bucket.
		for _, n := range rest {
			n.weather.losesRecord = true
		}
		w.finely("the bid has landed", func() bool { return w.holder() == late })
		for _, n := range rest {
			w.expect(w.objects.Delete(context.Background(), objname.Node(last.Cluster, n.name)) == nil, "the records can be deleted")
		}
		late.weather = weather{refusesPuts: true}
		w.until("the learner follows the second winner", func() bool { return learner.process.replica.Route().Leader == late.name })
		heal()
		w.runFor(3 * second)
	})
}

// A node has one process here, so the story leaves in the bucket what a second one would have.
func TestALeaderThatWasReplacedUnderItsOwnNameServesNothingOnAHeadThatIsPutBack(t *testing.T) {
	for _, pause := range []time.Duration{20 * second, 2 * time.Minute} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			tell(t, usualPlan(1, 1), func(w *world) {
				w.idle = true
				w.runFor(3 * time.Minute)
				w.afterRenewal()
				w.runFor(second)
				old := w.holder()
				old.process.pause()
				w.runFor(pause)
				heir := head.Node{Member: old.process.self, Serial: 1, Seen: w.head.Mark()}
				heir.Incarnation++
				heir.Seen.Holder, heir.Seen.Epoch, heir.Seen.Counter = heir.Member, w.head.Epoch+1, w.head.Counter+2
				name := objname.Node(w.head.Cluster, old.name)
				_, err := w.objects.Put(context.Background(), name, heir.Encode(), bucket.Condition{})
				w.expect(err == nil, "the record can be put")
				w.replaceHead(w.head)

				old.process.resume()
				served := w.probe(2*w.config.Lease, w.nodes)
				w.runFor(2 * time.Minute)
				w.expect(!served(old) && old.process.replica.Halted() != nil, "it has halted, and served nothing")
				record, _, _ := w.objects.Get(context.Background(), name)
				w.expect(bytes.Equal(record, heir.Encode()), "the record still tells of the later head")
				w.forked = true
			})
		})
	}
}

// The twin has read the leader's newest head, which the leader takes in only once its record has told of the one before.
func TestALeaderWithoutVotersGoesOnThoughATwinsRecordTellsOfItsOwnNewestHead(t *testing.T) {
	tell(t, usualPlan(1, 1), func(w *world) {
		w.runFor(3 * second)
		leader := w.holder()
		leader.weather.losesRecord = true
		w.runFor(2 * second)
		twin := head.Node{Member: leader.process.self, Serial: 1, Seen: w.head.Mark()}
		twin.Incarnation++
		_, err := w.objects.Put(context.Background(), objname.Node(w.head.Cluster, leader.name), twin.Encode(), bucket.Condition{})
		w.expect(err == nil, "the record can be put")
		w.clearWeather()
		w.awaitService(5*second, leader)
	})
}

// The put is on its way before there is anything to notice.
func TestALeaderThatWasCutOffPutsNothingOnAHeadThatIsPutBack(t *testing.T) {
	known.Bug(t, "R1", "not so: the head stays as it was put back")
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		last := w.head
		old.weather.slowWrites = 3 * second
		w.runFor(1500 * ms)
		heal := w.isolate(old)
		w.awaitService(second, w.others(old)...)
		newest := w.head
		w.replaceHead(last)
		w.runFor(4 * second)
		w.expect(w.head.Counter == last.Counter, "the head stays as it was put back")
		w.clearWeather()
		heal()
		w.replaceHead(newest)
	})
}

// The leader takes in a head before it is announced, and puts the next.
func TestALeaderWithoutVotersConfirmsNoWriteByAHeadOfWhichNoRecordTells(t *testing.T) {
	tell(t, usualPlan(1, 1), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		tip := w.head.Tip
		w.holder().weather.losesRecord = true
		served := w.probe(10*second, w.nodes)
		w.runFor(7 * second)
		w.expect(w.head.Tip != tip && !served(w.holder()), "the write is in the head, and is not confirmed")
		w.clearWeather()
		w.idle = false
	})
}

// Such heads renew its lease, but a rival waits out only that of the head which is put back.
func TestALeaderWithoutVotersAnswersNoReadByAHeadOfWhichNoRecordTells(t *testing.T) {
	tell(t, rollbackPlan(1), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(10 * second)
		w.afterRenewal()
		last, leaseEnd, others := w.head, old.process.leaseEnd, w.others(old)
		w.isolate(old)
		for _, n := range others {
			n.weather.refusesPuts, n.weather.refusesReads = true, true
		}
		old.weather.losesRecord = true
		w.runFor(12 * second)
		w.expect(w.head.Counter > last.Counter, "it has put the head again")
		old.cutFromBucket()
		w.replaceHead(last)
		w.forked, old.process.leaseEnd = true, leaseEnd
		w.clearWeatherOf(others...)
		w.awaitService(w.config.Lease, others...)
		old.process.read(second, func() {})
		w.runFor(2 * second)
	})
}

// A write waits for the put that is under way, its own head and its record, but for no other head's record.
func TestWithoutVotersARecordGoesUpBesideTheNextHead(t *testing.T) {
	p := usualPlan(1, 1)
	p.requestGap = 200 * ms
	tell(t, p, func(w *world) {
		w.holder().weather.slowWrites = 2 * second
		counter := w.head.Counter
		w.runFor(2 * time.Minute)
		w.expect(w.head.Counter-counter > 40, "heads follow each other more quickly than two puts would allow")
		w.expect(w.holder().process.replica.Status().CommitTook >= 2*second, "the node knows that commits are slow")
		w.clearWeather()
	})
}
