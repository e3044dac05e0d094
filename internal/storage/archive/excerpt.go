package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// pickedBlocksMax bounds one request for picked records that have all their values with them. Such
// blocks are large and a client waits for them, so they go side by side.
const pickedBlocksMax = 4

// An Excerpt is what a query needs of one chunk: some blocks of records, and the blocks of values that have its keys.
// The layout tells where both are, so all its requests go side by side.
type Excerpt struct {
	// Query is the part of the whole one that lies in this chunk.
	Query chunk.Query

	layout   layout
	requests []extent // or nil for the whole chunk
}

// Whole reports whether x is all of its chunk.
func (x Excerpt) Whole() bool { return x.requests == nil }

// Widened returns an excerpt for the same query that is all of x's chunk.
func (x Excerpt) Widened() Excerpt {
	x.requests = nil
	return x
}

// Chunk returns the one that x is of.
func (x Excerpt) Chunk() head.Chunk { return x.layout.Chunk }

// Requests returns how many it takes to get x.
func (x Excerpt) Requests() int { return max(1, len(x.requests)) }

// Bytes returns how much it takes to get x.
func (x Excerpt) Bytes() (bytes int64) {
	if x.Whole() {
		return x.layout.Bytes
	}
	for _, e := range x.requests {
		bytes += e.bytes
	}
	return bytes
}

func (x Excerpt) wants(b Block) bool { return !x.Query.Within(b.After+1, b.Last).Empty() }

// Excerpts returns what q needs of each chunk, in order.
func (a *Archive) Excerpts(ctx context.Context, m head.Manifest, q chunk.Query) (excerpts []Excerpt, _ error) {
	if q.Empty() {
		return nil, nil
	}
	if err := checkRetained(m, q.From, q.Through); err != nil {
		return nil, err
	}
	if inPrelude(m, q.From) {
		first, err := a.Excerpts(ctx, lastOfPrelude(m), q.Within(q.From, q.From))
		if err != nil {
			return nil, err
		}
		rest, err := a.Excerpts(ctx, m, q.Within(q.From+1, q.Through))
		return append(first, rest...), err
	}
	within := func(after, last entry.Position) chunk.Query { return q.Within(after.Revision+1, last.Revision) }
	pick := func(after, last entry.Position) bool { return !within(after, last).Empty() }
	// A footer takes a round of requests, and may not be able to save any bytes.
	needsFooter := func(c head.Chunk) bool { return q.Picks != nil || q.Keys != nil && c.Apart }
	layouts, err := a.layouts(ctx, m, pick, needsFooter)
	for _, l := range layouts {
		x := Excerpt{Query: within(l.After, l.Last), layout: l}
		x.requests = x.plan(int64(a.opts.BlockBytes))
		excerpts = append(excerpts, x)
	}
	return excerpts, err
}

// plan returns x's requests, each of which takes in gaps of up to so many bytes to save another.
// Where the layout is of no use it takes the whole chunk, as other scans may.
func (x Excerpt) plan(gapMax int64) (requests []extent) {
	l := &x.layout
	if l.check() != nil || x.Query.Picks == nil && (x.Query.Keys == nil || !l.Apart) {
		return nil
	}
	hurried := x.Query.Picks != nil && !x.Query.Bulk && !l.Apart
	blocks := 0 // in the last request
	add := func(offset, bytes int64) {
		n, full := len(requests), blocks == pickedBlocksMax && hurried
		if n > 0 && !full && offset-(requests[n-1].offset+requests[n-1].bytes) <= gapMax {
			requests[n-1].bytes, blocks = offset+bytes-requests[n-1].offset, blocks+1
		} else {
			requests, blocks = append(requests, extent{offset: offset, bytes: bytes}), 1
		}
	}
	if l.Apart {
		places, err := l.values.Places(l.Summary)
		if err != nil {
			return nil
		}
		for _, p := range places.Wanted(x.Query) {
			add(p.Offset, p.Bytes)
		}
	}
	for i := range l.blocks {
		if b := l.block(i); x.wants(b) {
			add(b.Offset, b.Bytes)
		}
	}
	// A scan of all keys shares its download, and its place in the cache, with those of the others.
	if _, end := recordsAt(l.Chunk); x.Query.Picks == nil && len(requests) == 1 && requests[0].bytes == end {
		return nil
	}
	return requests
}

// FetchExcerpt returns the blocks of records that x's query wants. Only [Packed.Wanted] can decode them.
func (a *Archive) FetchExcerpt(ctx context.Context, x Excerpt) ([]Packed, error) {
	c := x.layout.Chunk
	if x.Whole() {
		return x.only(a.FetchChunk(ctx, c))
	}
	o := chunkObject(c)
	sections, err := collect(ctx, a, x.requests, func(ctx context.Context, e extent) ([]section, error) {
		if sections := a.cached(extent{o.name, 0, c.Bytes - trailerBytes}, extent{o.name, e.offset, e.bytes}); sections != nil {
			return sections, nil
		}
		return a.fetchCached(ctx, o, e.offset, e.bytes)
	})
	if err != nil {
		return nil, err
	}
	return a.assemble(&x.layout, x.requests, sections, x.wants)
}

// DownloadExcerpt is FetchExcerpt without the cache. The blocks may use the memory of buffer, if that has room for x.
func (a *Archive) DownloadExcerpt(ctx context.Context, x Excerpt, buffer []byte) ([]Packed, error) {
	if x.Whole() {
		return x.only(a.DownloadChunk(ctx, x.layout.Chunk, buffer))
	}
	buffers := map[extent][]byte{}
	for _, e := range x.requests {
		if int64(len(buffer)) >= e.bytes {
			buffers[e], buffer = buffer[:e.bytes:e.bytes], buffer[e.bytes:]
		}
	}
	o := chunkObject(x.layout.Chunk)
	sections, err := collect(ctx, a, x.requests, func(ctx context.Context, e extent) ([]section, error) {
		_, sections, err := a.download(ctx, o, e.offset, e.bytes, buffers[e])
		return sections, err
	})
	if err != nil {
		return nil, err
	}
	return a.assemble(&x.layout, x.requests, sections, x.wants)
}

func (x Excerpt) only(all []Packed, err error) ([]Packed, error) {
	return slices.DeleteFunc(all, func(p Packed) bool { return !x.wants(p.Block) }), err
}

// assemble returns the wanted blocks of records, from the sections that some requests brought, with all the values among those.
func (a *Archive) assemble(l *layout, requests []extent, sections [][]section, wants func(Block) bool) (packed []Packed, _ error) {
	misplaced := func() error {
		return a.damaged(objname.Chunk(l.Chunk), fmt.Errorf("%w: its blocks are not where its layout says", codec.ErrCorrupt))
	}
	var values [][]byte
	records := map[int64]section{} // by their offsets
	for i, e := range requests {
		for _, s := range sections[i] {
			if !l.Apart || e.offset >= l.Summary {
				records[e.offset] = s
			} else if block, ok := s.plain(); ok {
				values = append(values, block)
			} else {
				return nil, misplaced()
			}
			e.offset += a.storedBytes(s)
		}
	}
	shared := chunk.NewValues(values...)
	for i := range l.blocks {
		if b := l.block(i); wants(b) {
			if records[b.Offset] == nil {
				return nil, misplaced()
			}
			packed = append(packed, Packed{b, records[b.Offset], shared})
		}
	}
	if len(l.blocks) == 0 {
		return nil, misplaced()
	}
	return packed, nil
}
