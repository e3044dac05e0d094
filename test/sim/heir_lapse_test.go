package sim

import "testing"

// An heir cannot shut the line until its claim has landed, though nobody can follow it any more.
func TestAnHeirsReadsOutlastAStallOfItsFollowersAfterTheOutageLease(t *testing.T) {
	p := outagePlan(3, 25*second)
	p.config.Lease, p.requestGap = 15*second, 100*ms
	tellOfHeirs(t, p, always, func(w *world) {
		heal := bucketOutage(w, nil)
		_, resume := w.passTurn()
		resume()
		w.runFor(30 * second)
		resume = pauseOthers(w, w.holder())
		w.runFor(5 * second)
		resume()
		w.runFor(2 * second)
		w.requireReads()
		heal()
	})
}
