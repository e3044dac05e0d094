package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// requestWeight is the cost of one more request in a restore, in keys loaded or entries
	// replayed. It assumes that many requests are in flight.
	requestWeight = 1000
	// restorePause separates attempts to restore while the bucket is failing.
	restorePause = time.Second
)

var (
	errDiverged = fmt.Errorf("%w: the chunks do not follow the state", codec.ErrCorrupt)
	errReached  = errors.New("reached the restore point")
)

// A RestorePoint selects a point in history: the last entry that is neither past Revision nor
// made after Time. A zero field sets no limit.
type RestorePoint struct {
	Revision int64
	Time     time.Time
}

// Restore reads the head and returns the state at its tip, checked against the
// checksum chain. A bucket with no head holds the empty state. If the spill goes on from the
// tip, Restore replays that too.
//
// from may be nil. Otherwise Restore replays onto it, if that is cheaper than loading a
// snapshot. If from turns out to belong to another history, it is ignored. If it is already
// past the tip, and of the tip's epoch or a later one, it is returned unchanged.
//
// Restore avoids a damaged object if another snapshot makes that possible. It retries
// transient failures until ctx ends.
func (a *Archive) Restore(ctx context.Context, from *store.State) (*store.State, head.Version, error) {
	return (&restorer{archive: a, state: from}).run(ctx)
}

// RestoreAt is Restore for a past point, which may lie before the compaction revision. It
// returns ErrNotRetained if the bucket does not hold that point.
func (a *Archive) RestoreAt(ctx context.Context, at RestorePoint) (*store.State, head.Version, error) {
	state, v, err := (&restorer{archive: a, stop: at}).run(ctx)
	if err == nil && at.Time.IsZero() && at.Revision != 0 && state.Revision() != at.Revision {
		return nil, v, fmt.Errorf("revision %d is %w: the nearest before it is %d", at.Revision, ErrNotRetained, state.Revision())
	}
	if err == nil && !at.Time.IsZero() && state.Position() == entry.Origin {
		return nil, v, fmt.Errorf("%s is %w: the cluster had not begun", at.Time.Format(time.RFC3339), ErrNotRetained)
	}
	return state, v, err
}

// A restorer holds the working state of one restore.
type restorer struct {
	archive *Archive
	stop    RestorePoint
	last    entry.Index  // the last entry made by stop.Time, if that is set
	state   *store.State // the furthest reached so far, or nil
}

// includes reports whether the entry at p is at or before the restore point.
func (r *restorer) includes(p entry.Position) bool {
	return (r.stop.Revision == 0 || p.Revision <= r.stop.Revision) && (r.stop.Time.IsZero() || p.Index <= r.last)
}

func (r *restorer) run(ctx context.Context) (*store.State, head.Version, error) {
	ctx = withRestoreRetries(ctx)
	for {
		v, err := r.archive.CurrentHead(ctx)
		if err == nil && v.Counter == 0 {
			return store.Empty(), v, nil
		}
		if err == nil && !r.stop.Time.IsZero() {
			r.last, err = r.archive.lastEntryBy(ctx, v.Manifest, r.stop.Time)
		}
		if err == nil {
			err = r.reach(ctx, v.Manifest)
		}
		if err == nil && r.stop == (RestorePoint{}) {
			r.state, err = r.archive.ReplaySpilled(ctx, r.state)
		}
		switch {
		case err == nil:
			return r.state, v, nil
		case errors.Is(err, ErrGone), errors.Is(err, ErrSpillTrimmed):
			r.archive.opts.Logger.Info("restoring from a newer head", "reason", err)
		case !transient(err) || ctx.Err() != nil:
			return nil, v, fmt.Errorf("restore: %w", err)
		default:
			r.archive.opts.Logger.Warn("restore is waiting for the bucket", "error", err)
		}
		if err := r.archive.opts.Sleep(ctx, restorePause); err != nil {
			return nil, v, fmt.Errorf("restore: %w", err)
		}
	}
}

// reach advances r.state to the restore point or, if there is none, to m's tip.
func (r *restorer) reach(ctx context.Context, m head.Manifest) error {
	if r.state != nil {
		switch at := r.state.Position(); {
		case at == m.Tip, at.Index > m.Tip.Index && at.Epoch >= m.Tip.Epoch:
			return nil
		case at.Index >= m.Tip.Index, at.Index < m.Floor.Index:
			r.state = nil
		}
	}
	snapshots := slices.DeleteFunc(slices.Clone(m.Snapshots), func(s head.Snapshot) bool {
		return !r.includes(s.At)
	})

	// First, replay chunks onto the state at hand, if that is cheaper than loading a snapshot.
	if r.state != nil && len(snapshots) > 0 && r.isNear(ctx, m, snapshots[len(snapshots)-1]) {
		switch err := r.replay(ctx, m); {
		case errors.Is(err, errDiverged):
			r.state = nil
		case !isDamage(err):
			return err
		}
	}
	// Next, try each snapshot that is ahead of r.state, newest first.
	var damage error
	for _, s := range slices.Backward(snapshots) {
		if r.state != nil && s.At.Index <= r.state.Position().Index {
			break
		}
		r.archive.opts.Logger.Info("loading a snapshot", "revision", s.At.Revision, "bytes", s.Weight, "parts", s.Parts)
		err, replayErr := r.loadAndReplay(ctx, m, s)
		if err == nil {
			return replayErr
		}
		if !isDamage(err) {
			return err
		}
		r.archive.opts.Logger.Error("skipping a damaged snapshot", "error", err)
		damage = cmp.Or(damage, err)
	}
	// As a last resort, replay from r.state or from the empty state, however far back that is.
	if r.state != nil {
		if err := r.replay(ctx, m); !errors.Is(err, errDiverged) {
			return err
		}
		r.state = nil
		return r.reach(ctx, m)
	}
	if m.Floor.Index > 0 {
		return cmp.Or(damage, fmt.Errorf("that restore point is %w, which starts at revision %d, %s",
			ErrNotRetained, m.Floor.Revision, entry.Stamp{Wall: m.Snapshots[0].Wall}.Time().UTC().Format(time.RFC3339)))
	}
	r.state = store.Empty()
	return r.replay(ctx, m)
}

// isNear reports whether replaying the chunks from r.state to s costs less than loading s. A
// restore reads no large values, so the cost is counted in entries and keys. It assumes that s
// has as many keys as r.state.
func (r *restorer) isNear(ctx context.Context, m head.Manifest, s head.Snapshot) bool {
	from := r.state.Position().Index
	chunks, err := r.archive.chunks(ctx, m, func(after, last entry.Position) bool { return last.Index > from && after.Index < s.At.Index })
	entries := int(s.At.Index - min(from, s.At.Index))
	return err == nil && entries+len(chunks)*requestWeight <= r.state.Keys()+(1+s.Parts)*requestWeight
}
