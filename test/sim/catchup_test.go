package sim

import (
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

func TestAFollowerCatchesUpInAnOutageThoughEachChunkHasOneWrite(t *testing.T) {
	known.Bug(t, "outage-2", "does not serve")
	tellOfCatchingUpFromTheSpill(t, 2<<10)
}

func TestAFollowerCatchesUpInAnOutageOverALongLink(t *testing.T) {
	tellOfCatchingUpFromTheSpill(t, 256<<10)
}

func tellOfCatchingUpFromTheSpill(t *testing.T, chunkBytes int64) {
	p := spillPlan(3)
	p.config.ChunkBytes, p.linkLatency, p.memoryBytes = chunkBytes, 40*ms, 0
	p.config.WindowBytes, p.config.BacklogBytes, p.requestGap = 256<<10, 1<<20, 15*ms
	tellWithOutageLease(t, p, func(w *world) {
		away, heal := w.follower(), refusedPuts(w, nil)
		resume := pause(w, away)
		w.runFor(10 * second)
		resume()
		w.awaitService(serviceLimit, away)
		heal()
	})
}
