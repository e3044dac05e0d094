package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// These stories take more steps in the right order than seeds come upon often.
// Each is what catches one of the mistakes.

// ages is longer than any request is waited for.
const ages = 30 * second

// unflushedPlan leaves confirmed writes on the nodes' disks alone.
func unflushedPlan() plan {
	p := usualPlan(3, 3)
	p.config.FlushInterval, p.requestGap = time.Minute, 20*ms
	return p
}

func (w *world) until(what string, holds func() bool) {
	w.await(ages, func() string {
		if holds() {
			return ""
		}
		return "waiting until " + what
	})
}

// afterRenewal runs to a moment from which the leader leaves the head alone for a while.
func (w *world) afterRenewal() {
	counter := w.head.Counter
	w.until("the lease is renewed", func() bool { return w.head.Counter > counter })
	w.runFor(300 * ms)
}

func (w *world) clearWeather() {
	for _, n := range w.nodes {
		n.weather = weather{}
	}
}

// A seal is not durable. So the node that gave one may have come back since, and
// helped to confirm a write that now only its own disk has.
func TestAnOldAnswerDoesNotCloseAnEpoch(t *testing.T) {
	tell(t, unflushedPlan(), func(w *world) {
		leader := w.holder()
		taker, voter := w.others(leader)[0], w.others(leader)[1]
		epoch := w.head.Epoch
		leader.backup = leader.disk.Clone()
		leader.process.pause()
		taker.kill()
		taker.start()
		w.runFor(second)
		healBucket := taker.cutFromBucket()  // or it would petition the leader away
		w.runFor(2 * w.config.BucketTimeout) // the voter seals for the taker, which is not enough

		healTaker := w.isolate(taker)
		voter.kill()
		leader.process.resume()
		voter.start()
		w.runFor(second)
		w.until("the voter is back", func() bool { return w.head.Voters.Contains(voter.process.self) })
		w.runFor(second)

		voter.losePower()
		leader.losePower()
		leader.rollBackDisk()
		leader.start()
		healBucket()
		// Or it would bid from the old head, lose, and forget the old answer.
		w.until("the taker has the new head", func() bool { return taker.process.head.Counter == w.head.Counter })
		healTaker()
		w.runFor(2 * requestTimeout)
		w.expect(w.head.Epoch == epoch, "they wait for the voter")
		voter.start()
	})
}

// winUnawares pauses the leader, and has the follower with the shorter log win
// the lease without hearing of it. Its rival then has it seal the epoch that it
// won, and bids for the next, by a put that is held up.
func winUnawares(w *world) (old, winner, rival *node) {
	old = w.holder()
	winner, rival = w.others(old)[0], w.others(old)[1]
	w.afterRenewal()
	heal := w.cut([]*node{old}, []*node{winner})
	w.runFor(200 * ms)
	old.process.pause()
	winner.weather, rival.weather = weather{slowReplies: ages, sparesRecord: true}, weather{slowWrites: ages, sparesRecord: true}
	w.runFor(4 * w.config.BucketTimeout)
	heal()
	w.expect(w.holder() == winner && winner.process.replica.Route().Leader == "", "the winner does not know")
	return old, winner, rival
}

func TestAWinnerThatHasSealedItsEpochDoesNotLead(t *testing.T) {
	tell(t, unflushedPlan(), func(w *world) {
		old, winner, rival := winUnawares(w)
		winner.weather = weather{slowWrites: ages, sparesRecord: true}
		epoch, heal := w.head.Epoch, w.isolate(rival)
		w.until("the winner knows", func() bool { return winner.process.head.Epoch == epoch })
		healOld := old.cutFromBucket() // or a winner that led would hand over to it, so little is left of its lease
		old.process.resume()           // a voter that has not sealed the winner's epoch
		w.runFor(2 * second)
		rival.weather = weather{}
		w.until("the rival leads", func() bool { return w.head.Epoch > epoch })
		healOld()
		w.clearWeather()
		heal()
	})
}

func TestAHolderThatNeverLedDoesNotCloseItsEpochAlone(t *testing.T) {
	tell(t, unflushedPlan(), func(w *world) {
		old, winner, _ := winUnawares(w)
		winner.weather = weather{}
		w.awaitService(ages, winner)
		w.clearWeather()
		old.process.resume()
	})
}

// Once a head with voters has landed, they can take over without waiting for the
// lease, although the leader may never hear that it landed.
func TestALeaseVouchesForNoReadWhileLeavingBucketMode(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder()
		others := w.others(leader)
		for _, n := range others {
			n.kill()
		}
		w.until("bucket mode", func() bool { return len(w.head.Voters) == 0 })
		w.idle = true
		w.runFor(2 * second)
		w.afterRenewal()
		leader.weather.slowReplies = ages
		for _, n := range others {
			n.start()
		}
		w.until("there are voters", func() bool { return len(w.head.Voters) > 0 })
		heal := w.isolate(leader)
		w.idle = false
		w.awaitService(ages, others...)
		w.runFor(second)
		w.clearWeather()
		heal()
	})
}

// Without voters a leader answers reads by its own clock alone, so its successor
// must allow for that clock being slower than its own.
func TestASlowClockDoesNotOutlastATakeoverWithoutVoters(t *testing.T) {
	p := usualPlan(2, 1)
	p.drift = driftMax
	tell(t, p, func(w *world) {
		leader, taker := w.holder(), w.follower()
		// A clock's rate is fixed for as long as a process reads it.
		stopAll(w)
		leader.clockRate, taker.clockRate = 1000-driftMax, 1000+driftMax
		leader.start()
		w.until("it leads again", func() bool { return w.head.Holder == leader.process.self })
		taker.start()
		w.awaitHealth()

		heal := exile(w, leader)
		w.awaitService(ages, taker)
		w.runFor(2 * second) // while clients read from both
		heal()
	})
}

// The leader takes no writes once its lease has lapsed, but some that it took
// before may only then reach a quorum of disks.
func TestAnAcknowledgementAfterTheLeaseCommitsNothing(t *testing.T) { tellOfALateAcknowledgement(t, 0) }

func TestAnAcknowledgementAfterTheOutageLeaseCommitsNothing(t *testing.T) {
	tellOfALateAcknowledgement(t, unflushedPlan().config.Lease+5*second)
}

func tellOfALateAcknowledgement(t *testing.T, outageLease time.Duration) {
	p := unflushedPlan()
	p.outageLease = outageLease
	tellWithOutageLease(t, p, func(w *world) {
		w.afterRenewal()
		leader, heal := w.holder().process, bucketOutage(w, nil)
		w.runFor(leader.commitEnd - w.now - 200*ms)
		for _, n := range w.nodes {
			n.diskHangs = leader.commitEnd + 200*ms
		}
		w.runFor(2 * second)
		status := leader.replica.Status()
		w.expect(status.Leading && status.Committed < status.Last.Index, "the leader holds writes that it has not committed")
		heal()
	})
}

// Anyone may take over at once from a head that is released. So the lease no longer
// tells a leader that has sent one, and then stalled, that it has no successor.
func TestALeaderThatWakesAfterReleasingItsLeaseDoesNotPutTheHeadAgain(t *testing.T) {
	tell(t, usualPlan(2, 1), func(w *world) {
		leader, next := w.holder(), w.follower()
		next.stop(func() {})
		w.until("the leader is alone", func() bool { return next.process == nil })
		leader.stop(leader.start)
		for !w.head.Released {
			w.runFor(ms)
		}
		heal := leader.cutFromBucket() // so that it does not learn that its put landed
		leader.process.pause()
		next.start()
		w.runFor(w.config.BucketTimeout + second)
		w.expect(w.holder() == next, "the other node has taken over")
		leader.process.resume()
		w.runFor(second)
		heal()
	})
}

// A follower may send it in the moment before it learns that the leader has restarted.
func TestAWriteForTheLastProcessReachesANodeThatHasNoStateYet(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		n, from, epoch := w.holder(), w.follower().process.self, w.head.Epoch
		n.kill()
		n.start()
		p := n.process
		for p.replica == nil {
			w.runFor(ms)
		}
		w.expect(p.replica.Committed() == nil, "it has not yet restored")
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: keyName(0)}}}
		proposal := &store.Proposal{Command: store.Command{Kind: store.KindTxn, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{put}}}}
		p.do(fromClient, func() { p.replica.Receive(from, &replica.Request{Epoch: epoch, Proposal: proposal}) })
		w.awaitService(ages, w.nodes...)
	})
}
