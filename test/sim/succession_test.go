package sim

import (
	"io"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// TestSuccessionSeeds runs a twentieth as many seeds as TestSeeds, with --succession. Of each
// eight, one has zones and two have a head that is put back.
func TestSuccessionSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+19)/20, runSuccessionSeed) }

func runSuccessionSeed(seed uint64, trace io.Writer) (*world, error) {
	d, script := newDice(seed^1<<58), swarm
	w := drawWorld(seed+1<<57, trace, func(p *plan) {
		p.drawSuccession(d)
		switch seed % 8 {
		case 0, 1:
			p.nodeCount, p.config.Lease = max(p.nodeCount, 2), min(p.config.Lease, 4*second)
			p.policy, p.diskBytes, p.memoryBytes, script = archive.Policy{}, 0, 0, putBackSwarm
		case 2:
			p.drawOutages(d)
			p.drawZones(d)
			script = zonedSwarm
		default:
			p.drawOutages(d)
			p.drawRollout(d)
			p.rollout.OutageLease = pick(d, 0, 2*p.config.Lease, p.outageLease)
		}
	})
	return w, w.play(script)
}

func TestAReadThatWaitsWhileTheHeadIsPutBackNeedNotShowWhatOnlyThatHeadHad(t *testing.T) {
	if _, err := runSuccessionSeed(1200000265, nil); err != nil {
		t.Fatal(err)
	}
}
