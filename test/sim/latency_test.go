package sim

import (
	"testing"
)

// slowBucketPlan cuts about twenty chunks a second, and its memory holds three seconds of writes.
func slowBucketPlan() plan {
	p := usualPlan(3, 3)
	c := &p.config
	c.ChunkBytes, c.BacklogBytes, c.RecentBytes = 24<<10, 2<<20, 256<<10
	p.requestGap, p.valueBytes, p.heartbeats = 15*ms, 4<<10, true
	p.memoryBytes = p.memoryNeeded()
	return p
}

func TestABucketThatIsSlowToAnswerSlowsNoWrite(t *testing.T) {
	tellTimes(t, 2, slowBucketPlan(), func(w *world) {
		w.awaitOutageLease()
		epoch, leader := w.head.Epoch, w.holder().process
		heal := refusedPuts(w, nil)
		w.runFor(8 * second)
		heal()
		for _, n := range w.nodes {
			n.weather.slowWrites = 2 * second
		}
		w.runFor(15 * second)
		var spills bool
		for range 2 {
			shown := w.shown
			for end := w.now + 12*second; w.now < end; w.runFor(10 * ms) {
				w.expect(leader.replica.Route().Accepting, "no write waits")
				w.expect(len(w.head.Chunks) < 400, "the head stays small")
				spills = spills || len(leader.spill.Chunks()) > 0
			}
			w.expect(w.head.Tip.Index >= shown, "the bucket keeps up")
		}
		w.expect(spills, "the memory cannot hold what waits for the bucket's answers")
		w.expect(w.head.Epoch == epoch, "the leader stays")
		for _, n := range w.nodes {
			n.weather.slowWrites = 0
		}
		w.awaitDrained()
	})
}

// The plan's limit on memory is what is checked.
func TestADrainToASlowBucketFitsInMemory(t *testing.T) {
	p := spillPlan(3)
	p.config.Lease, p.config.BacklogBytes, p.valueBytes = 15*second, 512<<10, 4<<10
	p.memoryBytes = p.memoryNeeded()
	tellTimes(t, 2, p, func(w *world) {
		w.awaitOutageLease()
		heal := refusedPuts(w, nil)
		w.runFor(30 * second)
		heal()
		leader := w.holder()
		leader.weather.slowWrites = second
		w.runFor(10 * second)
		leader.weather.slowWrites = 0
		w.awaitDrained()
	})
}

func init() {
	const story = "TestABucketThatIsSlowToAnswer"
	mistakes = append(mistakes,
		mistake{name: "a head names only so many chunks", story: story, edits: []edit{
			{"replication/upload/queue.go", "q.tookFor >= smallBytes", "false"}}},
		mistake{name: "what waits for a slow bucket stays in memory", story: story, edits: []edit{
			{"replication/protocol/backlog.go", "case pressing && l.latencyFillsBacklog():", "case false:"}}},
		mistake{name: "chunks that are on their way count against the backlog", story: story, edits: []edit{
			{"replication/protocol/backlog.go", "l.spill.sizeThrough(l.cut().Index)", "0"}}},
		mistake{name: "small chunks fill the head", story: "TestDeletingMostOfTheDataAtOnceFitsInMemory/small", edits: []edit{
			{"replication/upload/queue.go", "q.tookFor >= smallBytes", "true"}}})
}
