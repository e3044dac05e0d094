package backup

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// basesMin are kept whatever their age, so that one damaged snapshot does not cost the whole backup. More are, if those share a layer.
const basesMin = 2

// Expire deletes what is needed only for moments more than retention before the newest snapshot. With 0 it deletes nothing.
func (c *Copier) Expire(ctx context.Context, retention time.Duration) error {
	if retention == 0 {
		return nil
	}
	c.mu.Lock()
	bases, coming := slices.Clone(c.catalog.bases), c.head.Snapshots
	c.mu.Unlock()
	if err := c.backup.loadReplacements(ctx); err != nil {
		return err
	}
	finished, err := c.backup.list(ctx, finishedPrefix)
	if err != nil {
		return err
	}
	floor, err := c.raiseFloor(ctx, finished, retention)
	if err != nil || floor == 0 {
		return err
	}
	var (
		outdated []string
		others   []bucket.Object // another copier's, or those that have lost an object
	)
	for _, o := range finished {
		if index, ok := finishedAt(o.Name); ok && index < floor {
			outdated = append(outdated, o.Name)
		} else if !slices.ContainsFunc(bases, func(s base) bool { return s.At.Index == index && finishedName(s) == o.Name }) {
			others = append(others, o)
		}
	}
	unknown, _, err := c.backup.describe(ctx, others)
	if err != nil {
		return err
	}
	// A snapshot must stop counting as whole before any of it goes.
	if err := c.backup.delete(ctx, outdated); err != nil {
		return err
	}
	parts, err := c.backup.data.ListSnapshots(ctx, c.backup.Cluster)
	if err != nil {
		return err
	}
	// A layer stays while a snapshot builds on it. One that the source names may be on its way here, by another copier.
	needed := map[string]bool{}
	for _, s := range slices.Concat(bases, unknown, coming) {
		for _, layer := range s.Chain() {
			needed[objname.Snapshot(layer)] = needed[objname.Snapshot(layer)] || s.At.Index >= floor
		}
	}
	var names []string
	for _, p := range parts {
		if folder, _ := path.Split(p.Name); p.Last < floor && !needed[folder] {
			names = append(names, dataPrefix+p.Name)
		}
	}
	expired := func(l archive.Listed) bool { return l.Last <= floor }
	c.mu.Lock()
	dropped := slices.DeleteFunc(slices.Clone(c.catalog.bases), func(b base) bool { return b.At.Index >= floor })
	c.catalog.bases = c.catalog.bases[len(dropped):]
	c.forgetSnapshots(dropped)
	c.catalog.expired = max(c.catalog.expired, floor)
	for _, l := range c.catalog.chunks {
		if expired(l) {
			names = append(names, dataPrefix+l.Name)
			c.forget(l.Name)
		}
	}
	c.mu.Unlock()
	if err := c.backup.delete(ctx, names); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.catalog.chunks = slices.DeleteFunc(c.catalog.chunks, expired)
	return nil
}

// raiseFloor gives up the history before the newest snapshot that is old enough, and returns the entry at which the rest starts.
// That history is the only way around damage to the snapshot, so the snapshot is read whole first, whatever was found before.
func (c *Copier) raiseFloor(ctx context.Context, finished []bucket.Object, retention time.Duration) (entry.Index, error) {
	floor, err := c.backup.expired(ctx)
	if err != nil {
		return 0, err
	}
	copied := map[string]time.Time{}
	for _, o := range finished {
		copied[o.Name] = o.Modified
	}
	c.mu.Lock()
	bases := slices.DeleteFunc(slices.Clone(c.catalog.bases), func(s base) bool {
		return s.At.Index <= floor || copied[finishedName(s)].IsZero() || c.isDamaged(s)
	})
	c.mu.Unlock()
	if len(bases) == 0 {
		return floor, nil
	}
	cutoff := copied[finishedName(bases[len(bases)-1])].Add(-retention)
	old, err := c.backup.oldEnough(ctx, bases, retention, func(s base) bool { return !copied[finishedName(s)].After(cutoff) })
	if err != nil {
		return 0, err
	}
	for _, s := range slices.Backward(old) {
		if err := c.checkAll(ctx, snapshotPieces([]base{s})); err != nil {
			return 0, err
		}
		c.mu.Lock()
		damaged := c.isDamaged(s)
		c.mu.Unlock()
		if !damaged {
			return s.At.Index, c.noteExpiry(ctx, s.At.Index, cutoff)
		}
	}
	return floor, nil
}

// isDamaged reports whether s or one of its layers has been found so. The caller holds mu.
func (c *Copier) isDamaged(s base) bool {
	return slices.ContainsFunc(s.Chain(), func(layer head.Snapshot) bool { return c.verdicts[objname.Snapshot(layer)].damage != nil })
}

// oldEnough returns the bases that are retention older than the last, and from which on there are two copies of the data.
//
// Two clocks must agree on that, and each is compared only with itself. The entries' Clock never runs ahead of real time, whatever
// any machine takes the time to be. And a base must have been copied that long before, by the clock of the backup's store,
// since what lies before a young one may be another copier's work.
func (b *Backup) oldEnough(ctx context.Context, bases []base, retention time.Duration, copiedEarly func(base) bool) (old []base, _ error) {
	var newest *store.State
	reader := b.checker(view{backup: b.bucket}, 1)
	for i, s := range bases {
		if !copiedEarly(s) || !layers.HaveTwoCopies(bases[i:]) {
			continue
		}
		if newest == nil {
			var err error
			if newest, err = reader.LoadMeta(ctx, bases[len(bases)-1]); err != nil {
				return nil, fmt.Errorf("read the backup's newest snapshot: %w", err)
			}
		}
		switch state, err := reader.LoadMeta(ctx, s); {
		case isUnreadable(err):
		case err != nil:
			return nil, fmt.Errorf("read a snapshot of the backup's: %w", err)
		case newest.Stamp().Clock-state.Stamp().Clock < retention.Milliseconds():
			return old, nil
		default:
			old = append(old, s)
		}
	}
	return old, nil
}

// noteExpiry tells readers that what lies before floor is given up, and not lost. It deletes the notes that this outdates
// first, so that nothing is given up in a store that forbids deleting. Notes of expiry stay if the store dates them after cutoff.
func (c *Copier) noteExpiry(ctx context.Context, floor entry.Index, cutoff time.Time) error {
	earlier, err := c.backup.notes(ctx, expiredPrefix)
	if err != nil || len(earlier) > 0 && earlier[len(earlier)-1].numbers[0] >= uint64(floor) {
		return err
	}
	var names []string
	for _, n := range earlier[:max(len(earlier)-1, 0)] {
		if !n.modified.After(cutoff) {
			names = append(names, n.name)
		}
	}
	outdated := func(k claim) bool { return k.through < floor }
	c.mu.Lock()
	for _, k := range c.catalog.claims {
		if outdated(k) {
			names = append(names, k.name())
		}
	}
	c.mu.Unlock()
	if err := c.backup.delete(ctx, names); err != nil {
		return err
	}
	c.mu.Lock()
	c.catalog.claims = slices.DeleteFunc(c.catalog.claims, outdated)
	c.mu.Unlock()
	return c.backup.note(ctx, expiredPrefix, uint64(floor))
}
