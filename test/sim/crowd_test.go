package sim

import (
	"fmt"
	"testing"
)

func init() {
	mistakes = append(mistakes,
		mistake{name: "a crowded leader serves all who lag", story: "TestACrowdThatLagsStaysBehindItsInlet", edits: []edit{
			{"replication/protocol/crowd.go", "return l.now < l.crowdedUntil", "return false"}}},
		mistake{name: "a crowd waits for an inlet that has stalled", story: "TestACrowdOutlastsItsInlet", edits: []edit{
			{"replication/protocol/crowd.go", "return 4 * c.Heartbeat", "return 40 * c.Heartbeat"}}},
		mistake{name: "one of a crowd that its inlet cannot reach is left there", story: "TestACrowdOutlastsItsInlet", edits: []edit{
			{"replication/protocol/crowd.go", "if p.via != nil && p.via == inlet && ", "if false && "}}})
}

func crowdPlan() plan {
	p := zonedPlan(3, "x", "y", "y", "y", "z")
	p.config.DirectBytes = 0
	return p
}

// crowdOfY has the node of zone x lead, and returns the voter and the learners of zone y.
func (w *world) crowdOfY() (inlet *node, crowd []*node) {
	w.makeLeader(w.nodes[0])
	w.runFor(4 * second)
	for _, n := range w.nodes[1:4] {
		if w.head.Voters.Names(n.name) {
			inlet = n
		}
	}
	return inlet, w.learners()
}

func TestACrowdThatLagsStaysBehindItsInlet(t *testing.T) {
	tell(t, crowdPlan(), func(w *world) {
		inlet, crowd := w.crowdOfY()
		in, on := w.path(w.holder(), inlet), w.path(inlet, crowd[0])
		in.lag, on.lag = 120*ms, 120*ms
		sent := w.sentToLearners(3 * second)
		w.expect(sent == 0, fmt.Sprintf("the leader sent the learners %d entries itself", sent))
		in.lag, on.lag = 0, 0
	})
}

func TestACrowdOutlastsItsInlet(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"killed", "paused", "cut"} {
		t.Run(fault, func(t *testing.T) {
			tell(t, crowdPlan(), func(w *world) {
				inlet, crowd := w.crowdOfY()
				epoch, limit := w.head.Epoch, 260*ms
				var end func()
				switch fault {
				case "killed":
					end = kill(w, inlet)
				case "paused":
					end = pause(w, inlet)
				default:
					end, limit = w.cut([]*node{inlet}, crowd[:1]), 460*ms
				}
				w.expectCurrent(crowd, 4*second, limit)
				w.expect(w.head.Epoch == epoch, "the leader stays")
				end()
				w.awaitHealth()
				w.runFor(6 * second)
				w.expectOneCrossing()
			})
		})
	}
}
