package sim

import (
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// In these stories a second winner leads on a head that was put back, while the first branch has a write that only its voters hold.

var outOfReach = weather{refusesPuts: true, refusesReads: true}

func setWeather(to weather, nodes ...*node) {
	for _, n := range nodes {
		n.weather = to
	}
}

// votersAndLearner returns the followers of a cluster with one node to spare.
func (w *world) votersAndLearner() (voters []*node, learner *node) {
	for _, n := range w.others(w.holder()) {
		if w.head.Voters.Names(n.name) {
			voters = append(voters, n)
		} else {
			learner = n
		}
	}
	return voters, learner
}

// confirmUnflushed has the winner confirm a write with its side, which then hears no more from the bucket.
func (w *world) confirmUnflushed(side ...*node) {
	winner := w.holder().process
	w.finely("the winner serves", func() bool { return winner.replica.Status().Leading })
	setWeather(outOfReach, side...)
	x := w.newWrite(winner)
	winner.write(x, second)
	w.finely("a write is confirmed", func() bool { return x.answered })
}

// The second winner cannot read the records, and gives way. A head of the next epoch would pass them all.
func TestASecondWinnersWordDoesNotCloseTheFirstOnesEpoch(t *testing.T) {
	p := rollbackPlan(3)
	p.nodeCount = 4
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		old, last := w.holder(), w.head
		voters, learner := w.votersAndLearner()
		learner.weather = outOfReach
		resume := pause(w, old)
		later, first := w.holdUpABid(600*ms, voters)
		later.weather.refusesReads = true
		w.finely("the first has won", func() bool { return w.holder() == first })
		w.partition([]*node{later, learner}, []*node{first, old})
		resume()
		w.confirmUnflushed(first, old)
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == later })
		later.weather = weather{}
		w.finely("the second winner leads", func() bool { return later.process.replica.Route().Leader == later.name })
		setWeather(weather{refusesReads: true}, later, learner)
		w.runFor(w.config.Lease)
		w.expect(later.process.replica.Route().Epoch != last.Epoch+1, "the second winner has given way")
		w.clearWeatherOf(later, learner)
		w.idle, w.forked = false, true
		w.runFor(2 * w.config.Lease)
	})
}

// The seals are the usual ones, and one voter would answer the dismissals of both winners. So only the first one's record stops the second.
func TestASecondWinnerConfirmsNothingThoughItsDismissalGetsThrough(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		old, last := w.holder(), w.head
		resume := pause(w, old)
		later, first := w.holdUpAPlainBid(2*second, w.others(old))
		later.weather.refusesReads = true
		w.finely("the first has won", func() bool { return w.holder() == first })
		reconnect := w.isolate(later)
		old.weather = outOfReach
		resume()
		w.confirmUnflushed(first, old)
		first.losePower()
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == later })
		later.weather = weather{}
		reconnect()
		w.idle, w.forked = false, true
		for end := w.now + w.config.Lease; w.now < end; w.runFor(10 * ms) {
			w.expect(!later.process.replica.Status().Leading, "the second winner does not serve")
		}
	})
}

// The second winner has inherited more than the first, so an entry of its own would end the highest log of the epoch.
func TestATakeoverDoesNotPreferASecondWinnersLogToAConfirmedWrite(t *testing.T) {
	p := rollbackPlan(5)
	p.nodeCount = 5
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		old, last := w.holder(), w.head
		later, rest := w.others(old)[0], w.others(old)[1:]
		old.weather = outOfReach
		heal := w.cut([]*node{old}, rest)
		for range 6 {
			old.process.write(w.newWrite(old.process), second)
			w.runFor(5 * ms)
		}
		old.kill()
		later.delayed, later.weather = delayedPut{"head", 600 * ms}, weather{refusesPuts: true, refusesReads: true, sparesRecord: true}
		w.finely("a bid is sent", func() bool { return later.delayed.prefix == "" })
		later.weather = outOfReach
		heal = both(heal, w.cut([]*node{later}, rest))
		w.finely("the first has won", func() bool { return w.holder() != old })
		heal = both(heal, w.cut(rest, []*node{later}))
		w.confirmUnflushed(rest...)
		newest := w.head
		w.replaceHead(last)
		w.finely("the bid has landed", func() bool { return w.holder() == later })
		later.weather = weather{refusesPuts: true, losesRecord: true, cannotGet: objname.Node(last.Cluster, newest.Holder.Name)}
		w.finely("the second winner leads", func() bool { return later.process.replica.Route().Leader == later.name })
		w.runFor(100 * ms)
		for _, n := range w.nodes {
			n.losePower()
		}
		w.replaceHead(newest)
		w.clearWeather()
		heal()
		for _, n := range w.nodes {
			n.start()
		}
		w.idle = false
	})
}

// The second branch halts for another reason, and knows nothing of the first. A snapshot is saved where the log reaches furthest.
func TestNoHaltedNodeOfASecondBranchReachesFurtherThanAConfirmedWrite(t *testing.T) {
	p := rollbackPlan(3)
	p.nodeCount = 4
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(10 * second)
		w.afterRenewal()
		old, last := w.holder(), w.head
		voters, learner := w.votersAndLearner()
		setWeather(outOfReach, voters...)
		w.partition(voters, []*node{old, learner})
		w.finely("the voters change", func() bool { return w.head.Voters.Names(learner.name) })
		w.runFor(300 * ms)
		w.confirmUnflushed(old, learner)
		old.kill()
		w.replaceHead(last)
		setWeather(weather{cannotGet: objname.Node(last.Cluster, old.name)}, voters...)
		w.finely("a bid has landed", func() bool { return w.holder() != old })
		w.runFor(second)
		w.replaceHead(head.Version{})
		learner.weather = weather{losesRecord: true}
		w.until("all have halted", func() bool {
			return !slices.ContainsFunc(w.processes(), func(p *process) bool { return p.replica.Halted() == nil })
		})
		for _, n := range voters {
			w.expect(n.process.replica.Reach().Compare(learner.process.replica.Reach()) < 0, "the node with the write reaches furthest")
		}
		w.forked = true
	})
}

// A voter has let go of what the bucket held. The taker has not heard of that head, nor has any record.
func TestNobodyTakesOverFromAHeadThatIsPutBackPastAVotersLog(t *testing.T) {
	p := rollbackPlan(3)
	p.config.RecentBytes, p.config.FlushInterval = 1, 200*ms
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(10 * second)
		w.afterRenewal()
		old, last := w.holder(), w.head
		taker, voter := w.others(old)[0], w.others(old)[1]
		taker.weather, voter.weather = outOfReach, outOfReach
		w.cut([]*node{old}, []*node{taker})
		w.awaitService(second, old)
		w.finely("the voter has the next head", func() bool { return voter.process.head.Tip != last.Tip })
		old.kill()
		w.replaceHead(last)
		w.clearWeatherOf(taker)
		w.idle, w.forked = false, true
		w.runFor(w.config.Lease)
	})
}

// It hears of its own epoch from another node, and takes that for one whose holder is silent.
func TestAWinnerThatHeardLateOfItsWinAnnouncesItsLaterHeadsAtOnce(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, epoch := w.holder(), w.head.Epoch
		winner, other := w.others(old)[0], w.others(old)[1]
		other.weather = weather{refusesPuts: true}
		old.kill()
		w.finely("it has bid", func() bool { return w.head.Epoch > epoch })
		heal := winner.cutFromBucket() // before the answer
		w.runFor(2 * w.config.BucketTimeout)
		heal()
		w.until("it serves", func() bool { return winner.process.replica.Status().Leading })
		w.clearWeather()
		old.start()
		w.awaitHealth()
		other.kill()
		w.until("a head drops that voter", func() bool { return !w.head.Voters.Names(other.name) })
		w.runFor(second)
		w.expect(!winner.process.replica.Status().Head.Voters.Names(other.name), "the leader goes by that head")
		other.start()
	})
}

// Its bid was over a later head than the other's, so the other's head does not tell it that it has lost. It
// hears late that it has won, and by then it has helped the other to confirm writes, which its own log of that epoch would lack.
func TestABidderThatHasFollowedAnotherWinnerOfItsEpochKeepsWhatItAcknowledged(t *testing.T) {
	tellOfALateBidder(t, func(w *world, _, other *node, opening entry.Index) {
		w.finely("the other has confirmed a write", func() bool { return w.shown > opening })
	})
}

// Here nothing tells it that those entries are committed.
func TestALateBidderKeepsWhatItAcknowledgedThoughItNeverHearsOfTheCommit(t *testing.T) {
	tellOfALateBidder(t, func(w *world, late, other *node, opening entry.Index) {
		heal := w.cut([]*node{late}, []*node{other})
		w.finely("it has the first entry", func() bool { return late.process.replica.Status().Last.Index >= opening })
		w.runFor(10 * ms)
		w.cut([]*node{other}, []*node{late})
		heal()
		w.finely("the other has committed that", func() bool { return w.shown >= opening })
	})
}

func tellOfALateBidder(t *testing.T, serve func(w *world, late, other *node, opening entry.Index)) {
	// Only about one telling in ten has the order that would lose them.
	tellTimes(t, 6**tellings, rollbackPlan(3), func(w *world) {
		w.afterRenewal()
		old, last := w.holder(), w.head
		late, other := w.others(old)[0], w.others(old)[1]
		makeSealsFinal(late, other)
		old.weather.losesRecord = true // one that told of the next head would halt the second winner
		w.finely("the leader puts the head", func() bool { return old.process.headPuts[headKey{last.Counter + 1, last.Epoch, last.Skipped}] != 0 })
		other.weather = weather{refusesReads: true, losesRecord: true}
		w.cut([]*node{old}, []*node{other})
		w.finely("one follower has that head", func() bool { return late.process.head.Counter > last.Counter })
		late.weather = weather{slowReplies: 2 * second, losesRecord: true, refusesReads: true}
		old.kill()
		w.finely("its bid has landed", func() bool { return w.holder() == late })
		w.replaceHead(last)
		w.eraseIndexesBeyond(last.Tip) // or the second winner would halt before it confirmed anything
		w.forked = true
		w.finely("the other has won", func() bool { return other.process.replica.Route().Leader == other.name })
		w.runFor(3 * second) // by when it has heard of its win
		reads := w.reads
		late.weather.refusesReads, late.weather.slowReplies = false, 6*second
		w.finely("it lists the records", func() bool { return w.reads > reads })
		late.weather.refusesReads = true
		w.runFor(30 * ms)
		other.weather = weather{}
		// It dies before it puts another head, which would halt the late one.
		opening, end := other.process.replica.Status().Last.Index+1, w.now+2*second
		serve(w, late, other, opening)
		w.expect(w.now < end, "it has served in time")
		other.kill()
		shown := w.shown
		w.runFor(10 * second)
		w.expect(max(late.process.replica.Status().Last.Index, w.head.Tip.Index) >= shown, "its log or the bucket has the confirmed writes")
	})
}
