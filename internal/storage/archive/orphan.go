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

// An Orphan is a chunk or a snapshot whose key is lacking, and whose name shows that others have taken its place. It may be a put that
// landed after its key was retired, or a branch that a rollback has cut off. Its time cannot tell which, since a copy has new times.
type Orphan struct {
	Object string
	Key    crypt.ID
}

// DescribeChunksButOrphans is DescribeChunks, but leaves the orphans to its caller. Any other chunk needs its key.
func (a *Archive) DescribeChunksButOrphans(ctx context.Context, listed []Listed) ([]head.Chunk, []Orphan, error) {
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
		return nil, nil, err
	}
	var chunks []head.Chunk
	for _, r := range results {
		chunks = append(chunks, r.chunk)
	}
	byStart := slices.SortedFunc(slices.Values(chunks), func(x, y head.Chunk) int { return cmp.Compare(x.After.Index, y.After.Index) })
	var orphans []Orphan
	for i, r := range results {
		if r.locked == nil {
			continue
		}
		if !isOrphan(listed[i].Name, byStart) {
			return nil, nil, r.locked
		}
		start, err := a.startOf(ctx, listed[i].Object)
		if err != nil {
			return nil, nil, err
		}
		orphans = append(orphans, Orphan{listed[i].Name, firstKey(start)})
	}
	return chunks, orphans, nil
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
