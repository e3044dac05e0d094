package rebuild

import (
	"context"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chain"
)

// uncommittedChunksMax is the most chunks that a leader uploads ahead of its head. The
// earlier ones of a longer run come from a spill, or were once named, and so are committed.
const uncommittedChunksMax = 48

// WithBacklog returns h's manifest, extended by the chunks that nodes have saved from their spills. These may be far
// larger than memory. But they are committed, so a recovery has no choice to make among them, and need not read them.
func WithBacklog(ctx context.Context, a *archive.Archive, h *head.Head, logs []head.SavedLog) (head.Manifest, error) {
	endingAt, err := chunksBeyond(ctx, a, h)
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
	if run := chain.To(endingAt, furthest, h.Tip.Index); len(run) > uncommittedChunksMax {
		committed = run[len(run)-uncommittedChunksMax].After
	}
	for _, l := range logs {
		if _, linked := endingAt[l.Base]; linked && l.Base.Index > committed.Index && l.Seen.Epoch >= h.Recovered {
			committed = l.Base
		}
	}
	return h.Extend(chain.To(endingAt, committed, h.Tip.Index)), nil
}
