package sim

import "testing"

// A walk that misses the log would let every limit on memory pass.
func TestTheMeasureOfMemorySeesTheLog(t *testing.T) {
	p := usualPlan(3, 3)
	p.valueBytes, p.requestGap = 1<<10, 25*ms
	tell(t, p, func(w *world) {
		heal, leader := bucketOutage(w, nil), w.holder().process.replica
		w.runFor(2 * second)
		backlog := leader.Status().BacklogBytes
		w.expect(backlog > 16<<10, "there is a backlog")
		for _, p := range w.processes() {
			// The backlog counts each value again in the record that replaces it.
			w.expect(reachableBytes(p.replica) > backlog/3, "each node is seen to hold it")
		}
		heal()
	})
}
