package archive

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A small chunk can be inline: the head carries its object, byte for byte. It is
// a chunk like any other to every reader, since all of them get their bytes from
// read. The keeper uploads the object before it folds the chunk into an index,
// which is when the head stops carrying it. So does the last node as it stops.

// InlineChunk returns the records that follow after as a chunk that needs no
// upload. It does no I/O.
func (a *Archive) InlineChunk(cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record) head.Chunk {
	var p packer
	c := p.packChunk(a.opts.Keys, cluster, epoch, after, records, a.opts.BlockBytes).chunks[0].Chunk
	c.Inline = head.Inline(p.object)
	return c
}

// read makes one attempt to read a range of o, or all of it if bytes is 0.
func (a *Archive) read(ctx context.Context, o object, offset, bytes int64) ([]byte, error) {
	data, err := a.readOnce(ctx, o, offset, bytes)
	// Damage to the bucket ends watches, while the readers of the spill try again.
	if errors.Is(err, syscall.EIO) && !o.spilled {
		if err = a.opts.Sleep(ctx, diskErrorPause); err == nil {
			data, err = a.readOnce(ctx, o, offset, bytes)
		}
	}
	if errors.Is(err, syscall.EIO) {
		// Waiting longer does not mend a bad sector. Its reader takes the lack of bytes for damage, after a second look.
		a.opts.Logger.Error("the disk cannot read an object", "error", err)
		return nil, nil
	}
	return data, err
}

// diskErrorPause lets a disk's brief failure pass. A download has two, and a stopping node must find damage within 3 s.
const diskErrorPause = time.Second

func (a *Archive) readOnce(ctx context.Context, o object, offset, bytes int64) (data []byte, err error) {
	switch size := int64(len(o.inline)); {
	case size > 0 && bytes == 0:
		return []byte(o.inline), nil
	case size > 0:
		return []byte(o.inline[min(offset, size):min(offset+bytes, size)]), nil
	case o.spilled:
		data, err = a.opts.Spill.read(o.name, offset, bytes)
	case bytes == 0:
		data, _, err = a.bucket.Get(ctx, o.name)
	default:
		data, err = a.bucket.GetRange(ctx, o.name, offset, bytes)
	}
	return data, err
}

// UploadInline gives each inline one of chunks its object. The name bears the
// epoch that made the chunk, which may be an earlier one. No sweep can have
// condemned that name, for every head since then has named it.
func (a *Archive) UploadInline(ctx context.Context, chunks []head.Chunk) error {
	inline := slices.DeleteFunc(slices.Clone(chunks), func(c head.Chunk) bool { return c.Inline == "" })
	_, err := collect(ctx, a, inline, func(ctx context.Context, c head.Chunk) (struct{}, error) {
		return struct{}{}, a.putWithRetries(ctx, objname.Chunk(c), []byte(c.Inline))
	})
	return err
}
