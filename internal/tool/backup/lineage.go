package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

// ErrDiverged says that the source's history cannot be taken to pass through the backup's.
var ErrDiverged = errors.New("the source was rolled back, recovered, copied or moved, and does not show that it kept all the writes that the backup has, so nothing more is copied. " +
	"Put its newest head back, or keep this backup as it is and begin another in a new prefix")

// checkLineage trusts a source that no longer has the backup's last entry only if nothing has cast doubt on it since.
func (c *Copier) checkLineage(ctx context.Context, h *head.Head) error {
	switch {
	case c.highest.Index == 0, c.highest == h.Tip:
		return nil
	case c.highest.Index >= h.Tip.Index:
		return c.part(ctx, ErrDiverged)
	}
	kinship, err := c.source.Kinship(ctx, h.Manifest, c.highest)
	if err != nil || kinship == archive.OnHistory {
		return err
	}
	if kinship == archive.OffHistory || h.Recovered > c.highest.Epoch || c.parted >= c.highest.Index {
		return c.part(ctx, ErrDiverged)
	}
	// A prefix that was put back is a copy until it is adopted, and then has another identity.
	ids, err := identity.Lineage(ctx, c.source, h.Cluster)
	if errors.Is(err, identity.ErrCopy) {
		return errors.Join(err, ErrDiverged)
	}
	if err == nil && c.identity != 0 && !slices.Contains(ids, c.identity) {
		return ErrDiverged
	}
	return err
}

// noteIdentity records that of a source whose history passes through the backup's. The first note is made even without one.
func (c *Copier) noteIdentity(ctx context.Context, h *head.Head) error {
	ids, err := identity.Lineage(ctx, c.source, h.Cluster)
	id := ids[len(ids)-1]
	if errors.Is(err, identity.ErrCopy) {
		id, err = c.identity, nil
	}
	if err != nil || id == c.identity && c.identities > 0 {
		return err
	}
	if err := c.backup.note(ctx, sourcePrefix, c.identities+1, id); err != nil {
		return err
	}
	c.identities, c.identity = c.identities+1, id
	return nil
}

// part records that the source has left the backup's history, since its retention will drop the evidence. It returns the reason.
func (c *Copier) part(ctx context.Context, reason error) error {
	if c.parted < c.highest.Index {
		if err := c.backup.note(ctx, partedPrefix, uint64(c.highest.Index)); err != nil {
			return errors.Join(reason, err)
		}
		c.parted = c.highest.Index
	}
	return reason
}
