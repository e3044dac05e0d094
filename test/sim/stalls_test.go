package sim

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

func TestWritesGoOnThoughAChangeOfReplicasFallsDueInAnOutage(t *testing.T) {
	known.Bug(t, "replication-B1", "no write was confirmed for .*, over 3s")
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

func TestTwoVotersAreAQuorumThoughOnePausedEarlyInAnOutage(t *testing.T) {
	known.Bug(t, "replication-B4", "does not serve")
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
	known.Bug(t, "outages-P2", "does not serve")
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
	known.Bug(t, "known-N26", "not so: the line is open")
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
	known.SlowBug(t, "known-N29", "not so: the voters stay")
	tell(t, usualPlan(3, 3), func(w *world) {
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

// Any change to the protocol may reshuffle this seed and the next, so they run only with -known.
func TestAFollowerInALongRestoreKeepsWithinItsMemory(t *testing.T) {
	known.SlowBug(t, "known-N36", "out of memory")
	if _, err := runSeed(78003261, nil); err != nil {
		t.Fatal(err)
	}
}

func TestABacklogDrainsThoughUploadsOnlyKeepPaceWithTheWrites(t *testing.T) {
	known.SlowBug(t, "known-N37", "still has a backlog on its disk")
	if _, err := runSeed(98037833, nil); err != nil {
		t.Fatal(err)
	}
}
