package archive

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
)

// This file puts the rules of package layers to the maintainer's head, and to the damage that it knows of.

// Weighing the layers takes a walk over the keys. It is repeated only once the chunks have grown by one part in reweighShare.
const reweighShare = 16

func (k *Maintainer) snapshotDue(ctx context.Context, h head.Head, state *store.State) (bool, error) {
	m := h.Manifest
	newest, found := m.NewestSnapshot(), k.archive.knownHarm()
	at, last := state.Position().Index, newest.At.Index
	switch {
	case at < last:
		return false, nil
	case m.Salvage.Partial, found.has(newest), last < found.chunk && found.chunk <= at:
		return true, nil // a new node would trip over the damage
	case found.leavesOneCopy(m) && at > last:
		return true, nil
	}
	stale, err := k.lineIsStale(ctx, m)
	if err != nil && !IsDamage(err) {
		return false, err
	}
	if found.leavesOneCopy(m) || stale && (k.room == nil || k.room().FitsSnapshot) {
		err := k.makeEntry(ctx)
		return err == nil && k.holder.State().Position().Index > last, err
	}
	if at == last {
		return false, nil
	}
	t := &k.sinceSnapshot
	err = t.update(ctx, k.archive, m, newest.At.Index, state)
	due := IsDamage(err) || k.rules().SnapshotDue(k.describe(m, state), t.Since, func() int64 {
		if layers.Affords(t.Since, t.cost) && t.Weight >= t.reweighAt {
			t.cost, t.reweighAt = state.Bytes()-k.inheritance(h, state).Inherited, t.Weight+t.Weight/reweighShare
			return t.cost
		}
		return state.Bytes()
	})
	if k.room == nil || err != nil {
		return due, err
	}
	room := k.room()
	if due || !room.FitsSnapshot {
		return room.FitsSnapshot, nil
	}
	return k.dueForRoom(ctx, m, state, room)
}

func (k *Maintainer) rules() layers.Rules {
	return layers.Rules{Bytes: k.policy.SnapshotBytes, Chunks: k.policy.SnapshotChunks, OutlineEntries: k.policy.OutlineEntries}
}

// describe allows outlines where a snapshot is large, and costs at least twice as much. A bucket that has a size has no room set aside for them.
func (k *Maintainer) describe(m head.Manifest, state *store.State) layers.Store {
	outlined := k.room == nil && k.archive.takesSteps(state.Bytes()) && state.Bytes() >= 2*state.OutlineBytes()
	return layers.Store{Weight: m.NewestSnapshot().Weight, Keys: state.Keys(), Outlined: outlined}
}

// leavesOneCopy reports whether m's sound snapshots all share an object, though it has several, or damage has left it one.
// That follows damage to one line, or a recovery. The floor cannot rise until the other line has been begun again.
func (h damageSet) leavesOneCopy(m head.Manifest) bool {
	sound := slices.DeleteFunc(slices.Clone(m.Snapshots), h.has)
	if len(sound) == 1 { // the chunks before it are the other copy, if it is the first
		return len(m.Snapshots) > 1 || h.chunk > m.Floor.Index
	}
	return len(sound) > 1 && !layers.HaveTwoCopies(sound)
}

// inheritance returns what a snapshot of state may leave to those that h names.
func (k *Maintainer) inheritance(h head.Head, state *store.State) head.Inheritance {
	base, found := layers.OtherLine(h.Snapshots)
	// Before a recovery there may have been a head that dropped it, and a leader whose deletions have yet to land.
	// And in a bucket that has a size, no room is set aside for values that are no longer live.
	if !found || base.Chain()[0].Epoch < h.Recovered || k.room != nil || !k.archive.mayInherit(h.Manifest) {
		return head.Inheritance{}
	}
	return layers.Inherit(base, state, int64(k.archive.opts.PartBytes))
}

// mayInherit reports whether nothing is known to be wrong with m's snapshots, or the chunks since. Damage seldom comes alone,
// and nodes that have the last copy of a value leave once there is a new snapshot. So a repair builds on nothing.
func (a *Archive) mayInherit(m head.Manifest) bool {
	found := a.knownHarm()
	return a.Lacks(m) == nil && !m.Salvage.Partial && !a.losses.gaveUp(m) && !slices.ContainsFunc(m.Snapshots, found.has)
}

// mayGoOn reports whether s, which is being written, can still do with its layers. It must not pass for a repair.
func (a *Archive) mayGoOn(s head.Snapshot, m head.Manifest) bool {
	return s.Inheritance == head.Inheritance{} || a.mayInherit(m) && !a.knownHarm().has(s)
}

// A tally sums up the chunks that hold the entries after one, through another, so that a step looks only at new ones.
type tally struct {
	after, last entry.Index
	layers.Since
	bytes int64
	// cost is what a snapshot would have written when the layers were last weighed, and reweighAt the Weight that the next time waits for.
	cost, reweighAt int64
}

// update brings t up to m's tip and to state, and starts again if it has counted from another entry.
func (t *tally) update(ctx context.Context, a *Archive, m head.Manifest, after entry.Index, state *store.State) error {
	if t.after != after {
		*t = tally{after: after, last: after}
	}
	chunks, err := a.chunks(ctx, m, entriesAfter(t.last))
	for _, c := range chunks {
		t.Chunks, t.Weight, t.bytes, t.last = t.Chunks+1, t.Weight+c.Weight, t.bytes+c.Bytes, c.Last.Index
	}
	t.Entries = max(state.Position().Index, after) - after
	return err
}
