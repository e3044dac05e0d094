package sim

import "testing"

func TestAFollowerCatchesUpInAnOutageThoughEachChunkHasOneWrite(t *testing.T) {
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

func init() {
	mistakes = append(mistakes, mistake{name: "a fetch is answered with one spilled chunk", story: "TestAFollowerCatchesUpInAnOutageThoughEach", edits: []edit{
		{"replication/protocol/spill.go", "spillReadsMax = 32", "spillReadsMax = 1"}}})
}
