package backup

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// basesMin are kept whatever their age, so that one damaged snapshot does not cost the whole backup.
const basesMin = 2

// Expire deletes what is needed only for moments more than retention ago. With 0 it deletes nothing.
// Ages count from when a snapshot was copied, so a leader's wrong clock shortens nothing.
func (c *Copier) Expire(ctx context.Context, retention time.Duration) error {
	c.mu.Lock()
	bases := slices.Clone(c.catalog.bases)
	c.mu.Unlock()
	if retention == 0 || len(bases) == 0 {
		return nil
	}
	var finished []string
	for ; len(bases) > basesMin && c.now().Sub(bases[1].finished) >= retention; bases = bases[1:] {
		if bases[0] != origin {
			finished = append(finished, finishedName(bases[0].Snapshot))
		}
	}
	// What lies before a young snapshot may be another copier's work.
	if c.now().Sub(bases[0].finished) < retention {
		return nil
	}
	// A snapshot must stop counting as whole before any of it goes.
	if err := c.backup.delete(ctx, finished); err != nil {
		return err
	}
	floor := bases[0].At.Index
	parts, err := c.backup.data.ListSnapshots(ctx, c.backup.Cluster)
	if err != nil {
		return err
	}
	var names []string
	for _, p := range parts {
		if p.Last < floor {
			names = append(names, dataPrefix+p.Name)
		}
	}
	expired := func(l archive.Listed) bool { return l.Last <= floor }
	c.mu.Lock()
	c.catalog.bases = slices.DeleteFunc(c.catalog.bases, func(b base) bool { return b.At.Index < floor })
	for _, l := range c.catalog.chunks {
		if expired(l) {
			names = append(names, dataPrefix+l.Name)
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
