package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// uncommittedChunksMax is the most chunks that a leader uploads ahead of its head. The
// earlier ones of a longer run come from a spill, or were once named, and so are committed.
const uncommittedChunksMax = 48

// chunksBeyond returns, by their ends, the chunks in the bucket to which a gapless run leads from tip.
func (a *Archive) chunksBeyond(ctx context.Context, cluster uint64, tip entry.Position) (map[entry.Position]head.Chunk, error) {
	listed, err := a.list(ctx, folder(chunksPrefix, cluster))
	if err != nil {
		return nil, err
	}
	found, err := collect(ctx, a, slices.DeleteFunc(listed, func(o bucket.Object) bool {
		l, _ := parseName(o.Name)
		return l.first <= tip.Index
	}), a.identifyChunk)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(found, func(x, y head.Chunk) int { return cmp.Compare(x.After.Index, y.After.Index) })
	var linked []head.Chunk
	reached := map[entry.Position]bool{tip: true}
	for _, c := range found {
		if reached[c.After] {
			linked, reached[c.Last] = append(linked, c), true
		}
	}
	endingAt := byEnd(linked)
	dropUnusedJumps(endingAt, tip)
	return endingAt, nil
}

// WithBacklog returns h's manifest, extended by the chunks that nodes have saved from their spills. These may be far
// larger than memory. But they are committed, so a recovery has no choice to make among them, and need not read them.
func (a *Archive) WithBacklog(ctx context.Context, h *head.Head, logs []head.SavedLog) (head.Manifest, error) {
	endingAt, err := a.chunksBeyond(ctx, h.Cluster, h.Tip)
	if err != nil {
		return head.Manifest{}, err
	}
	furthest, committed := h.Tip, h.Tip
	for end := range endingAt {
		if end.Compare(furthest) > 0 {
			furthest = end
		}
	}
	// A node may have died as it saved its spill.
	if run := chainTo(endingAt, furthest, h.Tip.Index); len(run) > uncommittedChunksMax {
		committed = run[len(run)-uncommittedChunksMax].After
	}
	for _, l := range logs {
		if _, linked := endingAt[l.Base]; linked && l.Base.Index > committed.Index && l.Seen.Epoch >= h.Recovered {
			committed = l.Base
		}
	}
	for _, l := range logs {
		if l.Sealed && l.Seen.Counter == h.Counter && l.Seen.SameLeader(h) && l.Base.Index > committed.Index {
			return head.Manifest{}, fmt.Errorf("the log that %s saved goes on from revision %d, but no run of chunks leads there. "+
				"Move %s out of the prefix, and restart that node, so that it saves both again", l.Node, l.Base.Revision, savedLogName(l))
		}
	}
	return h.Extend(chainTo(endingAt, committed, h.Tip.Index)), nil
}

// foldAll moves all the chunks of a recovery's head into indexes.
func (a *Archive) foldAll(ctx context.Context, h *head.Head) error {
	for serial := uint64(1); len(h.Chunks) > 0; serial++ {
		x, err := a.writeIndex(ctx, h.Manifest, h.Epoch, serial)
		if err != nil {
			return err
		}
		h.Manifest = h.Amend(head.Amendment{Index: x})
	}
	return nil
}
