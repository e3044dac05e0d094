package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

// damagePause is how long a damaged object of the source's is left alone. Its cluster may have mended it by then.
const damagePause = time.Minute

// A Copier brings a backup up to date. It only reads the source. Chunks and snapshots
// can be copied side by side, so that a snapshot of many gigabytes holds up no write.
type Copier struct {
	// CheckRate is how many bytes a second Follow spends on reading the backup again. It must be positive.
	CheckRate int64

	source *archive.Archive
	backup *Backup
	now    func() time.Time

	copiedBytes, checkedBytes, failures atomic.Int64
	refused                             atomic.Bool // a put has failed

	// Only the caller of copyChunks uses these.
	highest entry.Position // the furthest entry that any object in the backup may have
	parted  entry.Index    // highest's, when the source was last seen to lack it
	cursor  entry.Index    // no chunk is wanted up to here, unless it is 0
	// identity is the source's, as last noted, and identities counts those notes.
	identity, identities uint64
	vouched              int64 // the last time, by a leader's clock, for which a head has spoken
	// provenance has been followed through the backup until the switch from etcd, if there is to be one. It is nil at first.
	provenance *store.Provenance

	mu       sync.Mutex
	catalog  catalog
	head     head.Head         // the source's last that passed the checks
	damage   map[string]damage // what could not be copied
	verdicts map[string]verdict
	unsound  map[string]piece // those whose verdict is damage
	// restorable says that revision and current hold: the footing has been read, and no damage or loss has been found in it since.
	restorable bool
	lost       bool // chunks have left the catalog, so the cursor is wrong
	// revision is the last that has been claimed. The backup has every write that was confirmed by the time current.
	revision int64
	current  time.Time
	spare    error // the damage to the marker's copy
	gap      error // one that this process has had to leave, until it is reported
}

type damage struct {
	error
	found time.Time
}

// NewCopier returns a Copier into target, which must be empty or hold a backup of the same cluster.
func NewCopier(ctx context.Context, source *archive.Archive, target bucket.Bucket, o archive.Options) (*Copier, error) {
	v, err := source.ExistingHead(ctx)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	c := &Copier{CheckRate: DefaultCheckRate, source: source, now: o.Now, damage: map[string]damage{}}
	if c.now == nil {
		c.now = time.Now
	}
	if c.backup, err = openFor(ctx, target, o, &v.Head); err == nil {
		err = c.resume(ctx, &v.Head)
	}
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	return c, nil
}

// resume learns what earlier processes have copied. h is the source's.
func (c *Copier) resume(ctx context.Context, h *head.Head) (err error) {
	found, err := c.backup.surveyToCopy(ctx)
	if err == nil {
		err = c.checkSpare(ctx)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.catalog, c.verdicts, c.unsound = found, map[string]verdict{}, map[string]piece{}
	c.mu.Unlock()
	parted, err := c.backup.lastNote(ctx, partedPrefix)
	if err != nil {
		return err
	}
	source, err := c.backup.lastNote(ctx, sourcePrefix)
	if err != nil {
		return err
	}
	c.parted, c.identities, c.identity = entry.Index(parted[0]), source[0], source[1]
	if c.identities == 0 {
		if err := c.claimInherited(ctx); err != nil {
			return err
		}
	}
	if k, _ := c.catalog.lastClaim(); k.through <= c.catalog.tip() {
		end, wall, err := c.backup.entryAt(ctx, &c.catalog, k.through)
		if err != nil {
			return err
		}
		if end.Index > 0 {
			c.mu.Lock()
			c.revision, c.current = end.Revision, ownTime(wall, h, c.now())
			c.mu.Unlock()
		}
	}
	highest := c.catalog.highest()
	if c.highest, _, err = c.backup.entryAt(ctx, &c.catalog, highest); err == nil && c.highest.Index != highest {
		c.highest, err = c.recallEnd(ctx, highest)
	}
	return err
}

// recallEnd returns the position at which the backup ends, though its last chunk is too damaged to say. The source knows
// it if it still names that chunk. If it has dropped the chunk, the writer's epoch in the name is all that checkLineage goes by.
func (c *Copier) recallEnd(ctx context.Context, highest entry.Index) (entry.Position, error) {
	last := c.catalog.chunks[slices.IndexFunc(c.catalog.chunks, func(l archive.Listed) bool { return l.Last == highest })]
	v, err := c.source.ExistingHead(ctx)
	if err != nil {
		return entry.Position{}, err
	}
	if name, _ := objname.Parse(last.Name); highest < v.Floor.Index {
		return entry.Position{Index: highest, Epoch: name.Writer}, nil
	}
	chunks, err := c.source.ChunksAfter(ctx, v.Manifest, max(highest-1, v.Floor.Index))
	if err != nil {
		return entry.Position{}, err
	}
	if i := slices.IndexFunc(chunks, func(chunk head.Chunk) bool { return objname.Chunk(chunk) == last.Name }); i >= 0 {
		return chunks[i].Last, nil
	}
	return entry.Position{}, fmt.Errorf("its last chunk, %s%s, %w", dataPrefix, last.Name, errSpoiled)
}

// beginAgain forgets all that c knows of the backup, and takes it up as a new process would. No job may be running.
func (c *Copier) beginAgain(ctx context.Context) error {
	c.mu.Lock()
	c.head, c.revision, c.current, c.vouched, c.restorable = head.Head{}, 0, time.Time{}, 0, false
	c.mu.Unlock()
	if err := c.backup.putMarkers(ctx, c.backup.Backup); err != nil {
		return err
	}
	v, err := c.source.ExistingHead(ctx)
	if err != nil {
		return err
	}
	return c.resume(ctx, &v.Head)
}

// Revision returns the last that the backup can restore. It is 0 until c has read back all which that needs, and while any of it is damaged.
func (c *Copier) Revision() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.restorable {
		return 0
	}
	return c.revision
}

// readHead returns the source's head, if all that it names may be copied.
func (c *Copier) readHead(ctx context.Context) (*head.Head, error) {
	v, err := c.source.ExistingHead(ctx)
	if err != nil {
		return nil, err
	}
	h, last := &v.Head, c.head.Mark()
	last.Cluster = c.backup.Cluster
	if err := last.Check(h); err != nil {
		return nil, c.part(ctx, err)
	}
	// A deposed leader may have added entries that it could not commit to a head that was put back.
	if !last.SameLeader(h) || h.Tip != last.Tip && !h.Confirms(h.Tip.Index) {
		if err := c.source.CheckSource(ctx, h.Mark()); err != nil {
			return nil, err
		}
	}
	if err := c.checkLineage(ctx, h); err != nil {
		return nil, err
	}
	if !last.SameLeader(h) {
		if err := c.noteIdentity(ctx, h); err != nil {
			return nil, err
		}
		c.cursor = 0 // a recovery may name other chunks for the same entries
	}
	if h.Keep.Decided && h.Keep != c.head.Keep {
		if err := c.backup.notePeriods(ctx, h.Keep.Periods); err != nil {
			return nil, err
		}
	}
	c.highest = h.Tip
	c.mu.Lock()
	defer c.mu.Unlock()
	c.head = *h
	maps.DeleteFunc(c.damage, func(_ string, d damage) bool { return c.now().Sub(d.found) >= damagePause })
	return h, nil
}

// bestBase returns the source's newest that is not known to be damaged, or else its newest. The caller holds mu.
func (c *Copier) bestBase() head.Snapshot {
	for _, s := range slices.Backward(c.head.Snapshots) {
		if _, damaged := c.damage[objname.Snapshot(s)]; !damaged {
			return s
		}
	}
	if c.head.Floor.Index > 0 {
		return c.head.Snapshots[len(c.head.Snapshots)-1]
	}
	return origin
}

func (c *Copier) store(ctx context.Context, name string, data []byte) error {
	err := c.backup.put(ctx, dataPrefix+name, data)
	if err == nil {
		c.copiedBytes.Add(int64(len(data)))
	} else if errors.Is(err, ErrNotStored) {
		c.refused.Store(true)
	}
	return err
}

// copyChunks copies those of h's that lengthen the backup's history, or follow the best base. It goes on past damage, and then returns it.
func (c *Copier) copyChunks(ctx context.Context, h *head.Head) error {
	c.mu.Lock()
	if c.lost {
		c.cursor, c.lost = 0, false
	}
	from := c.bestBase().At.Index
	if c.cursor > 0 && c.cursor >= h.Floor.Index {
		from = min(from, c.cursor)
	} else if end, found := c.catalog.firstEnd(h.Floor.Index); found {
		from = min(from, end)
	}
	c.mu.Unlock()
	chunks, err := c.source.ChunksAfter(ctx, h.Manifest, from)
	if err != nil {
		return err
	}

	var damaged error
	c.mu.Lock()
	chunks = slices.DeleteFunc(chunks, func(chunk head.Chunk) bool {
		name := objname.Chunk(chunk)
		if d, known := c.damage[name]; known {
			damaged = d.error
			return true
		}
		_, copied := c.catalog.findChunk(name)
		return copied
	})
	c.mu.Unlock()
	if err := cmp.Or(c.transferChunks(ctx, chunks), damaged); err != nil {
		return err
	}
	c.cursor = h.Tip.Index
	return nil
}

// transferChunks copies them, and reads them back. It goes on past damage in the source, and then returns it.
func (c *Copier) transferChunks(ctx context.Context, chunks []head.Chunk) error {
	var (
		damaged error
		copied  []piece
	)
	err := c.source.CopyChunks(ctx, chunks, c.store, func(chunk head.Chunk, err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if err != nil {
			damaged, c.damage[objname.Chunk(chunk)] = err, damage{err, c.now()}
		} else {
			c.catalog.addChunk(archive.ListedChunk(chunk))
			copied = append(copied, chunkPiece(archive.ListedChunk(chunk)))
		}
	})
	return cmp.Or(err, c.checkAll(ctx, copied), damaged)
}

// copySnapshot copies the best base, unless the backup has one as new. It reports whether it did.
func (c *Copier) copySnapshot(ctx context.Context) (bool, error) {
	c.mu.Lock()
	s := c.bestBase()
	known := c.damage[objname.Snapshot(s)].error
	needless := s.At.Index == 0 || slices.ContainsFunc(c.catalog.bases, func(b base) bool { return b.At.Index >= s.At.Index })
	c.mu.Unlock()
	if needless {
		return false, nil
	}
	if known != nil {
		return false, known
	}
	if err := c.transferSnapshot(ctx, s); err != nil {
		return false, err
	}
	if other, wanted := c.secondCopy(); wanted {
		if err := c.transferSnapshot(ctx, other); !canBeGotAround(err) {
			return true, err
		}
	}
	return true, nil
}

// secondCopy returns a snapshot of the source's other line, if the backup's last two share their layers.
// Runs that are far apart may meet the same line each time, and one damaged layer would then cost the whole backup.
func (c *Copier) secondCopy() (_ head.Snapshot, wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.catalog.bases[max(len(c.catalog.bases)-basesMin, 0):]
	other, found := layers.OtherLine(c.head.Snapshots)
	return other, found && len(last) == basesMin && !layers.HaveTwoCopies(last) && !other.Shares(last[0]) && other.At.Index > last[0].At.Index
}

// transferSnapshot copies those of s's objects and its layers' that the backup lacks or has damaged. All are read back before s counts as finished.
func (c *Copier) transferSnapshot(ctx context.Context, s head.Snapshot) error {
	verdicts := map[string]verdict{}
	for _, layer := range s.Chain() {
		v, err := c.transferLayer(ctx, layer, layer.Is(s))
		if spoiled, ok := errors.AsType[sourceDamage](err); ok {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.damage[objname.Snapshot(s)] = damage{spoiled.error, c.now()}
			return spoiled.error
		} else if err != nil {
			return err
		}
		if !v.began.IsZero() {
			verdicts[objname.Snapshot(layer)] = v
		}
	}
	if err := c.backup.put(ctx, finishedName(s), head.EncodeForBackup(s)); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.catalog.addBase(s)
	c.catalog.spoiled = slices.DeleteFunc(c.catalog.spoiled, func(l archive.Listed) bool { return l.Name == finishedName(s) })
	for name, v := range verdicts {
		c.verdicts[name] = v
		delete(c.unsound, name)
	}
	return nil
}

// sourceDamage is why an object cannot be copied, until the source has mended it.
type sourceDamage struct{ error }

// transferLayer copies s's own objects, and reads them back. Unless always is set, it returns the
// zero verdict and reads nothing if they are all there, and this process has found them sound.
func (c *Copier) transferLayer(ctx context.Context, s head.Snapshot, always bool) (verdict, error) {
	had := map[string]bool{}
	err := c.source.Retry(ctx, func() error {
		listed, err := view{backup: c.backup.bucket}.List(ctx, objname.Snapshot(s))
		for _, o := range listed {
			had[o.Name] = true
		}
		return err
	})
	if err != nil {
		return verdict{}, err
	}
	c.mu.Lock()
	last := c.verdicts[objname.Snapshot(s)]
	c.mu.Unlock()
	if !always && !last.began.IsZero() && last.damage == nil && !slices.ContainsFunc(objname.SnapshotObjects(s), func(name string) bool { return !had[name] }) {
		return verdict{}, nil
	}
	// A layer that the backup has whole is not asked of the source, which may have lost it.
	if v := (verdict{began: c.now()}); !always && had[objname.Meta(s)] && c.readSnapshot(ctx, s, unpaced, c.backup.opts.Parallelism) == nil {
		return v, nil
	}
	err = c.source.CopySnapshot(ctx, s, func(ctx context.Context, name string, size int64) (bool, error) {
		if !had[name] {
			return false, nil
		}
		found, err := c.backup.get(ctx, dataPrefix+name)
		if errors.Is(err, bucket.ErrNotFound) {
			return false, nil
		}
		// A change of key gives the source's other bytes, but the same size.
		return err == nil && int64(len(found)) == size && c.backup.data.CheckCopy(name, found) == nil, err
	}, c.store)
	if archive.IsDamage(err) || errors.Is(err, errSpoiled) {
		return verdict{}, sourceDamage{err}
	} else if err != nil {
		return verdict{}, err
	}
	v := verdict{began: c.now()}
	if err := c.readSnapshot(ctx, s, unpaced, c.backup.opts.Parallelism); err != nil {
		return verdict{}, fmt.Errorf("read a snapshot back from the backup: %w", err)
	}
	return v, nil
}

// copyLedger notes which revisions the source's restores may use, so that one from the backup keeps clear of them.
func (c *Copier) copyLedger(ctx context.Context) error {
	given, err := revisions.GivenOut(ctx, c.source)
	if err != nil || given == 0 {
		return err
	}
	if noted, err := c.backup.lastNote(ctx, givenPrefix); err != nil || noted[0] >= uint64(given) {
		return err
	}
	return c.backup.note(ctx, givenPrefix, uint64(given))
}
