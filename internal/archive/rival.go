package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
)

// Another cluster's objects may be in the bucket by mistake, and its history may end
// higher than ours. A rebuild must not put that history under our cluster's id. It
// tells the two apart by what our nodes remember.

// dropRivals forgets the chunks and snapshots that contradict the marked head's tip.
func (b *rebuilder) dropRivals(ctx context.Context, mark head.Mark) error {
	tip := mark.Tip
	if tip.Index == 0 {
		return nil
	}
	var rivals []head.Chunk
	isRival, recovered := map[entry.Position]bool{}, map[entry.Position]bool{} // by a chunk's end
	for _, c := range slices.SortedFunc(maps.Values(b.endingAt), func(x, y head.Chunk) int { return cmp.Compare(x.Last.Index, y.Last.Index) }) {
		switch {
		case isRival[c.After]:
			isRival[c.Last] = true
		case recovered[c.After] || jumps(c) && c.Last.Epoch > mark.Epoch:
			recovered[c.Last] = true // a later recovery may have given up the tip
		case c.Last.Index < tip.Index:
			isRival[c.Last] = c.Last.Epoch > tip.Epoch
		case c.After.Index <= tip.Index:
			agrees, err := b.passesThrough(ctx, []head.Chunk{c}, tip.Index, tip.Checksum)
			if err != nil {
				return err
			}
			isRival[c.Last] = !agrees
		}
		if isRival[c.Last] {
			rivals = append(rivals, c)
			delete(b.endingAt, c.Last)
		}
	}
	if len(rivals) == 0 {
		return nil
	}
	b.opts.Logger.Warn("passing over chunks of another history than the nodes remember", "objects", len(rivals), "first", ChunkName(rivals[0]))

	var own []head.Snapshot
	for _, s := range b.snapshots {
		onRival, err := b.anyPassesThrough(ctx, rivals, s.At)
		if err != nil {
			return err
		}
		// Up to the tip, a rival's chunk may hold entries that both histories share.
		if !onRival || s.At.Compare(tip) <= 0 {
			own = append(own, s)
		}
	}
	b.snapshots = own
	return nil
}

func (b *rebuilder) anyPassesThrough(ctx context.Context, chunks []head.Chunk, p entry.Position) (bool, error) {
	for i := range chunks {
		if on, err := b.passesThrough(ctx, chunks[i:i+1], p.Index, p.Checksum); on || err != nil {
			return on, err
		}
	}
	return false, nil
}

// checkLogsAgree sets Unconfirmed. The remains must have been chosen.
func (b *rebuilder) checkLogsAgree(ctx context.Context) error {
	if len(b.Tail) > 0 {
		return nil
	}
	for _, l := range b.Logs {
		for _, p := range []entry.Position{l.Last, l.Base} {
			if p.Index == 0 {
				continue // every history starts there
			}
			on, err := b.passesThrough(ctx, b.Manifest.Chunks, p.Index, p.Checksum)
			if on || p == b.Last || err != nil {
				b.Unconfirmed = false
				return err
			}
			b.Unconfirmed = true
		}
	}
	return nil
}
