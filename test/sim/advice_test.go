package sim

import (
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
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

// A wrong --peer-advertise, or a --name that another process has too, looks like this.
func TestANodeThatHearsNobodyBesideAWorkingClusterDoesNotBlameTheVoters(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 50 * ms
	tell(t, p, func(w *world) {
		n := w.follower()
		heal := w.isolate(n)
		w.runFor(6 * second)
		w.expectAdvice(n, "this node's --peer-advertise", "empty node")
		heal()
	})
}

func TestANodeThatHearsNobodyNeverAdvisesReplacingVotersThatWork(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		n := w.follower()
		heal := w.isolate(n)
		for range 40 {
			w.runFor(second)
			w.expectAdvice(n, "", "empty node")
		}
		heal()
	})
}

func TestANodeWarnsOfTwoProcessesThatTakeTurnsUnderOneName(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader, first := w.holder().process, w.follower().process
		log, twin := leader.recordLog(), first.self
		twin.Incarnation++
		for _, warns := range []bool{false, true} {
			leader.do(first.node.index, func() { leader.replica.Receive(twin, &protocol.LeaderStatus{}) })
			w.runFor(second)
			w.expect(strings.Contains(log.String(), "--name") == warns, "it warns the second time, and not the first")
		}
	})
}
