// Package chain links chunks into histories by their positions alone, without a head. It does no I/O.
package chain

import (
	"cmp"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// ByEnd indexes chunks by their last position, and passes over zero ones. Of two
// that end at the same position the later writer's was named, since a leader
// uploads only what the head lacks.
func ByEnd(chunks []head.Chunk) map[entry.Position]head.Chunk {
	slices.SortStableFunc(chunks, func(x, y head.Chunk) int { return cmp.Compare(x.Epoch, y.Epoch) })
	endingAt := make(map[entry.Position]head.Chunk)
	for _, c := range chunks {
		if c.After.Index < c.Last.Index {
			endingAt[c.Last] = c
		}
	}
	return endingAt
}

// BeginsHistory reports whether c is the jump of a recovery, a restore or an import. That is an epoch's only
// entry, and takes more than one revision. A leader that outgrows its block jumps within its epoch.
func BeginsHistory(c head.Chunk) bool {
	return c.Last.Index == c.After.Index+1 && c.Last.Epoch > c.After.Epoch && c.Last.Revision > c.After.Revision+1
}

// DropUnusedJumps removes the chunks that hold only the jump of a recovery which no node has gone on from,
// and returns the highest of their revisions. seen are positions that nodes are known to have reached.
//
// Such a jump has confirmed nothing, yet it outranks all else. And the head before it may have been put
// back, which nothing notices, so that the cluster has gone on from there.
func DropUnusedJumps(endingAt map[entry.Position]head.Chunk, seen ...entry.Position) (highest int64) {
	for end, c := range endingAt {
		if !BeginsHistory(c) {
			seen = append(seen, end)
		}
	}
	// The other branch may have the jump's own epoch, or a later jump.
	reaches := func(end entry.Position) bool {
		return slices.ContainsFunc(seen, func(p entry.Position) bool { return p.Epoch >= end.Epoch && p.Revision >= end.Revision })
	}
	for end, c := range endingAt {
		if BeginsHistory(c) && !reaches(end) {
			highest = max(highest, end.Revision)
			delete(endingAt, end)
		}
	}
	return highest
}

// To returns the gapless run of chunks that ends at end, oldest first. It
// reaches back as far as it can, but no further than the entry after since.
func To(endingAt map[entry.Position]head.Chunk, end entry.Position, since entry.Index) (chunks []head.Chunk) {
	for end.Index > since {
		c, ok := endingAt[end]
		if !ok {
			break
		}
		chunks, end = append(chunks, c), c.After
	}
	slices.Reverse(chunks)
	return chunks
}
