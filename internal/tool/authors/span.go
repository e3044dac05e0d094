package authors

import (
	"context"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A Bound is one end of a Span: a revision, a time, or neither. It is part of the span.
type Bound = archive.RestorePoint

// A Span is a part of the history. It has each entry that may have been made within it: where a
// leader's clock disagreed with the object store's, either may have been right.
type Span struct{ Since, Until Bound }

// isDated is false for a stamp whose leader had yet to compare the clocks. Those of older releases and of commands never are compared.
func isDated(s entry.Stamp) bool { return s.Skew.Known || s.Timing == entry.Timing{} }

// follows reports whether an entry was certainly made before s.
func (s Span) follows(revision int64, at entry.Stamp) bool {
	return revision < s.Since.Revision || !s.Since.Time.IsZero() && isDated(at) && at.Wall+max(at.Skew.Milliseconds(), 0) < s.Since.Time.UnixMilli()
}

// precedes reports whether an entry was certainly made after s.
func (s Span) precedes(revision int64, at entry.Stamp) bool {
	return s.Until.Revision != 0 && revision > s.Until.Revision ||
		!s.Until.Time.IsZero() && isDated(at) && at.Wall+min(at.Skew.Milliseconds(), 0) > s.Until.Time.UnixMilli()
}

// chunksOf leaves out those that lie outside s. A head has only the time of each chunk's end, and not whether
// that can be believed. So the chunk at each cut is read, and the cut moves outwards until one can.
func (s Span) chunksOf(ctx context.Context, a *archive.Archive, all []head.Chunk) (_ []head.Chunk, err error) {
	seems := func(outside func(int64, entry.Stamp) bool, c head.Chunk) bool {
		return outside(c.Last.Revision, entry.Stamp{Wall: c.Wall})
	}
	is := func(outside func(int64, entry.Stamp) bool, c head.Chunk) bool {
		last := entry.Stamp{Wall: c.Wall} // which must do if it is damaged
		if failed := a.VisitChunk(ctx, c, func(r entry.Record) { last = r.Stamp }); failed != nil && !archive.IsDamage(failed) {
			err = failed
		}
		return err != nil || outside(c.Last.Revision, last)
	}
	from, to := 0, len(all)
	for from < to && seems(s.follows, all[from]) {
		from++
	}
	for step := 1; from > 0 && !is(s.follows, all[from-1]); step *= 2 {
		from = max(from-step, 0)
	}
	for to-from > 1 && seems(s.precedes, all[to-2]) {
		to--
	}
	for step := 1; to < len(all) && !is(s.precedes, all[to-1]); step *= 2 {
		to = min(to+step, len(all))
	}
	return all[from:to], err
}
