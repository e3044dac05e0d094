package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A rebuild keeps the branch that ends highest. It then checks every other trace of history in
// the bucket, and fails with ErrBranched unless each is one of these:
//
//   - On the kept branch, or before its floor.
//   - From before a recovery on the kept branch. That recovery dropped it.
//   - Beyond the end of the kept branch, after a gap. It is reported as Survivors.Lost.
//   - Not known to be committed, and of an earlier epoch than one on the kept branch that was
//     won in this bucket. The takeover that won the later epoch kept every confirmed write.
//     The trace is still reported, as Survivors.Superseded, because chunks that were copied in
//     from another bucket look the same.
//
// A saved log alone does not show that an epoch was won here, since its disk may have
// run on a copy of the bucket. A head, a node's record or a leader's chunk does.

// ErrBranched says that a head cannot be rebuilt without an operator's choice.
var ErrBranched = errors.New("the bucket holds two branches of the history, and either may have confirmed writes")

// A Trace is evidence, in one object, that some history reached a position.
type Trace struct {
	Object string
	At     entry.Position

	epoch     entry.Epoch // the epoch in which the position was reached
	committed bool
}

// traces returns every trace in the bucket, and the highest epoch that was won in this bucket.
func (b *rebuilder) traces(e evidence, objects []dataObject) (traces []Trace, won entry.Epoch) {
	won = b.over.Epoch
	for _, n := range e.records {
		won = max(won, n.Seen.Epoch)
	}
	for _, k := range append(e.marks(), storedMark{b.over.Mark(), headName}) {
		traces = append(traces, Trace{k.object, k.Tip, k.Epoch, true})
	}
	for _, s := range b.snapshots {
		traces = append(traces, Trace{SnapshotName(s), s.At, s.Epoch, true})
	}
	for _, l := range b.Logs {
		traces = append(traces, Trace{savedLogName(l), l.Last, l.Last.Epoch, false})
	}
	for end, c := range b.endingAt {
		traces = append(traces, Trace{ChunkName(c), end, end.Epoch, false})
		if c.Inline == "" && c.Epoch == end.Epoch { // excludes chunks that a recovery uploaded, which hold entries of earlier epochs
			won = max(won, c.Epoch)
		}
	}
	for _, o := range objects {
		if o.kind == indexesPrefix && o.writer <= won { // excludes indexes that an interrupted recovery left
			traces = append(traces, Trace{o.Name, entry.Position{Epoch: o.writer, Index: o.last, Checksum: o.checksum}, o.writer, true})
		}
	}
	// Sort the furthest trace first, so that it is the one reported to the operator.
	slices.SortFunc(traces, func(x, y Trace) int {
		return cmp.Or(cmp.Compare(y.At.Revision, x.At.Revision), cmp.Compare(x.Object, y.Object))
	})
	return traces, won
}

// checkBranches applies the rules at the top of this file to the kept branch. It also records
// the highest epoch and revision of any trace.
func (b *rebuilder) checkBranches(ctx context.Context, e evidence, objects []dataObject) error {
	for _, o := range objects {
		b.epoch = max(b.epoch, o.writer)
	}
	var recovered entry.Epoch
	for _, c := range b.Manifest.Chunks {
		if c.Last.Revision-c.After.Revision >= recoveryJump {
			recovered = c.Last.Epoch
		}
	}
	traces, won := b.traces(e, objects)
	for _, t := range traces {
		b.epoch = max(b.epoch, t.epoch)
		b.highest = max(b.highest, t.At.Revision)
		if t.At.Index <= b.Manifest.Floor.Index || t.epoch < recovered {
			continue
		}
		if t.At.Index > b.Last.Index && t.At.Epoch >= b.Last.Epoch {
			b.Lost = cmp.Or(b.Lost, t)
			continue
		}
		switch on, err := b.holds(ctx, t.At); {
		case err != nil:
			return err
		case on:
		case !t.committed && t.epoch < min(won, b.Last.Epoch):
			b.Superseded = cmp.Or(b.Superseded, t)
		default:
			kept := traces[slices.IndexFunc(traces, func(t Trace) bool { return t.At == b.Last })]
			return fmt.Errorf("%w, so nothing was changed:\n  %v\n  %v\n"+
				"One may come from a copy of the bucket. Move the objects of the one that you do not want out of the prefix, and try again",
				ErrBranched, kept, t)
		}
	}
	return nil
}

func (t Trace) String() string {
	if t.At.Revision == 0 { // the trace comes from an index's name, which has no revision
		return fmt.Sprintf("%s reaches entry %d in epoch %d", t.Object, t.At.Index, t.At.Epoch)
	}
	return fmt.Sprintf("%s reaches revision %d in epoch %d", t.Object, t.At.Revision, t.At.Epoch)
}

// holds reports whether the branch that was kept passes through p.
func (b *rebuilder) holds(ctx context.Context, p entry.Position) (bool, error) {
	if tip := b.Manifest.Tip.Index; p.Index > tip {
		return p.Index <= b.Last.Index && b.Tail[p.Index-tip-1].Checksum == p.Checksum, nil
	}
	return b.archive.passesThrough(ctx, b.Manifest.Chunks, p.Index, p.Checksum)
}
