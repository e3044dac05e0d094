package sim

import "testing"

func TestNoCommitOrReadWaitsForTheLeadersOwnDisk(t *testing.T) {
	tellTimes(t, 2, usualPlan(3, 3), func(w *world) {
		leader := w.holder()
		heal := both(longHang(w, leader), slowTouches(20*second, leader))
		for range 3 {
			w.idle = false
			w.expectPromptCommits(200 * ms)
			w.expectReads(20 * ms)
			w.idle = true
			w.runFor(4 * second) // by the third round it has lost its vote
		}
		w.idle = false
		w.expect(w.holder() == leader, "it goes on leading")
		heal()
	})
}
