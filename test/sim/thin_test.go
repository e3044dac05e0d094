package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func init() {
	const dir = "replication/protocol/"
	mistakes = append(mistakes,
		mistake{name: "a light node keeps its interest to itself", story: "TestALightNodeGetsOnlyTheValuesThatItWants", edits: []edit{
			{dir + "thin.go", "a.Interest == own.filter.ID()", "a.Interest != 0"}}},
		mistake{name: "an inlet is sent thin entries", story: "TestALightNodeGetsOnlyTheValuesThatItWants", edits: []edit{
			{dir + "thin.go", " && !l.relays(p)", ""}}},
		mistake{name: "a slow light node is sent every value", story: "TestALightNodeKeepsUpOverALink", edits: []edit{
			{dir + "thin.go", "busy || l.now < p.thinUntil", "busy"}}},
		mistake{name: "a recruit keeps its thin entries", story: "TestARecruitWithThinEntries", edits: []edit{
			{dir + "light.go", ", !m.shedThin():", ":"}}},
		mistake{name: "a full node takes thin entries", story: "TestThinEntriesStayOnLightNodes", edits: []edit{
			{dir + "thin.go", "if m.Light || !a.MayThin {", "if true {"}}},
		mistake{name: "a takeover is sent thin entries", story: "TestThinEntriesStayOnLightNodes", edits: []edit{
			{dir + "takeover.go", ", m.log.wholeThrough(f.After.Index))", ")"}}},
		mistake{name: "thin entries are saved for a recovery", story: "TestALightNodeSavesOnlyWhatIsWhole", edits: []edit{
			{dir + "savelog.go", "Last: m.lastWhole(), Process", "Last: m.log.last(), Process"}}},
		mistake{name: "thin entries are spilled", story: "TestALightNodeWithThinEntriesOutlastsAnOutage", edits: []edit{
			{dir + "spill.go", "min(through, m.log.wholeThrough(after.Index))", "min(through)"}}},
		mistake{name: "a light node waits for ever to spill a thin entry", story: "TestALightNodeWithThinEntriesOutlastsAnOutage", edits: []edit{
			{dir + "catchup.go", ", m.log.wholeThrough(stored.Index))", ")"}}})
}

// thinPlan has a busy leader, large values, and light nodes in those zones.
func thinPlan(zones ...string) plan {
	p := lightPlan(slices.Repeat([]kind{roomyLight}, len(zones))...)
	copy(p.zones[:], append([]string{"x", "y", "z"}, zones...))
	p.config.DirectBytes, p.valueBytes = 0, 2<<10
	return p
}

// thinOut has the node of zone x lead, and each light node want the first key alone.
func (w *world) thinOut() (lights []*node) {
	w.makeLeader(w.nodes[0])
	for _, n := range w.lightNodes() {
		n.process.want(0)
	}
	w.runFor(5 * second)
	return w.lightNodes()
}

// keysWithValues runs for d, and returns the keys whose large values came to n meanwhile.
func (w *world) keysWithValues(n *node, d time.Duration) (whole []int) {
	from := w.shown
	for end := w.now + d; w.now < end; w.runFor(20 * ms) {
		for _, r := range n.process.recent {
			if r.Index > from && len(r.Changes) == 1 && r.Changes[0].Value.Large() && !r.Thin() {
				for key := range w.keyCount {
					if bytes.Equal(keyName(key), r.Changes[0].Key) {
						whole = append(whole, key)
					}
				}
			}
		}
	}
	slices.Sort(whole)
	return slices.Compact(whole)
}

func (w *world) expectValuesOf(n *node, keys ...int) {
	got := w.keysWithValues(n, 3*second)
	w.expect(slices.Equal(got, keys), fmt.Sprintf("%s gets the values of keys %v, and not of %v", n.name, keys, got))
}

func TestALightNodeGetsOnlyTheValuesThatItWants(t *testing.T) {
	// Two are beside the leader, and two in a zone that has no voter.
	tell(t, thinPlan("x", "x", "w", "w"), func(w *world) {
		lights := w.thinOut()
		sent, _ := w.sentDirectly(second)
		w.expect(sent[3] > 0 && sent[4] > 0, "the leader serves its own zone, since that needs less than one copy")
		inlet, behind := lights[2], lights[3]
		if sent[inlet.index] == 0 {
			inlet, behind = behind, inlet
		}
		w.expectValuesOf(lights[0], 0)
		w.expectValuesOf(inlet, 0, 1, 2, 3, 4, 5)
		behind.process.want(2, 3)
		last := w.holder().process.replica.Status().Last.Index
		w.finely("an entry is committed, which it answers with its wishes", func() bool { return w.shown > last })
		w.runFor(10 * ms)
		w.expectValuesOf(behind, 2, 3)

		for _, n := range lights[:2] {
			n.process.want(0, 1, 2, 3, 4)
		}
		w.runFor(15 * second)
		sent, _ = w.sentDirectly(second)
		w.expect((sent[3] == 0) != (sent[4] == 0), "its zone has an inlet once it needs more")
	})
}

func TestALightNodeGetsEveryValueWhileThereIsRoom(t *testing.T) {
	p := thinPlan("y")
	p.config.DirectBytes = protocol.DefaultConfig().DirectBytes
	tell(t, p, func(w *world) { w.expectValuesOf(w.thinOut()[0], 0, 1, 2, 3, 4, 5) })
}

func TestALightNodeKeepsUpOverALinkThatIsSlowerThanTheWrites(t *testing.T) {
	p := thinPlan("y")
	p.config.DirectBytes, p.config.RecentBytes, p.config.LaggardBytes = protocol.DefaultConfig().DirectBytes, 1<<10, 4<<20
	p.config.WindowBytes, p.valueBytes, p.keyCount = 128<<10, 16<<10, 24
	tell(t, p, func(w *world) {
		light := w.thinOut()[0]
		for _, n := range w.others(light) {
			w.path(n, light).bytesPerSecond = 200 << 10
		}
		w.expect(!w.restoresWithin(5*second, light), "it stays on the stream")
		w.expectCurrent([]*node{light}, 5*second, 500*ms)
		light.limitPeerLinks(0)
	})
}

func TestARecruitWithThinEntriesTakesASeat(t *testing.T) {
	p := thinPlan("z")
	p.config.FlushInterval = 3 * second
	tell(t, p, func(w *world) {
		light := w.thinOut()[0]
		rebuild := destruction(w, w.nodes[2])
		w.runFor(2*w.config.Lease + 2*w.config.FlushInterval + second)
		w.expect(w.head.Voters.Names(light.name), "it votes")
		rebuild()
	})
}

// The leader sends neither message, unless a process has just been restarted as another kind, or a head has been put back.
func TestThinEntriesStayOnLightNodes(t *testing.T) {
	p := thinPlan("y")
	p.config.FlushInterval = 10 * second
	tell(t, p, func(w *world) {
		light, voter, leader := w.thinOut()[0].process, w.nodes[2].process, w.holder().process
		for !slices.ContainsFunc(light.recent, func(r entry.Record) bool { return r.Thin() && r.Index > w.head.Tip.Index }) {
			w.runFor(100 * ms)
		}
		light.do(fromClient, func() { light.replica.Receive(voter.self, &protocol.Fetch{After: w.head.Tip}) })
		voter.do(fromClient, func() {
			last := voter.replica.Status().Last
			change := entry.KeyValue{Key: keyName(0), Value: entry.ValueOf(make([]byte, 1<<10)), Version: 1}
			thin := entry.Next(last, last.Epoch, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{change}}).Thinned()
			voter.replica.Receive(leader.self, &protocol.Append{Epoch: last.Epoch, After: last, Entries: []*entry.Entry{thin}, MayThin: true, HearsYou: true, Standing: protocol.Voting})
			w.expect(voter.replica.Status().Last == last, "a full node takes no thin entry")
		})
		w.runFor(second)
	})
}

func TestALightNodeSavesOnlyWhatIsWhole(t *testing.T) {
	p := thinPlan("y")
	p.config.FlushInterval = 10 * second
	tell(t, p, func(w *world) {
		light := w.thinOut()[0]
		for !slices.ContainsFunc(light.process.recent, func(r entry.Record) bool { return r.Thin() && r.Index > w.head.Tip.Index }) {
			w.runFor(100 * ms)
		}
		resume := both(both(pause(w, w.nodes[0]), pause(w, w.nodes[1])), pause(w, w.nodes[2]))
		w.runFor(3 * w.config.Lease)
		w.expect(light.process.final != 0, "it has saved its log")
		resume()
	})
}

// Otherwise the voters would send the operator to it for a snapshot, and it would try to save values that it never had.
func TestALightNodeRanksItsLogOnlyAsFarAsThatIsWhole(t *testing.T) {
	p := thinPlan("y")
	p.config.FlushInterval = 10 * second
	tell(t, p, func(w *world) {
		light := w.thinOut()[0].process
		unflushedThin := func(r entry.Record) bool { return r.Thin() && r.Index > w.head.Tip.Index }
		w.until("it has a thin entry that the bucket lacks", func() bool { return slices.ContainsFunc(light.recent, unflushedThin) })
		thin := light.recent[slices.IndexFunc(light.recent, unflushedThin)]
		w.expect(light.replica.Reach().Index < thin.Index, "it reaches only to before that")
	})
}

func TestALightNodeWithThinEntriesOutlastsAnOutage(t *testing.T) {
	p := thinPlan("y", "x")
	p.config.BacklogBytes, p.config.RecentBytes = 256<<10, 16<<10
	p.memoryBytes = p.memoryNeeded()
	tellWithOutageLease(t, p, func(w *world) {
		lights := w.thinOut()
		heal := refusedPuts(w, nil)
		w.expectCurrent(lights, 12*second, 300*ms)
		reads := w.spillReads
		w.expectCurrent(lights, 6*second, 300*ms)
		w.expect(reads > 0 && w.spillReads == reads, "they copy the leader's spill at first, and then make their own")
		heal()
		w.runFor(10 * second)
		w.expectValuesOf(lights[0], 0)
	})
}
