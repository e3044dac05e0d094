package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
)

// This file has the chores that let old history go.

// compactionsPerRetention bounds how often retention compacts.
const compactionsPerRetention = 20

// compact compacts to the revision that ends the last chunk which is a Retention
// old. Ages come from the entries, since a copied bucket's objects all look new.
func (k *Maintainer) compact(ctx context.Context) error {
	now, state := k.archive.opts.Now(), k.holder.State()
	if k.policy.Retention == 0 || now.Before(k.compactAt) {
		return nil
	}
	compacted := max(state.Compacted(), 1)
	chunks, err := k.archive.chunks(ctx, k.holder.Head().Manifest, func(after, last entry.Position) bool {
		return last.Revision > compacted && after.Revision < state.Revision()
	})
	if err != nil {
		return err
	}
	older, err := k.countOlder(ctx, chunks, k.policy.Retention)
	if err != nil {
		return err
	}
	if older > 0 {
		revision := min(chunks[older-1].Last.Revision, state.Revision())
		verdict, err := k.holder.Submit(ctx, store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: revision}})
		if err = errors.Join(err, verdict.Err()); err != nil && verdict.Refusal != store.Compacted { // or a client got there first
			return fmt.Errorf("compact to revision %d: %w", revision, err)
		}
	}
	k.compactAt = now.Add(k.policy.Retention / compactionsPerRetention)
	return nil
}

// raiseFloor drops the history before the newest snapshot that both compaction
// and the restore period have passed. A watch may start at the compaction
// revision, so the snapshot must be from before it, but see prelude.go. The floor never passes the
// last snapshot that shares no layer with the newest, so that there is always another way to restore. And since the history
// before a snapshot is the only way around damage to it, the snapshot is read whole first.
func (k *Maintainer) raiseFloor(ctx context.Context) error {
	m, state := k.holder.Head().Manifest, k.holder.State()
	through, age := state.Compacted()-1, k.policy.RestorePeriod
	// Retention never compacts a cluster that has had no key.
	if last := max(state.Compacted(), entry.Origin.Revision); (through >= 0 || k.policy.Retention > 0) && restsAt(m, last, k.archive.knownHarm()) {
		through, age = last, max(age, k.policy.Retention)
	}
	passedOver := func(s head.Snapshot) bool {
		return s.At.Index <= m.Floor.Index || s.At.Revision > through || k.archive.knownHarm().has(s)
	}
	other, _ := layers.OtherLine(m.Snapshots)
	newest := slices.Index(m.Snapshots, other)
	// To leave a reading for a newer snapshot could mean never to finish one.
	if i := slices.Index(m.Snapshots, k.archive.reading.get().snapshot); i >= 0 && !passedOver(m.Snapshots[i]) {
		newest = min(newest, i)
	}
	for i := newest; i >= 0; i-- {
		s := m.Snapshots[i]
		if passedOver(s) {
			continue
		}
		old, err := k.isOlder(ctx, m, s.At.Index, age)
		if err != nil {
			return err
		}
		if !old {
			continue
		}
		var prelude head.Prelude
		if s.At.Revision >= state.Compacted() {
			var possible bool
			if prelude, possible, err = k.archive.preludeFor(ctx, m, s); !possible {
				return err
			}
		}
		now := k.archive.opts.Now()
		if k.flush.behind && now.Before(k.readAt) {
			return nil
		}
		k.readAt = now.Add(snapshotRest)
		switch done, err := k.archive.readShare(ctx, s); {
		case IsDamage(err): // which has been reported
			continue
		case !done:
			return err
		}
		// The compaction must be in the bucket too, for those who read only that.
		return k.amend(ctx, head.Amendment{Needs: state.Position().Index, Snapshots: m.Snapshots[i:], Floor: s.At, Prelude: prelude})
	}
	return nil
}
