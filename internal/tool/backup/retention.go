package backup

import (
	"context"
	"path"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// basesMin are kept whatever their age, so that one damaged snapshot does not cost the whole backup. More are, if those share a layer.
const basesMin = 2

// Expire deletes what is needed only for moments more than retention ago. With 0 it deletes nothing.
// Ages count from when a snapshot was copied, so a leader's wrong clock shortens nothing.
func (c *Copier) Expire(ctx context.Context, retention time.Duration) error {
	c.mu.Lock()
	bases, coming := slices.Clone(c.catalog.bases), c.head.Snapshots
	c.mu.Unlock()
	if retention == 0 || len(bases) == 0 {
		return nil
	}
	var finished []string
	for ; layers.HaveTwoCopies(snapshotsOf(bases[1:])) && c.now().Sub(bases[1].finished) >= retention; bases = bases[1:] {
		if bases[0] != origin {
			finished = append(finished, finishedName(bases[0].Snapshot))
		}
	}
	// What lies before a young snapshot may be another copier's work.
	if c.now().Sub(bases[0].finished) < retention {
		return nil
	}
	floor := bases[0].At.Index
	if err := c.noteExpiry(ctx, floor, retention); err != nil {
		return err
	}
	// A snapshot must stop counting as whole before any of it goes.
	if err := c.backup.delete(ctx, finished); err != nil {
		return err
	}
	parts, err := c.backup.data.ListSnapshots(ctx, c.backup.Cluster)
	if err != nil {
		return err
	}
	// A layer stays while a snapshot builds on it. One that the source names may be on its way here, by another copier.
	needed := map[string]bool{}
	for _, s := range slices.Concat(snapshotsOf(bases), coming) {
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

// noteExpiry tells readers that what lies before floor is given up, and not lost. It deletes the
// notes that this outdates first, so that nothing is given up in a store that forbids deleting.
func (c *Copier) noteExpiry(ctx context.Context, floor entry.Index, retention time.Duration) error {
	earlier, err := c.backup.notes(ctx, expiredPrefix)
	if err != nil || floor == 0 || len(earlier) > 0 && earlier[len(earlier)-1].numbers[0] >= uint64(floor) {
		return err
	}
	var names []string
	for _, n := range earlier[:max(len(earlier)-1, 0)] {
		if c.now().Sub(n.modified) >= retention {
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
