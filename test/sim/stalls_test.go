package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

func TestWritesGoOnThoughAChangeOfReplicasFallsDueInAnOutage(t *testing.T) {
	tellWithOutageLease(t, outagePlan(4, time.Hour), func(w *world) {
		flags := w.settings()
		flags.Replicas = 5
		voters, learner := w.votersAndLearner()
		w.stopCleanly(learner) // for which the change waits ten minutes
		w.roll(&flags, voters[0], voters[1], w.holder())
		w.idle = true
		w.runFor(9*time.Minute + 30*second)
		w.idle = false
		w.runFor(second)
		heal := bucketOutage(w, nil)
		w.longestGap = 0
		w.expectGap(10*second, 2*second)
		w.expect(w.head.Replicas == 3, "the change is still to come")
		w.expectGap(40*second, 3*second)
		heal()
		learner.start()
		w.roll(nil, w.nodes...)
	})
}

func TestWritesGoOnThoughAChangeOfReplicasIsDueWhileABacklogDrains(t *testing.T) {
	tellWithOutageLease(t, spillPlan(4), func(w *world) {
		fallDue := w.prepareChangeOfReplicas()
		heal := refusedPuts(w, nil)
		w.runFor(second)
		fallDue()
		w.longestGap = 0
		w.spillFor(30 * second)
		w.holder().limitBucketLink(200 << 10)
		heal()
		w.until("the change is made", func() bool { return w.head.Replicas != w.config.Replicas })
		w.expectGap(second, 3*second)
		for _, n := range w.nodes {
			n.limitBucketLink(0) // for the restores that put the settings back
		}
		w.roll(nil, w.nodes...)
	})
}

func TestARestartedNodeIsNotReadyWhileItsVoteIsRehearsed(t *testing.T) {
	tell(t, outagePlan(3, time.Hour), func(w *world) {
		n := w.follower()
		w.stopCleanly(n)
		n.start()
		w.finely("it is ready", func() bool { return n.process.replica != nil && n.process.replica.Status().Ready })
		w.expect(w.head.Voters.Contains(n.process.self), "it votes")
	})
}

func TestTwoVotersAreAQuorumThoughOnePausedEarlyInAnOutage(t *testing.T) {
	p := outagePlan(3, time.Hour)
	p.config.Lease = 15 * second
	tellWithOutageLease(t, p, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		leader := w.holder()
		first, other := w.others(leader)[0], w.others(leader)[1]
		heal := bucketOutage(w, nil)
		w.runFor(second / 2)
		resume := pause(w, first)
		w.runFor(2 * second)
		resume()
		w.runFor(30 * second)
		w.awaitService(2*second, w.nodes...)
		other.kill()
		w.awaitService(5*second, leader, first)
		heal()
		other.start()
		w.idle = false
	})
}

func TestAnHeirServesThoughItWasAwayForALease(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		w.idle = true
		leader := w.holder()
		rest, heal := w.others(leader), bucketOutage(w, nil)
		w.runFor(2 * w.config.Lease)
		reconnect := w.isolate(rest[0]) // which goes first, by its name
		w.runFor(2 * w.config.Lease)
		leader.kill()
		reconnect()
		w.awaitService(10*second, rest...)
		heal()
		leader.start()
		w.idle = false
	})
}

// Some of these cuts leave the heir time to take its turn, and none to hear a quorum.
func TestAnHeirWhoseTimesRunOutAsItTakesItsTurnGivesWay(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		p := outagePlan(nodes, time.Hour)
		p.config.Replicas, p.linkLatency = nodes, 20*ms
		for short := 100 * ms; short <= 400*ms; short += 50 * ms {
			t.Run(fmt.Sprint(nodes, " nodes and ", short), func(t *testing.T) {
				tellOfHeirs(t, p, always, func(w *world) {
					w.idle = true
					leader := w.holder()
					rest, heal := w.others(leader), bucketOutage(w, nil)
					w.runFor(w.config.Lease)
					reconnect := w.isolate(rest[0])
					w.runFor(w.config.Lease - short)
					leader.kill()
					reconnect()
					w.finely("there is an heir", func() bool { return w.turnsTaken > 0 })
					w.after(pick(w.dice, 0, 100*ms), pause(w, w.holder()))
					w.awaitService(3*second, rest...)
					heal()
					leader.start()
					w.idle = false
				})
			})
		}
	}
}

func TestReadsGoOnThoughTheLeaderStallsAfterTheOutageLeaseHasEnded(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{0, 8 * second} {
		t.Run(length.String(), func(t *testing.T) {
			tellOfHeirs(t, outagePlan(3, length), auto, func(w *world) {
				leader, heal := w.holder(), bucketOutage(w, nil)
				w.runFor(10 * second)
				resume := pause(w, leader)
				w.runFor(600 * ms)
				resume()
				w.runFor(2 * second)
				w.requireReads()
				w.expect(!leader.process.replica.Status().LineOpen, "the line is shut")
				heal()
			})
		})
	}
}

// It has yet to notice the outage, so it sets out to shut the line as its voters fall silent.
func TestAnHeirReplacesALeaderThatGoesDeafAsAnOutageBegins(t *testing.T) {
	p := linePlan()
	p.config.Lease = 15 * second
	tellOfHeirs(t, p, always, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		leader := w.holder()
		heal := both(bucketOutage(w, nil), deafness(w, leader))
		w.awaitService(3*second, w.others(leader)...)
		heal()
		w.idle = false
	})
}

func TestAnHeirServesThoughItsLeaderDiesAsAnOutageBegins(t *testing.T) {
	known.Bug(t, "known-N25", "does not serve")
	tellOfHeirs(t, linePlan(), auto, func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(100 * ms)
		leader.kill()
		w.awaitService(10*second, w.others(leader)...)
		heal()
		leader.start()
	})
}

func TestTheLineOpensThoughAVoterDiesAsAnOutageBegins(t *testing.T) {
	p := outagePlan(5, time.Hour)
	p.config.Replicas = 5
	tellOfHeirs(t, p, auto, func(w *world) {
		leader, voter, heal := w.holder(), w.follower(), bucketOutage(w, nil)
		voter.kill()
		w.runFor(3 * w.config.Lease)
		w.expect(leader.process.replica.Status().LineOpen, "the line is open")
		heal()
		voter.start()
	})
}

func TestALeaderKeepsItsVotersUnderAFloodOverSlowLinks(t *testing.T) {
	if hurried() {
		t.Skip("each telling takes half a minute")
	}
	tellTimes(t, (*tellings+9)/10, usualPlan(3, 3), func(w *world) {
		leader, voters := w.holder(), w.head.Voters
		setRate := func(bytesPerSecond int64) {
			for _, n := range w.others(leader) {
				w.path(leader, n).bytesPerSecond, w.path(n, leader).bytesPerSecond = bytesPerSecond, bytesPerSecond
			}
		}
		setRate(80_000)
		for range 20 {
			w.offer(2000, second)
			w.expect(len(w.head.Voters) == len(voters), "the voters stay")
		}
		setRate(0)
	})
}

// Without voters, its successor would wait out the lease.
func TestVotersThatSlowLinksHoldBackReplaceTheirLeaderAtOnce(t *testing.T) {
	p := usualPlan(3, 3)
	p.valueBytes, p.requestGap = 3<<10, 20*ms
	tell(t, p, func(w *world) {
		leader := w.holder()
		leader.limitPeerLinks(20_000)
		w.expectGap(20*second, 2*second)
		w.restoreReadsMin = 8 // the successor needs some 200 small chunks, which a real node would read all at once
		leader.kill()
		w.expectGap(10*second, 8*second)
		leader.limitPeerLinks(0)
		leader.start()
	})
}

// No node of the simulation has a quota, unless its story gives it one.
func TestAFollowerInALongRestoreKeepsWithinItsMemory(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.BacklogBytes, p.config.RecentBytes, p.valueBytes, p.requestGap = 8<<10, 4<<10, 8, 25*ms
	p.memoryBytes = p.memoryNeeded()
	tell(t, p, func(w *world) {
		away := w.follower().process
		away.pause()
		w.runFor(5 * second)
		away.node.weather.refusesReads = true
		away.resume()
		w.runFor(60 * second)
		w.expect(away.replica.Status().Restoring, "it is still restoring")
		w.clearWeather()
	})
}

func TestABacklogDrainsThoughTheDisksOnlyKeepPaceWithTheWrites(t *testing.T) {
	p := outagePlan(3, time.Hour)
	p.config.WindowBytes, p.config.FlushInterval, p.diskLatency, p.valueBytes = 2<<10, 10*second, 35*ms, 8
	p.config.BacklogBytes = 8 << 10 // for spilled chunks of 1 KiB
	tellWithOutageLease(t, p, func(w *world) {
		heal := refusedPuts(w, nil)
		w.runFor(6 * second)
		w.expect(w.spilledBytes() > 0, "there is a backlog")
		heal()
		w.await(15*second, w.ailment)
	})
}
