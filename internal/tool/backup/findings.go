package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// Findings say how much of the backup a Copier has read, and what it could not mend.
type Findings struct {
	ReadBytes int64
	Unread    int // chunks and snapshots that only earlier moments need
	Damage    []error
}

// Findings returns c's so far.
func (c *Copier) Findings() Findings {
	return Findings{ReadBytes: c.checkedBytes.Load(), Unread: len(c.unread((*catalog).older)), Damage: c.remainingDamage()}
}

// remainingDamage returns what has been read and found damaged, and what the listings lack.
func (c *Copier) remainingDamage() (damage []error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name := range c.unsound {
		damage = append(damage, c.verdicts[name].damage)
	}
	for _, l := range c.catalog.spoiled {
		if l.Last >= c.catalog.expired {
			damage = append(damage, &archive.DamageError{Object: l.Name, Err: errors.New("it cannot be read, or its snapshot has lost an object")})
		}
	}
	var listed []head.Manifest
	for _, b := range c.catalog.bases {
		if n := len(listed); b.At.Index >= c.catalog.expired && (n == 0 || b.At.Index > listed[n-1].Tip.Index) {
			listed = append(listed, head.Manifest{Floor: b.At, Tip: entry.Position{Index: c.catalog.reach(b.At.Index)}})
		}
	}
	damage = append(damage, c.backup.unmet(&c.catalog, listed)...)
	if c.spare != nil {
		damage = append(damage, c.spare)
	}
	return damage
}

// checkSpare puts the copy of the marker if it is missing. Damage to it must not stop the backup.
func (c *Copier) checkSpare(ctx context.Context) error {
	err := c.backup.CheckSpare(ctx)
	if errors.Is(err, bucket.ErrNotFound) {
		err = c.backup.putMarker(ctx, spareMarkerName, c.backup.Backup)
	}
	if err != nil && !errors.Is(err, errSpoiled) {
		return fmt.Errorf("the backup's object %s: %w", spareMarkerName, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spare = err
	return nil
}
