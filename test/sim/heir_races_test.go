package sim

import (
	"slices"
	"testing"
	"time"
)

// These are the races of the line of succession that seeds seldom reach. The checks are those made in every run.

// The put lands after an heir has served, and names entries that were on no follower when it was sent.
func TestTheLineDoesNotOpenBeforeAQuorumHasWhatAPutInDoubtNames(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	p := linePlan()
	p.config.WindowBytes, p.valueBytes, p.requestGap, p.linkLatency = 2<<10, 1<<10, 5*ms, 3*ms
	tellOfHeirs(t, p, always, func(w *world) {
		old := w.holder()
		rest := w.others(old)
		lineOpen := func(n *node) bool { return n.process.replica.Status().LineOpen }
		resume := pause(w, rest[0])
		w.finely("the line is shut", func() bool { return !lineOpen(old) })
		resume = both(resume, pause(w, rest[1]))
		old.delayNext("head", 3*second)
		w.finely("a put is in doubt", func() bool { return old.delayed.prefix == "" })
		heal := both(rest[0].cutFromBucket(), rest[1].cutFromBucket())
		resume()
		w.finely("the line is open", func() bool { return lineOpen(rest[0]) && lineOpen(rest[1]) })
		heal = both(heal, w.isolate(old))
		w.runFor(4 * second)
		heal()
	})
}

// The leader hears that a voter is leaving, but nobody hears that the line is to be shut.
func TestTheVotersDoNotChangeUntilTheLineIsShut(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		old := w.holder()
		rest := w.others(old)
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		heal := both(both(rest[0].cutFromBucket(), rest[1].cutFromBucket()), muteness(w, old))
		restart := cleanStop(w, rest[0])
		w.until("there is an heir", func() bool { return w.turnsTaken > 0 })
		w.runFor(second)
		heal()
		restart()
		w.idle = false
	})
}

// The two voters hear only a learner, whose bid then hangs while they meet again.
func TestVotersThatHaveSealedForABidTakeNoTurn(t *testing.T) {
	p := linePlan()
	p.nodeCount, p.config.Hedge = 4, 1
	tellOfHeirs(t, p, always, func(w *world) {
		var voters []*node
		var learner *node
		for _, n := range w.others(w.holder()) {
			if w.head.Voters.Names(n.name) {
				voters = append(voters, n)
			} else {
				learner = n
			}
		}
		heal, meet := both(voters[0].cutFromBucket(), voters[1].cutFromBucket()), w.partition(voters[:1], voters[1:])
		learner.delayNext("head", 2*second)
		w.afterRenewal()
		restart := kill(w, w.holder())
		w.until("the learner has bid", func() bool { return learner.delayed.prefix == "" })
		meet()
		w.runFor(5 * second)
		w.awaitService(mendLimit, learner)
		heal()
		restart()
	})
}

// A round trip outlasts the better one's head start, so both ask for seals. Each answer then comes with a request for a later turn.
func TestTwoHeirsOnASlowLinkDoNotUseUpTheTurns(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		rest, heal := w.others(w.holder()), bucketOutage(w, nil)
		there, back := w.path(rest[0], rest[1]), w.path(rest[1], rest[0])
		there.delay, back.delay = 350*ms, 350*ms
		restart := kill(w, w.holder())
		w.runFor(3 * second)
		there.delay, back.delay = 0, 0
		w.expect(w.turnsTaken > 0, "one of them has taken its turn")
		w.awaitService(3*second, rest...)
		heal()
		restart()
	})
}

// sealInVain has a voter seal for an heir. Its answer is lost, and that heir hears the leader again.
func (w *world) sealInVain() {
	leader := w.holder()
	rest := w.others(leader)
	there, back := w.path(rest[0], rest[1]), w.path(rest[1], rest[0])
	there.delay, back.delay = 50*ms, 50*ms
	speak, meet := muteness(w, leader), func() {}
	w.ambush[sealing], w.lastMax = 1, second
	w.kinds = []fault{func(*world, *node) func() {
		w.kinds, meet = nil, w.partition(rest[:1], rest[1:])
		return func() {}
	}}
	w.finely("a voter has sealed", func() bool { return w.kinds == nil })
	speak()
	w.runFor(second)
	there.delay, back.delay = 0, 0
	meet()
}

func TestAVoterThatSealedForAnHeirWhoNeverCameIsBroughtBackInAnOutage(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		heal := bucketOutage(w, nil)
		w.runFor(w.config.Lease) // so that the leader keeps its voters, and the line open
		w.sealInVain()
		w.awaitService(2*w.config.BucketTimeout, w.nodes...)
		heal()
	})
}

// If the leader set out to drop that voter, the put would stay in doubt. The line would be shut, and only a bid could bring it back.
func TestAVoterThatSealsInVainAsAnOutageBeginsIsBroughtBack(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		heal := bucketOutage(w, nil)
		w.sealInVain()
		w.awaitService(mendLimit, w.nodes...)
		heal()
	})
}

// An heir can tell a voter the time that is left only once it has heard from that voter.
func TestTheOutageLeaseOutlastsAnHeirThatFailsBeforeItIsAnswered(t *testing.T) {
	p := outagePlan(5, time.Hour)
	p.config.Replicas, p.linkLatency = 5, 5*ms
	tellOfHeirs(t, p, always, func(w *world) {
		old, heal := w.holder(), bucketOutage(w, nil)
		restart := kill(w, old)
		w.finely("there is an heir", func() bool { return w.turnsTaken > 0 })
		first := w.heir
		resume := pause(w, first)
		w.awaitService(3*second, slices.DeleteFunc(w.others(old), func(n *node) bool { return n == first })...)
		heal()
		resume()
		restart()
	})
}

func TestAnHeirThatFallsSilentInItsFirstSecondIsReplacedAsSoonAsAnyLeader(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, 20 * ms, 500 * ms} {
		t.Run(age.String(), func(t *testing.T) {
			p := outagePlan(5, time.Hour)
			p.config.Replicas, p.linkLatency = 5, 2*ms
			tellOfHeirs(t, p, always, func(w *world) {
				old, heal := w.holder(), bucketOutage(w, nil)
				restart := powerLoss(w, old)
				w.finely("there is an heir", func() bool { return w.turnsTaken > 0 })
				w.runFor(age)
				first := w.heir
				resume := pause(w, first)
				w.awaitService(300*ms, slices.DeleteFunc(w.others(old), func(n *node) bool { return n == first })...)
				heal()
				resume()
				restart()
			})
		})
	}
}

// The lease has yet to lapse, but no change of the voters could land.
func TestAVoterThatDiesEarlyInAnOutageLeavesTheLineOpen(t *testing.T) {
	p := outagePlan(5, time.Hour)
	p.config.Replicas, p.config.Lease = 5, 10*second
	tellOfHeirs(t, p, always, func(w *world) {
		w.afterRenewal()
		old, heal := w.holder(), bucketOutage(w, nil)
		rest := w.others(old)
		w.runFor(4 * second)
		restart := kill(w, rest[0])
		w.runFor(2 * second)
		restart = both(restart, kill(w, old))
		w.awaitService(3*second, rest[1:]...)
		heal()
		restart()
	})
}

// Nothing is being uploaded, so the leader has yet to notice the outage.
func TestAVoterThatSealsInVainInAnUnnoticedOutageIsBroughtBack(t *testing.T) {
	p := linePlan()
	p.config.Lease = 10 * second
	tellOfHeirs(t, p, always, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		heal := bucketOutage(w, nil)
		w.sealInVain()
		w.runFor(second)
		w.idle = false
		w.awaitService(mendLimit, w.nodes...)
		heal()
	})
}

// The voter whose turn comes last asks first. While its seals are on their way, the others find an heir among themselves.
func TestVotersThatHaveSealedForALateTurnFollowNoEarlierOne(t *testing.T) {
	p := outagePlan(5, time.Hour)
	p.config.Replicas = 5
	tellOfHeirs(t, p, always, func(w *world) {
		old, heal := w.holder(), bucketOutage(w, nil)
		var line []*node
		for turn := w.head.Epoch + 1; len(line) < len(w.others(old)); turn++ {
			line = append(line, slices.DeleteFunc(w.others(old), func(n *node) bool { return n.name != w.head.HolderOf(turn).Name })...)
		}
		last := line[3]
		for _, n := range line[:3] {
			w.path(n, last).delay = 700 * ms
		}
		meet := both(w.partition(line[:1], line[1:3]), w.partition(line[1:2], line[2:3]))
		restart := kill(w, old)
		w.runFor(second)
		meet()
		w.runFor(2 * second)
		for _, n := range line[:3] {
			w.path(n, last).delay = 0
		}
		w.awaitService(mendLimit, line...)
		heal()
		restart()
	})
}

// Two heirs fall out of step by chance. Four do so only if each that loses stands back for longer.
func TestFourHeirsOnSlowLinksSettleOnOne(t *testing.T) {
	p := outagePlan(5, time.Hour)
	p.config.Replicas, p.config.Lease, p.requestGap = 5, time.Minute, 500*ms
	tellOfHeirs(t, p, always, func(w *world) {
		rest, heal := w.others(w.holder()), bucketOutage(w, nil)
		delay := func(d time.Duration) {
			for _, from := range rest {
				for _, to := range w.others(from) {
					w.path(from, to).delay = d
				}
			}
		}
		delay(900 * ms)
		restart := kill(w, w.holder())
		for end := w.now + 25*second; w.turnsTaken == 0; w.runFor(10 * ms) {
			w.expect(w.now < end, "one of them has taken its turn")
		}
		delay(0)
		w.awaitService(mendLimit, rest...)
		heal()
		restart()
	})
}
