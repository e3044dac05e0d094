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

	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A Holder is the holder of the leader lease for one epoch. It is the Maintainer's only way to
// see and change the cluster.
type Holder interface {
	// Head returns the newest head that the leader has written.
	Head() head.Head
	// State returns the leader's newest committed state.
	State() *store.State
	// Retain pins the large values of a state that State has just returned, so that load can
	// read them. release(n) unpins the values of the state's first n keys. The last call of
	// release passes math.MaxInt.
	Retain(*store.State) (load Loader, release func(keys int))
	// Amend returns once a head that includes the amendment is in the bucket. An error means
	// that the leader was deposed or that ctx ended, and the amendment may still take effect.
	Amend(context.Context, head.Amendment) error
	// Compact commits a compaction, as a client would.
	Compact(ctx context.Context, revision int64) error
}

// The default values of the flags that make up a Policy.
const (
	DefaultRetention     = 2 * time.Hour
	DefaultRestorePeriod = 2 * time.Hour
	DefaultDeleteGrace   = 5 * time.Minute
	DefaultSnapshotBytes = 64 << 20
)

// A Policy says what the bucket keeps. A zero size or count selects its default. A zero
// duration does not: zero Retention turns automatic compaction off, and zero RestorePeriod or
// DeleteGrace means no waiting.
type Policy struct {
	// Retention is the age at which history is compacted automatically.
	Retention time.Duration
	// RestorePeriod is how long history stays restorable, compacted or not.
	RestorePeriod time.Duration
	// DeleteGrace is the minimum time for which an object is kept after the head has dropped
	// it, so that readers of the previous head can finish.
	DeleteGrace time.Duration
	// A snapshot is due when the chunks since the previous snapshot weigh at least as much as
	// that snapshot and at least SnapshotBytes, or when there are SnapshotChunks of them.
	// After a large snapshot both thresholds are higher: see isDue.
	SnapshotBytes  int64
	SnapshotChunks int
	// IndexChunks is how many chunks the head lists before they are moved into an index.
	IndexChunks int
}

const (
	defaultSnapshotChunks = 1024
	defaultIndexChunks    = 16

	// A large snapshot costs about as much to write as chunks of the same weight. So the next
	// one waits until the chunks weigh chunksPerSnapshot times as much as the previous
	// snapshot, not counting its first DefaultSnapshotBytes. The price is that a node that has
	// lost its values may have to read all of those chunks.
	chunksPerSnapshot = 4
	// replayEntriesMax ends that longer wait, because the time of a restore grows with the
	// number of entries that it replays.
	replayEntriesMax = 12_000_000
	// Policy.SnapshotChunks is raised by one for each bytesPerChunk that the previous snapshot
	// weighs.
	bytesPerChunk = 8 << 20

	// snapshotSteps is how many calls of Step a large snapshot is spread over. More steps
	// would use less bandwidth, but everything written meanwhile adds to what a restore must
	// replay.
	snapshotSteps = 128
	// Flushing counts as behind when an entry takes longer than flushLagMax to reach the
	// bucket, which is several times the normal delay. A snapshot then advances only once per
	// snapshotPause, to leave the bandwidth to the chunks.
	flushLagMax   = 10 * time.Second
	snapshotPause = time.Minute
	// snapshotsMax bounds the snapshots that the head lists, which keeps the head small.
	snapshotsMax = 8
	// compactionsPerRetention is the most automatic compactions in one Policy.Retention.
	compactionsPerRetention = 20
)

// A Maintainer does the leader's background work on the bucket: it builds indexes, takes
// snapshots, compacts old history, raises the floor and collects garbage. Each epoch must have
// exactly one. It is not safe for concurrent use.
type Maintainer struct {
	archive *Archive
	holder  Holder
	policy  Policy

	// serial goes into the name of each index and snapshot. The objects of a failed attempt
	// are deleted, and a delete may take effect late, so a later attempt must never reuse
	// their names.
	serial uint64
	// unconfirmed is an amendment whose outcome is unknown. It is retried before any other
	// work, because until it is in the head the Maintainer cannot tell which objects are
	// garbage.
	unconfirmed *head.Amendment
	snapshot    *snapshotWriter // the snapshot in progress, or nil
	release     func(keys int)  // from Holder.Retain, for that snapshot

	tip      entry.Position // the head's tip when buildIndex last looked
	tipSince time.Time      // when the head was first seen with that tip

	compactAt, rebuildAt time.Time // the earliest times of the next compaction and index rebuild
	snapshotAt           time.Time // the earliest time of the next snapshot step while flushing is behind
	retryAt              time.Time // the earliest time of the next snapshot after one was abandoned
	flush                flushLag
	ages                 ageState
	gc                   gcState
}

// NewMaintainer returns the Maintainer for h's epoch.
func NewMaintainer(a *Archive, h Holder, p Policy) *Maintainer {
	p.SnapshotBytes = cmp.Or(p.SnapshotBytes, DefaultSnapshotBytes)
	p.SnapshotChunks = cmp.Or(p.SnapshotChunks, defaultSnapshotChunks)
	p.IndexChunks = cmp.Or(p.IndexChunks, defaultIndexChunks)
	return &Maintainer{archive: a, holder: h, policy: p, ages: ageState{stamps: newLRU[entry.Index, entry.Stamp](memory.New("stamps", stampsMax))}}
}

// Step does a bounded share of the work that is due. Call it about once a second, since the
// calls are what paces a snapshot. It makes no request if nothing has changed. It can be
// called again after an error.
func (mt *Maintainer) Step(ctx context.Context) error {
	mt.noteClock()
	if mt.unconfirmed != nil {
		if err := mt.amend(ctx, *mt.unconfirmed); err != nil {
			return err
		}
	}
	// A task that fails must not stop the others, since one of them may repair the cause.
	var errs []error
	for _, task := range []func(context.Context) error{mt.rebuildIndexes, mt.buildIndex, mt.takeSnapshot, mt.compact, mt.raiseFloor, mt.collectGarbage} {
		errs = append(errs, task(ctx))
		if mt.unconfirmed != nil || ctx.Err() != nil {
			break
		}
	}
	return errors.Join(errs...)
}

// amend has the leader add change to the head. If it fails, the next Step retries it.
func (mt *Maintainer) amend(ctx context.Context, change head.Amendment) error {
	mt.unconfirmed = &change
	if err := mt.holder.Amend(ctx, change); err != nil {
		return fmt.Errorf("amend the head: %w", err)
	}
	// If Head returned an older head, the objects that were just added would be collected as
	// garbage.
	if m := mt.holder.Head().Manifest; m.Tip.Index < change.Needs || !reflect.DeepEqual(m.Amend(change), m) {
		return errors.New("the holder's head lacks an amendment that it confirmed")
	}
	mt.unconfirmed = nil
	mt.gc.listed = false
	return nil
}

func (mt *Maintainer) nextSerial() uint64 {
	mt.serial++
	return mt.serial
}

// takeSnapshot starts a snapshot if one is due, and writes the next share of the snapshot in
// progress.
func (mt *Maintainer) takeSnapshot(ctx context.Context) error {
	h := mt.holder.Head()
	now := mt.archive.opts.Now
	mt.flush.note(h.Tip.Index, mt.holder.State().Position().Index, now())
	if mt.flush.behind && now().Before(mt.snapshotAt) {
		return nil
	}
	defer func() { mt.snapshotAt = now().Add(snapshotPause) }()
	if mt.snapshot == nil {
		if now().Before(mt.retryAt) {
			return nil
		}
		if due, err := mt.snapshotDue(ctx, h.Manifest, mt.holder.State()); !due {
			return err
		}
		var load Loader
		state := mt.holder.State()
		load, mt.release = mt.holder.Retain(state)
		mt.snapshot = mt.archive.newSnapshotWriter(state, load, h.Cluster, h.Epoch, mt.nextSerial())
	}
	if done, err := mt.snapshot.write(ctx, mt.snapshot.Weight/snapshotSteps); !done {
		mt.release(mt.snapshot.keysWritten)
		if isDamage(err) || errors.Is(err, ErrNotRetained) {
			// A value is lost, so this state can never be written. Try again later with a
			// newer state, in which the key may have been overwritten or deleted.
			mt.endSnapshot()
			mt.retryAt = now().Add(snapshotPause)
			mt.gc.listed = false
		}
		return err
	}
	return mt.publishSnapshot(ctx, h.Snapshots)
}

// publishSnapshot adds the snapshot that has just been completed to the head, whose snapshots so far are given.
func (mt *Maintainer) publishSnapshot(ctx context.Context, snapshots []head.Snapshot) error {
	s := mt.snapshot.Snapshot
	mt.endSnapshot()
	// A snapshot is repeated at the same position only to replace a damaged one.
	kept := slices.DeleteFunc(slices.Clone(snapshots), func(old head.Snapshot) bool { return old.At == s.At })
	if err := mt.amend(ctx, head.Amendment{Needs: s.At.Index, Snapshots: thinSnapshots(append(kept, s))}); err != nil {
		return err
	}
	mt.archive.withDamage(func(h *damageSet) { h.snapshot = 0 })
	mt.archive.opts.Logger.Info("took a snapshot", "revision", s.At.Revision, "bytes", s.Weight, "parts", s.Parts)
	return nil
}

func (mt *Maintainer) endSnapshot() {
	if mt.snapshot != nil {
		mt.release(math.MaxInt)
		mt.snapshot, mt.release = nil, nil
	}
}

// Close abandons the snapshot in progress, if any. Call it once the last Step has returned.
func (mt *Maintainer) Close() { mt.endSnapshot() }

// A flushLag detects that flushing is behind. It picks the newest committed entry, measures
// how long that entry takes to reach the bucket, and then picks another.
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

// snapshotDue reports whether to start a snapshot of state, either because the Policy asks for
// one or to bypass a damaged object.
func (mt *Maintainer) snapshotDue(ctx context.Context, m head.Manifest, state *store.State) (bool, error) {
	var newest head.Snapshot
	if len(m.Snapshots) > 0 {
		newest = m.Snapshots[len(m.Snapshots)-1]
	}
	var found damageSet
	mt.archive.withDamage(func(h *damageSet) { found = *h })
	switch at, last := state.Position().Index, newest.At.Index; {
	case at < last:
		return false, nil
	case last > 0 && found.snapshot == last, last < found.chunk && found.chunk <= at:
		return true, nil // a restore would need the damaged object
	case at == last:
		return false, nil
	}
	chunks, err := mt.archive.chunks(ctx, m, entriesAfter(newest.At.Index))
	var weight int64
	for _, c := range chunks {
		weight += c.Weight
	}
	return mt.policy.isDue(newest, len(chunks), weight, state.Position().Index-newest.At.Index) || isDamage(err), err
}

// isDue reports whether another snapshot is worth writing, given the number and weight of the
// chunks, and the number of entries, since the newest snapshot.
func (p Policy) isDue(newest head.Snapshot, chunks int, weight int64, entries entry.Index) bool {
	if chunks >= p.SnapshotChunks+int(newest.Weight/bytesPerChunk) {
		return true
	}
	return weight >= max(newest.Weight, p.SnapshotBytes) &&
		(weight >= chunksPerSnapshot*(newest.Weight-DefaultSnapshotBytes) || entries >= replayEntriesMax)
}

// thinSnapshots drops one snapshot if there are more than snapshotsMax: the one whose
// neighbours are closest in time. It always keeps the oldest, which is the base of the
// history, and the two newest, which a new node restores from. The others speed up a restore
// to a past point and are the steps by which the floor rises, so they are most useful when
// evenly spread.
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

// compact compacts history to the end of the newest chunk that is at least Policy.Retention
// old. Ages come from the entries and not from modification times, because all objects in a
// copied bucket look new.
func (mt *Maintainer) compact(ctx context.Context) error {
	now := mt.archive.opts.Now()
	state := mt.holder.State()
	if mt.policy.Retention == 0 || now.Before(mt.compactAt) {
		return nil
	}
	compacted := max(state.Compacted(), 1)
	chunks, err := mt.archive.chunks(ctx, mt.holder.Head().Manifest, func(after, last entry.Position) bool {
		return last.Revision > compacted && after.Revision < state.Revision()
	})
	if err != nil {
		return err
	}
	older, err := mt.countOlder(ctx, chunks, mt.policy.Retention)
	if err != nil {
		return err
	}
	if older > 0 {
		revision := min(chunks[older-1].Last.Revision, state.Revision())
		if err := mt.holder.Compact(ctx, revision); err != nil && !errors.Is(err, store.Compacted) {
			return fmt.Errorf("compact to revision %d: %w", revision, err)
		}
	}
	mt.compactAt = now.Add(mt.policy.Retention / compactionsPerRetention)
	return nil
}

// raiseFloor moves the floor to the newest snapshot that is both before the compaction
// revision and older than Policy.RestorePeriod. It must be strictly before, because a watch
// may start at the compaction revision. The floor never moves to the newest snapshot, so that
// a restore has an alternative if that one is damaged.
func (mt *Maintainer) raiseFloor(ctx context.Context) error {
	m, state := mt.holder.Head().Manifest, mt.holder.State()
	for i := len(m.Snapshots) - 2; i >= 0; i-- {
		s := m.Snapshots[i]
		if s.At.Index <= m.Floor.Index || s.At.Revision >= state.Compacted() {
			continue
		}
		old, err := mt.isOlder(ctx, m, s.At.Index, mt.policy.RestorePeriod)
		if err != nil {
			return err
		}
		if old {
			// Needs holds the amendment back until the compaction has been flushed, so that a
			// node that reads only the bucket sees the two together.
			return mt.amend(ctx, head.Amendment{Needs: state.Position().Index, Snapshots: m.Snapshots[i:], Floor: s.At})
		}
	}
	return nil
}
