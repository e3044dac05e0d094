package archive

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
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

// Blocks returns the blocks that hold the given ascending revisions, in order,
// each once.
func (a *Archive) Blocks(ctx context.Context, m head.Manifest, revisions []int64) ([]Block, error) {
	if len(revisions) == 0 {
		return nil, nil
	}
	if err := checkRetained(m, revisions[0], revisions[len(revisions)-1]); err != nil {
		return nil, err
	}
	if inPrelude(m, revisions[0]) {
		first, err := a.Blocks(ctx, lastOfPrelude(m), revisions[:1])
		if err != nil {
			return nil, err
		}
		rest, err := a.Blocks(ctx, m, revisions[1:])
		return append(first, rest...), err
	}
	sources, err := a.sources(ctx, m, func(after, last entry.Position) bool {
		i, _ := slices.BinarySearch(revisions, after.Revision+1)
		return i < len(revisions) && revisions[i] <= last.Revision
	})
	if err != nil {
		return nil, err
	}
	tables, err := collect(ctx, a, sources, a.table)
	if err != nil {
		return nil, err
	}
	var blocks []Block
	for _, revision := range revisions {
		if len(blocks) > 0 && revision <= blocks[len(blocks)-1].Last {
			continue
		}
		for revision > tables[0].chunks[len(tables[0].chunks)-1].Last.Revision {
			tables, sources = tables[1:], sources[1:]
		}
		chunks := tables[0].chunks
		l := &chunks[sort.Search(len(chunks), func(i int) bool { return chunks[i].Last.Revision >= revision })]
		if err := l.check(); err != nil {
			return nil, err
		}
		b := l.block(sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].revision >= revision }))
		b.Chunk.Inline = sources[0].chunk.Inline // which no table knows
		blocks = append(blocks, b)
	}
	return blocks, nil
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

func (a *Archive) packedBlocks(c head.Chunk, sections []section) ([]Packed, error) {
	t, err := source{chunk: c}.decodeTable(sections[max(0, len(sections)-footerSections):])
	if err == nil && (len(t.chunks[0].blocks) == 0 || len(t.chunks[0].blocks) > len(sections)-footerSections) {
		err = fmt.Errorf("%w: the footer miscounts the blocks", codec.ErrCorrupt)
	}
	if err != nil {
		return nil, a.damaged(objname.Chunk(c), err)
	}
	packed := make([]Packed, len(t.chunks[0].blocks))
	for i := range packed {
		packed[i] = Packed{t.chunks[0].block(i), sections[i]}
	}
	return packed, nil
}

// FetchBlock returns one block, by one request at most.
func (a *Archive) FetchBlock(ctx context.Context, b Block) (Packed, error) {
	o := chunkObject(b.Chunk)
	if sections := a.cached(extent{o.name, 0, b.Chunk.Bytes - trailerBytes}, extent{o.name, b.Offset, b.Bytes}); sections != nil {
		return Packed{b, sections[0]}, nil
	}
	sections, err := a.fetchCached(ctx, o, b.Offset, b.Bytes)
	if err != nil {
		return Packed{}, err
	}
	return Packed{b, sections[0]}, nil
}

// RecordsAt passes yield the records that took the given ascending revisions.
func (a *Archive) RecordsAt(ctx context.Context, m head.Manifest, revisions []int64, yield func(entry.Record)) error {
	blocks, err := a.Blocks(ctx, m, revisions)
	if err != nil {
		return err
	}
	return pipeline(ctx, a, blocks, func(b Block) int64 { return b.Bytes }, a.FetchBlock, func(p Packed) error {
		records, err := p.Records(nil)
		for _, r := range records {
			if _, wanted := slices.BinarySearch(revisions, r.Revision); wanted && len(r.Changes) > 0 {
				yield(r)
			}
		}
		return err
	})
}

// Keys tells yield of every change from revision from through to, without
// reading a value. It goes through history in a few runs, oldest first, and
// through each run in key order, so a key may come more than once but its
// changes come in order. yield must not keep its arguments. After an error,
// what it was told is true but incomplete.
func (a *Archive) Keys(ctx context.Context, m head.Manifest, from, to int64, yield func(key []byte, changes []Change)) error {
	if err := checkRetained(m, from, to); err != nil {
		return err
	}
	if inPrelude(m, from) && from <= to {
		if err := a.Keys(ctx, lastOfPrelude(m), from, from, yield); err != nil {
			return err
		}
		from++
	}
	want := revisions(from, to)
	sources, err := a.sources(ctx, m, want)
	if err != nil {
		return err
	}
	read := func(ctx context.Context, s source) (keyList, error) {
		t, err := a.table(ctx, s)
		if err != nil {
			return nil, err
		}
		for _, l := range t.chunks {
			if err := l.check(); err != nil && want(l.After, l.Last) {
				return nil, err
			}
		}
		return a.keys(ctx, s)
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
