package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/test/known"
)

// A simulated node has one process at a time, so each side of a volume that is moved by force has its own story.

func init() {
	const old, moved = "TestVotersThatHaveLostTheirVolumes", "TestNoTakeoverCountsADiskBefore"
	const late = "TestASlowTouchVouchesForNoLaterRead"
	mistakes = append(mistakes,
		mistake{name: "a volume's lease runs from the end of a touch", story: late, edits: []edit{
			{"replication/protocol/disklease.go", "began+diskLease", "m.now+diskLease"}}},
		mistake{name: "a slow volume vouches for the newest probe", story: late, edits: []edit{
			{"replication/protocol/disklease.go", "probe: s.late.next,", "probe: s.probe,"}}},
		mistake{name: "a leader without its volume vouches", story: old, edits: []edit{
			{"replication/protocol/readindex.go", "!anyDisk && w.at >= l.disk.heldUntil", "false"}}},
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

func slowTouches(d time.Duration, nodes ...*node) (heal func()) {
	for _, n := range nodes {
		n.dirLock.touchTakes = d
	}
	return func() { slowTouches(0, nodes...) }
}

// expectReads has every node answer a read within a limit, and say that it serves.
func (w *world) expectReads(limit time.Duration) {
	answered := 0
	for _, n := range w.nodes {
		n.process.read(limit, func() { answered++ })
	}
	w.runFor(limit)
	w.expect(answered == len(w.nodes), "every node has answered a read")
	for _, n := range w.nodes {
		w.expect(n.process.replica.Status().Serves, "every node says that it serves")
	}
	w.expectNoCaretaker()
}

func TestSlowDisksOnlyDelayReadsInAnOutage(t *testing.T) {
	for _, takes := range []time.Duration{700 * ms, 1300 * ms, 5 * second} {
		for slow := 2; slow <= 3; slow++ {
			t.Run(fmt.Sprint(takes, " ", slow), func(t *testing.T) {
				tell(t, sealPlan(protocol.DefaultOutageLease), func(w *world) {
					nodes := append(w.others(w.holder()), w.holder())
					heal := both(bucketOutage(w, nil), slowTouches(takes, nodes[:slow]...))
					for range 8 {
						w.expectReads(3*takes + 300*ms) // a read may have to wait for an earlier one
					}
					heal()
				})
			})
		}
	}
}

func TestASlowTouchVouchesForNoLaterRead(t *testing.T) {
	for whose := range 2 {
		t.Run(fmt.Sprint(whose), func(t *testing.T) {
			tell(t, sealPlan(protocol.DefaultOutageLease), func(w *world) {
				w.idle = true
				w.runFor(3 * second)
				side := []*node{w.holder(), w.follower()}
				heal := both(bucketOutage(w, nil), both(w.isolate(w.others(side[0])[1]), slowTouches(4*second, side[whose])))
				w.runFor(second)
				heal = both(heal, failingDisk(w, side[whose]))
				w.runFor(protocol.DiskWait)
				for _, n := range side {
					n.process.read(10*second, func() { w.fail("%s answers a read", n.name) })
				}
				w.runFor(12 * second)
				heal()
				w.idle = false
			})
		})
	}
}

func (w *world) failFollowersDisks() (heal func()) {
	followers := w.others(w.holder())
	return both(failingDisk(w, followers[0]), failingDisk(w, followers[1]))
}

func TestFailedDisksShutTheLineSoThatTheHeadVouches(t *testing.T) {
	for _, idle := range []bool{true, false} {
		t.Run(fmt.Sprint("idle ", idle), func(t *testing.T) {
			tellOfHeirs(t, linePlan(), always, func(w *world) {
				w.idle = idle
				w.runFor(3 * second)
				heal := w.failFollowersDisks()
				w.runFor(protocol.DiskWait)
				for range 6 {
					w.expectReads(3 * second)
				}
				heal()
				w.idle = false
				w.awaitLine(true)
			})
		})
	}
}

func TestReadsOutlastFailedDisksInAnOutage(t *testing.T) {
	known.Bug(t, "touch-3", "every node has answered a read")
	tell(t, sealPlan(protocol.DefaultOutageLease), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		heal := both(bucketOutage(w, nil), w.failFollowersDisks())
		for range 3 {
			w.expectReads(5 * second)
		}
		heal()
		w.idle = false
	})
}
