package rebuild

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chain"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// What the nodes save may have holes, each disk's in another place, and no two nodes need cut their chunks alike.
// So pieces that overlap are joined. The checksum chain shows where one passes through the start of another.

// joinChunks is chain.ByEnd, but a run that starts inside another chunk is led up to by a part of that. It keeps only the
// entries after tip. The parts are inline chunks, so nothing is written.
func joinChunks(ctx context.Context, a *archive.Archive, chunks []head.Chunk, tip entry.Position) (map[entry.Position]head.Chunk, error) {
	endingAt := chain.ByEnd(chunks)
	// cut adds the part of c that follows after and ends at last, if c passes through both.
	cut := func(c head.Chunk, after, last entry.Position) error {
		records, err := a.ChunkRecords(ctx, c, after.Index)
		if archive.IsDamage(err) {
			return nil
		} else if err != nil {
			return err
		}
		if records = records[:last.Index-after.Index]; records[0].Follows(after) && records[len(records)-1].Position == last {
			endingAt[last] = a.InlineChunk(c.Cluster, c.Epoch, after, records)
		}
		return nil
	}
	start := func(c head.Chunk) entry.Position {
		if c.After.Index < tip.Index {
			return tip
		}
		return c.After
	}
	for _, c := range chunks {
		if endingAt[c.Last] == c && start(c) != c.After && c.Last.Index > tip.Index {
			delete(endingAt, c.Last)
			if err := cut(c, tip, c.Last); err != nil {
				return nil, err
			}
		}
	}
	for _, next := range chunks {
		for i, at := 0, next.After; i < len(chunks) && at.Index > tip.Index && endingAt[at] == (head.Chunk{}); i++ {
			if c := chunks[i]; c.After.Index < at.Index && at.Index <= c.Last.Index {
				if err := cut(c, start(c), at); err != nil {
					return nil, err
				}
			}
		}
	}
	return endingAt, nil
}

// chunksBeyond returns, by their ends, the chunks in the bucket to which a gapless run leads from h's tip.
func chunksBeyond(ctx context.Context, a *archive.Archive, h *head.Head) (map[entry.Position]head.Chunk, error) {
	objects, err := a.List(ctx, objname.Folder(objname.ChunksPrefix, h.Cluster))
	if err != nil {
		return nil, err
	}
	var listed []archive.Listed
	for _, o := range objects {
		if name, _ := objname.Parse(o.Name); name.Last > h.Tip.Index {
			listed = append(listed, archive.Listed{Object: o})
		}
	}
	chunks, err := a.DescribeChunks(ctx, listed)
	if err != nil {
		return nil, err
	}
	endingAt, err := joinChunks(ctx, a, chunks, h.Tip)
	if err != nil {
		return nil, err
	}
	linked := map[entry.Position]head.Chunk{}
	for _, c := range slices.SortedFunc(maps.Values(endingAt), func(x, y head.Chunk) int { return cmp.Compare(x.After.Index, y.After.Index) }) {
		if _, follows := linked[c.After]; follows || c.After == h.Tip {
			linked[c.Last] = c
		}
	}
	chain.DropUnusedJumps(linked, h.Tip)
	return linked, nil
}

// joinLogs makes each log start as early as the others lead up to it.
func joinLogs(logs [][]*entry.Entry) {
	for grown := true; grown; {
		grown = false
		for i := range logs {
			for _, earlier := range logs {
				if len(logs[i]) == 0 || len(earlier) == 0 {
					continue
				}
				first := logs[i][0]
				if n := int(first.Index) - int(earlier[0].Index); 0 < n && n <= len(earlier) && first.Follows(earlier[n-1].Position) {
					logs[i], grown = slices.Concat(earlier[:n], logs[i]), true
				}
			}
		}
	}
}
