package archive

import (
	"context"
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// The helpers here tell which history an object is of without a head, by the
// checksum chain.

// A DataObject is a chunk, an index, or an object of a snapshot.
type DataObject struct {
	bucket.Object
	objname.Parsed
}

func dataFolders(cluster uint64) []string {
	return []string{objname.Folder(objname.ChunksPrefix, cluster), objname.Folder(objname.IndexesPrefix, cluster), objname.Folder(objname.SnapshotsPrefix, cluster)}
}

// ListData lists a cluster's immutable objects, and passes over names that Cairn did not make.
func (a *Archive) ListData(ctx context.Context, cluster uint64) (objects []DataObject, err error) {
	lists, err := collect(ctx, a, dataFolders(cluster), a.List)
	for _, o := range slices.Concat(lists...) {
		if l, ours := objname.Parse(o.Name); ours {
			objects = append(objects, DataObject{o, l})
		}
	}
	return objects, err
}

// PassesThrough reports whether a gapless run of chunks holds the entry with that
// index and checksum, or starts just after it. A damaged chunk shows nothing.
func (a *Archive) PassesThrough(ctx context.Context, chunks []head.Chunk, index entry.Index, checksum entry.Checksum) (bool, error) {
	i := sort.Search(len(chunks), func(i int) bool { return chunks[i].Last.Index >= index })
	if i == len(chunks) || index < chunks[i].After.Index {
		return false, nil
	}
	for _, p := range []entry.Position{chunks[i].After, chunks[i].Last} {
		if p.Index == index {
			return p.Checksum == checksum, nil
		}
	}
	found := false
	err := a.VisitChunk(ctx, chunks[i], func(r entry.Record) { found = found || r.Index == index && r.Checksum == checksum })
	if IsDamage(err) {
		return false, nil
	}
	return found, err
}

// VisitChunk passes c's records to yield, which must not keep them, nor use their large values.
func (a *Archive) VisitChunk(ctx context.Context, c head.Chunk, yield func(entry.Record)) error {
	if c.Apart {
		_, sections, err := a.download(ctx, chunkObject(c), c.Summary, c.Footer-c.Summary, nil)
		if err != nil {
			return err
		}
		return a.walkSummaries(c, sections, func(e *entry.Entry) { yield(entry.Record{Entry: e}) })
	}
	blocks, err := a.DownloadChunk(ctx, c, nil)
	if err != nil {
		return err
	}
	var scratch Scratch
	return a.walkChunk(c, blocks, func(b Packed) ([]entry.Record, error) { return b.summaries(&scratch) }, yield)
}

// A Kinship says how a position stands to a head's history.
type Kinship int

const (
	// Unproven is a position that is past the tip, before the floor, or in a damaged object.
	Unproven Kinship = iota
	OnHistory
	OffHistory
)

// Kinship looks for p in m's history.
func (a *Archive) Kinship(ctx context.Context, m head.Manifest, p entry.Position) (k Kinship, err error) {
	compare := func(there entry.Position) {
		if there == p {
			k = OnHistory
		} else if there.Index == p.Index {
			k = OffHistory
		}
	}
	chunks, err := a.chunks(ctx, m, func(after, last entry.Position) bool { return after.Index < p.Index && p.Index <= last.Index })
	if m.Floor.Index > 0 {
		compare(m.Floor)
	}
	for _, c := range chunks {
		if compare(c.Last); k == Unproven && err == nil {
			err = a.VisitChunk(ctx, c, func(r entry.Record) { compare(r.Position) })
		}
	}
	if IsDamage(err) || errors.Is(err, codec.ErrCorrupt) || errors.Is(err, ErrGone) {
		return Unproven, nil
	}
	return k, err
}

// FindSnapshots returns the complete ones among a cluster's objects, oldest first, with a guess
// at each one's Weight. A snapshot's meta is written after its parts, and counts them. Those whose key is lacking are left to the caller.
func (a *Archive) FindSnapshots(ctx context.Context, cluster uint64, objects []DataObject) (snapshots []head.Snapshot, locked []Orphan, _ error) {
	for _, o := range objects {
		if o.Kind != objname.SnapshotsPrefix || !strings.HasSuffix(o.Name, objname.MetaSuffix) {
			continue
		}
		s := head.Snapshot{Cluster: cluster, Epoch: o.Writer, Serial: o.Serial}
		for _, part := range objects {
			if part.Parsed == o.Parsed && part.Name != o.Name {
				s.Parts, s.Weight = s.Parts+1, s.Weight+2*part.Bytes
			}
		}
		switch err := a.describeSnapshot(ctx, o.Name, &s); {
		case errors.Is(err, codec.ErrCorrupt), errors.Is(err, bucket.ErrNotFound):
			a.opts.Logger.Error("passing over a damaged snapshot", "object", o.Name, "error", err)
		case errors.Is(err, crypt.ErrWrongKey):
			start, err := a.startOf(ctx, o.Object)
			if err != nil {
				return nil, nil, err
			}
			locked = append(locked, Orphan{o.Name, firstKey(start)})
		case err != nil:
			return nil, nil, err
		default:
			snapshots = append(snapshots, s)
		}
	}
	// A keeper deletes a snapshot and its layers in any order.
	complete := slices.Clone(snapshots)
	return slices.DeleteFunc(snapshots, func(s head.Snapshot) bool {
		lacks := slices.ContainsFunc(s.Chain(), func(layer head.Snapshot) bool { return !slices.ContainsFunc(complete, layer.Is) })
		if lacks {
			a.opts.Logger.Error("passing over a snapshot that lacks a layer", "object", objname.Meta(s))
		}
		return lacks
	}), locked, nil
}

// describeSnapshot fills in what s's meta says of it.
func (a *Archive) describeSnapshot(ctx context.Context, name string, s *head.Snapshot) error {
	sections, err := a.readUnnamed(ctx, name)
	if err != nil {
		return err
	}
	if s.Inheritance, _, err = decodeContents(sections, s.Parts); err != nil {
		return err
	}
	meta, err := sections[0].unpack(nil)
	if err != nil {
		return err
	}
	keyless, err := store.Load(meta, nil)
	if err != nil {
		return err
	}
	s.At, s.Wall = keyless.Position(), keyless.Stamp().Wall
	return nil
}
