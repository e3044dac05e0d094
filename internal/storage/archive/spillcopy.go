package archive

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A spilled chunk has the same name on every node, so one node can store another's file as it is.

// A SpillFile is a spilled chunk's object, on its way between nodes.
type SpillFile struct {
	Name string
	Data []byte
}

// SpillFileOf packs records as SpillChunk does, but stores nothing.
func (a *Archive) SpillFileOf(cluster uint64, after entry.Position, records []entry.Record) SpillFile {
	var p packer
	p.packChunk(a.opts.Keys, cluster, spillEpoch, after, records, a.opts.BlockBytes)
	return SpillFile{p.name, p.object}
}

// SpillFiles returns the sound files that begin with the one that has the entry after an index. It stops at the first
// that has through, or before they exceed bytesMax, and then reports whether the spill goes on. With an error it may return some.
func (a *Archive) SpillFiles(ctx context.Context, after, through entry.Index, bytesMax int64) (files []SpillFile, more bool, _ error) {
	rest := endingAfter(a.opts.Spill.Chunks(), after)
	if len(rest) == 0 || rest[0].After.Index > after {
		return nil, false, nil
	}
	n := 1
	for bytesMax -= rest[0].Bytes; n < len(rest) && rest[n].After.Index < through && rest[n].Bytes <= bytesMax; n++ {
		bytesMax -= rest[n].Bytes
	}
	err := pipeline(ctx, a, rest[:n], chunkBytes, func(ctx context.Context, c head.Chunk) (file readFile, _ error) {
		data, _, err := a.download(ctx, chunkObject(c), 0, c.Bytes-trailerBytes, nil)
		return readFile{SpillFile{objname.Chunk(c), binary.LittleEndian.AppendUint64(data, uint64(c.Footer))}, err}, nil
	}, func(f readFile) error {
		if f.err == nil {
			files = append(files, f.SpillFile)
		}
		return f.err
	})
	return files, len(files) < len(rest), err
}

// A readFile keeps its error, so that the files before a damaged one are not given up.
type readFile struct {
	SpillFile
	err error
}

// OpenSpillFile checks every byte of another node's file, and returns it as an inline chunk.
func (a *Archive) OpenSpillFile(f SpillFile) (head.Chunk, error) {
	c, err := describeObject(a.opts.Keys, f.Name, f.Data)
	if err == nil && (!isSpilled(f.Name) || objname.Chunk(c) != f.Name) {
		err = fmt.Errorf("%w: it is no file of a backlog", codec.ErrCorrupt)
	}
	c.Inline = head.Inline(f.Data)
	return c, err
}

// KeepSpillFile is SpillChunk for those records of such a chunk that follow after, as far as through.
// As a rule that is all of them, and then nothing is unpacked.
func (a *Archive) KeepSpillFile(ctx context.Context, c head.Chunk, after entry.Position, through entry.Index) (head.Chunk, error) {
	underCurrentKey := a.opts.Keys == nil || InlineIsUnder(a.opts.Keys.Current(), []head.Chunk{c})
	if c.After == after && c.Last.Index <= through && underCurrentKey {
		return c.Uploaded(), a.opts.Spill.add(c.Uploaded(), []byte(c.Inline))
	}
	records, err := a.RecordsBetween(ctx, c, after, through)
	if err != nil {
		return head.Chunk{}, err
	}
	return a.SpillChunk(c.Cluster, after, records)
}

// RecordsBetween returns those of c's records that follow after, as far as through. It fails if there are none.
func (a *Archive) RecordsBetween(ctx context.Context, c head.Chunk, after entry.Position, through entry.Index) ([]entry.Record, error) {
	records, err := a.ChunkRecords(ctx, c, after.Index)
	for len(records) > 0 && records[len(records)-1].Index > through {
		records = records[:len(records)-1]
	}
	if err == nil && (len(records) == 0 || !records[0].Follows(after)) {
		err = fmt.Errorf("%s: %w", spillFile(objname.Chunk(c)), errDiverged)
	}
	return records, err
}

// ReplaySpill is Restore for a state from which the spill goes on. It needs no bucket, and makes one attempt.
func (a *Archive) ReplaySpill(ctx context.Context, from *store.State) (*store.State, error) {
	r := restorer{Archive: a, state: from}
	if from.Position().Index < a.Spilled().Floor.Index {
		return nil, ErrSpillTrimmed
	}
	err := r.replaySpilled(ctx)
	return r.state, err
}
