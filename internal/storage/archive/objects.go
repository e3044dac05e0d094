package archive

import (
	"context"
	"encoding/binary"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file is for those who keep whole objects elsewhere, where no head names them.

// A Listed is a chunk, or one object of a snapshot, as a listing shows it.
type Listed struct {
	bucket.Object
	After, Last entry.Index // the entries that it covers
}

// ListedChunk returns c as a listing would show it.
func ListedChunk(c head.Chunk) Listed {
	return Listed{bucket.Object{Name: objname.Chunk(c), Bytes: c.Bytes}, c.After.Index, c.Last.Index}
}

// ListChunks returns all of a cluster's, in the order of their entries.
func (a *Archive) ListChunks(ctx context.Context, cluster uint64) ([]Listed, error) {
	return a.listRanges(ctx, objname.Folder(objname.ChunksPrefix, cluster))
}

// ListSnapshots returns the objects of all of a cluster's snapshots, finished or not.
func (a *Archive) ListSnapshots(ctx context.Context, cluster uint64) ([]Listed, error) {
	return a.listRanges(ctx, objname.Folder(objname.SnapshotsPrefix, cluster))
}

func (a *Archive) listRanges(ctx context.Context, prefix string) (all []Listed, _ error) {
	objects, err := a.List(ctx, prefix)
	for _, o := range objects {
		if name, ours := objname.Parse(o.Name); ours && 0 < name.First && name.First <= name.Last {
			all = append(all, Listed{o, name.First - 1, name.Last})
		}
	}
	return all, err
}

// DescribeChunks returns what each chunk's footer says of it, or the zero Chunk if that is damaged or missing.
func (a *Archive) DescribeChunks(ctx context.Context, chunks []Listed) ([]head.Chunk, error) {
	return collect(ctx, a, chunks, func(ctx context.Context, l Listed) (head.Chunk, error) { return a.identifyChunk(ctx, l.Object) })
}

// ChunksAfter returns the chunks that hold the entries after since, even if an index is damaged.
func (a *Archive) ChunksAfter(ctx context.Context, m head.Manifest, since entry.Index) ([]head.Chunk, error) {
	return a.chunksAfter(ctx, m, since)
}

// Outlasts reports whether m has an entry that was made after that time.
func (a *Archive) Outlasts(ctx context.Context, m head.Manifest, at time.Time) (bool, error) {
	last, err := a.lastEntryBy(ctx, m, at)
	return last < m.Tip.Index, err
}

// A Sink stores an object whose every byte has been checked. It is called from many goroutines.
type Sink func(ctx context.Context, name string, data []byte) error

// CopyChunks gives the chunks' objects to sink. It tells done of each in order, with its damage if it was left out for that.
func (a *Archive) CopyChunks(ctx context.Context, chunks []head.Chunk, sink Sink, done func(c head.Chunk, damage error)) error {
	return pipeline(ctx, a, chunks, chunkBytes, func(ctx context.Context, c head.Chunk) (func(), error) {
		data, sections, err := a.download(ctx, chunkObject(c), 0, c.Bytes-trailerBytes, make([]byte, c.Bytes))
		if err == nil {
			_, err = a.packedBlocks(c, sections)
		}
		if IsDamage(err) {
			return func() { done(c, err) }, nil
		}
		if err == nil {
			err = sink(ctx, objname.Chunk(c), binary.LittleEndian.AppendUint64(data, uint64(c.Footer)))
		}
		return func() { done(c, nil) }, err
	}, func(report func()) error {
		report()
		return nil
	})
}

// CheckCopy checks every byte of a whole object that Sink was once given, perhaps under another key. It does not see a cut between two sections.
func (a *Archive) CheckCopy(name string, data []byte) error {
	if strings.HasPrefix(name, objname.ChunksPrefix) {
		data = data[:max(len(data)-trailerBytes, 0)]
	}
	_, err := splitSections(a.opts.Keys, name, 0, data)
	return err
}

// CopySnapshot gives sink those of s's own objects that it lacks. has is asked of each part, with the size that it should have.
func (a *Archive) CopySnapshot(ctx context.Context, s head.Snapshot, has func(ctx context.Context, name string, bytes int64) (bool, error), sink Sink) error {
	contents, err := a.contents(ctx, s)
	if err != nil {
		return err
	}
	parts := append(partsOf(s, contents), part{name: objname.Meta(s)})
	progress := a.newProgress("copying a snapshot", len(parts))
	return pipeline(ctx, a, parts, func(p part) int64 { return p.bytes }, func(ctx context.Context, p part) (struct{}, error) {
		if p.name != objname.Meta(s) {
			if done, err := has(ctx, p.name, p.bytes); done || err != nil {
				return struct{}{}, err
			}
		}
		data, sections, err := a.download(ctx, snapshotObject(s, p.name), 0, p.bytes, nil)
		if err == nil && p.name == objname.Meta(s) { // its size is not known, so it may have been cut between sections
			if _, err = decodePartLayouts(sections, s); err != nil {
				err = a.damaged(p.name, err)
			}
		}
		if err == nil {
			err = sink(ctx, p.name, data)
		}
		return struct{}{}, err
	}, func(struct{}) error {
		progress.advance()
		return nil
	})
}
