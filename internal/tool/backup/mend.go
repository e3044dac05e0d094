package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// mend copies again what has been found damaged, if the source's last head still names it.
func (c *Copier) mend(ctx context.Context) error {
	c.mu.Lock()
	m, from := c.head.Manifest, c.head.Tip.Index
	wanted := map[string]bool{}
	for name, p := range c.unsound {
		if _, hopeless := c.damage[name]; !hopeless && p.snapshot == nil && p.last > m.Floor.Index {
			wanted[name], from = true, min(from, p.last-1)
		}
	}
	snapshots := slices.DeleteFunc(slices.Clone(m.Snapshots), func(s head.Snapshot) bool { return !c.needsMending(s) })
	c.mu.Unlock()

	var err error
	if from < m.Tip.Index {
		var chunks []head.Chunk
		if chunks, err = c.source.ChunksAfter(ctx, m, from); err == nil {
			err = c.transferChunks(ctx, slices.DeleteFunc(chunks, func(chunk head.Chunk) bool { return !wanted[objname.Chunk(chunk)] }))
		}
	}
	for _, s := range slices.Backward(snapshots) {
		err = errors.Join(err, c.transferSnapshot(ctx, s))
	}
	return err
}

// needsMending reports whether the backup has s, damaged or in part, and the source's may be sound. The caller holds mu.
func (c *Copier) needsMending(s head.Snapshot) bool {
	if _, hopeless := c.damage[objname.Snapshot(s)]; hopeless || s.At.Index < c.catalog.expired {
		return false
	}
	isBase := slices.ContainsFunc(c.catalog.bases, func(b base) bool { return b.Is(s) })
	for _, layer := range s.Chain() {
		if _, unsound := c.unsound[objname.Snapshot(layer)]; unsound && (isBase || layer.Is(s)) {
			return true
		}
	}
	// The newest is copySnapshot's.
	return s.At.Index < c.bestBase().At.Index && slices.ContainsFunc(c.catalog.spoiled, func(l archive.Listed) bool { return l.Name == finishedName(s) })
}

// forget drops the verdict on a piece that has left the catalog. The caller holds mu.
func (c *Copier) forget(name string) {
	delete(c.verdicts, name)
	delete(c.unsound, name)
}

// forgetSnapshots is forget for those that none of the catalog's bases needs any more. The caller holds mu.
func (c *Copier) forgetSnapshots(dropped []base) {
	needed := snapshotPieces(c.catalog.bases)
	for _, p := range snapshotPieces(dropped) {
		if i := slices.IndexFunc(needed, func(other piece) bool { return other.name == p.name }); i < 0 {
			c.forget(p.name)
		} else if _, unsound := c.unsound[p.name]; unsound && p.finished { // it may be only the description that was
			c.forget(p.name)
		}
	}
}
