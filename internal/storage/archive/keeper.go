package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A Holder is the leader of one epoch, as housekeeping sees it.
type Holder interface {
	// Head returns the newest head that it wrote.
	Head() head.Head
	// State returns its newest committed state.
	State() *store.State
	// Retain keeps the values of a state that State has just returned within reach of load.
	// release lets go of those of its first so many keys, and in the end is called with math.MaxInt.
	Retain(*store.State) (load Loader, release func(keys int))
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
// stands for its default. In a node the durations come from the head: see Obey.
type Policy struct {
	// Retention is the age at which history is compacted without being asked.
	Retention time.Duration
	// RestorePeriod is how long history stays restorable, compacted or not.
	RestorePeriod time.Duration
	// DeleteGrace is the least time for which an object outlives its last head,
	// so that readers of that head can finish.
	DeleteGrace time.Duration
	// A snapshot is due when the chunks since the last weigh as much as it does and at least
	// SnapshotBytes, or when there are SnapshotChunks of them. A large one waits for more.
	SnapshotBytes  int64
	SnapshotChunks int
	// IndexChunks is how many chunks the head names before they move to an index.
	IndexChunks int
}

const (
	defaultSnapshotChunks = 1024
	defaultFoldChunks     = 16

	// A large snapshot costs about as much to write as chunks of the same weight. It waits
	// until they weigh chunksPerSnapshot times as much, not counting its first
	// DefaultSnapshotBytes. A node that has lost its values may read all those chunks.
	chunksPerSnapshot = 4
	// It waits no longer than for replayEntriesMax, since the time of a restore follows the entries.
	replayEntriesMax = 12_000_000
	// It also waits for one more chunk than SnapshotChunks for each bytesPerChunk that it weighs.
	bytesPerChunk = 8 << 20

	// snapshotSteps is how many steps a large snapshot is spread over. More would be
	// gentler, but all that is written meanwhile adds to what a restore replays.
	snapshotSteps = 128
	// The flush is behind when an entry takes longer than flushLagMax to reach the
	// bucket, several times what it should. A snapshot then takes a step only once
	// in snapshotRest, and leaves the link to the chunks.
	flushLagMax  = 10 * time.Second
	snapshotRest = time.Minute
	// Once takeovers have cut abandonedMax snapshots short, the next writes for hurriedStep at each step.
	abandonedMax = 2
	hurriedStep  = 5 * time.Second
	// snapshotsMax bounds those that the head names.
	snapshotsMax = 8
	// compactionsPerRetention bounds how often retention compacts.
	compactionsPerRetention = 20
)

// A Maintainer does the housekeeping of one epoch, and must be the only one. It has
// one caller at a time.
type Maintainer struct {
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
	release  func(keys int)  // of what the holder retains for it
	hurry    bool            // takeovers keep cutting snapshots short

	tip      entry.Position // the flushed one
	tipSince time.Time

	compactAt, rebuildAt time.Time // not before
	snapshotAt, readAt   time.Time // not before, while the flush is behind
	retryAt              time.Time // not before, since a snapshot was given up
	flush                flushLag
	ageState
	gcState
	repairs
}

// NewMaintainer returns the keeper for h's epoch.
func NewMaintainer(a *Archive, h Holder, p Policy) *Maintainer {
	p.SnapshotBytes = cmp.Or(p.SnapshotBytes, DefaultSnapshotBytes)
	p.SnapshotChunks = cmp.Or(p.SnapshotChunks, defaultSnapshotChunks)
	p.IndexChunks = cmp.Or(p.IndexChunks, defaultFoldChunks)
	return &Maintainer{archive: a, holder: h, policy: p, ageState: ageState{stamps: newLRU[entry.Index, entry.Stamp](stampsMax)}}
}

// Step does a bounded share of whatever is due. Call it about once a second:
// that is what paces a snapshot. When nothing has changed it makes no request.
// After an error it can be called again.
func (k *Maintainer) Step(ctx context.Context) error {
	k.noteClock()
	if k.inDoubt != nil {
		if err := k.amend(ctx, *k.inDoubt); err != nil {
			return err
		}
	}
	return k.each(ctx, k.rebuildIndexes, k.upkeep, k.collectGarbage, k.lookForRepairs)
}

// A chore does a bounded share of one kind of housekeeping, if that is due.
type chore func(context.Context) error

// upkeep is the chores that go on even while a delete hangs.
func (k *Maintainer) upkeep(ctx context.Context) error {
	return k.each(ctx, k.buildIndex, k.takeSnapshot, k.dropDamagedSnapshots, k.compact, k.raiseFloor)
}

// each does the chores in turn. One's trouble must not starve the rest, some of which are its cure.
func (k *Maintainer) each(ctx context.Context, chores ...chore) error {
	var errs []error
	for _, do := range chores {
		if errs = append(errs, do(ctx)); k.inDoubt != nil || ctx.Err() != nil {
			break
		}
	}
	return errors.Join(errs...)
}

func (k *Maintainer) amend(ctx context.Context, change head.Amendment) error {
	k.inDoubt = &change
	if err := k.holder.Amend(ctx, change); err != nil {
		return fmt.Errorf("amend the head: %w", err)
	}
	// Going on from an older head would make garbage of what was just named.
	if m := k.holder.Head().Manifest; m.Tip.Index < change.Needs || !reflect.DeepEqual(m.Amend(change), m) {
		return errors.New("the holder's head lacks an amendment that it confirmed")
	}
	k.inDoubt, k.listed = nil, false
	return nil
}

func (k *Maintainer) nextSerial() uint64 {
	k.serial++
	return k.serial
}

// takeSnapshot starts one if it is due, and writes the next share of it.
func (k *Maintainer) takeSnapshot(ctx context.Context) error {
	h, now := k.holder.Head(), k.archive.opts.Now
	k.resumeDraft(h.Manifest)
	k.flush.note(h.Tip.Index, k.holder.State().Position().Index, now())
	if k.flush.behind && now().Before(k.snapshotAt) {
		return nil
	}
	defer func() { k.snapshotAt = now().Add(snapshotRest) }()
	if k.snapshot == nil {
		if now().Before(k.retryAt) {
			return nil
		}
		if due, err := k.snapshotDue(ctx, h.Manifest, k.holder.State()); !due {
			return err
		}
		var load Loader
		state := k.holder.State()
		load, k.release = k.holder.Retain(state)
		k.snapshot = k.archive.newSnapshotWriter(state, load, h.Cluster, h.Epoch, k.nextSerial())
		k.snapshot.maySalvage = func(object string) bool { return k.archive.losses.worthSalvaging(h.Manifest, object) }
	}
	if err := k.nameDraft(ctx, h); err != nil {
		return err
	}
	done, err := k.writeShare(ctx)
	if w := k.snapshot; done && w.Partial {
		k.endSnapshot()
		done, err = false, k.nameSalvage(ctx, w, h.Manifest)
	} else if !done {
		k.release(w.keysWritten)
	}
	if !done {
		if isDamage(err) || errors.Is(err, ErrNotRetained) || errors.Is(err, store.Compacted) {
			// A value is lost, so only a state in which its key has changed can be written.
			k.endSnapshot()
			k.archive.losses.note(h.Manifest, nil)
			k.retryAt, k.listed = now().Add(snapshotRest), false
			return fmt.Errorf("%w: %w", ErrValueLost, err)
		}
		return err
	}
	s := k.snapshot.Snapshot
	k.endSnapshot()
	k.hurry = false
	// One at the same position is there only if it is damaged.
	kept := slices.DeleteFunc(slices.Clone(h.Snapshots), func(old head.Snapshot) bool { return old.At == s.At })
	change := head.Amendment{Needs: s.At.Index, Snapshots: thinSnapshots(append(kept, s)), Draft: new(head.Draft)}
	if h.Salvage.Partial && h.Salvage.At.Index <= s.At.Index {
		change.Salvage = new(head.Snapshot)
	}
	if err := k.amend(ctx, change); err != nil {
		return err
	}
	k.archive.opts.Logger.Info("took a snapshot", "revision", s.At.Revision, "bytes", s.Weight, "parts", s.Parts)
	return nil
}

func (k *Maintainer) writeShare(ctx context.Context) (done bool, err error) {
	now := k.archive.opts.Now
	// While the nodes have the only copy, speed matters more than gentleness.
	hurry := k.hurry || k.archive.Lacks(k.holder.Head().Manifest) != nil
	for until := now().Add(hurriedStep); ; {
		done, err = k.snapshot.write(ctx, k.snapshot.Weight/snapshotSteps)
		if done || err != nil || !hurry || k.flush.behind || !now().Before(until) {
			return done, err
		}
	}
}

// dropDamagedSnapshots takes them out of the head once a sound one follows, so that no leader raises
// the floor to one, and deletes the way around it. The one at the floor goes only as that rises.
func (k *Maintainer) dropDamagedSnapshots(ctx context.Context) error {
	m, found := k.holder.Head().Manifest, k.archive.knownHarm()
	if len(m.Snapshots) == 0 || found.has(m.Snapshots[len(m.Snapshots)-1]) {
		return nil
	}
	kept := slices.DeleteFunc(slices.Clone(m.Snapshots), func(s head.Snapshot) bool { return s.At != m.Floor && found.has(s) })
	if len(kept) == len(m.Snapshots) {
		return nil
	}
	return k.amend(ctx, head.Amendment{Snapshots: kept})
}

func (k *Maintainer) endSnapshot() {
	if k.snapshot != nil {
		k.release(math.MaxInt)
		k.snapshot, k.release = nil, nil
	}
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

func (k *Maintainer) snapshotDue(ctx context.Context, m head.Manifest, state *store.State) (bool, error) {
	newest, found := newestSnapshot(m), k.archive.knownHarm()
	switch at, last := state.Position().Index, newest.At.Index; {
	case at < last:
		return false, nil
	case m.Salvage.Partial, found.has(newest), last < found.chunk && found.chunk <= at:
		return true, nil // a new node would trip over the damage
	case at == last:
		return false, nil
	}
	chunks, err := k.archive.chunks(ctx, m, entriesAfter(newest.At.Index))
	var weight int64
	for _, c := range chunks {
		weight += c.Weight
	}
	return k.policy.isDue(newest, len(chunks), weight, state.Position().Index-newest.At.Index) || isDamage(err), err
}

// isDue reports whether another snapshot is worth writing, given what has come since the newest.
func (p Policy) isDue(newest head.Snapshot, chunks int, weight int64, entries entry.Index) bool {
	if chunks >= p.SnapshotChunks+int(newest.Weight/bytesPerChunk) {
		return true
	}
	return weight >= max(newest.Weight, p.SnapshotBytes) &&
		(weight >= chunksPerSnapshot*(newest.Weight-DefaultSnapshotBytes) || entries >= replayEntriesMax)
}

// thinSnapshots drops, from a list that is too long, the snapshot whose neighbours are
// closest. The oldest is the base of the history and the two newest are what a
// new node needs. The rest shorten a restore to a past moment, and are the steps
// by which the floor rises, so they serve best evenly spread.
func thinSnapshots(snapshots []head.Snapshot) []head.Snapshot {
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
func (k *Maintainer) compact(ctx context.Context) error {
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
// revision, so the snapshot must be from before it, but see prelude.go. The floor never reaches the
// last snapshot, so that there is always another way to restore. And since the history
// before a snapshot is the only way around damage to it, the snapshot is read whole first.
func (k *Maintainer) raiseFloor(ctx context.Context) error {
	m, state := k.holder.Head().Manifest, k.holder.State()
	through, age := state.Compacted()-1, k.policy.RestorePeriod
	// Retention never compacts a cluster that has had no key.
	if last := max(state.Compacted(), entry.Origin.Revision); (through >= 0 || k.policy.Retention > 0) && restsAt(m, last, k.archive.knownHarm()) {
		through, age = last, max(age, k.policy.Retention)
	}
	passedOver := func(s head.Snapshot) bool {
		return s.At.Index <= m.Floor.Index || s.At.Revision > through || k.archive.knownHarm().has(s)
	}
	newest := len(m.Snapshots) - 2
	// To leave a reading for a newer snapshot could mean never to finish one.
	if i := slices.Index(m.Snapshots, k.archive.reading.get().snapshot); i >= 0 && !passedOver(m.Snapshots[i]) {
		newest = min(newest, i)
	}
	for i := newest; i >= 0; i-- {
		s := m.Snapshots[i]
		if passedOver(s) {
			continue
		}
		old, err := k.isOlder(ctx, m, s.At.Index, age)
		if err != nil {
			return err
		}
		if !old {
			continue
		}
		var prelude head.Prelude
		if s.At.Revision >= state.Compacted() {
			var possible bool
			if prelude, possible, err = k.archive.preludeFor(ctx, m, s); !possible {
				return err
			}
		}
		now := k.archive.opts.Now()
		if k.flush.behind && now.Before(k.readAt) {
			return nil
		}
		k.readAt = now.Add(snapshotRest)
		switch done, err := k.archive.readShare(ctx, s); {
		case isDamage(err): // which has been reported
			continue
		case !done:
			return err
		}
		// The compaction must be in the bucket too, for those who read only that.
		return k.amend(ctx, head.Amendment{Needs: state.Position().Index, Snapshots: m.Snapshots[i:], Floor: s.At, Prelude: prelude})
	}
	return nil
}
