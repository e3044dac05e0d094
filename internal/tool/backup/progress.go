package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
	"github.com/cairn-kv/cairn/internal/tool/authors"
)

// This file decides what a Copier may say of how far the backup reaches.

// claimTip reports whether the backup can restore h's tip. If so it notes that, and only then lets it be known.
func (c *Copier) claimTip(ctx context.Context, h *head.Head) (bool, error) {
	c.mu.Lock()
	if h.Tip.Index == 0 {
		c.catalog.addBase(origin)
	}
	reached := c.catalog.tip() >= h.Tip.Index
	last, claimed := c.catalog.lastClaim()
	next := claim{through: h.Tip.Index, from: last.through, revision: h.Tip.Revision}
	joined := claimed && c.catalog.reach(last.through) >= h.Tip.Index
	if reached && !joined {
		next.from = min(c.catalog.bases[len(c.catalog.bases)-1].At.Index, next.through)
	}
	unsound := c.judgeFooting()
	c.mu.Unlock()
	if !reached || errors.Is(unsound, errUnread) {
		return false, nil
	} else if unsound != nil {
		return false, unsound
	}
	if err := c.checkSwitched(ctx); err != nil {
		return false, err
	}
	news := !claimed || last.through < next.through
	if news {
		if err := c.backup.put(ctx, next.name(), nil); err != nil {
			return false, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if claimed && !joined && news {
		c.gap = fmt.Errorf("the backup has a gap after revision %d, since the source no longer had all that followed", last.revision)
	}
	if c.revision = h.Tip.Revision; news {
		c.catalog.claims = append(c.catalog.claims, next)
	}
	_ = c.judgeFooting() // damage may have been found since
	return true, nil
}

// ErrImporting says why a backup reports nothing during a live import.
var ErrImporting = errors.New("the cluster was still following etcd, so no revision can be restored until the backup has the switch")

// checkSwitched fails if the footing, which is sound, ends before the switch from etcd. A restore would refuse it.
func (c *Copier) checkSwitched(ctx context.Context) error {
	if c.provenance != nil && !c.provenance.Source.Importing() {
		return nil
	}
	c.mu.Lock()
	newest := c.catalog.bases[len(c.catalog.bases)-1]
	c.mu.Unlock()
	reader := c.backup.checker(view{backup: c.backup.bucket}, c.backup.opts.Parallelism)
	if newest == origin { // an import starts from a snapshot
		c.provenance = new(store.Provenance)
	} else if c.provenance == nil || c.provenance.At < newest.At.Index {
		state, err := reader.LoadMeta(ctx, newest)
		if err != nil {
			return err
		}
		c.provenance = new(state.Provenance())
	}
	if !c.provenance.Source.Importing() {
		return nil
	}
	c.mu.Lock()
	listed := c.catalog.chain(c.provenance.At)
	c.revision, c.current = 0, time.Time{} // which an earlier release may have claimed
	c.mu.Unlock()
	chunks, err := reader.DescribeChunks(ctx, listed)
	if err == nil {
		err = authors.Advance(ctx, reader, c.provenance, chunks)
	}
	if err == nil && c.provenance.Source.Importing() {
		return ErrImporting
	}
	return err
}

// NewGap returns an error if c has had to pass over revisions since the last call. No later run can copy those.
func (c *Copier) NewGap() (gap error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	gap, c.gap = c.gap, nil
	return gap
}

// claimInherited claims each stretch that a copier which noted nothing has left, since that one may have reported any of it.
func (c *Copier) claimInherited(ctx context.Context) error {
	var through entry.Index
	c.catalog.claims = nil
	for _, b := range c.catalog.bases {
		if through > 0 && b.At.Index <= through {
			continue
		}
		through = c.catalog.reach(b.At.Index)
		end, _, err := c.backup.entryAt(ctx, &c.catalog, through)
		if err != nil {
			return err
		}
		k := claim{through: through, from: b.At.Index, revision: end.Revision}
		if err := c.backup.put(ctx, k.name(), nil); err != nil {
			return err
		}
		c.catalog.claims = append(c.catalog.claims, k)
	}
	return nil
}

// noteTime records for how late a time h speaks. It was read no earlier than asked, and the backup has its tip.
func (c *Copier) noteTime(ctx context.Context, h *head.Head, asked time.Time) error {
	// Only the holder's own stamps are of the clock that Written is of.
	vouched := h.Flushed
	if n := len(h.Chunks); n > 0 && h.Chunks[n-1].Last.Epoch == h.Epoch {
		vouched = max(vouched, h.Chunks[n-1].Wall)
	}
	if h.Index.Last.Epoch == h.Epoch {
		vouched = max(vouched, h.Index.Wall)
	}
	if vouched != c.vouched { // a clock that is ahead must not make a head that stands still look new
		c.vouched = vouched
		c.setCurrent(ownTime(vouched, h, asked))
	}
	if len(h.Voters) > 0 || c.lagSeconds() <= h.Lease.Seconds() {
		return nil
	}
	// No leader renews the head, so the cluster has either stopped, or gone on elsewhere.
	err := c.source.CheckSource(ctx, h.Mark())
	if err == nil {
		err = reach.CheckHome(ctx, c.source, h)
	}
	if err == nil {
		c.setCurrent(asked)
	}
	return err
}

// ownTime returns when a stamp was made, at the latest. However far the leader's clock is ahead, it was as long before h was written as that clock says.
func ownTime(wall int64, h *head.Head, asked time.Time) time.Time {
	return time.UnixMilli(min(wall, asked.UnixMilli()-max(h.Written-wall, 0)))
}

func (c *Copier) setCurrent(then time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if then.After(c.current) {
		c.current = then
	}
}

// surveyToCopy is survey without the snapshots that have lost an object, so that nothing is claimed on the strength of one.
func (b *Backup) surveyToCopy(ctx context.Context) (catalog, error) {
	c, err := b.survey(ctx)
	if err != nil {
		return c, err
	}
	// The empty state needs no object, so it is a base still if the first chunk is lost.
	if c.expired == 0 && len(c.claims) > 0 && c.claims[0].from == 0 {
		c.addBase(origin)
	}
	listed, err := b.data.ListSnapshots(ctx, b.Cluster)
	present := map[string]bool{}
	for _, l := range listed {
		present[l.Name] = true
	}
	c.bases = slices.DeleteFunc(c.bases, func(s base) bool {
		partial := s != origin && slices.ContainsFunc(s.Chain(), func(layer head.Snapshot) bool {
			return slices.ContainsFunc(objname.SnapshotObjects(layer), func(name string) bool { return !present[name] })
		})
		if partial {
			c.spoiled = append(c.spoiled, archive.Listed{Object: bucket.Object{Name: finishedName(s)}, Last: s.At.Index})
		}
		return partial
	})
	if err == nil {
		c.expired, err = b.expired(ctx) // another copier may have deleted those on purpose
	}
	return c, err
}

// forgetLost strikes out what has gone from the backup since it was copied, so that it is copied again if the source still has it.
func (c *Copier) forgetLost(ctx context.Context) error {
	c.mu.Lock()
	known := catalog{bases: slices.Clone(c.catalog.bases), chunks: slices.Clone(c.catalog.chunks)}
	c.mu.Unlock()
	found, err := c.backup.surveyToCopy(ctx)
	if err == nil {
		err = c.checkSpare(ctx)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var (
		lost    []string
		dropped []base
	)
	c.catalog.chunks = slices.DeleteFunc(c.catalog.chunks, func(l archive.Listed) bool {
		_, was := known.findChunk(l.Name)
		_, is := found.findChunk(l.Name)
		if was && !is && l.Last > found.expired {
			lost = append(lost, dataPrefix+l.Name)
		}
		if was && !is {
			c.forget(l.Name)
		}
		return was && !is
	})
	c.catalog.bases = slices.DeleteFunc(c.catalog.bases, func(b base) bool {
		same := func(other base) bool { return other.At == b.At }
		gone := b != origin && slices.ContainsFunc(known.bases, same) && !slices.ContainsFunc(found.bases, same)
		if gone && b.At.Index >= found.expired {
			lost = append(lost, "one of the snapshot "+finishedName(b))
		}
		if gone {
			dropped = append(dropped, b)
		}
		return gone
	})
	c.forgetSnapshots(dropped)
	c.catalog.spoiled, c.catalog.expired = found.spoiled, max(c.catalog.expired, found.expired)
	if len(lost) == 0 {
		return nil
	}
	c.lost = true
	_ = c.judgeFooting() // damage is reported by whoever finds it
	return fmt.Errorf("the backup has lost %d objects, such as %s. What the source still has is copied again: run `cairn verify` to see what is left", len(lost), lost[0])
}
