package sim

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

// The simulated network has no heartbeats of its own, so every other test sees
// the worst case, in which only messages are signs of life. These add them.

// sendHeartbeats tells the other nodes every 40 ms that n's process lives, for
// as long as alive says so.
func (w *world) sendHeartbeats(n *node, alive func() bool) {
	w.every(40*ms, func() {
		for _, other := range w.others(n) {
			if p := other.process; p != nil && alive() {
				p.do(n.index, func() { p.replica.PeerAlive(n.name) })
			}
		}
	})
}

func TestASilentLeaderIsReplacedAfterTheLeaderTimeout(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		old.process.pause()
		w.expectFailover(3*second, 490*ms)
		old.process.resume()
	})
}

// Promise 84, which unlike the story above allows nothing for the winner's announcement.
func TestWritesGoOnAboutHalfASecondAfterALeaderFallsSilent(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		old.process.pause()
		w.expectGap(3*second, 490*ms)
		old.process.resume()
	})
}

func TestALeaderThatIsOnlyBusyIsGivenLonger(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, epoch := w.holder(), w.head.Epoch
		w.sendHeartbeats(old, func() bool { return true })
		old.process.pause() // one long step
		w.runFor(400 * ms)
		old.process.resume()
		w.runFor(3 * second)
		w.expect(w.head.Epoch == epoch, "a step of 400 ms deposes nobody")

		old.process.pause() // one that never ends
		w.expectFailover(3*second, second)
		w.expectGap(0, second) // even with the announcement
		old.process.resume()
	})
}

// A process that has stalled must read the records and the head before it may bid.
func TestAFollowersOldStallDoesNotSlowItsTakeover(t *testing.T) {
	tellOfAKillAfterStalls(t, func(*world) {}, (*world).expectFailover)
}

// The leader dies during a put of the head, so that the first bid is from a stale one.
func TestAFailoverAfterAKillIsAsQuickAsBeforeWinnersAnnouncedThemselves(t *testing.T) {
	known.SlowBug(t, "C3", "no write was confirmed for")
	tellOfAKillAfterStalls(t, (*world).duringAPut, (*world).expectGap)
}

func tellOfAKillAfterStalls(t *testing.T, wait func(*world), expectGap func(w *world, d, limit time.Duration)) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		for _, n := range w.others(old) {
			n.process.pause()
			w.runFor(600 * ms)
			n.process.resume()
			w.runFor(3 * second)
		}
		wait(w)
		w.longestGap = 0
		old.kill()
		expectGap(w, 3*second, 250*ms)
		old.start()
	})
}

func TestEveryNodeSeesThatAFollowerIsSilent(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		victim := w.follower()
		w.sendHeartbeats(victim, func() bool { return !victim.process.paused })
		expectSilent := func(silent bool, claim string) {
			for _, n := range w.others(victim) {
				w.expect(slices.Contains(n.process.replica.Status().Silent, victim.name) == silent, n.name+claim)
			}
		}
		w.runFor(second)
		expectSilent(false, " hears the follower")
		victim.process.pause()
		w.runFor(w.config.LeaderTimeout + 30*ms)
		expectSilent(true, " finds the follower silent")
		victim.process.resume()
		w.runFor(100 * ms)
		expectSilent(false, " hears the follower again")
	})
}

func TestAPauseOfEveryNodeDeposesNobody(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader, epoch := w.holder(), w.head.Epoch
		for _, n := range w.nodes {
			n.process.pause()
		}
		w.runFor(second)
		for _, n := range w.others(leader) {
			n.process.resume()
		}
		w.runFor(100 * ms)
		leader.process.resume()
		w.runFor(3 * second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
	})
}

// Of two voters, one seal closes the epoch. So one that is cut off waits only until
// a live leader must have dropped it, and cannot know that leader's timeout.
func TestALeaderWithALongTimeoutDropsACutOffVoterBeforeThatTakesOver(t *testing.T) {
	p := usualPlan(2, 3)
	p.requestGap = 50 * ms
	tell(t, p, func(w *world) {
		leader, follower := w.holder(), w.follower()
		leader.leaderTimeout = 5 * second
		leader.stop(leader.start)
		w.runFor(second)
		w.awaitHealth()
		handOver(w, leader)
		w.until("it leads again", func() bool { return w.holder() == leader })
		w.awaitHealth()

		w.idle = true // or the leader's puts would beat the follower's
		w.runFor(2 * second)
		epoch, heal := w.head.Epoch, w.isolate(follower)
		w.runFor(20 * second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		w.idle = false
		heal()
	})
}

// A broken stream ends the wait for the leader early, so a long timeout is no sign
// that the leader has had that long to drop the follower.
func TestAVoterWithALongTimeoutWhoseStreamBreaksStillWaitsToBeDropped(t *testing.T) {
	tellOfABrokenStream(t, 2*second)
}

// A head that has just moved would make it wait anyway.
func TestAVoterWithALongTimeoutWhoseStreamBreaksStillWaitsThoughTheHeadIsAtRest(t *testing.T) {
	tellOfABrokenStream(t, 4500*ms)
}

func tellOfABrokenStream(t *testing.T, idle time.Duration) {
	p := usualPlan(2, 3)
	p.requestGap = 50 * ms
	tellAtTwoPaces(t, p, func(w *world) {
		leader, follower := w.holder(), w.follower()
		follower.leaderTimeout = 5 * second
		follower.stop(follower.start)
		w.runFor(second)
		w.awaitHealth()

		w.idle = true
		w.runFor(idle)
		epoch, heal := w.head.Epoch, w.isolate(follower)
		w.breakStream(leader.process.links[follower.index].stream)
		w.runFor(20 * second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		w.idle = false
		heal()
	})
}

// recordLog returns what the process's replica logs from now on, which the trace then lacks.
func (p *process) recordLog() *strings.Builder {
	log := new(strings.Builder)
	*p.logger = *slog.New(slog.NewTextHandler(log, nil))
	return log
}

// stall pauses a process again and again for a while. It runs for less than a round trip
// to its peers in between, and longer only if it has stopped leading.
func (w *world) stall(p *process, each, d time.Duration) {
	for end := w.now + d; w.now < end && p.replica.Route().Leader == p.self.Name; w.runFor(w.linkLatency) {
		p.pause()
		w.runFor(each)
		p.resume()
		w.watchStreams() // which would otherwise only ever find it paused
	}
}

func TestALeaderThatDoesLittleButStallForATenthOfASecondKeepsItsLease(t *testing.T) {
	p := usualPlan(3, 3)
	p.linkLatency, p.requestGap = 5*ms, 25*ms
	tell(t, p, func(w *world) {
		before := w.head
		w.stall(w.holder().process, 110*ms, 2*w.config.Lease)
		w.expect(w.head.Epoch == before.Epoch && w.head.Counter > before.Counter+10, "it still leads, and has gone on flushing")
		w.expectGap(0, second)
	})
}

// No node is better than the leader, and none runs for as long as a round trip to the bucket.
func TestWritesGoOnWhileEveryNodeKeepsStalling(t *testing.T) {
	p := usualPlan(3, 3)
	p.linkLatency, p.requestGap = 5*ms, 25*ms
	tell(t, p, func(w *world) {
		for range 8 {
			shown := w.shown
			for end := w.now + w.config.Lease/2; w.now < end; {
				for _, n := range w.nodes {
					n.process.pause()
				}
				w.runFor(160 * ms)
				for _, n := range w.nodes {
					n.process.resume()
				}
				w.watchStreams()
				w.runFor(w.linkLatency)
			}
			w.expect(w.shown > shown+20, "writes are confirmed in each half of a lease")
		}
	})
}

// These stalls could each have deposed it, and it never runs for long enough to learn that they have not.
func TestALeaderThatKeepsStallingForLongerHandsOverInTimeAndSaysWhy(t *testing.T) {
	p := usualPlan(3, 3)
	p.linkLatency, p.requestGap = 5*ms, 25*ms
	tell(t, p, func(w *world) {
		leader, epoch := w.holder().process, w.head.Epoch
		log := leader.recordLog()
		w.stall(leader, 160*ms, 2*w.config.Lease)
		w.expectGap(second, 1500*ms)
		w.expect(w.head.Epoch > epoch, "another node leads")
		w.expect(strings.Contains(log.String(), "keeps stalling") && !strings.Contains(log.String(), "bucket is out"), "the log blames the stalls:\n"+log.String())
	})
}
