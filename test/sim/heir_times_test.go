package sim

import "testing"

// Neither sleep lasts a lease, but no leader hears a quorum between them.
func TestAnHeirThatSleepsBeforeAndAfterItTakesItsTurnConfirmsNothing(t *testing.T) {
	p := linePlan()
	p.linkLatency = 5 * ms
	tellOfHeirs(t, p, always, func(w *world) {
		old, heal := w.holder(), bucketOutage(w, nil)
		rest := w.others(old)
		sleep := func() {
			resume := both(pause(w, rest[0]), pause(w, rest[1]))
			w.runFor(w.config.Lease * 6 / 10)
			resume()
		}
		old.losePower()
		sleep()
		w.finely("there is an heir", func() bool { return w.turnsTaken > 0 })
		sleep()
		w.expectNoWrites(w.config.Lease)
		heal()
		old.start()
	})
}

// The leader is free, and goes on through the bucket.
func TestAVoterThatMissedTheShuttingOfTheLineGetsNoSeal(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		leader := w.holder()
		rest := w.others(leader)
		heal, back := both(rest[0].cutFromBucket(), rest[1].cutFromBucket()), w.isolate(rest[0])
		w.finely("the line is shut", func() bool { return !leader.process.replica.Status().LineOpen })
		heal = both(heal, w.isolate(leader))
		back()
		w.runFor(3 * second)
		w.awaitService(5*second, leader)
		w.expect(w.turnsTaken == 0, "there is no heir")
		heal()
	})
}
