package sim

import (
	"testing"
	"time"
)

func TestAFollowerCatchesUpInAnOutageThoughEachChunkHasOneWrite(t *testing.T) {
	tellOfCatchingUpFromTheSpill(t, catchUpPlan(2<<10), 0)
}

func TestAFollowerCatchesUpInAnOutageOverALongLink(t *testing.T) {
	tellOfCatchingUpFromTheSpill(t, catchUpPlan(256<<10), 0)
}

// The writes of a round trip fill about half a window.
func TestAFollowerCatchesUpInAnOutageThoughTheWritesNearlyFillTheWindow(t *testing.T) {
	p := catchUpPlan(2 << 10)
	p.config.WindowBytes = 14 << 10
	tellOfCatchingUpFromTheSpill(t, p, 0)
}

// A window has room for several times those writes.
func TestAFollowerCatchesUpInAnOutageThoughARoundTripsWritesFillOver32Chunks(t *testing.T) {
	p := catchUpPlan(2 << 10)
	p.config.WindowBytes = 1 << 20
	tellOfCatchingUpFromTheSpill(t, p, 1500*ms)
}

// Four seeds of TestOutageSeeds found this. Each file is several windows long.
func TestAFollowerCatchesUpInAnOutageThoughTheWindowIsSmallerThanAFile(t *testing.T) {
	p := spillPlan(3)
	p.config.WindowBytes, p.linkLatency, p.diskLatency = 2<<10, 10*ms, 30*ms
	tellOfCatchingUpFromTheSpill(t, p, 0)
}

// A seed of TestGuestSeeds found this. One write is larger than a window, and than half of the backlog.
func TestAFollowerCatchesUpInAnOutageThoughTheBacklogIsSmallerThanTwoWrites(t *testing.T) {
	p := spillPlan(3)
	p.config.WindowBytes, p.config.BacklogBytes, p.linkLatency, p.diskLatency = 2<<10, 4<<10, 10*ms, 30*ms
	p.valueBytes, p.memoryBytes = 3<<10, 0
	tellOfCatchingUpFromTheSpill(t, p, 0)
}

func TestAFollowerCatchesUpInAnOutageThoughEachWriteIsSeveralWindowsLong(t *testing.T) {
	p := spillPlan(3)
	p.config.WindowBytes, p.linkLatency, p.diskLatency = 2<<10, 10*ms, 30*ms
	p.valueBytes, p.memoryBytes = 12<<10, 0
	tellOfCatchingUpFromTheSpill(t, p, 0)
}

func catchUpPlan(chunkBytes int64) plan {
	p := spillPlan(3)
	p.config.ChunkBytes, p.linkLatency, p.memoryBytes = chunkBytes, 40*ms, 0
	p.config.WindowBytes, p.config.BacklogBytes, p.requestGap = 256<<10, 1<<20, 15*ms
	return p
}

func tellOfCatchingUpFromTheSpill(t *testing.T, p plan, delay time.Duration) {
	tellWithOutageLease(t, p, func(w *world) {
		away, heal := w.follower(), refusedPuts(w, nil)
		resume := pause(w, away)
		w.runFor(10 * second)
		link := w.path(away, w.holder())
		link.delay += delay
		resume()
		w.awaitService(serviceLimit, away)
		for end := w.now + 3*second; w.now < end; w.runFor(ms) {
			w.expect(!away.process.replica.Status().Restoring, "it has joined the stream, and does not copy again")
		}
		link.delay -= delay
		heal()
	})
}

func init() {
	mistakes = append(mistakes,
		mistake{name: "a question is answered with one spilled chunk", story: "TestAFollowerCatchesUpInAnOutageThoughEach", edits: []edit{
			{"storage/archive/spillcopy.go", "n < len(rest) && ", "false && "}}},
		mistake{name: "an answer has only a window of the spill", story: "TestAFollowerCatchesUpInAnOutageThoughTheWindowIsSmaller", edits: []edit{
			{"replication/protocol/config.go", "max(c.WindowBytes, c.BacklogBytes/2, 16<<10)", "c.WindowBytes"}}},
		mistake{name: "an answer does not grow with the backlog", story: "TestAFollowerCatchesUpInAnOutageThoughEachWriteIsSeveral", edits: []edit{
			{"replication/protocol/config.go", "c.BacklogBytes/2, 16<<10)", "16<<10)"}}},
		mistake{name: "an answer has only half of a tiny backlog", story: "TestAFollowerCatchesUpInAnOutageThoughTheBacklogIsSmaller", edits: []edit{
			{"replication/protocol/config.go", "c.BacklogBytes/2, 16<<10)", "c.BacklogBytes/2)"}}},
		mistake{name: "a leader keeps no entries for a follower that copies its spill", story: "TestAFollowerCatchesUpInAnOutageThoughARound", edits: []edit{
			{"replication/protocol/catchup.go", "return max(m.RecentBytes, m.BacklogBytes)", "return m.RecentBytes"}}},
		mistake{name: "a node that has copied a spill restores from the bucket", story: "TestAFollowerThatWasAwayCatchesUpFromTheLeadersSpill", edits: []edit{
			{"replication/protocol/restore.go", "return len(m.spill.chunks) > 0 && ", "return false && "}}})
}
