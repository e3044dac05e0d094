package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// The calls in this file write, read and upload the chunks of Options.Spill.

// Spilled returns a manifest of the spilled chunks, which is zero if there are none. Its floor is at or
// before the tip of the newest head that this node knows.
func (a *Archive) Spilled() head.Manifest {
	chunks := a.opts.Spill.Chunks()
	if len(chunks) == 0 {
		return head.Manifest{}
	}
	return head.Manifest{Floor: chunks[0].After, Tip: chunks[len(chunks)-1].Last, Chunks: chunks}
}

// SpilledRevision returns the last revision in the spill, or 0. It is cheap.
func (a *Archive) SpilledRevision() int64 {
	if chunks := a.opts.Spill.Chunks(); len(chunks) > 0 {
		return chunks[len(chunks)-1].Last.Revision
	}
	return 0
}

// spillSpans returns for how long the spill's entries were being written.
func (a *Archive) spillSpans() time.Duration {
	if chunks := a.opts.Spill.Chunks(); len(chunks) > 0 {
		return time.Duration(chunks[len(chunks)-1].Wall-chunks[0].Wall) * time.Millisecond
	}
	return 0
}

// SpillChunk is like PutChunk, but adds the chunk to the spill, and returns once it is durable there.
// The records must be committed. They must follow the spill or else the flushed tip, and in that case
// the bucket must have all that was spilled before.
func (a *Archive) SpillChunk(cluster uint64, after entry.Position, records []entry.Record) (head.Chunk, error) {
	return a.BuildChunk(cluster, spillEpoch, after, records).spill()
}

func (b *BuiltChunk) spill() (head.Chunk, error) {
	defer b.retire()
	return b.Chunk(), b.archive.opts.Spill.add(b.Chunk(), b.packer.object)
}

// SpillChunks is SpillChunk for several, which are packed side by side. It returns those that are durable, even with an error.
// complete calls pack with the records that it is given, once their previous values are loaded.
func (a *Archive) SpillChunks(cluster uint64, after entry.Position, chunks [][]entry.Record, complete func(records []entry.Record, pack func([]entry.Record))) (written []head.Chunk, _ error) {
	type run struct {
		after   entry.Position
		records []entry.Record
	}
	runs := make([]run, len(chunks))
	for i, records := range chunks {
		runs[i], after = run{after, records}, records[len(records)-1].Position
	}
	err := pipeline(context.Background(), a, runs, nil, func(_ context.Context, r run) (b *BuiltChunk, _ error) {
		complete(r.records, func(whole []entry.Record) { b = a.BuildChunk(cluster, spillEpoch, r.after, whole) })
		return b, nil
	}, func(b *BuiltChunk) error {
		c, err := b.spill()
		if err == nil {
			written = append(written, c)
		}
		return err
	})
	return written, err
}

// ChunkRecords returns c's records after an index.
func (a *Archive) ChunkRecords(ctx context.Context, c head.Chunk, after entry.Index) ([]entry.Record, error) {
	if c.Inline == "" {
		c = a.opts.Spill.current(c)
	}
	blocks, err := a.DownloadChunk(ctx, c, nil)
	if err != nil {
		return nil, err
	}
	records, err := a.decodeChunk(c, blocks)
	return slices.DeleteFunc(records, func(r entry.Record) bool { return r.Index <= after }), err
}

// PutSpilled makes one attempt to upload the records of a spilled chunk that follow after.
func (a *Archive) PutSpilled(ctx context.Context, epoch entry.Epoch, after entry.Position, c head.Chunk) (head.Chunk, error) {
	b, err := a.repackSpilled(ctx, epoch, after, c)
	if err != nil {
		return head.Chunk{}, err
	}
	return b.Put(ctx)
}

// BuildSpilled is a leader's BuildChunk for the records of a spilled chunk that follow after.
// If search proves that no node has them any more it returns a gap, so that those which follow can reach the bucket.
func (a *Archive) BuildSpilled(ctx context.Context, epoch entry.Epoch, after entry.Position, c head.Chunk, search Search) (*BuiltChunk, error) {
	b, err := a.repackSpilled(ctx, epoch, after, c)
	if errors.Is(err, ErrUnmended) {
		return a.buildUnmended(ctx, epoch, after, c, search, err)
	}
	return b, err
}

// BuildSpilledBetween is a follower's BuildSpilled. It returns nil unless a spilled chunk has just those entries.
func (a *Archive) BuildSpilledBetween(ctx context.Context, epoch entry.Epoch, after, last entry.Position) (*BuiltChunk, error) {
	if rest := endingAfter(a.opts.Spill.Chunks(), after.Index); len(rest) > 0 && rest[0].After == after && rest[0].Last == last {
		return a.repackSpilled(ctx, epoch, after, rest[0])
	}
	return nil, nil
}

func (a *Archive) repackSpilled(ctx context.Context, epoch entry.Epoch, after entry.Position, c head.Chunk) (*BuiltChunk, error) {
	if after != c.After {
		records, err := a.RecordsBetween(ctx, c, after, c.Last.Index)
		if err != nil {
			return nil, err
		}
		return a.BuildChunk(c.Cluster, epoch, after, records), nil
	}
	c = a.opts.Spill.current(c)
	_, sections, err := a.download(ctx, chunkObject(c), 0, c.Bytes-trailerBytes, nil)
	if err != nil {
		return nil, err
	}
	body := sections[:max(0, len(sections)-footerSections)]
	footer, err := source{chunk: c}.decodeTable(sections[len(body):])
	if err != nil {
		return nil, a.damaged(objname.Chunk(c), err)
	}
	b := a.newBuiltChunk()
	b.footer = b.packer.relabelChunk(a.opts.Keys, epoch, body, footer)
	return b, nil
}

// relabelChunk is packChunk for a chunk that differs from another only in its writer. An object's name and
// footer tell that, and its checksums cover the name. But nothing has to be decompressed.
func (p *packer) relabelChunk(ring *crypt.Ring, epoch entry.Epoch, body []section, footer *table) *table {
	l := footer.chunks[0]
	l.Epoch, l.Foldered = epoch, true
	p.begin(ring, objname.Chunk(l.Chunk), 2*(l.Bytes+binary.MaxVarintLen64))
	for _, s := range body {
		p.object = appendPacked(ring, p.object, p.name, s)
	}
	p.block = l.append(entry.AppendPosition(p.block, l.After))
	p.endBlock()
	p.object = appendPacked(ring, p.object, p.name, footer.keys)
	p.object = binary.LittleEndian.AppendUint64(p.object, uint64(l.Footer))
	l.Bytes = int64(len(p.object))
	return &table{chunks: []layout{l}, keys: bytes.Clone(footer.keys)}
}

// ReadSpilledValues is ReadValues for those of kvs that spilled entries wrote. It returns kvs with
// those elements set to nil. If the spill is trimmed meanwhile, it may yield a value twice.
func (a *Archive) ReadSpilledValues(ctx context.Context, kvs []*entry.KeyValue, yield func(i int, value []byte)) (rest []*entry.KeyValue, err error) {
	m := a.Spilled()
	if len(m.Chunks) == 0 {
		return kvs, nil
	}
	spilled, rest := make([]*entry.KeyValue, len(kvs)), slices.Clone(kvs)
	for i, kv := range kvs {
		if kv != nil && m.Floor.Revision < kv.ModRevision && kv.ModRevision <= m.Tip.Revision {
			spilled[i], rest[i] = kv, nil
		}
	}
	err = a.ReadValues(ctx, m, spilled, yield)
	if errors.Is(err, ErrSpillTrimmed) {
		return a.ReadSpilledValues(ctx, kvs, yield)
	}
	return rest, err
}

// replaySpilled brings r.state to the end of the spill, if the spill goes on from it.
func (r *restorer) replaySpilled(ctx context.Context) error {
	m, at := r.Spilled(), r.state.Position().Index
	if at < m.Floor.Index || at >= m.Tip.Index {
		return nil
	}
	return r.replay(ctx, m)
}

// saveSpilled uploads the spilled entries after the tip that seen records, as ordinary chunks. They
// lead from there to a saved log, so a recovery finds them all. It gives up once a leader flushes again.
func (a *Archive) saveSpilled(ctx context.Context, seen head.Mark) error {
	spilled := a.Spilled()
	chunks := endingAfter(spilled.Chunks, seen.Tip.Index)
	if len(chunks) == 0 || chunks[len(chunks)-1].Last.Epoch < seen.Tip.Epoch { // the spill is from before a recovery
		return nil
	}
	return pipeline(ctx, a, chunks, func(c head.Chunk) int64 { return 2 * c.Bytes }, func(ctx context.Context, c head.Chunk) (struct{}, error) {
		if a.Spilled().Floor.Index > max(spilled.Floor.Index, seen.Tip.Index) {
			return struct{}{}, ErrSpillTrimmed
		}
		return struct{}{}, a.saveChunk(ctx, seen, c)
	}, func(struct{}) error { return nil })
}

// saveChunk uploads the entries of a spilled chunk that follow seen's tip. It passes over a damaged
// one, since another node may fill that hole, and a recovery refuses if none does.
func (a *Archive) saveChunk(ctx context.Context, seen head.Mark, c head.Chunk) error {
	after := c.After
	if after.Index < seen.Tip.Index {
		after = seen.Tip
	}
	err := a.Retry(ctx, func() error {
		_, err := a.PutSpilled(ctx, max(seen.Epoch, c.Last.Epoch), after, c)
		return err
	})
	if errors.Is(err, errDiverged) || errors.Is(err, codec.ErrCorrupt) {
		a.opts.Logger.Error("saving the backlog without one of its files", "error", err)
		return nil
	}
	return err
}
