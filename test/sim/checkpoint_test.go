package sim

import (
	"io"
	"slices"
	"testing"
)

// The other searches, with a checkpoint on each disk.
func TestSeedsWithCheckpoints(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	searches := []func(uint64, io.Writer) (*world, error){runSeed, runPutBackSeed, runSeed, runGuestSeed, runSuccessionSeed, runTrustedDiskSeed, runAloneSeed}
	runSeeds(t, (seedsToRun()+9)/10, func(seed uint64, trace io.Writer) (*world, error) {
		return searches[seed%uint64(len(searches))](seed|withCheckpoints, trace)
	})
}

func TestNodesThatLosePowerComeBackThoughNoChunkCanBeRead(t *testing.T) {
	p := usualPlan(3, 3)
	p.checkpoints, p.steadyCheckpoints, p.grantsLeases, p.deleteShare = true, true, true, 0.1
	p.keyCount, p.valueBytes, p.requestGap, p.config.RecentBytes = 24, 300, 20*ms, 1<<10
	tell(t, p, func(w *world) {
		for range 3 {
			w.runFor(w.between(3*second, 6*second))
			w.follower().process.checkpointHangs, w.holder().process.checkpointHangs = true, true
			w.runFor(pick(w.dice, 0, 3*second))
			for _, n := range w.nodes {
				n.losePower()
				n.weather.ignoresChunks = true
			}
			for _, n := range w.nodes {
				n.start()
			}
			w.await(10*second, func() string {
				// The third may not have logged all that was flushed.
				if len(slices.DeleteFunc(w.processes(), func(p *process) bool { return p.replica.Status().Restoring })) < w.quorum() {
					return "no quorum has restored"
				}
				return ""
			})
			w.clearWeather()
			w.awaitHealth()
		}
	})
}

func init() {
	const story, search = "TestNodesThatLosePowerComeBackThoughNoChunkCanBeRead", "TestSeedsWithCheckpoints"
	const dir = "storage/checkpoint/"
	mistakes = append(mistakes,
		mistake{name: "the log does not wait for the trail", story: story, edits: []edit{
			{dir + "tail.go", "return min(through, t.after.Index)", "return through"}}},
		mistake{name: "the trail is not synced", story: story, edits: []edit{
			{dir + "files.go", "err = out.Sync()", ""}}},
		mistake{name: "a base goes before the bucket has reached the next", story: story, edits: []edit{
			{dir + "write.go", "usable, anyUsable := newestBase(files, flushed)", "usable, anyUsable := newestBase(files, math.MaxUint64)"}}},
		mistake{name: "a restart takes its whole log on trust", search: search, seed: 33, edits: []edit{
			{dir + "load.go", "e.Index <= min(tail.settled, limit)", "true"},
			{dir + "load.go", "err == nil && reached > v.Tip.Index", "false && reached > 0"}}},
	)
}
