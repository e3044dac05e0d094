package sim

import (
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestASnapshotIsFinishedThoughEachLeaderIsKilled(t *testing.T) {
	p := usualPlan(3, 3)
	p.keyCount, p.valueBytes, p.requestGap = 100, 2<<10, 100*ms
	p.policy.SnapshotBytes, p.policy.DeleteGrace = 400<<10, second
	tell(t, p, func(w *world) {
		w.runFor(10 * second)
		manifest := func() head.Manifest { return w.holder().process.head.Manifest }
		draft := manifest().Draft
		w.await(mendLimit, func() string {
			if d := manifest().Draft; d.Name == "" || d == draft {
				return "no draft has been begun"
			}
			return ""
		})
		draft = manifest().Draft
		isDraft := func(s head.Snapshot) bool { return objname.Snapshot(s) == draft.Name }
		var victim *node
		for kills := 0; !slices.ContainsFunc(manifest().Snapshots, isDraft); kills++ {
			w.expect(kills < 30, "the draft is finished")
			victim = w.holder()
			victim.kill()
			w.runFor(second)
			victim.start()
			w.await(mendLimit, w.ailment)
			w.runFor(4 * second)
		}
		victim = w.follower()
		victim.kill()
		victim.start() // from that snapshot
		w.await(mendLimit, w.ailment)
	})
}
