package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A listing does not show damage, so a Copier reads the backup. A restore of the last revision needs the newest
// snapshot and the chunks after it: the footing. Nothing is reported until this process has read all of that back,
// which costs what one restore would, however long the backup's history is. Everything else is read within a budget.
// journal/925-a-backup-that-checks-itself.md has the other designs.

const (
	// DefaultCheckRate reads a snapshot of 40 GB in eleven hours, with the half that the footing gets.
	DefaultCheckRate = 2 << 20
	// sampleBytes is how much of the older history a single run reads.
	sampleBytes = 1 << 30
	// objectBytesMin is what a small object counts for, so that a budget bounds the requests too.
	objectBytesMin = 128 << 10
	// checksMax bounds the chunks that are held in memory to be checked.
	checksMax = 16
)

// A piece is a chunk or, if snapshot is set, a snapshot's own objects. A layer is one piece, however many snapshots build on it.
type piece struct {
	name     string
	last     entry.Index // for a snapshot, that of the last one that needs it
	bytes    int64       // for a snapshot, an estimate
	snapshot *head.Snapshot
	finished bool // the snapshot is a base, and so has a description
}

func chunkPiece(l archive.Listed) piece { return piece{name: l.Name, last: l.Last, bytes: l.Bytes} }

// snapshotPieces returns those that the bases need, each once.
func snapshotPieces(bases []base) (pieces []piece) {
	places := map[string]int{}
	for _, b := range bases {
		if b == origin {
			continue
		}
		for _, s := range b.Chain() {
			name := objname.Snapshot(s)
			if i, known := places[name]; known {
				pieces[i].last = b.At.Index
				continue
			}
			places[name] = len(pieces)
			pieces = append(pieces, piece{name: name, last: b.At.Index, bytes: s.OwnWeight(), snapshot: &s, finished: s.Is(b)})
		}
	}
	return pieces
}

// A verdict is what the last reading of a piece found. It is zero if this process has made none.
type verdict struct {
	began  time.Time
	damage error
}

// footing returns what a restore of the tip reads.
func (c *catalog) footing() (pieces []piece) {
	if len(c.bases) == 0 {
		return nil
	}
	newest := c.bases[len(c.bases)-1]
	pieces = snapshotPieces([]base{newest})
	for _, l := range c.chain(newest.At.Index) {
		pieces = append(pieces, chunkPiece(l))
	}
	return pieces
}

// older returns the pieces that only earlier moments need, in a random order, so that short-lived processes read them all in time.
func (c *catalog) older() (pieces []piece) {
	if len(c.bases) == 0 {
		return nil
	}
	pieces = slices.DeleteFunc(snapshotPieces(c.bases), func(p piece) bool { return p.last < c.expired || p.last == c.bases[len(c.bases)-1].At.Index })
	for _, l := range c.chunks {
		if l.Last > max(c.expired, c.bases[0].At.Index) && l.Last <= c.bases[len(c.bases)-1].At.Index {
			pieces = append(pieces, chunkPiece(l))
		}
	}
	rand.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	return pieces
}

// A pace is called before each object is read, with its size. It may wait.
type pace func(ctx context.Context, bytes int64) error

func unpaced(context.Context, int64) error { return nil }

// held is a bucket whose every object is these bytes.
type held struct {
	view
	data []byte
}

func (h held) GetRange(_ context.Context, _ string, offset, length int64) ([]byte, error) {
	rest := h.data[min(offset, int64(len(h.data))):]
	return slices.Clone(rest[:min(length, int64(len(rest)))]), nil
}

// checker returns a reader that has cached nothing, and logs nothing: its caller says what is damaged, and where.
func (b *Backup) checker(of bucket.Bucket, parallelism int) *archive.Archive {
	return archive.New(of, archive.Options{Keys: b.opts.Keys, Sleep: b.opts.Sleep, TransferBytes: b.opts.TransferBytes, Parallelism: parallelism})
}

// readChunk checks one as a restore finds it, by its trailer, and then as strictly as the source's was.
func (c *Copier) readChunk(ctx context.Context, name string) error {
	data, err := c.backup.get(ctx, dataPrefix+name)
	if err != nil {
		return err
	}
	c.checkedBytes.Add(int64(len(data)))
	a := c.backup.checker(held{view{backup: c.backup.bucket}, data}, 1)
	chunks, err := a.DescribeChunks(ctx, []archive.Listed{{Object: bucket.Object{Name: name, Bytes: int64(len(data))}}})
	if err != nil {
		return err
	}
	if chunks[0].Last.Index == 0 {
		return codec.ErrCorrupt
	}
	var damage error
	err = a.CopyChunks(ctx, chunks, func(context.Context, string, []byte) error { return nil }, func(_ head.Chunk, found error) { damage = found })
	return errors.Join(err, damage)
}

// readSnapshot checks all of its own objects but the description.
func (c *Copier) readSnapshot(ctx context.Context, s head.Snapshot, wait pace, parallelism int) error {
	return c.backup.checker(view{backup: c.backup.bucket}, parallelism).CopySnapshot(ctx, s,
		func(ctx context.Context, _ string, bytes int64) (bool, error) { return false, wait(ctx, bytes) },
		func(ctx context.Context, name string, data []byte) error {
			if c.checkedBytes.Add(int64(len(data))); name == objname.Meta(s) { // whose size was not known, and which is read twice
				return wait(ctx, 2*int64(len(data)))
			}
			return nil
		})
}

// read checks every byte of p. With a pace it reads one object at a time.
func (c *Copier) read(ctx context.Context, p piece, wait pace) error {
	parallelism := 1
	if wait == nil {
		wait, parallelism = unpaced, c.backup.opts.Parallelism
	}
	if p.snapshot == nil {
		if err := wait(ctx, p.bytes); err != nil {
			return err
		}
		return c.readChunk(ctx, p.name)
	}
	if p.finished {
		if err := c.backup.checkDescription(ctx, *p.snapshot); err != nil {
			return err
		}
	}
	return c.readSnapshot(ctx, *p.snapshot, wait, parallelism)
}

// checkDescription does without that of a snapshot which has expired, and may live on as a layer.
func (b *Backup) checkDescription(ctx context.Context, s head.Snapshot) error {
	data, err := b.get(ctx, finishedName(s))
	if err == nil {
		_, err = head.DecodeFromBackup[head.Snapshot](data)
	}
	if err == nil {
		return nil
	}
	if expired, err := b.expired(ctx); err != nil || s.At.Index < expired {
		return err
	}
	return fmt.Errorf("%s: %w", finishedName(s), err)
}

// isUnreadable tells an object that is damaged or lost from a request that has failed, and from a key that is missing.
func isUnreadable(err error) bool {
	return archive.IsDamage(err) || errors.Is(err, codec.ErrCorrupt) || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, archive.ErrGone)
}

// check reads p, and records the verdict. It fails only if there is none.
func (c *Copier) check(ctx context.Context, p piece, wait pace) error {
	v := verdict{began: c.now()}
	if err := c.read(ctx, p, wait); isUnreadable(err) {
		// Any copier may have deleted it on purpose.
		if expired, err := c.backup.expired(ctx); err != nil || p.last < expired || p.last == expired && p.snapshot == nil {
			return err
		}
		v.damage = fmt.Errorf("the backup's %s%s cannot be restored from: %w", dataPrefix, p.name, err)
	} else if errors.As(err, new(crypt.Mismatch)) {
		return fmt.Errorf("check the backup's %s%s: %w. Give the old key too, or begin another backup in a new prefix", dataPrefix, p.name, err)
	} else if err != nil {
		return fmt.Errorf("check the backup's %s%s: %w", dataPrefix, p.name, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	news := v.damage != nil && c.verdicts[p.name].damage == nil
	if c.verdicts[p.name] = v; v.damage == nil {
		delete(c.unsound, p.name)
	} else if c.unsound[p.name] = p; news {
		c.failures.Add(1)
		c.backup.opts.Logger.Error("the backup is damaged, and the object is copied again if the source still has it", "error", v.damage)
		_ = c.judgeFooting() // the metrics must not wait for a source that may be gone
	}
	return nil
}

// checkAll reads the pieces as fast as it can. It takes one snapshot at a time, since each has many requests in flight.
func (c *Copier) checkAll(ctx context.Context, pieces []piece) error {
	chunks, inner := errgroup.WithContext(ctx)
	chunks.SetLimit(checksMax)
	for _, p := range pieces {
		if p.snapshot == nil {
			chunks.Go(func() error { return c.check(inner, p, nil) })
		} else if err := c.check(ctx, p, nil); err != nil {
			return errors.Join(err, chunks.Wait())
		}
	}
	return chunks.Wait()
}

// unread returns those of the pieces that have no verdict.
func (c *Copier) unread(pieces func(*catalog) []piece) []piece {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(pieces(&c.catalog), func(p piece) bool { return !c.verdicts[p.name].began.IsZero() })
}

// checkFooting reads what this process has yet to read of it.
func (c *Copier) checkFooting(ctx context.Context) error {
	err := c.checkAll(ctx, c.unread((*catalog).footing))
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.judgeFooting() // claimTip returns the damage
	return err
}

// checkSample reads as much of the older history as a single run may.
func (c *Copier) checkSample(ctx context.Context) error {
	left := int64(sampleBytes)
	return c.checkAll(ctx, slices.DeleteFunc(c.unread((*catalog).older), func(p piece) bool {
		bytes := max(p.bytes, objectBytesMin)
		if bytes > left {
			return true
		}
		left -= bytes
		return false
	}))
}

var errUnread = errors.New("the backup has yet to be read back")

// judgeFooting returns nil if all of the footing has been read, and was sound. It withdraws
// what was reported while that is known not to be restorable. The caller holds mu.
func (c *Copier) judgeFooting() (err error) {
	for _, p := range c.catalog.footing() {
		if v := c.verdicts[p.name]; v.damage != nil {
			c.restorable = false
			return v.damage
		} else if v.began.IsZero() {
			err = errUnread
		}
	}
	if last, _ := c.catalog.lastClaim(); last.through > c.catalog.tip() {
		c.restorable = false
	} else if err == nil {
		c.restorable = true
	}
	return err
}

// patrol returns a step that reads all the pieces once, at half of c.CheckRate.
func (c *Copier) patrol(ctx context.Context, pieces func(*catalog) []piece) func() error {
	limiter := rate.NewLimiter(rate.Limit(c.CheckRate)/2, objectBytesMin)
	wait := func(ctx context.Context, bytes int64) (err error) {
		for bytes = max(bytes, objectBytesMin); bytes > 0 && err == nil; bytes -= objectBytesMin {
			err = limiter.WaitN(ctx, int(min(bytes, objectBytesMin)))
		}
		return err
	}
	return func() (failed error) {
		c.mu.Lock()
		all := pieces(&c.catalog)
		c.mu.Unlock()
		for _, p := range all {
			if err := c.check(ctx, p, wait); ctx.Err() != nil {
				break
			} else if err != nil { // which must not keep the rest from being read
				failed = err
			}
		}
		return failed
	}
}
