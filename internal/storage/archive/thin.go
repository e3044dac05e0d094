package archive

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file has the chore that drops a snapshot from the middle of the history. The revisions after it then depend on
// the *way around* it: the snapshot before, and the chunks between the two. So that is checked first.

// A check lists all of the way, and reads up to wayBytesMax and wayObjectsMax of it. That is no more than the chunks that bring a snapshot
// about. To read a long way whole for each of them would take many times the writes' own traffic.
const (
	wayBytesMax   = layers.FreeBytes
	wayObjectsMax = 2 * defaultSnapshotChunks
)

// dropSnapshots takes out of the head one that is damaged, or else one too many, if there is a sound way around it.
func (k *Maintainer) dropSnapshots(ctx context.Context) error {
	m, now := k.holder.Head().Manifest, k.archive.opts.Now()
	candidates := droppable(m, k.archive.knownHarm())
	if len(candidates) == 0 || now.Before(k.dropAt) && len(m.Snapshots) <= k.undroppable {
		return nil
	}
	for _, t := range candidates {
		switch err := k.checkWay(ctx, head.Manifest{Snapshots: m.Snapshots[:t.Before+1]}.NewestSnapshot(), m.Snapshots[t.After-1]); {
		case err == nil:
			return k.amend(ctx, head.Amendment{Snapshots: slices.Concat(m.Snapshots[:t.Before+1], m.Snapshots[t.After:])})
		case !IsDamage(err):
			return err
		}
	}
	k.dropAt, k.undroppable = now.Add(repairInterval), len(m.Snapshots)
	return nil
}

// droppable returns what m could do without, best first. A damaged snapshot goes once a sound one follows, but for
// that at the floor. Even so it needs a way around it: what is sound of it may be all there is of some values.
func droppable(m head.Manifest, found damageSet) (all []layers.Thinning) {
	sound := len(m.Snapshots)
	for i, s := range m.Snapshots {
		if !found.has(s) {
			continue
		}
		if sound--; s.At != m.Floor && !found.has(m.NewestSnapshot()) {
			all = append(all, layers.Thinning{Before: i - 1, After: i + 1})
		}
	}
	if sound > layers.SnapshotsMax {
		all = append(all, layers.Thinnings(m.Snapshots)...)
	}
	return all
}

// checkWay returns a *DamageError if it finds one in a snapshot, which is zero for the empty state, or in the chunks that lead from there to a later one.
func (k *Maintainer) checkWay(ctx context.Context, from, to head.Snapshot) error {
	a, h := k.archive, k.holder.Head()
	if layer, damaged := a.knownHarm().within(from); damaged {
		return &DamageError{objname.Meta(layer), errNotAsListed}
	}
	if h.Snapshots = nil; from.At.Index > 0 {
		h.Snapshots = []head.Snapshot{from}
	}
	way, err := a.expectedObjects(ctx, h, true)
	if err != nil {
		return err
	}
	way = slices.DeleteFunc(essentials(way), func(e expected) bool {
		name, _ := objname.Parse(e.name)
		return name.Kind == objname.ChunksPrefix && name.First > to.At.Index
	})
	listed, err := a.listStock(ctx, essentialPrefixes(h, way)...)
	if err != nil {
		return err
	}
	for _, e := range way {
		if !fits(listed[e.name], e.bytes) {
			return a.damaged(e.name, errNotAsListed)
		}
	}
	return pipeline(ctx, a, a.worthReading(way), func(e expected) int64 { return 4 * e.bytes }, func(ctx context.Context, e expected) (struct{}, error) {
		_, err := a.fetch(ctx, e.object, 0, e.whole().bytes)
		return struct{}{}, err
	}, func(struct{}) error { return nil })
}

// worthReading returns the objects of a way that a check reads: those that have been reported, and then from its end, which the last check did not reach.
func (a *Archive) worthReading(way []expected) (share []expected) {
	var bytes int64
	reported := a.knownHarm().chunks
	for _, e := range slices.Backward(way) {
		if bytes < wayBytesMax && len(share) < wayObjectsMax || slices.Contains(reported, e.name) {
			share, bytes = append(share, e), bytes+e.bytes
		}
	}
	return share
}
