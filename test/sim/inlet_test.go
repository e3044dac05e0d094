package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func init() { mistakes = append(mistakes, inletMistakes...) }

var inletMistakes = []mistake{
	{name: "a zone gets each entry twice", story: "TestAnEntryCrossesIntoAZoneOnce", edits: []edit{
		{"replication/protocol/routes.go", "}, name != l.Zone", "}, false"}}},
	{name: "an inlet that lags keeps its zone waiting", story: "TestAZoneOutlastsItsInlet", edits: []edit{
		{"replication/protocol/routehealth.go", "return 2 * c.Heartbeat", "return 20 * c.Heartbeat"}}},
	{name: "a node that its inlet cannot reach is left there", story: "TestAZoneOutlastsItsInlet", edits: []edit{
		{"replication/protocol/routehealth.go", "return l.prompt(p.via) && l.waited(p.received) >=", "return false && l.waited(p.received) >="}}},
	{name: "a commit that an inlet loses waits for a heartbeat", story: "TestACommitThatAnInletLoses", edits: []edit{
		{"replication/protocol/lead.go", " || l.repeatsNews(p)", ""}}},
	{name: "a voter that the quorum needs is relayed to", story: "TestNoCommitWaitsForAnInlet", edits: []edit{
		{"replication/protocol/routes.go", " && l.quorumOutside(name)", ""}}},
	{name: "a voter takes a relayed message for a sign of life", story: "TestWhatAnInletPassesOnLate", edits: []edit{
		{"replication/protocol/relay.go", "s.standing != Voting || s.leader != r.Leader", "true"}}},
}

// inletPlans are five voters, and three with a learner each, in three zones.
var inletPlans = map[string]plan{
	"voters":   zonedPlan(5, fiveInThree...),
	"learners": zonedPlan(3, "x", "x", "y", "y", "z", "z"),
}

// sentDirectly runs for d. It counts the entries that the leader itself sent to each node, and those that it appended.
func (w *world) sentDirectly(d time.Duration) (sent [nodesMax]int, appended int) {
	status := w.holder().process.replica.Status
	links, from := &w.holder().process.links, status().Last.Index
	before := *links
	w.runFor(d)
	for i := range sent {
		sent[i] = links[i].entriesSent - before[i].entriesSent
	}
	return sent, int(status().Last.Index - from)
}

// inletOfY has a node of zone x lead, and returns the two of zone y.
func (w *world) inletOfY() (inlet, behind *node) {
	w.makeLeader(w.nodes[0])
	w.runFor(2 * second)
	sent, _ := w.sentDirectly(second)
	w.expect((sent[2] == 0) != (sent[3] == 0), "one node of the zone serves the other")
	if w.longestGap = 0; sent[2] == 0 {
		return w.nodes[3], w.nodes[2]
	}
	return w.nodes[2], w.nodes[3]
}

func (w *world) expectOneCrossing() {
	sent, appended := w.sentDirectly(2 * second)
	into := map[string]int{}
	for _, n := range w.nodes {
		if n.zone() != w.holder().zone() {
			into[n.zone()] += sent[n.index]
		}
	}
	for zone, entries := range into {
		w.expect(appended > 20 && entries <= appended+5, fmt.Sprintf("of %d entries, %d crossed into %s", appended, entries, zone))
	}
}

func TestAnEntryCrossesIntoAZoneOnce(t *testing.T) {
	t.Parallel()
	for name, p := range inletPlans {
		t.Run(name, func(t *testing.T) {
			tell(t, p, func(w *world) {
				for _, leader := range []*node{w.nodes[0], w.nodes[4]} {
					w.makeLeader(leader)
					w.runFor(2 * second)
					w.expectOneCrossing()
					w.expectCurrent(w.nodes, second, 10*ms)
				}
			})
		})
	}
}

func TestAZoneWithoutAVoterHasAnInletToo(t *testing.T) {
	tell(t, zonedPlan(2, "x", "x", "y", "y", "z", "z"), (*world).expectOneCrossing)
}

func TestABusyLeaderHasAnInletInItsOwnZone(t *testing.T) {
	p := zonedPlan(3, "x", "x", "x", "x", "y", "z")
	p.config.DirectBytes = 0
	tell(t, p, func(w *world) {
		w.makeLeader(w.nodes[0])
		w.runFor(2 * second)
		sent, appended := w.sentDirectly(2 * second)
		own := sent[1] + sent[2] + sent[3]
		w.expect(appended-5 <= own && own <= appended+5, "its learners get one copy from it, and none from another zone")
	})
}

func TestAZoneOutlastsItsInlet(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	lag := func(w *world, from, to *node) func() {
		w.path(from, to).lag = 400 * ms
		return func() { w.path(from, to).lag = 0 }
	}
	for fault, strike := range map[string]func(w *world, inlet, behind *node) func(){
		"killed":  func(w *world, inlet, _ *node) func() { return kill(w, inlet) },
		"paused":  func(w *world, inlet, _ *node) func() { return pause(w, inlet) },
		"cut":     func(w *world, inlet, behind *node) func() { return w.cut([]*node{inlet}, []*node{behind}) },
		"slow in": func(w *world, inlet, _ *node) func() { return lag(w, w.holder(), inlet) },
		"slow on": lag,
	} {
		for name, p := range inletPlans {
			t.Run(fault+"/"+name, func(t *testing.T) {
				tell(t, p, func(w *world) {
					inlet, behind := w.inletOfY()
					epoch, end := w.head.Epoch, strike(w, inlet, behind)
					w.expectCurrent([]*node{behind}, 4*second, 160*ms)
					w.expect(w.head.Epoch == epoch, "the leader stays")
					w.expect(name != "voters" || w.head.Voters.Names(behind.name), "the node behind it keeps its vote")
					end()
					w.awaitHealth()
					w.runFor(6 * second)
					w.expectOneCrossing()
				})
			})
		}
	}
}

func TestACommitThatAnInletLosesIsSentAgainAsTheWritesPause(t *testing.T) {
	p := inletPlans["learners"]
	p.requestGap = 20 * ms
	tell(t, p, func(w *world) {
		inlet, behind := w.inletOfY()
		w.idle = true
		w.runFor(200 * ms)
		leader, status := w.holder(), behind.process.replica.Status
		// The leader commits before it hears that the entry has arrived.
		w.path(behind, leader).lag = 5 * ms
		last := status().Last
		w.probe(requestTimeout, []*node{leader})
		for end := w.now + second; status().Last == last; w.runFor(ms / 50) {
			w.expect(w.now < end, "the entry arrives")
		}
		heal := w.cut([]*node{inlet}, []*node{behind})
		w.runFor(25 * ms)
		w.expect(behind.process.shown.Position().Index > last.Index, "it shows the entry")
		w.path(behind, leader).lag = 0
		heal()
	})
}

// expectPromptCommits runs for d, and fails if an entry of the leader's is not shown within 10 ms.
func (w *world) expectPromptCommits(d time.Duration) {
	for end := w.now + d; w.now < end; {
		last := w.holder().process.replica.Status().Last.Index
		w.runFor(10 * ms)
		w.expect(w.shown >= last, "no commit waits")
	}
}

func TestNoCommitWaitsForAnInlet(t *testing.T) {
	t.Parallel()
	for _, zoneDown := range []bool{false, true} {
		t.Run(fmt.Sprint("another zone is down: ", zoneDown), func(t *testing.T) {
			tell(t, inletPlans["voters"], func(w *world) {
				inlet, _ := w.inletOfY()
				if zoneDown {
					defer pause(w, w.nodes[4])()
					w.runFor(300 * ms)
				}
				defer pause(w, inlet)()
				w.expectPromptCommits(400 * ms)
			})
		})
	}
}

func TestWhatAnInletPassesOnLateKeepsNoDeadLeaderAlive(t *testing.T) {
	tell(t, inletPlans["voters"], func(w *world) {
		inlet, behind := w.inletOfY()
		leader, voter := w.holder(), behind.process
		late := &protocol.Relayed{Leader: leader.process.self,
			Append: protocol.Append{Epoch: w.head.Epoch, After: voter.shown.Position(), HearsYou: true, Accepting: true, Standing: protocol.Voting}}
		// It is cut off, so that no other node's takeover ends its wait.
		heal := w.partition([]*node{behind}, slices.Clone(w.others(behind)))
		for end := w.now + w.config.LeaderTimeout + 60*ms; w.now < end; w.runFor(20 * ms) {
			voter.do(fromClient, func() { voter.replica.Receive(inlet.process.self, late) })
		}
		w.expect(voter.replica.Route().Leader == "", "it has lost the leader")
		heal()
	})
}
