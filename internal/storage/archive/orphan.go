package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// DescribeChunksButOrphans is DescribeChunks, but does without the key of a chunk whose name shows that others have taken its place.
// A put that was given up may land after its key has been retired. Any other chunk may be history whose key was left out.
func (a *Archive) DescribeChunksButOrphans(ctx context.Context, listed []Listed) ([]head.Chunk, error) {
	type result struct {
		chunk  head.Chunk
		locked error
	}
	results, err := collect(ctx, a, listed, func(ctx context.Context, l Listed) (result, error) {
		c, err := a.identifyChunk(ctx, l.Object)
		if errors.Is(err, crypt.ErrWrongKey) {
			return result{locked: err}, nil
		}
		return result{chunk: c}, err
	})
	if err != nil {
		return nil, err
	}
	var chunks []head.Chunk
	for _, r := range results {
		chunks = append(chunks, r.chunk)
	}
	for i, r := range results {
		if r.locked == nil {
			continue
		}
		// A put that outlasted its key came after those that took its place. A branch that a rollback has cut off came before them.
		var earlier []head.Chunk
		for j, c := range chunks {
			if !listed[j].Modified.After(listed[i].Modified) {
				earlier = append(earlier, c)
			}
		}
		slices.SortFunc(earlier, func(x, y head.Chunk) int { return cmp.Compare(x.After.Index, y.After.Index) })
		if !isOrphan(listed[i].Name, earlier) {
			return nil, r.locked
		}
	}
	return chunks, nil
}

// isOrphan reports whether chunks of its writer or a later one have each index of the named chunk,
// up to where a later epoch's entries begin. The chunks are in the order of their starts.
func isOrphan(name string, chunks []head.Chunk) bool {
	l, _ := objname.Parse(name)
	next := l.First
	for _, c := range chunks {
		if c.Epoch < l.Writer || c.After.Index >= next || c.Last.Index < next {
			continue
		}
		if next = c.Last.Index + 1; next > l.Last || c.Last.Epoch > l.Writer {
			return true
		}
	}
	return false
}

// IsUnderOtherKey reports whether a data object is encrypted, under none of h's keys. It needs no key.
func (a *Archive) IsUnderOtherKey(ctx context.Context, o bucket.Object, h *head.Head) (bool, error) {
	start, err := a.startOf(ctx, o)
	id := firstKey(start)
	return id != crypt.ID{} && !slices.Contains(h.Encryption, id), err
}
