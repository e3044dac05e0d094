package rebuild

import (
	"cmp"
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/spool"
)

// If some entries are sound on no disk, the chain of checksums stops there. But an entry says what its keys became, so the
// later ones can be applied all the same. No node has had the state that this gives. So it is given a position of the
// recovery's own epoch, and a snapshot, and a gap leads there: nothing can replay its way to another state at that position.

// A Piece is a run of entries beyond a hole, in a chunk or else in a saved log.
type Piece struct {
	After, Last entry.Position // of a damaged log's After only the index is known
	chunk       head.Chunk
	log         head.SavedLog
}

// PiecesBetween returns, in order, the pieces after kept that are shown to be of the history which ends at end.
// An epoch has one log. So a piece is of that history if it ends in the epoch of a position that is, and no later.
func PiecesBetween(ctx context.Context, a *archive.Archive, h *head.Head, logs []head.SavedLog, kept, end entry.Position) ([]Piece, error) {
	listed, err := a.ListChunks(ctx, h.Cluster)
	if err != nil {
		return nil, err
	}
	chunks, err := a.DescribeChunks(ctx, slices.DeleteFunc(listed, func(l archive.Listed) bool { return l.Last <= kept.Index }))
	if err != nil {
		return nil, err
	}
	var all, ours []Piece
	for _, c := range chunks {
		all = append(all, Piece{After: c.After, Last: c.Last, chunk: c})
	}
	for _, l := range logs {
		all = append(all, Piece{After: l.Base, Last: l.Last, log: l})
	}
	slices.SortStableFunc(all, func(x, y Piece) int { return y.Last.Compare(x.Last) })
	reached := map[entry.Epoch]entry.Index{end.Epoch: end.Index}
	for _, p := range all {
		if p.Last.Epoch >= kept.Epoch && max(kept.Index, p.After.Index) < p.Last.Index && p.Last.Index <= reached[p.Last.Epoch] {
			ours, reached[p.After.Epoch] = append(ours, p), max(reached[p.After.Epoch], p.After.Index)
		}
	}
	slices.SortStableFunc(ours, func(x, y Piece) int { return cmp.Compare(x.After.Index, y.After.Index) })
	return ours, nil
}

// Missing returns how many entries after kept are in none of the pieces, and the last that is in one.
func Missing(kept entry.Position, pieces []Piece) (entries entry.Index, end entry.Position) {
	end = kept
	for _, p := range pieces {
		if p.Last.Index > end.Index {
			entries, end = entries+max(p.After.Index, end.Index)-end.Index, p.Last
		}
	}
	return entries, end
}

func (p Piece) entries(ctx context.Context, a *archive.Archive) (entries []*entry.Entry, _ error) {
	if p.chunk == (head.Chunk{}) {
		return a.ReadSavedLog(ctx, p.log)
	}
	records, err := a.ChunkRecords(ctx, p.chunk, 0)
	for _, r := range records {
		entries = append(entries, r.Entry)
	}
	return entries, err
}

// rejoin applies the pieces to state, which is at h's tip, and makes the result h's tip.
func rejoin(ctx context.Context, a *archive.Archive, h *head.Head, state *store.State, pieces []Piece) (*store.State, error) {
	values, applied := h.Manifest, h.Tip.Index // that manifest serves only to find values by their revisions
	run := store.NewRun(h.Tip)
	add := func(stamp entry.Stamp, body entry.Body) entry.Record {
		e := entry.Next(run.Last(), h.Epoch, stamp.WithoutTiming(), body)
		run.Add(e)
		return entry.Record{Entry: e, Previous: make([]*entry.KeyValue, len(e.Changes))}
	}
	for _, p := range pieces {
		if p.Last.Index <= applied {
			continue
		}
		entries, err := p.entries(ctx, a)
		if err != nil {
			return nil, err
		}
		entries = slices.DeleteFunc(entries, func(e *entry.Entry) bool { return e.Index <= applied })
		// The keys keep their revisions, as a rule.
		if before := entries[0].Revision - int64(min(len(entries[0].Changes), 1)); entries[0].JumpTo == 0 && before > run.Last().Revision {
			add(entries[0].Stamp, entry.Body{JumpTo: before})
		}
		after, records := run.Last(), make([]entry.Record, len(entries))
		for i, e := range entries {
			records[i] = add(e.Stamp, e.Body)
		}
		if p.chunk == (head.Chunk{}) || run.Last().Revision != p.Last.Revision { // the kept tail may be a branch that has used them
			p.chunk = a.InlineChunk(h.Cluster, h.Epoch, after, records)
		}
		values.Chunks, values.Tip, applied = append(slices.Clip(values.Chunks), p.chunk), run.Last(), p.Last.Index
	}
	state = withoutOrphans(state.ApplyRun(run), h.Epoch)
	file, err := spool.Values(ctx, a, values, archive.AllKeys(state))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	snapshot, err := a.PutSnapshot(ctx, *h, state, file.Load)
	if err != nil {
		return nil, err
	}
	h.Manifest = archive.SkipTo(h.Manifest, snapshot)
	return state, nil
}

// withoutOrphans deletes the keys whose lease was granted by a lost entry. They would never expire.
func withoutOrphans(state *store.State, epoch entry.Epoch) *store.State {
	var body entry.Body
	for _, kv := range archive.AllKeys(state) {
		if _, alive := state.Lease(kv.Lease); kv.Lease != 0 && !alive {
			body.Changes = append(body.Changes, entry.KeyValue{Key: kv.Key})
		}
	}
	state, _ = state.Apply(entry.Next(state.Position(), epoch, state.Stamp(), body))
	return state
}
