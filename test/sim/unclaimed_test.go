package sim

import (
	"io"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// TestUnclaimedHeirSeeds runs a two-hundredth as many seeds as TestSeeds. Each begins with an open line, and some or all nodes then land no put
// while leaders fail. So most heirs have yet to claim the head. In every other seed that is meanwhile deleted, or an older one is put back.
func TestUnclaimedHeirSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+199)/200, runUnclaimedHeirSeed) }

var heirFaults = []fault{pause, pause, pause, isolation, isolation, split, oneWayCut, brokenLink, badLinks, lateHead, lateRecord, handOver}

func runUnclaimedHeirSeed(seed uint64, trace io.Writer) (*world, error) {
	d, putsBack := newDice(seed^1<<52), seed%2 == 0
	w := drawWorld(seed+1<<51, trace, func(p *plan) {
		p.config.Succession, p.config.Replicas = always, pick(d, 3, 3, 5)
		p.nodeCount, p.config.Lease = max(p.nodeCount, p.config.Replicas), min(p.config.Lease, 4*second)
		p.drawOutages(d)
		if putsBack {
			p.policy, p.diskBytes, p.memoryBytes = archive.Policy{}, 0, 0
		}
		if d.chance(0.4) {
			for i := range p.trusted {
				p.trusted[i] = true
			}
		}
	})
	return w, w.play(func(w *world) {
		if putsBack {
			w.named = map[entry.Index][]entry.Record{}
		}
		w.startClients()
		for _, n := range w.nodes {
			n.start()
		}
		w.awaitHealth()
		w.mixedSuccession = w.chance(0.3)
		for range 2 {
			w.strikeAtHeirs(putsBack)
		}
		if !putsBack {
			w.awaitHealth()
			w.awaitExpiry()
			w.checkBucket()
		}
	})
}

func (w *world) strikeAtHeirs(putsBack bool) {
	w.kinds = append([]fault{pick(w.dice, allFaults...), pick(w.dice, kill, cleanStop, blackout, pause)}, heirFaults...)
	w.lastMax, w.pileUp = pick(w.dice, second, 3*second), pick(w.dice, 0, 0.3)
	for _, m := range []moment{sealing, leaseWon, firstCommit, changingVoters, votersChanged} {
		w.ambush[m] = pick(w.dice, 0, 0, 0.4)
	}
	strikeFor := func(faults int) {
		for range faults {
			leader := w.holder()
			if w.turn > w.head.Epoch {
				leader = w.heir
			}
			w.strike(pick(w.dice, leader, leader, pick(w.dice, w.nodes...)))
			w.runFor(w.between(100*ms, 2*second))
		}
	}
	strikeFor(w.IntN(3))
	heal := func() {}
	for _, n := range pick(w.dice, w.nodes, w.others(w.holder()), w.others(pick(w.dice, w.nodes...))) {
		heal = both(heal, n.cutFromBucket())
	}
	strikeFor(1 + w.IntN(6))
	if newest := w.head; putsBack && !w.headLost {
		older := w.landed[max(0, len(w.landed)-2-w.IntN(4))]
		w.replaceHead(pick(w.dice, older, older, older, head.Version{}))
		w.after(w.between(second, 12*second), func() { w.replaceHead(newest) })
	}
	heal()
	strikeFor(w.IntN(4))
	w.kinds = nil
	for _, end := range w.active {
		(*end)()
	}
	w.runFor(3 * second)
}
