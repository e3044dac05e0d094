package sim

import (
	"context"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestAVoterThatIsLeftAloneSavesAFinalLogAndTheClusterGoesOnIfTheOthersReturn(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		survivor := w.follower()
		heals := []func(){w.isolate(survivor)}
		for _, n := range w.others(survivor) {
			heals = append(heals, n.cutFromBucket())
		}
		w.runFor(w.config.Lease + 5*second)
		w.expect(slices.ContainsFunc(w.savedLogs(), func(l head.SavedLog) bool {
			return l.Sealed && l.Seen == w.head.Mark() && l.Last == survivor.process.replica.Status().Last &&
				w.head.Voters.Contains(head.Member{Name: l.Node, Incarnation: l.Process})
		}), "the survivor has saved all its log, as a voter of this head")
		// checkFinal fails the story if it acknowledges anything more in that epoch.
		for _, heal := range heals {
			heal()
			w.runFor(second)
		}
	})
}

func TestANodeThatIsCutOffFromAWorkingClusterSavesNoLog(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 50 * ms
	tell(t, p, func(w *world) {
		heal := w.isolate(w.follower())
		w.runFor(2 * w.config.Lease)
		w.expect(len(w.savedLogs()) == 0, "no log is saved")
		heal()
	})
}

func (w *world) savedLogs() []head.SavedLog {
	logs, err := w.auditor().SavedLogs(context.Background(), w.head.Cluster)
	w.expect(err == nil, "the saved logs can be read")
	return logs
}
