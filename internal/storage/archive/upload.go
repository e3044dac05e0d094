package archive

import (
	"bytes"
	"context"
	"fmt"
	"runtime"

	"github.com/cairn-kv/cairn/internal/base/version"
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
// stores those that are loaded, if the record StoresPrevious. Repeating it never gives other sections the same name.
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

// Put makes one attempt to upload b, and must be the last use of it.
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
	if err := a.put(ctx, objname.Chunk(c), object); err != nil {
		return head.Chunk{}, err // that put could still be reading the object
	}
	if int64(cap(object)) <= a.opts.packerBytes() {
		a.objects.keep(object)
	}
	// The keeper will soon fold this footer into an index.
	a.tables.add(objname.Chunk(c), b.footer, b.footer.size())
	return c, nil
}

// thisBuild has the processor's kind too, since compressors differ by that.
var thisBuild = version.String() + " " + runtime.GOARCH

// ChunkRecipe names all that the bytes of a chunk depend on, beside its records. Processes that agree on it never give one name different sections.
func (a *Archive) ChunkRecipe() string {
	return fmt.Sprint(thisBuild, " ", a.opts.BlockBytes, " ", a.opts.Keys.Current())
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
