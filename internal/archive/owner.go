package archive

import (
	"context"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/bucket"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
)

// An object does not say which cluster wrote it, and another cluster's may be in
// the bucket by mistake. So the keeper deletes only what the checksum chain ties to
// its own history:
//
//   - the chunks that lead up to the live ones, which the floor has passed;
//   - an index or a snapshot that ends at an entry of those chunks or the live ones;
//   - a chunk that branches off from them, as a deposed leader's does.
//
// It deletes these in the opposite order, so that what is left when it is deposed
// is still tied to the history. What it cannot place it leaves, and reports.

// ownership is what a keeper remembers in order to place objects without reading
// them. It makes no request for what it has itself dropped from the head.
type ownership struct {
	footers map[string]head.Chunk // of chunks that are not named, by name
	placed  map[label]bool        // whether the history passes through that label's end
	// reported is how many objects could not be placed, when it last said so.
	reported int
}

// noteDrops must be called before change is made to m.
func (k *Keeper) noteDrops(ctx context.Context, m head.Manifest, change head.Amendment) {
	for _, s := range m.Snapshots {
		l, _ := parseLabel(metaName(s))
		k.placed[l] = true
	}
	if change.Floor.Index <= m.Floor.Index {
		return
	}
	// If this fails, the footers are read when they are needed.
	dropped, _ := k.archive.chunks(ctx, m, func(after, _ entry.Position) bool { return after.Index < change.Floor.Index })
	for _, c := range dropped {
		if c.Last.Index <= change.Floor.Index {
			k.footers[ChunkName(c)] = c
		}
	}
}

// ownGarbage returns those of the unnamed objects that are tied to m's history, in
// groups. Each group must be gone before the next is begun.
func (k *Keeper) ownGarbage(ctx context.Context, m head.Manifest, unnamed []dataObject) ([][]string, error) {
	if err := k.readFooters(ctx, unnamed); err != nil {
		return nil, err
	}
	history, passed, err := k.wholeHistory(ctx, m)
	if err != nil {
		return nil, err
	}
	var (
		metas, others, branches []string
		unplaced                []dataObject
		chunkIsOwn              = map[entry.Position]bool{} // by its end
	)
	for _, o := range unnamed {
		c, own := k.footers[o.Name], false
		switch previousIsOwn, follows := chunkIsOwn[c.After]; {
		case o.kind != chunksPrefix:
			own, err = k.place(ctx, history, o.label)
		case passed[o.Name]:
			continue
		case c == head.Chunk{}: // it is damaged, so only its name can be placed
			own, err = k.place(ctx, history, o.label)
		case follows:
			own = previousIsOwn
		case c.After.Index > 0 && len(history) > 0 && c.After.Index >= history[0].After.Index:
			own, err = k.place(ctx, history, label{last: c.After.Index, checksum: c.After.Checksum})
		default: // every history starts at the origin, so that proves nothing
			own, err = k.place(ctx, history, o.label)
		}
		if err != nil {
			return nil, err
		}
		if c != (head.Chunk{}) {
			chunkIsOwn[c.Last] = own
		}
		switch {
		case !own:
			unplaced = append(unplaced, o)
		case o.kind == chunksPrefix:
			branches = append(branches, o.Name)
		case strings.HasSuffix(o.Name, metaSuffix):
			metas = append(metas, o.Name) // first, so that half a snapshot never passes for a whole one
		default:
			others = append(others, o.Name)
		}
	}
	k.keepUnplaced(unplaced)

	var oldest []string
	for _, c := range history[:len(passed)] {
		oldest = append(oldest, ChunkName(c))
	}
	slices.Reverse(branches)
	return slices.DeleteFunc([][]string{metas, others, branches, oldest}, func(group []string) bool { return len(group) == 0 }), nil
}

func (k *Keeper) readFooters(ctx context.Context, unnamed []dataObject) error {
	var unread []bucket.Object
	for _, o := range unnamed {
		if _, known := k.footers[o.Name]; o.kind == chunksPrefix && !known {
			unread = append(unread, o.Object)
		}
	}
	return pipeline(ctx, k.archive, unread, nil, k.archive.identifyChunk, func(c head.Chunk) error {
		k.footers[unread[0].Name], unread = c, unread[1:]
		return nil
	})
}

// wholeHistory returns m's chunks behind those that lead up to them, and the names of the latter.
func (k *Keeper) wholeHistory(ctx context.Context, m head.Manifest) (history []head.Chunk, passed map[string]bool, err error) {
	live, err := k.archive.AllChunks(ctx, m)
	if err != nil {
		return nil, nil, err
	}
	start := m.Tip
	if len(live) > 0 {
		start = live[0].After
	}
	var unnamed []head.Chunk
	for _, c := range k.footers {
		unnamed = append(unnamed, c)
	}
	history, passed = chainTo(byEnd(unnamed), start, 0), map[string]bool{}
	for _, c := range history {
		passed[ChunkName(c)] = true
	}
	return append(history, live...), passed, nil
}

// place reports whether the history passes through the end of l.
func (k *Keeper) place(ctx context.Context, history []head.Chunk, l label) (bool, error) {
	if own, known := k.placed[l]; known {
		return own, nil
	}
	own, err := k.archive.passesThrough(ctx, history, l.last, l.checksum)
	// Beyond the tip the answer may change.
	if err == nil && len(history) > 0 && l.last <= history[len(history)-1].Last.Index {
		k.placed[l] = own
	}
	return own, err
}

// keepUnplaced forgets all that is about to be deleted, and reports the rest.
func (k *Keeper) keepUnplaced(unplaced []dataObject) {
	footers := map[string]head.Chunk{}
	for _, o := range unplaced {
		if o.kind == chunksPrefix {
			footers[o.Name] = k.footers[o.Name]
		}
	}
	k.footers = footers
	for l, own := range k.placed {
		if own {
			delete(k.placed, l)
		}
	}
	if len(unplaced) > k.reported {
		k.archive.opts.Logger.Warn("leaving objects alone that cannot be shown to be this cluster's", "objects", len(unplaced), "first", unplaced[0].Name)
	}
	k.reported = len(unplaced)
}
