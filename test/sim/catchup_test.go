package sim

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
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
	known.SlowBug(t, "outage-2", "does not serve")
	p := catchUpPlan(2 << 10)
	p.config.WindowBytes = 1 << 20
	tellOfCatchingUpFromTheSpill(t, p, 1500*ms)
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
		link.delay -= delay
		heal()
	})
}

func init() {
	mistakes = append(mistakes, mistake{name: "a fetch is answered with one spilled chunk", story: "TestAFollowerCatchesUpInAnOutageThoughEach", edits: []edit{
		{"replication/protocol/spill.go", "spillReadsMax = 32", "spillReadsMax = 1"}}},
		mistake{name: "a fetch is answered with half a window", story: "TestAFollowerCatchesUpInAnOutageThoughTheWritesNearly", edits: []edit{
			{"replication/protocol/spill.go", "min(m.WindowBytes, m.BacklogBytes/2)", "min(m.WindowBytes, m.BacklogBytes)/2"}}})
}
