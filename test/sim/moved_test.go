package sim

import (
	"fmt"
	"testing"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A simulated node has one process at a time, so each side of a volume that is moved by force has its own story.

func init() {
	const old, moved = "TestVotersThatHaveLostTheirVolumes", "TestNoTakeoverCountsADiskBefore"
	mistakes = append(mistakes,
		mistake{name: "a leader without its volume vouches", story: old, edits: []edit{
			{"replication/protocol/readindex.go", "!anyDisk && !l.HoldsDisk()", "false"}}},
		mistake{name: "a follower without its volume vouches", story: old, edits: []edit{
			{"replication/protocol/lead.go", "if !a.Diskless {", "if true {"}}},
		mistake{name: "an asker without its volume vouches", story: old, edits: []edit{
			{"replication/replica/decide.go", "if req.Diskless {", "if false {"}}},
		mistake{name: "a volume that has just been moved counts", story: moved, edits: []edit{
			{"replication/protocol/protocol.go", "m.now + DiskWait", "m.now"}}})
}

func TestVotersThatHaveLostTheirVolumesVouchForNoRead(t *testing.T) {
	for name, loss := range map[string]fault{"errors": failingDisk, "hang": longHang} {
		for whose := range 2 {
			t.Run(fmt.Sprint(name, " ", whose), func(t *testing.T) {
				tell(t, sealPlan(protocol.DefaultOutageLease), func(w *world) {
					w.idle = true
					w.runFor(3 * second)
					side := []*node{w.holder(), w.follower()}
					heal := both(bucketOutage(w, nil), both(w.isolate(w.others(side[0])[1]), loss(w, side[whose])))
					w.runFor(protocol.DiskWait)
					for range 10 {
						for _, n := range side {
							n.process.read(second, func() { w.fail("%s answers a read", n.name) })
						}
						w.runFor(2 * second)
					}
					w.expect(!side[0].process.replica.Status().Serves, "the leader says that it does not serve")
					heal()
					w.idle = false
				})
			})
		}
	}
}

func TestNoTakeoverCountsADiskBeforeItsLeaseIsOver(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		epoch := w.head.Epoch
		for _, n := range w.nodes {
			n.losePower()
		}
		for _, n := range w.nodes {
			n.start()
		}
		w.runFor(1200 * ms)
		w.expect(w.head.Epoch == epoch, "nobody has taken over yet")
		w.awaitService(3*second, w.nodes...)
	})
}
