package rebuild

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chain"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

// UploadedTail returns the entries of the best run of chunks that goes on from h's tip.
// A leader may have died before it named them, or the head that did may be lost.
// Runs that end at one of but are passed over.
func UploadedTail(ctx context.Context, a *archive.Archive, h *head.Head, but ...entry.Position) (tail []*entry.Entry, err error) {
	tip := h.Tip
	endingAt, err := chunksBeyond(ctx, a, h)
	if err != nil {
		return nil, err
	}
	best := head.Manifest{Floor: tip, Tip: tip}
	for end := range endingAt {
		if run := chain.To(endingAt, end, tip.Index); len(run) > 0 && run[0].After == tip && end.Compare(best.Tip) > 0 && !slices.Contains(but, end) {
			best.Tip, best.Chunks = end, run
		}
	}
	err = a.Records(ctx, best, func(r entry.Record) error {
		tail = append(tail, r.Entry)
		return nil
	})
	if archive.IsDamage(err) {
		return tail, nil // as far as it is sound
	}
	return tail, err
}

// A Tail is a run of entries that no head names.
type Tail struct {
	After   entry.Position
	Entries []*entry.Entry
	From    string // the node whose saved log they are in, or empty for chunks
}

// Last returns where the history would end with t.
func (t Tail) Last() entry.Position {
	if n := len(t.Entries); n > 0 {
		return t.Entries[n-1].Position
	}
	return t.After
}

// Holds reports whether t passes through p.
func (t Tail) Holds(p entry.Position) bool { return p == t.Last() || len(following(t.Entries, p)) > 0 }

// Tails returns every branch that goes on from h's tip, in chunks or in one of the saved logs.
func Tails(ctx context.Context, a *archive.Archive, h *head.Head, logs []head.SavedLog) (tails []Tail, _ error) {
	for seen := []entry.Position{h.Tip}; ; {
		entries, err := UploadedTail(ctx, a, h, seen...)
		if err != nil {
			return nil, err
		}
		t := Tail{After: h.Tip, Entries: entries}
		if slices.Contains(seen, t.Last()) { // there are no more, or the next is damaged
			break
		}
		for _, e := range entries {
			seen = append(seen, e.Position)
		}
		tails = append(tails, t)
	}
	runs := make([][]*entry.Entry, len(tails))
	for i, t := range tails {
		runs[i] = t.Entries
	}
	// The longest goes first, so that a log which adds nothing is not read.
	var from []string
	for _, l := range slices.SortedStableFunc(slices.Values(logs), func(x, y head.SavedLog) int { return y.Last.Compare(x.Last) }) {
		held := func(run []*entry.Entry) bool {
			return Tail{h.Tip, following(run, h.Tip), ""}.Holds(l.Last)
		}
		if l.Last.Index <= h.Tip.Index || l.Last.Epoch < h.Tip.Epoch || slices.ContainsFunc(runs, held) {
			continue
		}
		entries, err := a.ReadSavedLog(ctx, l)
		if err != nil {
			return nil, err
		}
		// It may lead over a hole in the chunks.
		more, err := UploadedTail(ctx, a, &head.Head{Cluster: h.Cluster, Manifest: head.Manifest{Tip: l.Last}})
		if err != nil {
			return nil, err
		}
		runs, from = append(runs, append(entries, more...)), append(from, l.Node)
		joinLogs(runs)
	}
	for i, run := range runs[len(tails):] {
		if entries := following(run, h.Tip); len(entries) > 0 {
			tails = append(tails, Tail{h.Tip, entries, from[i]})
		}
	}
	return tails, nil
}

// following returns those of a log's entries that come after at, if it passes through there.
func following(entries []*entry.Entry, at entry.Position) []*entry.Entry {
	if len(entries) == 0 || at.Index+1 < entries[0].Index || at.Index >= entries[len(entries)-1].Index {
		return nil
	}
	if entries = entries[at.Index+1-entries[0].Index:]; !entries[0].Follows(at) {
		return nil
	}
	return entries
}

// Recover replaces the head over, whose lease must have lapsed, without closing
// its epoch. The new head's history is the old one's, then tail, then a jump past
// every revision that the old leader can have given out, which also ends a live import. It is released and has
// no voters, so any node may take it at once. The manifest of over may come from WithBacklog.
// Any pieces beyond a hole are applied after tail: see rejoin.go.
func Recover(ctx context.Context, a *archive.Archive, over head.Version, tail []*entry.Entry, beyond ...Piece) (head.Head, error) {
	// Chunks hold what each entry replaced, which only the state can tell.
	state, v, err := a.Restore(ctx, nil)
	if err != nil {
		return head.Head{}, err
	}
	if v.ETag != over.ETag {
		return head.Head{}, archive.ErrHeadMoved
	}
	if over.Tip != v.Tip {
		if state, err = a.Replay(ctx, over.Manifest, state); err != nil {
			return head.Head{}, err
		}
	}
	h := over.Head
	h.Surveyed, h.SurveyedEpoch = 0, max(v.Epoch, over.Tip.Epoch) // over's may have been raised
	for _, e := range tail {
		h.SurveyedEpoch = max(h.SurveyedEpoch, e.Epoch) // which is higher only if the head was rolled back
	}
	for _, p := range beyond {
		h.SurveyedEpoch = max(h.SurveyedEpoch, p.Last.Epoch)
	}
	turns := v.LastEpoch() - v.Epoch // which it passes over as a bid does
	h.Counter, h.Epoch, h.Skipped = h.Counter+uint64(turns)+1, max(h.LastEpoch(), h.SurveyedEpoch)+1, h.Skipped+turns
	if over.Tip != v.Tip {
		if err := a.FoldAll(ctx, &h); err != nil {
			return head.Head{}, err
		}
	}
	return putRecovered(ctx, a, h, over.ETag, state, tail, 0, beyond...)
}

// putRecovered ends a recovery. It adds tail to h, whose tip is state, and then a
// jump far past both that and the highest revision known. It puts the result over
// the head with that ETag, or where there is no head if that is empty.
//
// The head itself carries the jump. So a recovery that is interrupted leaves only
// copies of entries that were in some log, and nothing that could outrank a log.
func putRecovered(ctx context.Context, a *archive.Archive, h head.Head, over string, state *store.State, tail []*entry.Entry, highest int64, beyond ...Piece) (head.Head, error) {
	records := make([]entry.Record, len(tail))
	for i, e := range tail {
		state, records[i] = state.Apply(e)
	}
	effects, err := endImport(state)
	if err != nil {
		return head.Head{}, err
	}
	h.Recovered = h.Epoch
	h.SetWritten(a.Options().Now().UnixMilli())
	h.Holder, h.Voters, h.Award, h.Released = head.Member{}, nil, head.Award{}, true
	if err := a.Extend(ctx, &h, records); err != nil {
		return head.Head{}, err
	}
	if len(beyond) > 0 {
		var err error
		if state, err = rejoin(ctx, a, &h, state, beyond); err != nil {
			return head.Head{}, err
		}
	}
	body, err := revisions.JumpPast(ctx, a, max(state.Revision(), highest))
	if err != nil {
		return head.Head{}, err
	}
	body.Effects = effects
	jump := archive.FinalRecord(&h, state, body)
	h.Manifest = h.Extend([]head.Chunk{a.InlineChunk(h.Cluster, h.Epoch, h.Tip, []entry.Record{jump})})

	err = a.PutHeadWithRetries(ctx, h, over)
	if errors.Is(err, bucket.ErrConditionFailed) {
		// What stood in the way may be an earlier attempt whose reply was lost.
		err = checkLanded(ctx, a, &h)
	}
	if err != nil {
		return head.Head{}, err
	}
	if err := a.UploadInline(ctx, h.Chunks); err != nil {
		a.Options().Logger.Warn("only the new head holds the jump, until a leader uploads it", "error", err)
	}
	return h, nil
}

// checkLanded returns ErrHeadMoved unless the bucket's history has h's own jump. The
// epoch cannot show that, since another recovery of the same head has the same one.
func checkLanded(ctx context.Context, a *archive.Archive, h *head.Head) error {
	found, err := a.CurrentHead(ctx)
	if err != nil {
		return err
	}
	switch kinship, err := a.Kinship(ctx, found.Manifest, h.Tip); {
	case err != nil || kinship == archive.OnHistory:
		return err
	case found.Recovered >= h.Recovered:
		return fmt.Errorf("another recovery came first, and may have kept less than this one would: %w", archive.ErrHeadMoved)
	}
	return archive.ErrHeadMoved
}
