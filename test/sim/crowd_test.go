package sim

import (
	"fmt"
	"testing"
	"time"
)

func init() {
	mistakes = append(mistakes,
		mistake{name: "a crowded leader serves all who lag", story: "TestACrowdThatLagsStaysBehindItsInlet", edits: []edit{
			{"replication/protocol/routes.go", "z.relayed && l.now < l.crowdedUntil", "false"}}},
		mistake{name: "a crowd waits for an inlet that has stalled", story: "TestACrowdOutlastsItsInlet", edits: []edit{
			{"replication/protocol/routehealth.go", "return 4 * c.Heartbeat", "return 40 * c.Heartbeat"}}},
		mistake{name: "a leader blames its relays for its own delay", story: "TestALeaderThatIsSlowItself", edits: []edit{
			{"replication/protocol/routehealth.go", "return q != p && q.via == nil", "return false"}}},
		mistake{name: "a relay that passes entries on slowly is kept", story: "TestACrowdLeavesARelayThatIsSlow", edits: []edit{
			{"replication/protocol/routehealth.go", "case !feedsAny:", "case false && !feedsAny:"}}},
		mistake{name: "one of a crowd that its inlet cannot reach is left there", story: "TestACrowdOutlastsItsInlet", edits: []edit{
			{"replication/protocol/routehealth.go", "return p.via.inlet && ", "return false && "}}})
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

// nineLikePlan has a voter and learners in each zone.
func nineLikePlan() plan {
	p := zonedPlan(3, "x", "y", "z", "y", "y", "z", "z")
	p.config.DirectBytes = 0
	return p
}

func TestALeaderThatIsSlowItselfSendsNoMoreCopies(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]plan{"zones": nineLikePlan(), "none": relayingPlan()} {
		t.Run(name, func(t *testing.T) {
			tell(t, p, func(w *world) {
				w.makeLeader(w.nodes[0])
				w.runFor(4 * second)
				setLag := func(lag time.Duration) {
					for _, n := range w.others(w.nodes[0]) {
						w.path(w.nodes[0], n).lag = lag
					}
				}
				sent := 0
				for range 3 {
					for lag := 50 * ms; lag <= 300*ms; lag += 50 * ms {
						setLag(lag)
						sent += w.sentToLearners(100 * ms)
					}
					setLag(0)
					sent += w.sentToLearners(second)
				}
				w.expect(sent == 0, fmt.Sprintf("the leader sent the learners %d entries itself", sent))
			})
		})
	}
}

func TestACrowdLeavesARelayThatIsSlow(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]plan{"zones": crowdPlan(), "none": relayingPlan()} {
		for _, side := range []string{"in", "on"} {
			t.Run(name+"/"+side, func(t *testing.T) {
				tell(t, p, func(w *world) {
					relay, crowd := w.crowdOfY()
					if name == "none" {
						relay = w.votingFollower()
					}
					paths := []*route{w.path(w.holder(), relay)}
					if side == "on" {
						paths = nil
						for _, n := range crowd {
							paths = append(paths, w.path(relay, n))
						}
					}
					// The lag grows as a queue's does, so the entries never stop coming.
					for lag := 50 * ms; lag <= 450*ms; lag += 50 * ms {
						for _, path := range paths {
							path.lag = lag
						}
						w.runFor(100 * ms)
					}
					w.expectCurrent(crowd, 7*second, 300*ms)
					for _, path := range paths {
						path.lag = 0
					}
				})
			})
		}
	}
}
