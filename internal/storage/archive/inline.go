package archive

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A small chunk can be inline, which means that the head contains the bytes of its object.
// Readers need not tell the difference, because they all get their bytes from Archive.read.
// The Maintainer uploads the object before it moves the chunk into an index, which is when the
// head drops the bytes. The last node to stop uploads it too.

// InlineChunk is like PutChunk, but returns an inline chunk, which needs no upload. It does no
// I/O.
func (a *Archive) InlineChunk(cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record) head.Chunk {
	var p packer
	c := p.packChunk(cluster, epoch, after, records, a.opts.BlockBytes).chunks[0].Chunk
	c.Inline = head.Inline(p.object)
	return c
}

// read makes one attempt to read a range of o, or all of it if bytes is 0.
func (a *Archive) read(ctx context.Context, o object, offset, bytes int64) (data []byte, err error) {
	switch size := int64(len(o.inline)); {
	case o.spilled:
		return a.opts.Spill.read(o.name, offset, bytes)
	case size > 0 && bytes == 0:
		return []byte(o.inline), nil
	case size > 0:
		return []byte(o.inline[min(offset, size):min(offset+bytes, size)]), nil
	case bytes == 0:
		data, _, err = a.bucket.Get(ctx, o.name)
		return data, err
	}
	return a.bucket.GetRange(ctx, o.name, offset, bytes)
}

// UploadInline uploads the objects of those chunks that are inline. An object's name has the
// epoch that made the chunk, which may be earlier than the current one. No delete of that name
// can be in flight, because every head since that epoch has named the chunk.
func (a *Archive) UploadInline(ctx context.Context, chunks []head.Chunk) error {
	inline := slices.DeleteFunc(slices.Clone(chunks), func(c head.Chunk) bool { return c.Inline == "" })
	_, err := collect(ctx, a, inline, func(ctx context.Context, c head.Chunk) (struct{}, error) {
		return struct{}{}, a.putWithRetries(ctx, ChunkName(c), []byte(c.Inline))
	})
	return err
}
