package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// The calls in this file read history. They retry failed requests for a few
// seconds, and concurrent calls for the same bytes share one download. Beside a
// bucket's own errors they can return ErrGone and *DamageError, and those that
// take revisions return ErrNotRetained unless all are from m.FirstRevision()
// through m.Tip.Revision.

func checkRetained(m head.Manifest, from, to int64) error {
	if from < m.FirstRevision() || to > m.Tip.Revision {
		return fmt.Errorf("revisions %d to %d are %w, which is %d to %d", from, to, ErrNotRetained, m.FirstRevision(), m.Tip.Revision)
	}
	return nil
}

// revisions picks the runs that hold any of those from from through to.
func revisions(from, to int64) filter {
	return func(after, last entry.Position) bool { return max(from, after.Revision+1) <= min(to, last.Revision) }
}

// Chunks returns the chunks that hold the revisions from from through to, in
// order. Chunks in which no entry takes a revision are left out.
func (a *Archive) Chunks(ctx context.Context, m head.Manifest, from, to int64) ([]head.Chunk, error) {
	if err := checkRetained(m, from, to); err != nil {
		return nil, err
	}
	if inPrelude(m, from) && from <= to {
		chunks, err := a.Chunks(ctx, m, from+1, to)
		return slices.Insert(chunks, 0, m.Prelude.Chunk), err
	}
	return a.chunks(ctx, m, revisions(from, to))
}

// AllChunks returns every chunk above the floor, in order.
func (a *Archive) AllChunks(ctx context.Context, m head.Manifest) ([]head.Chunk, error) {
	return a.chunks(ctx, m, everything)
}

// FetchChunk returns all of a chunk's blocks, by one request at most.
func (a *Archive) FetchChunk(ctx context.Context, c head.Chunk) ([]Packed, error) {
	sections, err := a.fetchCached(ctx, chunkObject(c), 0, c.Bytes-trailerBytes)
	if err != nil {
		return nil, err
	}
	return a.packedBlocks(c, sections)
}

// DownloadChunk is FetchChunk without the cache. The blocks may use the memory of
// buffer, if that has room for the chunk.
func (a *Archive) DownloadChunk(ctx context.Context, c head.Chunk, buffer []byte) ([]Packed, error) {
	_, sections, err := a.download(ctx, chunkObject(c), 0, c.Bytes-trailerBytes, buffer)
	if err != nil {
		return nil, err
	}
	return a.packedBlocks(c, sections)
}

// CacheBytes returns how much the disk cache may hold.
func (a *Archive) CacheBytes() int64 { return a.opts.CacheBytes }

// packedBlocks takes all of c's sections.
func (a *Archive) packedBlocks(c head.Chunk, sections []section) ([]Packed, error) {
	body := sections[:max(0, len(sections)-footerSections)]
	t, err := source{chunk: c}.decodeTable(sections[len(body):])
	if err != nil {
		return nil, a.damaged(objname.Chunk(c), err)
	}
	l := t.chunks[0]
	l.Chunk = c // which may be inline
	return a.assemble(&l, []extent{{}}, [][]section{body}, func(Block) bool { return true })
}

// RecordsAt passes yield the records that took the given ascending revisions, with the values of some keys.
// It must not keep them.
func (a *Archive) RecordsAt(ctx context.Context, m head.Manifest, revisions []int64, keys entry.KeyRange, yield func(entry.Record)) error {
	picks := make([]chunk.Pick, len(revisions))
	for i, revision := range revisions {
		picks[i] = chunk.Pick{Revision: revision, Keys: keys}
	}
	q := chunk.Picking(picks...)
	excerpts, err := a.Excerpts(ctx, m, q)
	if err != nil {
		return err
	}
	var scratch Scratch
	return pipeline(ctx, a, excerpts, Excerpt.Bytes, a.FetchExcerpt, func(blocks []Packed) error {
		for _, b := range blocks {
			records, err := b.Wanted(q, &scratch)
			if err != nil {
				return err
			}
			for _, r := range records {
				yield(r)
			}
		}
		return nil
	})
}

// LostKeys is damage that hides which keys changed, but at no revision after Through.
type LostKeys struct {
	error
	Through int64
}

func (e *LostKeys) Unwrap() error { return e.error }

func lostThrough(revision int64, err error) error {
	if !IsDamage(err) {
		return err
	}
	return &LostKeys{err, revision}
}

// Keys tells yield of every change from revision from through to, without
// reading a value. It goes through history in a few runs, oldest first, and
// through each run in key order, so a key may come more than once but its
// changes come in order. yield must not keep its arguments. After an error,
// what it was told is true but incomplete. Damage comes as a *LostKeys.
func (a *Archive) Keys(ctx context.Context, m head.Manifest, from, to int64, yield func(key []byte, changes []Change)) error {
	if err := checkRetained(m, from, to); err != nil {
		return err
	}
	if inPrelude(m, from) && from <= to {
		if err := a.Keys(ctx, lastOfPrelude(m), from, from, yield); err != nil {
			return lostThrough(from, err)
		}
		from++
	}
	want := revisions(from, to)
	sources, err := a.sources(ctx, m, want)
	if err != nil {
		return lostThrough(m.Index.Last.Revision, err)
	}
	read := func(ctx context.Context, s source) (keyList, error) {
		end := max(s.index.Last.Revision, s.chunk.Last.Revision)
		t, err := a.table(ctx, s)
		if err != nil {
			return nil, lostThrough(end, err)
		}
		for _, l := range slices.Backward(t.chunks) {
			if err := l.check(); err != nil && want(l.After, l.Last) {
				return nil, lostThrough(l.Last.Revision, err)
			}
		}
		keys, err := a.keys(ctx, s)
		return keys, lostThrough(end, err)
	}
	weigh := func(s source) int64 { return 4 * s.keysCost() }
	return pipeline(ctx, a, sources, weigh, read, func(keys keyList) error {
		r := keys.reader()
		for r.next() {
			changes := slices.DeleteFunc(r.changes, func(c Change) bool { return c.Revision < from || c.Revision > to })
			if len(changes) > 0 {
				yield(r.key, changes)
			}
		}
		return r.Err()
	})
}
