package sim

import (
	"strings"
	"testing"
)

func (w *world) expectAdvice(n *node, says, omits string) {
	advice := n.process.replica.Status().WaitingFor
	w.expect(strings.Contains(advice, says) && !strings.Contains(advice, omits), "the advice has "+says+" and not "+omits)
}

func TestNodesAdviseARecoveryOnlyWhenAnEmptyNodeWouldNotDo(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
		for _, n := range w.nodes {
			n.losePower()
		}
		a.start()
		b.start()
		w.runFor(5 * second)
		w.expectAdvice(a, "empty node under the same name", "cairn recover")

		// One disk is too few.
		a.losePower()
		b.losePower()
		disk := b.disk
		b.wipeDisk()
		c.wipeDisk()
		for _, n := range w.nodes {
			n.start()
		}
		w.runFor(5 * second)
		w.expectAdvice(a, "cairn recover", "empty node")

		// Two are enough, and the simulation checks that nothing is lost.
		b.kill()
		b.disk = disk
		b.start()
	})
}
