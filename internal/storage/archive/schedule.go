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
	// A repair that lacked a value is tried again after retryPauseMin, doubling up to snapshotRest.
	// A peer may only have missed one call, and nodes that are stopping wait only seconds for a repair.
	retryPauseMin = 2 * time.Second
	// snapshotsMax bounds those that the head names.
	snapshotsMax = 8
)

// takeSnapshot starts one if it is due, and writes the next share of it.
func (k *Maintainer) takeSnapshot(ctx context.Context) error {
	h, now := k.holder.Head(), k.archive.opts.Now
	k.resumeDraft(h.Manifest)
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
			k.retryPause = min(max(2*k.retryPause, retryPauseMin), snapshotRest)
			if k.archive.Lacks(h.Manifest) == nil { // there is no hurry
				k.retryPause = snapshotRest
			}
			k.retryAt, k.listed = now().Add(k.retryPause), false
			return fmt.Errorf("%w: %w", ErrValueLost, err)
		}
		return err
	}
	s := k.snapshot.Snapshot
	k.endSnapshot()
	k.hurry, k.retryPause = false, 0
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
