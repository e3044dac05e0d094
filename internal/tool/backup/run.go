package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
)

const (
	// pollInterval is how often Follow reads the source's head. A leader writes one about as often.
	pollInterval = time.Second
	// slowInterval is how often it looks for new blocks of revisions, and repeats a complaint.
	slowInterval = time.Minute
	// patrolInterval is how often it reads a small backup again. A large one takes longer, at Copier.CheckRate.
	patrolInterval = 30 * time.Second
	// surveyInterval is how often it lists the backup again. That is well within a source's default retention.
	surveyInterval = 15 * time.Minute
	// roundsMax lets Once pass over each of a head's snapshots, should all but the last be damaged.
	roundsMax = 10
)

// Once returns nil when the backup can restore every write that was confirmed before the call.
// If the source does not show that it has them all, what it does have is copied all the same.
func (c *Copier) Once(ctx context.Context) error {
	began := c.now()
	unproven := reach.Present(ctx, c.source)
	if err := c.catchUp(ctx); err != nil {
		return err
	}
	if unproven != nil {
		return fmt.Errorf("the backup has all that the source's bucket has, through revision %d, but may lack confirmed writes: %w", c.Revision(), unproven)
	}
	c.setCurrent(began)
	return nil
}

// catchUp returns nil when the backup can restore all that the source's bucket held as it was called.
func (c *Copier) catchUp(ctx context.Context) error {
	var obstacle error
	for round := range roundsMax {
		h, err := c.readHead(ctx)
		if err != nil {
			return err
		}
		chunksErr := c.copyChunks(ctx, h)
		if !canBeGotAround(chunksErr) {
			return chunksErr
		}
		_, snapshotErr := c.copySnapshot(ctx)
		if !canBeGotAround(snapshotErr) {
			return snapshotErr
		}
		if err := c.checkFooting(ctx); err != nil {
			return err
		}
		if round == 0 {
			if err := c.checkSample(ctx); err != nil {
				return err
			}
		}
		mendErr := c.mend(ctx) // which matters only if the footing is still damaged
		reached, unsound := c.claimTip(ctx, h)
		if unsound != nil && !isUnreadable(unsound) {
			return unsound
		}
		if obstacle = cmp.Or(snapshotErr, chunksErr, obstacle); unsound != nil {
			obstacle = errors.Join(unsound, cmp.Or(snapshotErr, chunksErr, mendErr))
		}
		if reached {
			if archive.IsDamage(obstacle) {
				c.backup.opts.Logger.Warn("the source is damaged, and the backup has done without that object", "error", obstacle)
			}
			return c.copyLedger(ctx)
		}
	}
	return errors.Join(errors.New("the backup is not up to date"), obstacle)
}

// canBeGotAround reports whether another snapshot, or a newer head, may do without what could not be copied.
func canBeGotAround(err error) bool {
	return err == nil || archive.IsDamage(err) || errors.Is(err, archive.ErrGone)
}

// Follow keeps the backup up to date until ctx ends. It logs and counts each failure, and tries again.
// Nothing expires but when a new snapshot has come or a put has failed, so a backup whose source is gone stays as it is.
func (c *Copier) Follow(ctx context.Context, retention time.Duration) {
	for ctx.Err() == nil {
		c.followWhileMarked(ctx, retention)
		trying, done := context.WithCancel(ctx)
		c.repeat(trying, "beginning the backup again", pollInterval, func() error {
			err := c.beginAgain(ctx)
			if err == nil {
				done()
			}
			return err
		})
		done()
	}
}

// followWhileMarked returns once the backup has lost its marker, without which nothing can be restored, or one of
// its last claims, as when its disk is mounted again. All else may have gone with either.
func (c *Copier) followWhileMarked(ctx context.Context, retention time.Duration) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var jobs sync.WaitGroup
	jobs.Go(func() {
		c.repeat(ctx, "copying new writes", pollInterval, func() error {
			for _, name := range append([]string{markerName}, c.lastClaims()...) {
				data, err := c.backup.get(ctx, name)
				if err == nil && name == markerName {
					if _, err = head.DecodeFromBackup[head.Backup](data); err != nil {
						stop() // beginAgain says what to do
					}
				}
				if errors.Is(err, bucket.ErrNotFound) {
					c.failures.Add(1)
					c.backup.opts.Logger.Error("the backup has lost its object " + name + ". What the source still has is copied again: run `cairn verify` to see what is left")
					stop()
				}
				if err != nil {
					return fmt.Errorf("the backup's object %s: %w", name, err)
				}
			}
			return c.poll(ctx)
		})
	})
	jobs.Go(func() {
		surveyed, due := time.Now(), true
		c.repeat(ctx, "copying and expiring snapshots", pollInterval, func() error {
			if time.Since(surveyed) >= surveyInterval {
				surveyed, due = time.Now(), true
				return c.forgetLost(ctx)
			}
			copied, err := c.copySnapshot(ctx)
			if !copied && !(due && c.refused.Swap(false)) { // a backup that is full gets no new snapshot
				return err
			}
			due = copied
			return errors.Join(err, c.Expire(ctx, retention))
		})
	})
	jobs.Go(func() {
		c.repeat(ctx, "checking and mending the backup", pollInterval, func() error { return errors.Join(c.checkFooting(ctx), c.mend(ctx)) })
	})
	for _, pieces := range []func(*catalog) []piece{(*catalog).footing, (*catalog).older} {
		jobs.Go(func() { c.repeat(ctx, "reading the backup again", patrolInterval, c.patrol(ctx, pieces)) })
	}
	jobs.Go(func() { c.repeat(ctx, "copying the ledger", slowInterval, func() error { return c.copyLedger(ctx) }) })
	jobs.Wait()
}

// lastClaims returns the names of two, since the last may have been put in another place than its chunks.
func (c *Copier) lastClaims() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.catalog.claims[max(0, len(c.catalog.claims)-2):] {
		names = append(names, k.name())
	}
	return names
}

// poll copies the chunks of the source's newest head.
func (c *Copier) poll(ctx context.Context) error {
	asked := c.now()
	h, err := c.readHead(ctx)
	if err != nil {
		return err
	}
	obstacle := c.copyChunks(ctx, h)
	reached, err := c.claimTip(ctx, h)
	if reached {
		err = c.noteTime(ctx, h, asked)
	}
	return errors.Join(obstacle, err, c.NewGap())
}

func (c *Copier) repeat(ctx context.Context, job string, interval time.Duration, step func() error) {
	var complained time.Time
	for ctx.Err() == nil {
		began := time.Now()
		if err := step(); err != nil && ctx.Err() == nil {
			if c.failures.Add(1); time.Since(complained) >= slowInterval {
				complained = time.Now()
				c.backup.opts.Logger.Error(job+" has failed", "error", err)
			}
		}
		_ = wait.Sleep(ctx, interval-time.Since(began)) // the loop's condition sees why it failed
	}
}
