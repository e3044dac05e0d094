package sim

import (
	"slices"
	"testing"
	"time"
)

// The extra draws stand for a change to the product that sends more messages, or makes more requests.
func TestFaultsAndClientsAreDrawnAlikeWhateverTheNodesDraw(t *testing.T) {
	type draw struct {
		at    time.Duration
		value uint64
	}
	run := func(seed uint64, busier bool) (draws []draw) {
		w := newWorld(usualPlan(3, 3), newDice(seed), nil)
		noted := func(w *world, _ *node) func() {
			draws = append(draws, draw{w.now, w.Uint64()})
			return func() {}
		}
		if busier {
			w.every(30*ms, func() {
				if p := w.nodes[0].process; p.replica != nil {
					w.transmit(&stream{from: p, to: w.nodes[1].process, broken: true}, nil)
					p.spawn(func() { _, _ = remote{p}.List(p.ctx, "nodes/") })
				}
			})
		}
		if err := w.play(func(w *world) {
			w.startClients()
			for _, n := range w.nodes {
				n.start()
			}
			w.kinds, w.lastMax, w.pileUp = []fault{noted}, second, 0.3
			for range 20 {
				w.runFor(w.about(200 * ms))
				w.strike(w.nodes[0])
			}
		}); err != nil {
			t.Fatal(err)
		}
		return append(draws, draw{w.now, w.arrivals.Uint64()}, draw{w.now, w.Uint64()})
	}
	for seed := range uint64(3) {
		if quiet, busy := run(seed, false), run(seed, true); !slices.Equal(quiet, busy) {
			t.Errorf("seed %d draws\n%v, and with more traffic\n%v", seed, quiet, busy)
		}
	}
}
