package sim

import (
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

func TestWritesGoOnThoughTheLeadersDiskFailsInAnOutage(t *testing.T) {
	known.Bug(t, "tally-6", "does not serve")
	tellOfADiskThatFailsInAnOutage(t, (*world).holder)
}

func TestWritesGoOnThoughAFollowersDiskFailsInAnOutage(t *testing.T) {
	tellOfADiskThatFailsInAnOutage(t, (*world).follower)
}

func tellOfADiskThatFailsInAnOutage(t *testing.T, whose func(*world) *node) {
	tellOfHeirs(t, spillPlan(3), always, func(w *world) {
		n, heal := whose(w), bucketOutage(w, nil)
		n.diskFails = true
		w.runFor(20 * second)
		w.awaitService(10*second, w.others(n)...)
		n.diskFails = false
		heal()
	})
}
