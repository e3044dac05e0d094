package sim

import (
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

// Each of these open bugs has a run that no node can tell from one in which it must go on.

// In the other run the machine lost power when the snapshot was taken.
func TestTheOnlyVoterLosesNothingIfItsVolumeIsPutBackToASnapshot(t *testing.T) {
	known.Bug(t, "N14", "two histories|stale read")
	tell(t, alonePlan(), func(w *world) {
		n := w.holder()
		heal := n.cutFromBucket()
		w.runFor(second)
		n.backup = n.disk.Clone()
		w.runFor(second)
		n.losePower()
		n.rollBackDisk()
		heal()
		n.start()
	})
}

// In the other run all three lost power when the snapshot was taken.
func TestATrustedDiskThatIsPutBackLosesNothing(t *testing.T) {
	known.Bug(t, "N15", "two histories|stale read")
	tell(t, trustingPlan(), func(w *world) {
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
