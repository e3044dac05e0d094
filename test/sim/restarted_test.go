package sim

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

func init() {
	const dismissal, diskLease = "replication/protocol/dismissal.go", "replication/protocol/disklease.go"
	mistakes = append(mistakes,
		mistake{name: "no restarted voter answers a dismissal", story: "TestATakeoverEndsThoughAVoterRestartsRightAfterItsSeal", edits: []edit{
			{dismissal, "r.Trusted = r.Trusted || outlived", ""}}},
		mistake{name: "a winner that has stepped down asks no more", story: "TestATakeoverEndsThoughAVoterRestartsRightAfterItsSeal", edits: []edit{
			{"replication/protocol/protocol.go", "m.finishDismissal()", ""}}},
		mistake{name: "a process on a copy of a voter's disk answers for it", story: "TestAProcessOnACopyOfAVotersDiskDismissesNobody", edits: []edit{
			{dismissal, "d.Voter != 0 && d.Voter == m.disk.outlived", "slices.Contains(m.remembered, d.Voter)"}}},
		mistake{name: "a stamp does not say which process left it", story: "TestAProcessOnACopyOfAVotersDiskDismissesNobody", edits: []edit{
			{diskLease, "l.Held ^ uint64(process)", "l.Held"}}},
	)
}

// killLeaderUntilABid returns once the other voter has sealed, half a second before the bid lands.
func (w *world) killLeaderUntilABid() (old, bidder, other *node) {
	w.runFor(2 * second) // so that each has put its stamp on its disk
	old = w.holder()
	old.kill()
	bidder, other = w.holdUpAPlainBid(500*ms, w.others(old))
	bidder.weather = weather{}
	return old, bidder, other
}

// The leader stays dead. The winner gives up after three seconds, so the voter comes back before that, or after it, or after the logs are saved.
func TestATakeoverEndsThoughAVoterRestartsRightAfterItsSeal(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{0, 6 * second, 25 * second} {
		t.Run(down.String(), func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				old, bidder, other := w.killLeaderUntilABid()
				other.kill()
				w.runFor(down)
				other.start()
				w.runFor(5 * second)
				w.awaitService(3*second, bidder, other)
				old.start()
			})
		})
	}
}

func TestATakeoverEndsThoughAVotersMachineRestartsRightAfterItsSeal(t *testing.T) {
	known.Bug(t, "unshown-N9", "does not serve")
	tell(t, usualPlan(3, 3), func(w *world) {
		old, bidder, other := w.killLeaderUntilABid()
		other.losePower()
		other.start()
		w.runFor(5 * second)
		w.awaitService(3*second, bidder, other)
		old.start()
	})
}

func TestATakeoverEndsThoughItsBidderRestarts(t *testing.T) {
	known.Bug(t, "seams-4", "does not serve")
	tell(t, usualPlan(3, 3), func(w *world) {
		old, bidder, other := w.killLeaderUntilABid()
		bidder.kill()
		bidder.start()
		w.runFor(5 * second)
		w.awaitService(3*second, bidder, other)
		old.start()
	})
}

// The voter itself may run on, and vouch for a caretaker that the winner cannot hear. A second process on the copy knows
// no more than the first, even if that had no room to note that it ran.
func TestAProcessOnACopyOfAVotersDiskDismissesNobody(t *testing.T) {
	t.Parallel()
	for name, full := range map[string]bool{"with room": false, "full at first": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				old, _, other := w.killLeaderUntilABid()
				other.kill()
				if other.dirLock.boots++; full {
					other.resizeDisk(1)
				}
				for range 2 {
					other.start()
					w.expectNoWrites(8 * second)
					other.kill()
					other.resizeDisk(w.diskBytes)
				}
				other.start()
				old.start()
			})
		})
	}
}
