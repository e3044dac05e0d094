package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/internal/store"
)

// A Holder is the leader of one epoch, as housekeeping sees it.
type Holder interface {
	// Head returns the newest head that it wrote.
	Head() head.Head
	// State returns its newest committed state.
	State() *store.State
	// Amend returns once a head that includes the amendment has landed. An error
	// means that it was deposed, or that ctx ended.
	Amend(context.Context, head.Amendment) error
	// Compact commits a compaction, as a client would.
	Compact(ctx context.Context, revision int64) error
}

// The durations of a Policy for an operator who has no opinion.
const (
	DefaultRetention     = 2 * time.Hour
	DefaultRestorePeriod = 2 * time.Hour
	DefaultDeleteGrace   = 5 * time.Minute
	DefaultSnapshotBytes = 64 << 20
)

// A Policy says what the bucket keeps. A zero duration means none; a zero size
// stands for its default.
type Policy struct {
	// Retention is the age at which history is compacted without being asked.
	Retention time.Duration
	// RestorePeriod is how long history stays restorable, compacted or not.
	RestorePeriod time.Duration
	// DeleteGrace is the least time for which an object outlives its last head,
	// so that readers of that head can finish.
	DeleteGrace time.Duration
	// A snapshot is due when the chunks since the last weigh as much as it does
	// and at least SnapshotBytes, or when there are SnapshotChunks of them.
	SnapshotBytes  int64
	SnapshotChunks int
	// FoldChunks is how many chunks the head names before they move to an index.
	FoldChunks int
}

const (
	defaultSnapshotChunks = 1024
	defaultFoldChunks     = 16

	// snapshotSteps is how many steps a large snapshot is spread over. More
	// would be gentler, but a value that is replaced before it has been written
	// stays in memory until then.
	snapshotSteps = 32
	// The flush is behind when an entry takes longer than flushLagMax to reach the
	// bucket, several times what it should. A snapshot then takes a step only once
	// in snapshotRest, and leaves the link to the chunks.
	flushLagMax  = 10 * time.Second
	snapshotRest = time.Minute
	// snapshotsMax bounds those that the head names.
	snapshotsMax = 8
	// compactionsPerRetention bounds how often retention compacts.
	compactionsPerRetention = 20
)

// A Keeper does the housekeeping of one epoch, and must be the only one. It has
// one caller at a time.
type Keeper struct {
	archive *Archive
	holder  Holder
	policy  Policy

	// serial goes into the name of each index and snapshot. A failed attempt's
	// objects are deleted, perhaps late, so no later attempt may share their names.
	serial uint64
	// inDoubt is an amendment that may or may not have landed. Until it has,
	// nobody knows what is garbage.
	inDoubt  *head.Amendment
	snapshot *snapshotWriter // in progress, or nil

	tip      entry.Position // the flushed one
	tipSince time.Time

	compactAt, rebuildAt time.Time // not before
	snapshotAt           time.Time // not before, while the flush is behind
	flush                flushLag
	ages
	sweeper
}

// NewKeeper returns the keeper for h's epoch.
func NewKeeper(a *Archive, h Holder, p Policy) *Keeper {
	p.SnapshotBytes = cmp.Or(p.SnapshotBytes, DefaultSnapshotBytes)
	p.SnapshotChunks = cmp.Or(p.SnapshotChunks, defaultSnapshotChunks)
	p.FoldChunks = cmp.Or(p.FoldChunks, defaultFoldChunks)
	return &Keeper{archive: a, holder: h, policy: p, ages: ages{stamps: newLRU[entry.Index, entry.Stamp](stampsMax)}}
}

// Step does a bounded share of whatever is due. Call it about once a second:
// that is what paces a snapshot. When nothing has changed it makes no request.
// After an error it can be called again.
func (k *Keeper) Step(ctx context.Context) error {
	k.noteClock()
	if k.inDoubt != nil {
		if err := k.amend(ctx, *k.inDoubt); err != nil {
			return err
		}
	}
	// One chore's trouble must not starve the rest, some of which are its cure.
	var errs []error
	for _, chore := range []func(context.Context) error{k.rebuildIndexes, k.fold, k.takeSnapshot, k.compact, k.raiseFloor, k.sweep} {
		if errs = append(errs, chore(ctx)); k.inDoubt != nil || ctx.Err() != nil {
			break
		}
	}
	return errors.Join(errs...)
}

func (k *Keeper) amend(ctx context.Context, change head.Amendment) error {
	k.inDoubt = &change
	if err := k.holder.Amend(ctx, change); err != nil {
		return fmt.Errorf("amend the head: %w", err)
	}
	// Going on from an older head would make garbage of what was just named.
	if m := k.holder.Head().Manifest; m.Tip.Index < change.Needs || !reflect.DeepEqual(m.Amend(change), m) {
		return errors.New("the holder's head lacks an amendment that it confirmed")
	}
	k.inDoubt, k.swept = nil, false
	return nil
}

func (k *Keeper) nextSerial() uint64 {
	k.serial++
	return k.serial
}

// takeSnapshot starts one if it is due, and writes the next share of it.
func (k *Keeper) takeSnapshot(ctx context.Context) error {
	h, now := k.holder.Head(), k.archive.opts.Now
	k.flush.note(h.Tip.Index, k.holder.State().Position().Index, now())
	if k.flush.behind && now().Before(k.snapshotAt) {
		return nil
	}
	defer func() { k.snapshotAt = now().Add(snapshotRest) }()
	if k.snapshot == nil {
		state := k.holder.State()
		if due, err := k.snapshotDue(ctx, h.Manifest, state); !due {
			return err
		}
		k.snapshot = k.archive.newSnapshotWriter(state, h.Cluster, h.Epoch, k.nextSerial())
	}
	if done, err := k.snapshot.write(ctx, k.snapshot.Weight/snapshotSteps); !done {
		return err
	}
	s := k.snapshot.Snapshot
	k.snapshot = nil
	// One at the same position is there only if it is damaged.
	kept := slices.DeleteFunc(slices.Clone(h.Snapshots), func(old head.Snapshot) bool { return old.At == s.At })
	if err := k.amend(ctx, head.Amendment{Needs: s.At.Index, Snapshots: thin(append(kept, s))}); err != nil {
		return err
	}
	k.archive.reported(func(h *harm) { h.snapshot = 0 })
	k.archive.opts.Logger.Info("took a snapshot", "revision", s.At.Revision, "bytes", s.Weight, "parts", s.Parts)
	return nil
}

// A flushLag times one committed entry after another on its way to the bucket.
type flushLag struct {
	index  entry.Index
	since  time.Time
	behind bool
}

func (f *flushLag) note(flushed, committed entry.Index, now time.Time) {
	late := f.index > 0 && now.Sub(f.since) > flushLagMax
	if flushed < f.index {
		f.behind = f.behind || late
		return
	}
	*f = flushLag{index: committed, since: now, behind: late && flushed < committed}
}

func (k *Keeper) snapshotDue(ctx context.Context, m head.Manifest, state *store.State) (bool, error) {
	var newest head.Snapshot
	if len(m.Snapshots) > 0 {
		newest = m.Snapshots[len(m.Snapshots)-1]
	}
	var found harm
	k.archive.reported(func(h *harm) { found = *h })
	switch at, last := state.Position().Index, newest.At.Index; {
	case at < last:
		return false, nil
	case last > 0 && found.snapshot == last, last < found.chunk && found.chunk <= at:
		return true, nil // a new node would trip over the damage
	case at == last:
		return false, nil
	}
	chunks, err := k.archive.chunks(ctx, m, entriesAfter(newest.At.Index))
	var weight int64
	for _, c := range chunks {
		weight += c.Weight
	}
	due := weight >= max(newest.Weight, k.policy.SnapshotBytes) || len(chunks) >= k.policy.SnapshotChunks
	return due || isDamage(err), err
}

// thin drops, from a list that is too long, the snapshot whose neighbours are
// closest. The oldest is the base of the history and the two newest are what a
// new node needs. The rest shorten a restore to a past moment, and are the steps
// by which the floor rises, so they serve best evenly spread.
func thin(snapshots []head.Snapshot) []head.Snapshot {
	if len(snapshots) <= snapshotsMax {
		return snapshots
	}
	drop := 1
	for i := 2; i < len(snapshots)-2; i++ {
		if snapshots[i+1].Wall-snapshots[i-1].Wall < snapshots[drop+1].Wall-snapshots[drop-1].Wall {
			drop = i
		}
	}
	return slices.Delete(snapshots, drop, drop+1)
}

// compact compacts to the revision that ends the last chunk which is a Retention
// old. Ages come from the entries, since a copied bucket's objects all look new.
func (k *Keeper) compact(ctx context.Context) error {
	now, state := k.archive.opts.Now(), k.holder.State()
	if k.policy.Retention == 0 || now.Before(k.compactAt) {
		return nil
	}
	compacted := max(state.Compacted(), 1)
	chunks, err := k.archive.chunks(ctx, k.holder.Head().Manifest, func(after, last entry.Position) bool {
		return last.Revision > compacted && after.Revision < state.Revision()
	})
	if err != nil {
		return err
	}
	older, err := k.countOlder(ctx, chunks, k.policy.Retention)
	if err != nil {
		return err
	}
	if older > 0 {
		revision := min(chunks[older-1].Last.Revision, state.Revision())
		if err := k.holder.Compact(ctx, revision); err != nil && !errors.Is(err, store.Compacted) {
			return fmt.Errorf("compact to revision %d: %w", revision, err)
		}
	}
	k.compactAt = now.Add(k.policy.Retention / compactionsPerRetention)
	return nil
}

// raiseFloor drops the history before the newest snapshot that both compaction
// and the restore period have passed. A watch may start at the compaction
// revision, so the snapshot must be from before it. The floor never reaches the
// last snapshot, so that there is always another way to restore.
func (k *Keeper) raiseFloor(ctx context.Context) error {
	m, state := k.holder.Head().Manifest, k.holder.State()
	for i := len(m.Snapshots) - 2; i >= 0; i-- {
		s := m.Snapshots[i]
		if s.At.Index <= m.Floor.Index || s.At.Revision >= state.Compacted() {
			continue
		}
		old, err := k.isOlder(ctx, m, s.At.Index, k.policy.RestorePeriod)
		if err != nil {
			return err
		}
		if old {
			// The compaction must be in the bucket too, for those who read only that.
			return k.amend(ctx, head.Amendment{Needs: state.Position().Index, Snapshots: m.Snapshots[i:], Floor: s.At})
		}
	}
	return nil
}
