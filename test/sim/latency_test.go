package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/test/known"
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

// tenFleetsPlan is a hundredth of ten times the fleet, on nodes of 25 GB that cannot quite spill as fast as it writes.
func tenFleetsPlan() plan {
	const scale = 100
	p := scaledPlan(scale)
	c := &p.config
	c.UploadBytes, c.DrainBytes, c.WindowBytes = 800<<20/scale, c.DrainBytes/scale, 1<<20
	p.valueBytes, p.packs, p.heartbeats = 7000, true, true
	p.bucketLatency, p.spillTime = 30*ms, 400*ms
	p.memoryBytes, p.memoryCheckGap = c.BacklogBytes+c.UploadBytes, 2*second
	return p
}

// writeTenFleets makes 300 writes a second that pack to a third. It returns for how long a leader that serves had them wait.
func (w *world) writeTenFleets(d time.Duration) (held time.Duration) {
	const gap = second / 300
	w.idle = true
	for end := w.now + d; w.now < end; w.runFor(gap) {
		x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(len(w.writes) % 200)}}, true)
		clear(x.puts.Value[w.valueBytes/3:])
		pick(w.dice, w.processes()...).write(x, ages)
		if p := w.holder().process; p != nil && p.replica.Route().Queueing {
			held += gap
		}
	}
	return held
}

func (w *world) slowPuts(d time.Duration) {
	for _, n := range w.nodes {
		n.weather.slowWrites = d
	}
}

func TestHeavyWritesOutlastSlowPutsAndAKilledLeader(t *testing.T) {
	outlastSlowPuts(t, tenFleetsPlan())
}

// The cache of values takes whatever room a small disk has.
func TestHeavyWritesOutlastSlowPutsWithNoRoomToSpill(t *testing.T) {
	p := tenFleetsPlan()
	p.diskBytes, p.diskReserveBytes = 1<<30, 2<<30
	outlastSlowPuts(t, p)
}

func outlastSlowPuts(t *testing.T, p plan) {
	tellTimes(t, 1, p, func(w *world) {
		w.awaitOutageLease()
		w.writeTenFleets(2 * second)
		w.slowPuts(2 * second)
		w.expect(w.writeTenFleets(10*second) == 0, "no write waits as the bucket turns slow")
		old := w.holder()
		for range 8 {
			w.expect(w.writeTenFleets(second) == 0, "no write waits while it is slow")
			// A head that is late is taken for the start of an outage, so a little may be spilled.
			spilled := old.process.archive.Spilled()
			w.expect(spilled.Tip.Index-spilled.Floor.Index < 450, "nearly all that waits for its answers stays in memory")
		}
		old.kill()
		w.expect(w.writeTenFleets(18*second) == 0, "no write waits for the next leader's uploads")
		w.slowPuts(0)
		w.expect(w.writeTenFleets(4*second) == 0, "no write waits as the bucket recovers")
		w.expect(w.shown-w.head.Tip.Index < 300, "the bucket is then under a second behind")
		old.start()
		w.idle, w.valueBytes = false, 100
	})
}

// failSlowBucket returns for how long the leader had writes wait, from when a slow bucket failed until after the lease had lapsed.
func (w *world) failSlowBucket() (held time.Duration) {
	w.awaitOutageLease()
	w.slowPuts(2 * second)
	w.runFor(20 * second)
	leader, heal := w.holder().process, refusedPuts(w, nil)
	for end := w.now + 16*second; w.now < end; w.runFor(10 * ms) {
		if !leader.replica.Route().Accepting {
			held += 10 * ms
		}
	}
	heal()
	w.slowPuts(0)
	w.awaitDrained()
	return held
}

func TestNoWriteWaitsWhenASlowBucketFails(t *testing.T) {
	known.Bug(t, "A1", "not so: no write waits")
	tellTimes(t, 1, slowBucketPlan(), func(w *world) { w.expect(w.failSlowBucket() == 0, "no write waits") })
}

func TestADrainOfHeavyWritesLeavesThemRoomOnTheLink(t *testing.T) {
	p := tenFleetsPlan()
	p.spillTime = 100 * ms
	tellTimes(t, 1, p, func(w *world) {
		w.awaitOutageLease()
		heal := refusedPuts(w, nil)
		w.writeTenFleets(14 * second)
		heal()
		tip := w.head.Tip.Index
		w.expect(w.writeTenFleets(3*second) == 0, "no write waits")
		drained := w.head.Tip.Index - tip
		w.expect(2*900 < drained && drained < 4*900, "the backlog goes up three times as fast as it came")
		w.idle, w.valueBytes = false, 100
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
		mistake{name: "a slow bucket's backlog counts by its size", story: "TestHeavyWritesOutlastSlowPuts", edits: []edit{
			{"replication/protocol/backlog.go", "b.slowThrough = l.log.lastIndex()", ""}}},
		mistake{name: "a slow bucket's backlog counts by its size if the disks are full", story: "TestHeavyWritesOutlastSlowPutsWithNoRoom", edits: []edit{
			{"replication/protocol/backlog.go", "l.head.Tip.Index < l.backlog.slowThrough", "l.head.Tip.Index < l.backlog.slowThrough && !l.backlog.disksFull"}}},
		mistake{name: "the window opens slowly to a slow bucket", story: "TestHeavyWritesOutlastSlowPuts", edits: []edit{
			{"replication/upload/queue.go", "took <= q.Timeout && q.source.BucketSlow()", "false"}}},
		mistake{name: "a drain of heavy writes goes at full speed", story: "TestADrainOfHeavyWrites", edits: []edit{
			{"replication/protocol/upload.go", "max(written, pause)/drainSpeed", "written/drainSpeed"}}},
		mistake{name: "small chunks fill the head", story: "TestDeletingMostOfTheDataAtOnceFitsInMemory/small", edits: []edit{
			{"replication/upload/queue.go", "q.tookFor >= smallBytes", "true"}}})
}
