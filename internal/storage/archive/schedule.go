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

// This file decides when the maintainer takes a snapshot, how fast, and which ones the head keeps.

const (
	// A large snapshot costs about as much to write as chunks of the same weight. It waits
	// until they weigh chunksPerSnapshot times as much, not counting its first
	// DefaultSnapshotBytes. A node that has lost its values may read all those chunks.
	chunksPerSnapshot = 4
	// It waits no longer than for replayEntriesMax, since the time of a restore follows the entries.
	replayEntriesMax = 12_000_000
	// It also waits for one more chunk than SnapshotChunks for each bytesPerChunk that it weighs.
	bytesPerChunk = 8 << 20

	// snapshotSteps is how many seconds a large snapshot is spread over. More would be gentler, but
	// the values that are replaced meanwhile stay on the disk. If other chores have held it up, a step
	// makes up for sharesMax of them.
	snapshotSteps = 128
	sharesMax     = 4
	// The flush is behind when an entry takes longer than flushLagMax to reach the
	// bucket, several times what it should. A snapshot then takes a step only once
	// in snapshotRest, and leaves the link to the chunks.
	flushLagMax  = 10 * time.Second
	snapshotRest = time.Minute
	// A repair, or a draft's outline, is written for hurriedStep at each step.
	hurriedStep = 5 * time.Second
	// A repair that lacked a value is tried again after retryPauseMin, doubling up to snapshotRest.
	// A peer may only have missed one call, and nodes that are stopping wait only seconds for a repair.
	retryPauseMin = 2 * time.Second
	// snapshotsMax bounds those that the head names.
	snapshotsMax = 8
)

// takeSnapshot starts one if it is due, and writes the next share of it.
func (k *Maintainer) takeSnapshot(ctx context.Context) error {
	h, now := k.holder.Head(), k.archive.opts.Now
	k.flush.note(h.Tip.Index, k.holder.State().Position().Index, now())
	if k.archive.SpilledRevision() != 0 {
		// It could be named only after the whole backlog, and no chunk would be folded out of the head meanwhile.
		k.endSnapshot()
		return nil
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
	// While the nodes have the only copy, speed matters more than gentleness.
	done, err := k.writeShare(ctx, w, k.archive.Lacks(h.Manifest) != nil)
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
	if due, err := k.snapshotDue(ctx, h.Manifest, k.holder.State()); !due {
		k.caughtUp = k.caughtUp || err == nil
		return err
	}
	var load Loader
	state := k.holder.State()
	load, k.release = k.holder.Retain(state)
	// A draft cannot become a salvage, since its next writer would not know what was left out.
	draft := k.worthAnOutline(state) && !a.losses.gaveUp(h.Manifest)
	if draft {
		k.nextSerial() // the outline's
	}
	k.snapshot = a.newSnapshotWriter(state, load, h.Cluster, h.Epoch, k.nextSerial())
	if draft {
		k.snapshot.outline = newOutlineWriter(k.snapshot)
	} else {
		k.snapshot.maySalvage = func(object string) bool { return a.losses.worthSalvaging(h.Manifest, object) }
	}
	return nil
}

// worthAnOutline reports whether a snapshot of state should be a draft. With few large values an outline is most of
// the work over again. It is then only for a snapshot that was due before this epoch, and so may have been cut short already.
func (k *Maintainer) worthAnOutline(state *store.State) bool {
	return state.Bytes() > PartsInFlight*int64(k.archive.opts.PartBytes) && (state.Bytes() >= 2*state.MemoryBytes() || !k.caughtUp)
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

// writeShare writes what is due since the last share. That may take seconds, so folding goes on beside it.
func (k *Maintainer) writeShare(ctx context.Context, w *snapshotWriter, hurry bool) (done bool, err error) {
	now, share := k.archive.opts.Now, w.Weight/snapshotSteps
	if !k.flush.behind {
		share = int64(float64(share) * min(max(now().Sub(k.sharedAt).Seconds(), 1), sharesMax))
	}
	k.sharedAt = now()
	// A fold that fails here is tried again in the next step, and says nothing of the snapshot.
	foldErr := k.beside(ctx, k.buildIndex, func(ctx context.Context) error {
		for until := now().Add(hurriedStep); ; {
			done, err = w.write(ctx, share)
			if done || err != nil || !hurry || k.flush.behind || !now().Before(until) {
				return nil
			}
		}
	})
	if k.inDoubt != nil {
		return false, errors.Join(err, fmt.Errorf("fold beside a snapshot: %v", foldErr))
	}
	return done, err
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
	t := &k.sinceSnapshot
	if t.after != newest.At.Index {
		*t = tally{after: newest.At.Index, last: newest.At.Index}
	}
	chunks, err := k.archive.chunks(ctx, m, entriesAfter(t.last))
	for _, c := range chunks {
		t.chunks, t.weight, t.bytes, t.last = t.chunks+1, t.weight+c.Weight, t.bytes+c.Bytes, c.Last.Index
	}
	due := k.policy.isDue(newest, t.chunks, t.weight, state.Position().Index-newest.At.Index) || IsDamage(err)
	if k.room == nil || err != nil {
		return due, err
	}
	room := k.room()
	if due || !room.FitsSnapshot {
		return room.FitsSnapshot, nil
	}
	return k.dueForRoom(ctx, m, state, room)
}

// A tally sums up the chunks that hold the entries after one, through another, so that a step looks only at new ones.
type tally struct {
	after, last   entry.Index
	chunks        int
	weight, bytes int64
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
