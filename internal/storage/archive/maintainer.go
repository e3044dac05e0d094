package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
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
	// Submit commits a proposal, as the node itself.
	Submit(context.Context, store.Proposal) (store.Result, error)
}

// The durations of a Policy for an operator who has no opinion.
const (
	DefaultRetention     = 2 * time.Hour
	DefaultRestorePeriod = 2 * time.Hour
	DefaultDeleteGrace   = 5 * time.Minute
	DefaultSnapshotBytes = layers.FreeBytes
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
	// OutlineEntries is the least that an outline between snapshots waits for. A large one waits for more.
	OutlineEntries int
	// FlushInterval is how long the holder lets an entry wait for the bucket.
	FlushInterval time.Duration
	// IndexChunks is how many chunks the head names before they move to an index.
	IndexChunks int
}

const (
	defaultSnapshotChunks = 1024
	defaultOutlineEntries = 2_000_000 // about two seconds of a restore
	defaultFoldChunks     = 16
)

// A Maintainer does the housekeeping of one epoch, and must be the only one. It has
// one caller at a time.
type Maintainer struct {
	archive *Archive
	holder  Holder
	policy  Policy
	room    func() Room // nil unless the bucket has a size

	// serial goes into the name of each index and snapshot. A failed attempt's
	// objects are deleted, perhaps late, so no later attempt may share their names.
	serial uint64
	// inDoubt is an amendment that may or may not have landed. Until it has,
	// nobody knows what is garbage.
	inDoubt *head.Amendment

	tip      entry.Position // the flushed one
	tipSince time.Time

	compactAt, rebuildAt time.Time // not before
	readAt               time.Time // not before, while the flush is behind
	flush                flushLag
	snapshotState
	outlineState
	ageState
	gcState
	repairs
}

// NewMaintainer returns the keeper for h's epoch.
func NewMaintainer(a *Archive, h Holder, p Policy) *Maintainer {
	p.SnapshotBytes = cmp.Or(p.SnapshotBytes, DefaultSnapshotBytes)
	p.SnapshotChunks = cmp.Or(p.SnapshotChunks, defaultSnapshotChunks)
	p.OutlineEntries = cmp.Or(p.OutlineEntries, defaultOutlineEntries)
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

// Close gives up a snapshot that is in progress. The next leader goes on with it if it is the head's draft.
// Call it once the last Step has returned.
func (k *Maintainer) Close() { k.endSnapshot() }

// A chore does a bounded share of one kind of housekeeping, if that is due.
type chore func(context.Context) error

// upkeep is the chores that go on even while a delete hangs.
func (k *Maintainer) upkeep(ctx context.Context) error {
	return k.each(ctx, k.buildIndex, k.takeSnapshot, k.takeOutline, k.dropSnapshots, k.compact, k.raiseFloor, k.dropPrelude)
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
