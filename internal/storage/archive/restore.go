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
	// requestWeight is how many keys could be loaded, or entries replayed, in the time
	// that one more request adds to a restore, many being in flight.
	requestWeight = 1000
	// restorePause separates attempts to restore while the bucket is failing.
	restorePause = time.Second
)

var (
	errDiverged = fmt.Errorf("%w: the chunks do not follow the state", codec.ErrCorrupt)
	errReached  = errors.New("reached the moment")
)

// A RestorePoint is a point in history: the last entry that is not past Revision,
// and that had committed by Time (see timeline.go). A zero field sets no limit.
type RestorePoint struct {
	Revision int64
	Time     time.Time
}

// Restore reads the head and returns the state at its tip, checked against the
// checksum chain. A bucket with no head holds the empty state. If the spill goes on
// from the tip, Restore replays that too.
//
// from may be nil, or a state to go on from if that is cheaper than a snapshot.
// If it proves not to be of the bucket's history it is ignored. If it is already
// past the tip, in the tip's epoch or a later one, it is returned as it is.
//
// Restore works around damage where another snapshot allows, and keeps trying
// through any failure that may pass, until ctx ends.
func (a *Archive) Restore(ctx context.Context, from *store.State) (*store.State, head.Version, error) {
	return (&restorer{Archive: a, state: from}).run(ctx)
}

// RestoreAt is Restore for a past moment, which may lie before the compaction.
// It returns ErrNotRetained if the bucket does not hold that moment, and ErrAmbiguous if it cannot place a time. It takes the bucket for
// its cluster's home, so a caller that may have been given a copy asks package reach first.
func (a *Archive) RestoreAt(ctx context.Context, at RestorePoint) (*store.State, head.Version, error) {
	if !at.Time.IsZero() {
		if err := a.AwaitTime(ctx, at.Time, func(context.Context, *head.Head) error { return nil }); err != nil {
			return nil, head.Version{}, err
		}
	}
	state, v, err := (&restorer{Archive: a, stop: at}).run(ctx)
	if err == nil && v.Counter == 0 {
		return nil, v, fmt.Errorf("restore: %w", ErrNoHead)
	}
	if err == nil {
		err = CheckWhole(state)
	}
	if err == nil && at.Time.IsZero() && at.Revision != 0 && state.Revision() != at.Revision {
		return nil, v, fmt.Errorf("revision %d is %w: the nearest before it is %d", at.Revision, ErrNotRetained, state.Revision())
	}
	if err == nil && !at.Time.IsZero() && state.Position() == entry.Origin {
		return nil, v, fmt.Errorf("%s is %w: the cluster had not begun", at.Time.Format(time.RFC3339), ErrNotRetained)
	}
	return state, v, err
}

// CheckWhole refuses the state at which a live import starts. That is what etcd had left of the revision
// before its last compaction, so it lacks every key that the next revision changed.
func CheckWhole(s *store.State) error {
	if s.Source().Importing() && s.Position().Index == 1 && s.Revision() > entry.Origin.Revision {
		return fmt.Errorf("revision %d is %w, which starts at revision %d, where etcd had been compacted", s.Revision(), ErrNotRetained, s.Revision()+1)
	}
	return nil
}

// Reach is one attempt at Restore, for a manifest that no head has yet.
func (a *Archive) Reach(ctx context.Context, m head.Manifest, from *store.State) (*store.State, error) {
	r := restorer{Archive: a, state: from}
	err := r.reach(ctx, m)
	return r.state, err
}

// Replay returns the state at m's tip, by applying the entries that follow from.
func (a *Archive) Replay(ctx context.Context, m head.Manifest, from *store.State) (*store.State, error) {
	r := restorer{Archive: a, state: from}
	err := r.replay(WithRestoreRetries(ctx), m)
	return r.state, err
}

type restorer struct {
	*Archive
	stop  RestorePoint
	last  entry.Index  // the entry of stop.Time, if that is set
	state *store.State // the furthest reached so far, or nil
}

// includes reports whether the entry at p is not past the moment.
func (r *restorer) includes(p entry.Position) bool {
	return (r.stop.Revision == 0 || p.Revision <= r.stop.Revision) && (r.stop.Time.IsZero() || p.Index <= r.last)
}

func (r *restorer) run(ctx context.Context) (*store.State, head.Version, error) {
	ctx = WithRestoreRetries(ctx)
	for {
		v, err := r.CurrentHead(ctx)
		if err == nil && v.Counter == 0 {
			return store.Empty(), v, nil
		}
		if err == nil && !r.stop.Time.IsZero() {
			r.last, err = r.awaitEntryAt(ctx, &v, r.stop.Time)
		}
		if err == nil {
			err = r.reach(ctx, v.Manifest)
		}
		if err == nil && r.stop == (RestorePoint{}) {
			err = r.replaySpilled(ctx)
		}
		switch {
		case err == nil:
			return r.state, v, nil
		case errors.Is(err, ErrGone), errors.Is(err, ErrSpillTrimmed):
			r.opts.Logger.Info("restoring from a newer head", "reason", err)
		case !transient(err) || ctx.Err() != nil:
			return nil, v, fmt.Errorf("restore: %w", err)
		default:
			r.opts.Logger.Warn("restore is held up", "error", err)
		}
		if err := r.opts.Sleep(ctx, restorePause); err != nil {
			return nil, v, fmt.Errorf("restore: %w", err)
		}
	}
}

// reach brings r.state to the moment, or as near as it can.
func (r *restorer) reach(ctx context.Context, m head.Manifest) error {
	if r.state != nil {
		switch at := r.state.Position(); {
		case at == m.Tip, at.Index > m.Tip.Index && at.Epoch >= m.Tip.Epoch:
			return nil
		case at.Index >= m.Tip.Index, at.Index < m.Floor.Index:
			r.state = nil
		}
	}
	snapshots := slices.DeleteFunc(slices.Concat(m.Snapshots, m.Outlines()), func(s head.Snapshot) bool {
		return !r.includes(s.At)
	})

	// First by chunks alone, if that is the cheaper way.
	if r.state != nil && len(snapshots) > 0 && r.isNear(ctx, m, snapshots[len(snapshots)-1]) {
		switch err := r.replay(ctx, m); {
		case errors.Is(err, errDiverged):
			r.state = nil
		case !IsDamage(err):
			return err
		}
	}
	// Then from the newest sound snapshot that is further on.
	var damage error
	for _, s := range slices.Backward(snapshots) {
		if r.state != nil && s.At.Index <= r.state.Position().Index {
			break
		}
		r.opts.Logger.Info("loading a snapshot", "revision", s.At.Revision, "bytes", s.Weight, "parts", s.Parts)
		err, replayErr := r.loadAndReplay(ctx, m, s)
		if err == nil {
			return replayErr
		}
		if !IsDamage(err) {
			return err
		}
		r.opts.Logger.Error("passing over a damaged snapshot", "error", err)
		damage = cmp.Or(damage, err)
	}
	// Last from what there is, however far back.
	if r.state != nil {
		if err := r.replay(ctx, m); !errors.Is(err, errDiverged) {
			return err
		}
		r.state = nil
		return r.reach(ctx, m)
	}
	if m.Floor.Index > 0 {
		return cmp.Or(damage, fmt.Errorf("that moment is %w, which starts at revision %d, %s",
			ErrNotRetained, m.Floor.Revision, entry.Stamp{Wall: m.Snapshots[0].Wall}.Time().UTC().Format(time.RFC3339)))
	}
	r.state = store.Empty()
	return r.replay(ctx, m)
}

// isNear reports whether the chunks from r.state to s cost less than s. A restore reads
// no large value, so what counts is entries and keys. s is taken to have as many as r.state.
func (r *restorer) isNear(ctx context.Context, m head.Manifest, s head.Snapshot) bool {
	from := r.state.Position().Index
	chunks, err := r.chunks(ctx, m, func(after, last entry.Position) bool { return last.Index > from && after.Index < s.At.Index })
	entries := int(s.At.Index - min(from, s.At.Index))
	return err == nil && entries+len(chunks)*requestWeight <= r.state.Keys()+(1+s.Parts)*requestWeight
}

// CheckSource fails unless the bucket has its cluster's newest head, and that follows from the one that was read.
// One that was put back lacks confirmed writes, and a deposed leader may have added unconfirmed ones to it.
func (a *Archive) CheckSource(ctx context.Context, read head.Mark) error {
	v, err := a.CheckedHead(WithRestoreRetries(ctx))
	if err == nil {
		err = read.Check(&v.Head)
	}
	return explainHead(v, err)
}

// ConfirmedAt is RestoreAt for those who act on the state. It fails if a head that was put back could have made that wrong.
func (a *Archive) ConfirmedAt(ctx context.Context, at RestorePoint) (*store.State, head.Version, error) {
	state, source, err := a.RestoreAt(ctx, at)
	// A confirmed revision is the same under every head, so one that is asked for by number needs no newer.
	if err == nil && (at.Revision == 0 || !source.Confirms(state.Position().Index)) {
		if err := a.CheckSource(ctx, source.Mark()); err != nil {
			return nil, source, fmt.Errorf("source: %w", err)
		}
	}
	return state, source, err
}
