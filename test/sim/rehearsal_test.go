package sim

import "testing"

func TestANodeWithShortStallsGetsItsVoteThoughPutsAreSlow(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 25 * ms
	tell(t, p, func(w *world) {
		n := w.follower()
		w.stopCleanly(n)
		heal := slowPuts(w, nil)
		n.start()
		for range 22 {
			w.runFor(800 * ms)
			resume := pause(w, n)
			w.runFor(700 * ms)
			resume()
		}
		w.expect(w.head.Voters.Contains(n.process.self), "it votes")
		heal()
	})
}
