package sim

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// layersMet says what the heads of a run have named.
type layersMet struct {
	layersMost int  // of one snapshot
	outlined   bool // between snapshots
}

// drawLayers makes a store whose keys are mostly cold, and whose snapshots and outlines follow each other closely.
func (p *plan) drawLayers(d dice) {
	p.keyCount, p.hotShare, p.valueBytes = pick(d, 16, 24), pick(d, 0.9, 0.97), pick(d, 400, 1<<10)
	p.deleteShare, p.requestGap, p.config.FlushInterval = pick(d, 0, 0, 0.01), pick(d, 80*ms, 150*ms), pick(d, 200*ms, second)
	p.policy.SnapshotChunks, p.policy.OutlineEntries = pick(d, 2, 2, 8), pick(d, 1, 20)
	p.diskBytes = 0
	if p.memoryBytes != 0 {
		p.memoryBytes = p.memoryNeeded()
	}
}

// namedSnapshots returns all whose objects m needs.
func namedSnapshots(m head.Manifest) []head.Snapshot {
	all := slices.Concat(m.SnapshotsAndSalvage(), m.Outlines())
	if m.Prelude.Snapshot.At.Index > 0 {
		all = append(all, m.Prelude.Snapshot)
	}
	return head.WithLayers(all)
}

// checkNoSnapshotNeeds precedes the deletion of an object, however late that lands.
func (w *world) checkNoSnapshotNeeds(name string) {
	if w.mayBranch() || w.headLost {
		return
	}
	for _, s := range append(namedSnapshots(w.head.Manifest), w.head.Draft.Snapshot().Chain()...) {
		if objname.InSnapshot(s, name) {
			w.fail("%s is deleted while the head needs it", name)
		}
	}
}

// checkSnapshots checks that a head names only snapshots and layers that are there, and keeps two copies of the values that have left the chunks.
func (w *world) checkSnapshots(old, h *head.Head) {
	if w.mayBranch() || slices.Equal(old.Snapshots, h.Snapshots) && old.Outline == h.Outline {
		return
	}
	for _, s := range namedSnapshots(h.Manifest) {
		for _, name := range objname.SnapshotObjects(s) {
			if _, _, err := w.objects.Get(context.Background(), name); err != nil {
				w.fail("the head names %s: %v", name, err)
			}
		}
	}
	if h.Recovered == 0 && h.Floor.Index > 0 && !layers.HaveTwoCopies(h.Snapshots) {
		w.fail("the head's snapshots all share a layer")
	}
	w.layersMost, w.outlined = max(w.layersMost, len(h.NewestSnapshot().Layers.List())), w.outlined || h.Outline.Outline
}
