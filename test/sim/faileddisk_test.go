package sim

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestWritesGoOnThoughTheLeadersDiskFailsInAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for name, mishap := range map[string]fault{"errors": failingDisk, "no room": shrunkDisk, "hang": longHang} {
		for _, setting := range []protocol.Succession{auto, always} {
			t.Run(name+" "+setting.String(), func(t *testing.T) { tellOfADiskThatFailsInAnOutage(t, (*world).holder, mishap, setting) })
		}
	}
}

func TestWritesGoOnThoughAFollowersDiskFailsInAnOutage(t *testing.T) {
	tellOfADiskThatFailsInAnOutage(t, (*world).follower, failingDisk, always)
}

func shrunkDisk(w *world, n *node) func() {
	n.resizeDisk(n.disk.UsedBytes() + w.diskReserveBytes + 100<<10)
	return func() { n.resizeDisk(0) }
}

func longHang(w *world, n *node) func() {
	n.diskHangs = w.now + 40*second
	return func() {}
}

func tellOfADiskThatFailsInAnOutage(t *testing.T, whose func(*world) *node, mishap fault, setting protocol.Succession) {
	tellOfHeirs(t, spillPlan(3), setting, func(w *world) {
		n := whose(w)
		heal := both(bucketOutage(w, nil), mishap(w, n))
		w.runFor(20 * second)
		w.awaitService(10*second, w.others(n)...)
		heal()
	})
}

func TestTheTurnDoesNotGoRoundWhileAllTheDisksFill(t *testing.T) {
	tellOfHeirs(t, spillPlan(3), always, func(w *world) {
		heal := bucketOutage(w, nil)
		for _, n := range w.nodes {
			heal = both(heal, shrunkDisk(w, n))
		}
		var first *node // to have no room, which may fall behind
		for range 3000 {
			w.runFor(10 * ms)
			for _, n := range w.nodes {
				if first == nil && n.diskFull() {
					first = n
				}
			}
		}
		w.expect(w.turn <= w.head.Epoch+3, "the turn has passed once at most")
		w.requireReadsAt(w.others(first)...)
		for _, n := range w.others(first) {
			w.expect(n.process.replica.Status().Serves, "the others say that they serve")
		}
		heal()
	})
}

func TestALeaderWhoseDiskFailsInAnOutageStaysIfItCanHaveNoHeir(t *testing.T) {
	tellWithOutageLease(t, spillPlan(3), func(w *world) {
		heal := both(bucketOutage(w, nil), failingDisk(w, w.holder()))
		w.runFor(20 * second)
		w.requireReads()
		heal()
	})
}
