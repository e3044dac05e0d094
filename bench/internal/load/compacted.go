package load

import (
	"sort"
	"sync/atomic"

	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// A generator in a party cannot keep the others from compacting what its watchers have yet to get. The store must then cancel
// them. They resume after the compaction, as a client's would once it had listed, and what they passed over is counted.
type compactions struct {
	cancelled, passedOver atomic.Int64
	settled               atomic.Uint32 // every creation and update through this one is confirmed
}

// LostToCompaction returns how many watches were cancelled as compacted, and how many events watchers passed over.
func (g *Generator) LostToCompaction() (watches, events int64) {
	return g.compactions.cancelled.Load(), g.compactions.passedOver.Load()
}

// passOver moves a watcher that has no stream up to a compacted revision. The writes between count as delivered now.
func (a *Audience) passOver(w *watcher, compacted int64) {
	g, last := a.g, w.last.Load()
	if last >= compacted {
		return
	}
	pass := func(missed *write) {
		if revision := missed.revision.Load(); last < revision && revision <= compacted {
			if a.timed {
				g.delivered(missed, g.Now())
			}
			w.received.Add(1)
			g.compactions.passedOver.Add(1)
		}
	}
	for k := w.First; k < w.End; k++ {
		for update := g.ledger.newest(k); update.revision.Load() > last; update = g.ledger.at(update.previous.Load()) {
			pass(update)
		}
	}
	for _, creation := range g.ledger.creationsIn(w.Span) {
		pass(creation)
		pass(g.ledger.at(creation.deletion.Load()))
	}
	w.last.Store(compacted)
}

// awaitRevisions waits until the ledger has the revision of every write that may be compacted, but for deletions, of which only a watcher may tell.
func (g *Generator) awaitRevisions(compacted int64) error {
	through := writeID(sort.Search(int(g.ledger.count.Load()), func(i int) bool { return g.ledger.at(writeID(i+1)).after >= compacted }))
	return g.await("writes were never confirmed", func() int64 {
		id := g.compactions.settled.Load()
		for id < through && (g.ledger.at(id+1).confirmed.Load() != 0 || g.ledger.at(id+1).kind == workload.Delete) {
			id++
		}
		g.compactions.settled.Store(id)
		return max(0, int64(through)-int64(id))
	})
}
