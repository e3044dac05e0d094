package archive

import (
	"context"
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// TraceSuccessor makes one attempt to find, in the chunks, that a later epoch than h spans has gone on from h's tip and made
// entries. It returns a mark that the head must pass if it is read afterwards, or the zero Mark. As a rule it takes one short listing.
func (a *Archive) TraceSuccessor(ctx context.Context, h *head.Head) (head.Mark, error) {
	ctx, folder := withoutRetries(ctx), objname.Folder(objname.ChunksPrefix, h.Cluster)
	next, err := a.findLaterChunk(ctx, h, fmt.Sprintf("%s%016d-", folder, h.Tip.Index+1), func(c head.Chunk) bool { return c.After == h.Tip })
	if err != nil || next == nil {
		return head.Mark{}, err
	}
	// That chunk may hold only what was inherited. So do those of a recovery that was interrupted, and one that was undone adds only its jump.
	made, err := a.findLaterChunk(ctx, h, folder, func(c head.Chunk) bool {
		return c.Last.Epoch > h.LastEpoch() && !entry.JumpedAhead(c.Last.Revision, c.After.Revision)
	})
	if err != nil || made == nil {
		return head.Mark{}, err
	}
	// No head may ever have named it, so the mark has no index.
	return head.Mark{Cluster: h.Cluster, Epoch: made.Last.Epoch, Tip: entry.Position{Revision: made.Last.Revision}}, nil
}

// findLaterChunk returns the first sound chunk with that prefix which a later epoch than h's wrote and which is wanted, or nil.
func (a *Archive) findLaterChunk(ctx context.Context, h *head.Head, prefix string, wanted func(head.Chunk) bool) (*head.Chunk, error) {
	listed, err := a.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	for _, o := range listed {
		if l, ours := objname.Parse(o.Name); !ours || l.Writer <= h.LastEpoch() {
			continue
		}
		if c, err := a.identifyChunk(ctx, o); err != nil || c.Last.Index != 0 && wanted(c) {
			return &c, err
		}
	}
	return nil, nil
}
