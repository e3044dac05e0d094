package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A BuiltChunk is a chunk's object in memory. It keeps none of the records alive, so a slow put holds only its bytes.
type BuiltChunk struct {
	archive *Archive
	packer  packer
	footer  *table
}

// BuildChunk packs the records that follow after, of which there must be some. Of their large previous values it
// stores those that are loaded, if the record StoresPrevious.
func (a *Archive) BuildChunk(cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record) *BuiltChunk {
	b := a.newBuiltChunk()
	b.footer = b.packer.packChunk(a.opts.Keys, cluster, epoch, after, records, a.opts.BlockBytes)
	return b
}

// PutChunk is BuildChunk and Put.
func (a *Archive) PutChunk(ctx context.Context, cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record) (head.Chunk, error) {
	return a.BuildChunk(cluster, epoch, after, records).Put(ctx)
}

// Chunk returns what a head would say of b.
func (b *BuiltChunk) Chunk() head.Chunk { return b.footer.chunks[0].Chunk }

// Put makes one attempt to upload b, and must be the last use of it. It never replaces a sound chunk, which a head may name by
// now, and which another build may have laid out otherwise. It returns that one instead, since a name stands for its records.
func (b *BuiltChunk) Put(ctx context.Context) (head.Chunk, error) {
	a, c, object := b.archive, b.Chunk(), b.packer.object
	if isGap(c) {
		return c, nil
	}
	// The rest of the packer is larger than the object, and the next chunk need not wait seconds for it.
	if 2*len(object) < cap(object) {
		object = bytes.Clone(object)
	} else {
		b.packer.object = nil
	}
	b.retire()
	defer a.NoteBuffer(int64(cap(object)))()
	if err := a.putObject(ctx, objname.Chunk(c), object, bucket.Condition{Absent: true}); errors.Is(err, bucket.ErrConditionFailed) {
		return a.settleForExisting(ctx, c, object)
	} else if err != nil {
		return head.Chunk{}, err // that put could still be reading the object
	}
	if int64(cap(object)) <= a.opts.packerBytes() {
		a.objects.keep(object)
	}
	// The keeper will soon fold this footer into an index.
	a.tables.add(objname.Chunk(c), b.footer, b.footer.size())
	return c, nil
}

// settleForExisting returns the chunk that has c's name, which is as a rule an earlier attempt's. Only a damaged one gives way to c's object.
func (a *Archive) settleForExisting(ctx context.Context, c head.Chunk, object []byte) (head.Chunk, error) {
	name := objname.Chunk(c)
	var damaged []byte
	for {
		data, _, err := a.bucket.Get(ctx, name)
		if err != nil {
			return head.Chunk{}, fmt.Errorf("get %s: %w", name, asChanged(err))
		}
		switch there, err := describeObject(a.opts.Keys, name, data); {
		case !errors.Is(err, codec.ErrCorrupt):
			return there, err
		case damaged == nil: // bytes can also go bad on the way
			damaged = append([]byte{}, data...)
		case bytes.Equal(damaged, data):
			return c, a.put(ctx, name, object)
		default:
			return head.Chunk{}, errChanged
		}
	}
}

// ChunkRecipe names the format and the key of the chunks that this process makes. A leader can use only those that are like its own.
// v0.5.0 puts chunks over each other, and so agrees on no such recipe.
func (a *Archive) ChunkRecipe() string {
	return fmt.Sprint("format ", head.Format, ", key ", a.opts.Keys.Current())
}

// AdoptChunk makes one attempt to read the footer of a chunk that another node says it has put. It fails unless this bucket has just that chunk.
func (a *Archive) AdoptChunk(ctx context.Context, c head.Chunk) error {
	o := chunkObject(c)
	data, err := a.read(ctx, o, c.Footer, c.Bytes-trailerBytes-c.Footer)
	if err != nil {
		return err
	}
	sections, err := splitSections(a.opts.Keys, o.name, c.Footer, data)
	if err != nil {
		return err
	}
	footer, err := source{chunk: c}.decodeTable(sections)
	if err == nil {
		a.tables.add(o.name, footer, footer.size())
	}
	return err
}

func (b *BuiltChunk) retire() {
	b.packer.retire(b.archive.packers, b.archive.opts.packerBytes())
	b.packer = packer{}
}

func (a *Archive) newBuiltChunk() *BuiltChunk {
	b := &BuiltChunk{archive: a, packer: a.packers.get()}
	if b.packer.object == nil {
		b.packer.object = a.objects.get()
	}
	return b
}
