package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chain"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A rebuild keeps the branch that ends highest, and then accounts for every other
// trace of history in the bucket. Each must be one of these, or it refuses:
//
//   - on the branch, or before its floor;
//   - from before a recovery on the branch, which gave it up, and which some node has gone on from;
//   - an opening entry that was never flushed, where the leader before went on: see keepInsteadOf;
//   - beyond the branch's end, behind a gap, which the operator is told is lost;
//   - not known to be committed, and of an earlier epoch than one on the branch that
//     was won in this bucket. That takeover kept all that had been confirmed. The
//     operator is told all the same, since chunks that were copied in look no different.
//
// A saved log alone does not show that an epoch was won here, since its disk may have
// run on a copy of the bucket. A head, a node's record or a leader's chunk does. So does an
// award by a leader of this bucket, since only its running voters can take those epochs.

// ErrBranched says that a head cannot be rebuilt without an operator's choice.
var ErrBranched = errors.New("the bucket holds two branches of the history, and either may have confirmed writes")

// A Trace is an object's word that some history reached a position.
type Trace struct {
	Object string
	At     entry.Position

	epoch     entry.Epoch // in which that was so
	committed bool
	hasData   bool // the object has entries or their state, and is not only a mark
	isLog     bool
}

// traces returns all that there are, and the highest epoch that was won in this bucket.
func (b *rebuilder) traces(e archive.Evidence, objects []archive.DataObject) (traces []Trace, won entry.Epoch) {
	won = b.over.Epoch
	for _, n := range e.Records {
		won = max(won, n.Seen.Epoch)
	}
	for _, k := range append(e.Marks(), archive.StoredMark{Mark: b.over.Mark(), Object: objname.Head}) {
		traces = append(traces, Trace{k.Object, k.Tip, k.Epoch, true, false, false})
	}
	for _, s := range b.snapshots {
		traces = append(traces, Trace{objname.Snapshot(s), s.At, s.Epoch, true, true, false})
	}
	for _, l := range b.Logs {
		traces = append(traces, Trace{archive.SavedLogName(l), l.Last, l.Last.Epoch, false, true, true})
		sawLeader := func(n head.Node) bool { return n.Seen.Epoch == l.Seen.Epoch && n.Seen.Holder == l.Seen.Holder }
		if l.Seen.Awards(l.Last.Epoch) && slices.ContainsFunc(e.Records, sawLeader) {
			won = max(won, l.Last.Epoch)
		}
	}
	for end, c := range b.endingAt {
		traces = append(traces, Trace{objname.Chunk(c), end, end.Epoch, false, true, false})
		if c.Inline == "" && c.Epoch == end.Epoch { // a recovery uploads the entries of others
			won = max(won, c.Epoch)
		}
	}
	for _, o := range objects {
		if o.Kind == objname.IndexesPrefix && o.Writer <= won { // and not left by an interrupted recovery
			traces = append(traces, Trace{o.Name, entry.Position{Epoch: o.Writer, Index: o.Last, Checksum: o.Checksum}, o.Writer, true, true, false})
		}
	}
	for i, t := range traces {
		if t.At == b.opening && !t.committed {
			traces[i].At = b.parent
		}
	}
	// The furthest goes first, so that it is the one that is named.
	slices.SortFunc(traces, func(x, y Trace) int {
		return cmp.Or(cmp.Compare(y.At.Revision, x.At.Revision), cmp.Compare(x.Object, y.Object))
	})
	return traces, won
}

// checkBranches applies the rule above to the branch that was kept, and notes how far the traces reach.
func (b *rebuilder) checkBranches(ctx context.Context, e archive.Evidence, objects []archive.DataObject) error {
	for _, o := range objects {
		b.epoch = max(b.epoch, o.Writer)
	}
	var recovered entry.Epoch
	for _, c := range b.Manifest.Chunks {
		if chain.BeginsHistory(c) {
			recovered = c.Last.Epoch
		}
	}
	traces, won := b.traces(e, objects)
	// A takeover from a head that was put back need not have kept what the lost head's voters confirmed.
	marks := append(e.Marks(), archive.StoredMark{Mark: b.over.Mark(), Object: objname.Head})
	// An earlier epoch may have more lapses, if a recovery gave it up unseen.
	b.lapses = slices.MaxFunc(marks, func(x, y archive.StoredMark) int {
		return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.Lapses, y.Lapses))
	}).Lapses
	for _, later := range marks {
		b.written = max(b.written, later.Written)
		h := head.Head{Cluster: later.Cluster, Counter: later.Counter, Epoch: later.Epoch, Holder: later.Holder, Recovered: recovered, Lapses: later.Lapses, Manifest: head.Manifest{Tip: later.Tip}}
		for _, k := range marks {
			if h.Counter != 0 && k.Forked(&h) && k.Check(&h) != nil {
				won = min(won, k.Epoch)
			}
		}
	}
	var named entry.Index // the furthest entry that is known to be committed
	for _, t := range traces {
		if t.committed && t.epoch >= recovered {
			named = max(named, t.At.Index)
		}
	}
	for _, t := range traces {
		b.epoch, b.traced, b.highest = max(b.epoch, t.epoch), max(b.traced, t.epoch), max(b.highest, t.At.Revision)
		if t.At.Index <= b.Manifest.Floor.Index || t.epoch < recovered {
			continue
		}
		if t.At.Index > b.Last.Index && t.At.Epoch >= b.Last.Epoch {
			b.Lost = cmp.Or(b.Lost, t)
			// A mark alone may tell of entries that only a lost head carried.
			b.Stranded = b.Stranded || t.isLog || t.hasData && t.At.Index <= named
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
	if t.At.Revision == 0 { // an index's name does not say
		return fmt.Sprintf("%s reaches entry %d in epoch %d", t.Object, t.At.Index, t.At.Epoch)
	}
	return fmt.Sprintf("%s reaches revision %d in epoch %d", t.Object, t.At.Revision, t.At.Epoch)
}

// holds reports whether the branch that was kept passes through p.
func (b *rebuilder) holds(ctx context.Context, p entry.Position) (bool, error) {
	if tip := b.Manifest.Tip.Index; p.Index > tip {
		return p.Index <= b.Last.Index && b.Tail[p.Index-tip-1].Checksum == p.Checksum, nil
	}
	return b.PassesThrough(ctx, b.Manifest.Chunks, p.Index, p.Checksum)
}
