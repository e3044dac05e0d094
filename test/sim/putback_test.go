package sim

import (
	"io"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// TestPutBackSeeds runs a twentieth as many seeds as TestSeeds, in each of which a head is put back.
func TestPutBackSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+19)/20, runPutBackSeed) }

func TestAHaltedNodeWhoseLogLagsItsHeadMeetsALaterHead(t *testing.T) {
	if _, err := runPutBackSeed(730001759, nil); err != nil {
		t.Fatal(err)
	}
}

func runPutBackSeed(seed uint64, trace io.Writer) (*world, error) {
	w := drawWorld(seed+1<<60, trace, func(p *plan) {
		p.nodeCount, p.config.Lease = max(p.nodeCount, 2), min(p.config.Lease, 4*second)
		p.policy, p.diskBytes, p.memoryBytes = archive.Policy{}, 0, 0 // all that an older head names is still there
	})
	return w, w.play(putBackSwarm)
}
