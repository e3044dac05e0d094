package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file finds, in the data objects, that a head has had successors. An object that cannot be opened shows nothing.

// TraceSuccessor makes one attempt to find that a later epoch than h spans has gone on from h's tip and made
// entries. It returns one of those, or the zero Position. As a rule it takes one short listing, of the chunk after the tip.
//
// That chunk may have been inside a head, or of h's own leader. So a wide look names thousands of entries instead, and takes a listing for each. The tip's own is 0.
func (a *Archive) TraceSuccessor(ctx context.Context, h *head.Head, thousands []entry.Index) (entry.Position, error) {
	c, err := a.successorsChunk(withoutRetries(ctx), h, thousands)
	return c.Last, err
}

// successorsChunk returns the chunk that ends in that entry, or the zero Chunk.
func (a *Archive) successorsChunk(ctx context.Context, h *head.Head, thousands []entry.Index) (head.Chunk, error) {
	if len(thousands) == 0 {
		listed, err := a.listNext(ctx, h)
		if err != nil {
			return head.Chunk{}, err
		}
		return a.successorAmong(ctx, h, listed)
	}
	lists, err := collect(ctx, a, thousands, func(ctx context.Context, n entry.Index) ([]bucket.Object, error) {
		return a.List(ctx, thousandPrefix(h, thousandAfter(h.Tip.Index)+n))
	})
	if err != nil {
		return head.Chunk{}, err
	}
	return a.successorAmong(ctx, h, slices.Concat(lists...))
}

// successorAmong is successorsChunk, once its listings are made.
func (a *Archive) successorAmong(ctx context.Context, h *head.Head, listed []bucket.Object) (head.Chunk, error) {
	// A chunk may hold only what was inherited. So do those of a recovery that was interrupted, and one that was undone adds only its jump.
	// One that is older than the tip, and does not follow it, is left over from a branch that was abandoned before.
	madeSince := func(c head.Chunk, at entry.Position) bool {
		return c.Last.Epoch > h.LastEpoch() && !entry.JumpedAhead(c.Last.Revision, at.Revision) && (c.After == h.Tip || c.Wall >= tipWall(h))
	}
	next, err := a.findLaterChunk(ctx, h, listed, func(c head.Chunk) bool { return c.After == h.Tip || madeSince(c, h.Tip) })
	if err != nil || next.Last.Index == 0 || madeSince(next, h.Tip) {
		return next, err
	}
	if listed, err = a.List(ctx, objname.Folder(objname.ChunksPrefix, h.Cluster)); err != nil {
		return head.Chunk{}, err
	}
	return a.findLaterChunk(ctx, h, listed, func(c head.Chunk) bool { return madeSince(c, c.After) })
}

// tipWall returns the stamp of h's newest chunk.
func tipWall(h *head.Head) int64 {
	if n := len(h.Chunks); n > 0 {
		return h.Chunks[n-1].Wall
	}
	return h.Index.Wall
}

// listNext returns the chunks that begin just after h's tip.
func (a *Archive) listNext(ctx context.Context, h *head.Head) ([]bucket.Object, error) {
	first, prefix := h.Tip.Index+1, thousandPrefix(h, thousandAfter(h.Tip.Index))
	if h.TailFoldered {
		prefix = fmt.Sprintf("%s%016d-", prefix, first)
	}
	listed, err := a.List(ctx, prefix)
	return slices.DeleteFunc(listed, func(o bucket.Object) bool {
		l, _ := objname.Parse(o.Name)
		return l.First != first
	}), err
}

// thousandAfter returns which thousand of entries has the one after index.
func thousandAfter(index entry.Index) entry.Index { return (index + 1) / objname.FolderEntries }

// thousandPrefix is that of the chunks beyond h's tip which begin in the nth thousand of entries.
// While some may be outside the folder, a store that lists only whole folders has to list all the chunks.
func thousandPrefix(h *head.Head, n entry.Index) string {
	if h.TailFoldered {
		return objname.Thousand(h.Cluster, n) + "/"
	}
	return objname.Thousand(h.Cluster, n)
}

// findLaterChunk returns the first sound chunk beyond h's tip which a later epoch wrote and which is wanted, or the zero Chunk.
func (a *Archive) findLaterChunk(ctx context.Context, h *head.Head, listed []bucket.Object, wanted func(head.Chunk) bool) (head.Chunk, error) {
	for _, o := range listed {
		if l, ours := objname.Parse(o.Name); !ours || l.Writer <= h.LastEpoch() || l.First <= h.Tip.Index {
			continue
		}
		switch c, err := a.identifyChunk(ctx, o); {
		case errors.As(err, new(crypt.Mismatch)):
		case err != nil:
			return head.Chunk{}, err
		case c.Last.Index != 0 && wanted(c):
			return c, nil
		}
	}
	return head.Chunk{}, nil
}

// TraceFlush makes one attempt to find that a later head than h has named more entries, in whichever
// epoch. It returns that head's tip or an earlier one, or the zero Position. It lists all the indexes.
func (a *Archive) TraceFlush(ctx context.Context, h *head.Head) (entry.Position, error) {
	ctx = withoutRetries(ctx)
	indexes, err := a.List(ctx, objname.Folder(objname.IndexesPrefix, h.Cluster))
	if err != nil {
		return entry.Position{}, err
	}
	_, last, err := a.findIndexAfter(ctx, indexes, h.Tip)
	if err == nil && last.Index == 0 {
		last, err = a.findIndexBeyond(ctx, indexes, h)
	}
	if errors.As(err, new(crypt.Mismatch)) {
		err = nil
	}
	return last, err
}

// findIndexAfter returns the name and the end of an index that goes on from tip, or no name.
func (a *Archive) findIndexAfter(ctx context.Context, indexes []bucket.Object, tip entry.Position) (string, entry.Position, error) {
	spans := func(l objname.Parsed) bool { return l.First <= tip.Index+1 && l.Last > tip.Index }
	return a.findIndex(ctx, indexes, spans, func(c layout) bool { return c.After == tip })
}

// findIndexBeyond returns the end of an index that begins after a gap, or the zero Position. The retention may have deleted
// what went on from h's tip. An index of an abandoned branch is older than that tip, or is behind a recovery's jump.
func (a *Archive) findIndexBeyond(ctx context.Context, indexes []bucket.Object, h *head.Head) (entry.Position, error) {
	beyond := func(l objname.Parsed) bool {
		return l.First > h.Tip.Index+1 && l.Writer >= max(h.Tip.Epoch, h.Recovered)
	}
	_, last, err := a.findIndex(ctx, indexes, beyond, func(c layout) bool {
		return c.Wall >= tipWall(h) && !entry.JumpedAhead(c.Last.Revision, h.Tip.Revision)
	})
	return last, err
}

// findIndex returns the name and the end of the first leader's index that is so named and lists such a chunk, or no name.
// A leader's index lists only chunks that a head has named.
func (a *Archive) findIndex(ctx context.Context, indexes []bucket.Object, named func(objname.Parsed) bool, wanted func(layout) bool) (string, entry.Position, error) {
	for _, o := range indexes {
		l, ours := objname.Parse(o.Name)
		if !ours || !named(l) {
			continue
		}
		t, err := a.readIndexTable(ctx, o.Name)
		switch {
		case errors.Is(err, codec.ErrCorrupt), errors.Is(err, bucket.ErrNotFound):
		case err != nil:
			return "", entry.Position{}, err
		case l.Writer != t.chunks[len(t.chunks)-1].Last.Epoch: // an interrupted recovery may have left it
		case slices.ContainsFunc(t.chunks, wanted):
			return o.Name, t.chunks[len(t.chunks)-1].Last, nil
		}
	}
	return "", entry.Position{}, nil
}
