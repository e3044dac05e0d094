package sim

import (
	"slices"
	"testing"
)

// Each of these stories has a race that fewer than one seed in several thousand reaches.

// Two of the three disks remember their voters, but one of them has been put back, and the other was behind.
func TestNodesThatRestartWaitForEveryVoterThoughEnoughDisksRemember(t *testing.T) {
	tell(t, unflushedPlan(), func(w *world) {
		old := w.holder()
		behind, forgetful := w.others(old)[0], w.others(old)[1]
		forgetful.backup = forgetful.disk.Clone()
		behind.losePower()
		w.awaitService(second, old)
		blackout(w, nil)
		forgetful.rollBackDisk()
		behind.start()
		forgetful.start()
		w.runFor(6 * second)
		old.start()
	})
}

func TestALeaderWithALongTimeoutSendsNothingAfterAShortPauseThatDeposedIt(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.LeaderTimeout, p.config.FlushInterval, p.requestGap = 5*second, 200*ms, 20*ms
	tell(t, p, func(w *world) {
		leader, epoch := w.holder(), w.head.Epoch
		for _, n := range w.others(leader) {
			n.leaderTimeout = 200 * ms
			n.restartWith(nil, false)
			w.awaitHealth()
		}
		w.runFor(second)
		heal, resume := w.isolate(leader), pause(w, leader)
		w.runFor(2 * second)
		w.expect(w.head.Epoch > epoch, "it has been replaced")
		resume()
		w.runFor(second)
		heal()
	})
}

// votesAre reports whether the head names all those nodes.
func (w *world) votesAre(nodes []*node) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool { return !w.head.Voters.Names(n.name) })
}

// The leader never hears that the head names the new voters, who take over. The old ones are back.
func TestTheOldVotersConfirmNothingByThemselvesWhileTheirChangeIsInDoubt(t *testing.T) {
	tell(t, cutPlan(5, 3), func(w *world) {
		leader, old, fresh := w.holder(), w.otherVoters(), w.learners()
		setWeather(outOfReach, old...)
		heal := w.partition(old, append(slices.Clone(fresh), leader))
		w.finely("the head names the new voters", func() bool { return w.votesAre(fresh) })
		heal()
		heal = both(leader.cutFromBucket(), w.partition(fresh, append(slices.Clone(old), leader)))
		w.requireSteadyWrites(5 * second)
		w.clearWeatherOf(old...)
		heal()
	})
}

// Both other voters leave at once, and those that replace them are a little behind.
func TestNewVotersHaveEveryConfirmedWriteOnceTheHeadNamesThem(t *testing.T) {
	p := usualPlan(5, 3)
	p.bucketLatency, p.requestGap, p.config.FlushInterval = 4*ms, 20*ms, 10*second
	tell(t, p, func(w *world) {
		leader, old, fresh := w.holder(), w.otherVoters(), w.learners()
		for _, n := range fresh {
			w.path(leader, n).lag = 300 * ms
		}
		w.runFor(second)
		for _, n := range old {
			n.stop(func() {})
		}
		w.finely("the head names the new voters", func() bool { return w.votesAre(fresh) })
		heal := w.partition(fresh, append(slices.Clone(old), leader))
		leader.losePower()
		w.awaitService(5*second, fresh...)
		heal()
		for _, n := range w.nodes {
			w.path(leader, n).lag = 0
			n.kill()
			n.start()
		}
	})
}

// The old leader has more entries than the bucket, but of a branch that nobody confirmed.
func TestALongerLogThatLacksTheFlushedTipIsPassedOver(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	p := usualPlan(2, 1)
	p.config.Lease, p.bucketLatency = 2*second, 20*ms
	tell(t, p, func(w *world) {
		old, other := w.holder(), w.follower()
		heal, reconnect := w.isolate(old), old.cutFromBucket()
		w.runFor(second)
		w.idle = true
		w.awaitService(2*w.config.Lease, other)
		other.kill()
		reconnect()
		w.awaitService(3*w.config.Lease, old)
		heal()
		other.start()
		w.idle = false
	})
}

// Only the old leader reaches the bucket, which knows nothing of the heir.
func TestALeaderThatMayHaveAnHeirDoesNotCloseItsEpochByItself(t *testing.T) {
	p := linePlan()
	p.config.Succession = always
	tellWithOutageLease(t, p, func(w *world) {
		old := w.holder()
		setWeather(outOfReach, w.others(old)...)
		heal := w.isolate(old)
		w.runFor(3 * w.config.BucketTimeout)
		w.expect(w.holder() != old, "an heir leads")
		w.clearWeather()
		heal()
	})
}

// The leader cannot read the records again, and so has only those of the dead.
func TestAPetitionOfAnEarlierProcessDeposesNoLeaderWithoutVoters(t *testing.T) {
	tell(t, cutPlan(7, 1), func(w *world) {
		leader, epoch := w.holder(), w.head.Epoch
		near, far := append(w.others(leader)[:2:2], leader), w.others(leader)[2:]
		far[0].kill() // so the three that petition do not outnumber the rest
		heal := w.partition(near, far)
		w.runFor(3 * second)
		for _, n := range far {
			n.kill()
		}
		heal()
		for _, n := range far {
			n.start()
		}
		w.awaitHealth()

		leader.weather.refusesLists, heal = true, w.isolate(leader)
		w.runFor(second)
		heal()
		w.clearWeather()
		w.runFor(5 * second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
	})
}

// The leader hears its voters. But their disks hang and the bucket is out, so nothing vouches for it.
func TestNoKeyLeaseExpiresWhileItsRenewalWaitsForTheVotersDisks(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader := w.quietKeyLease(2*second), w.holder()
		heal, end := bucketOutage(w, nil), w.now+l.ttl+2200*ms
		for _, n := range w.others(leader) {
			n.diskHangs = end
		}
		w.runFor(1300 * ms)
		leader.process.renewKeyLease(l, ages)
		w.runFor(end - w.now + 500*ms)
		heal()
		w.keepRenewing(w.holder(), l, second)
		w.awaitEnd(l)
		w.idle = false
	})
}
