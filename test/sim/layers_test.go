package sim

import (
	"io"
	"sync/atomic"
	"testing"
)

func runLayeredSeed(seed uint64, trace io.Writer) (*world, error) {
	d := newDice(seed + 3<<58)
	p := drawPlan(d)
	p.drawValues(d)
	p.drawLayers(d)
	p.checkpoints = d.chance(0.3)
	w := newWorld(p, d, trace)
	w.messages = *messages
	return w, w.play(func(w *world) {
		w.startClients()
		for _, n := range w.nodes {
			n.start()
		}
		w.runFor(20 * second) // by when both lines have begun
		if w.wreak(20 * second); !w.reckless || w.forgetful(nil) < w.quorum() || w.fullVoters() == 0 {
			w.awaitHealth()
			w.checkBucket()
		}
	})
}

func TestLayeredSeeds(t *testing.T) {
	var runs, layered, deep, outlined atomic.Int64
	runSeeds(t, (seedsToRun()+39)/40, func(seed uint64, trace io.Writer) (*world, error) {
		w, err := runLayeredSeed(seed, trace)
		runs.Add(1)
		layered.Add(int64(min(w.layersMost, 1)))
		deep.Add(int64(min(w.layersMost/2, 1)))
		if w.outlined {
			outlined.Add(1)
		}
		return w, err
	})
	t.Logf("of %d runs, %d met a layer, %d several, and %d an outline between snapshots", runs.Load(), layered.Load(), deep.Load(), outlined.Load())
	if n := runs.Load(); n >= 50 && !t.Failed() && (layered.Load() < n/4 || deep.Load() == 0 || outlined.Load() < n/4) {
		t.Error("that is too few")
	}
}
