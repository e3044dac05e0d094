package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// This file has the maintainer take snapshots, and paces them. What is due, and what it builds on, is in due.go.

const (
	// snapshotSteps is how many seconds a large snapshot is spread over. More would be gentler, but
	// the values that are replaced meanwhile stay on the disk. If other chores have held it up, a step
	// makes up for sharesMax of them.
	snapshotSteps = 256
	sharesMax     = 4
	// The flush is behind when an entry takes flushLagMax longer than the FlushInterval to reach the
	// bucket, which is several uploads' time. A snapshot then takes a step only once
	// in snapshotRest, and leaves the link to the chunks.
	flushLagMax  = 10 * time.Second
	snapshotRest = time.Minute
	// A repair, or a draft's outline, is written for hurriedStep at each step.
	hurriedStep = 5 * time.Second
	// A repair that lacked a value is tried again after retryPauseMin, doubling up to snapshotRest.
	// A peer may only have missed one call, and nodes that are stopping wait only seconds for a repair.
	retryPauseMin = 2 * time.Second
)

// snapshotState is what a Maintainer knows of the snapshot that it is taking, or is to take next.
type snapshotState struct {
	snapshot *snapshotWriter // in progress, or nil
	release  func(keys int)  // of what the holder retains for it
	sharedAt time.Time       // when its last share was begun
	caughtUp bool            // there has been a moment in this epoch when no snapshot was due

	snapshotAt time.Time // not before, while the flush is behind
	retryAt    time.Time // not before, since a snapshot was given up
	retryPause time.Duration

	// Damage has kept each of so many snapshots from being dropped. Unless more come, the next try is not before dropAt.
	undroppable int
	dropAt      time.Time

	sinceSnapshot tally
}

// takeSnapshot starts one if it is due, and writes the next share of it.
func (k *Maintainer) takeSnapshot(ctx context.Context) error {
	h, now := k.holder.Head(), k.archive.opts.Now
	k.flush.note(h.Tip.Index, k.holder.State().Position().Index, now(), k.policy.FlushInterval+flushLagMax)
	if k.archive.spillSpans() > 2*flushLagMax {
		// It could be named only after the whole backlog, and no chunk would be folded out of the head meanwhile.
		k.endSnapshot()
		return nil
	}
	if w := k.snapshot; w != nil && !k.archive.mayGoOn(w.Snapshot, h.Manifest) {
		k.endSnapshot()
	}
	if k.flush.behind && now().Before(k.snapshotAt) {
		return nil
	}
	defer func() { k.snapshotAt = now().Add(snapshotRest) }()
	if k.snapshot == nil && !now().Before(k.retryAt) {
		if err := k.beginSnapshot(ctx, h); err != nil {
			return err
		}
	}
	w := k.snapshot
	if w == nil {
		return nil
	}
	if w.outline != nil {
		return k.writeOutline(ctx)
	}
	// While the nodes have the only copy, or the bucket has but one, speed matters more than gentleness.
	done, err := k.writeShare(ctx, w, k.archive.Lacks(h.Manifest) != nil || k.archive.knownHarm().leavesOneCopy(h.Manifest))
	if done && w.Partial {
		k.endSnapshot()
		done, err = false, k.nameSalvage(ctx, w, h.Manifest)
	} else if !done {
		k.release(w.keysWritten)
	}
	if !done {
		if IsDamage(err) || errors.Is(err, ErrNotRetained) || errors.Is(err, store.Compacted) {
			// A value is lost, so only a state in which its key has changed can be written.
			if k.endSnapshot(); w.draft.Outline && k.inDoubt == nil {
				err = errors.Join(err, k.dropDraft(ctx))
			}
			if w.resumed { // the present state may be such a one
				return err
			}
			k.archive.losses.note(h.Manifest, nil)
			k.retryPause = min(max(2*k.retryPause, retryPauseMin), snapshotRest)
			if k.archive.Lacks(h.Manifest) == nil { // there is no hurry
				k.retryPause = snapshotRest
			}
			k.retryAt, k.listed = now().Add(k.retryPause), false
			return fmt.Errorf("%w: %w", ErrValueLost, err)
		}
		return err
	}
	s := w.Snapshot
	k.endSnapshot()
	k.caughtUp, k.retryPause = true, 0
	// One at the same position is there only if it is damaged.
	kept := slices.DeleteFunc(slices.Clone(h.Snapshots), func(old head.Snapshot) bool { return old.At == s.At })
	change := head.Amendment{Needs: s.At.Index, Snapshots: append(kept, s), Draft: new(head.Draft)}
	if h.Salvage.Partial && h.Salvage.At.Index <= s.At.Index {
		change.Salvage = new(head.Snapshot)
	}
	if err := k.amend(ctx, change); err != nil {
		return err
	}
	k.archive.opts.Logger.Info("took a snapshot", "revision", s.At.Revision, "bytes", s.Weight, "parts", s.Parts, "layers", len(s.Layers.List()), "inherited_bytes", s.Inherited)
	return nil
}

// beginSnapshot goes on with the head's draft, or else starts a snapshot if one is due.
func (k *Maintainer) beginSnapshot(ctx context.Context, h head.Head) error {
	a := k.archive
	if k.sharedAt = a.opts.Now(); a.canResume(h) {
		w, err := a.resumeDraft(ctx, h.Draft)
		if err != nil {
			return err
		}
		// The present state has most of the draft's values, in about the same places.
		state := k.holder.State()
		w.load, k.release = k.holder.Retain(state)
		w.keysWritten, _ = state.Count(entry.KeyRange{End: append([]byte{}, w.lastKey...)})
		k.snapshot = w
		a.opts.Logger.Info("going on with an earlier leader's snapshot", "revision", w.At.Revision, "bytes", w.Weight, "parts_written", w.Parts)
		return nil
	}
	if h.Draft != (head.Draft{}) {
		if err := k.dropDraft(ctx); err != nil {
			return err
		}
	}
	if due, err := k.snapshotDue(ctx, h, k.holder.State()); !due {
		k.caughtUp = k.caughtUp || err == nil
		return err
	}
	var load Loader
	state := k.holder.State()
	load, k.release = k.holder.Retain(state)
	s := snapshotOf(state, h.Cluster, h.Epoch, 0)
	s.Inheritance = k.inheritance(h, state)
	// A draft cannot become a salvage, since its next writer would not know what was left out.
	draft := k.worthADraft(s, state) && !a.losses.gaveUp(h.Manifest)
	if draft {
		k.nextSerial() // the outline's
	}
	s.Serial = k.nextSerial()
	k.snapshot = a.newSnapshotWriter(s, state, load)
	k.snapshot.repacks = true
	if draft {
		k.snapshot.outline = newOutlineWriter(k.snapshot)
	} else {
		k.snapshot.maySalvage = func(object string) bool { return a.losses.worthSalvaging(h.Manifest, object) }
	}
	return nil
}

// worthADraft reports whether s, of state, should be one. With few large values of its own, an outline is most of
// the work over again. It is then only for a snapshot that was due before this epoch, and so may have been cut short already.
func (k *Maintainer) worthADraft(s head.Snapshot, state *store.State) bool {
	return k.archive.takesSteps(s.OwnWeight()) && (s.OwnWeight() >= 2*state.MemoryBytes() || !k.caughtUp)
}

// takesSteps reports whether so much of a snapshot is more than is uploaded together.
func (a *Archive) takesSteps(weight int64) bool {
	return weight > PartsInFlight*int64(a.opts.PartBytes)
}

// writeOutline makes a draft of the snapshot, once all its outline is written.
func (k *Maintainer) writeOutline(ctx context.Context) error {
	w := k.snapshot
	if done, err := k.writeShare(ctx, w.outline, true); !done {
		return err
	}
	d := w.asDraft()
	w.outline, w.draft = nil, d.Outline
	return k.amend(ctx, head.Amendment{Needs: w.At.Index, Draft: d})
}

func (k *Maintainer) dropDraft(ctx context.Context) error {
	return k.amend(ctx, head.Amendment{Draft: new(head.Draft)})
}

// writeShare writes what is due since the last share.
func (k *Maintainer) writeShare(ctx context.Context, w *snapshotWriter, hurry bool) (bool, error) {
	now, share := k.archive.opts.Now, w.OwnWeight()/snapshotSteps
	if !k.flush.behind {
		share = int64(float64(share) * min(max(now().Sub(k.sharedAt).Seconds(), 1), sharesMax))
	}
	k.sharedAt = now()
	return k.writeBesideFolding(ctx, func(ctx context.Context) (bool, error) {
		for until := now().Add(hurriedStep); ; {
			if done, err := w.write(ctx, share); done || err != nil || !hurry || k.flush.behind || !now().Before(until) {
				return done, err
			}
		}
	})
}

// writeBesideFolding calls write, which may take seconds.
func (k *Maintainer) writeBesideFolding(ctx context.Context, write func(context.Context) (bool, error)) (done bool, err error) {
	// A fold that fails here is tried again in the next step, and says nothing of the snapshot.
	foldErr := k.beside(ctx, k.buildIndex, func(ctx context.Context) error {
		done, err = write(ctx)
		return nil
	})
	if k.inDoubt != nil {
		return false, errors.Join(err, fmt.Errorf("fold beside a snapshot: %v", foldErr))
	}
	return done, err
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

func (f *flushLag) note(flushed, committed entry.Index, now time.Time, lagMax time.Duration) {
	late := f.index > 0 && now.Sub(f.since) > lagMax
	if flushed < f.index {
		f.behind = f.behind || late
		return
	}
	*f = flushLag{index: committed, since: now, behind: late && flushed < committed}
}
