package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// An Auditor checks objects in depth, one at a time. These are the checks of package verify that must know the formats.
type Auditor struct{ *Archive }

// RetainedChunks returns the chunks above h's floor, with gaps in place of any whose names are lost.
func (v Auditor) RetainedChunks(ctx context.Context, h head.Head) ([]head.Chunk, error) {
	chunks, err := v.chunksAfter(ctx, h.Manifest, h.Floor.Index)
	if IsDamage(err) { // a chunk is lost with its index, and the rest must be checked all the same
		var bridged head.Manifest
		bridged, err = v.withGaps(ctx, h)
		chunks = slices.DeleteFunc(bridged.Chunks, func(c head.Chunk) bool { return c.Last.Index <= h.Floor.Index })
	}
	return chunks, err
}

// Prelude returns h's prelude as the history that it once was, with gaps likewise.
func (v Auditor) Prelude(ctx context.Context, h head.Head) (head.Manifest, error) {
	m, err := v.wholePrelude(ctx, h.Prelude)
	if IsDamage(err) { // a chunk is lost, and the rest must be checked all the same
		last := h.Prelude.Chunk
		m.Index = head.Index{Cluster: last.Cluster, Last: last.After}
		var found []head.Chunk
		found, err = v.findChunks(ctx, m, m.Floor.Index)
		m = bridge(m, found, nil, h.Recovered)
	}
	return m, err
}

// CheckSalvage checks s against its checksums, if it is a salvage.
func (v Auditor) CheckSalvage(ctx context.Context, s head.Snapshot) (err error) {
	for done := !s.Partial; !done && err == nil; {
		done, err = v.readShare(ctx, s)
	}
	return err
}

// CheckIndexes tells note the outcome for each of m's indexes, or once why they cannot be listed.
func (v Auditor) CheckIndexes(ctx context.Context, m head.Manifest, note func(head.Index, error) error) error {
	indexes, err := v.indexes(ctx, m)
	if err != nil {
		return note(head.Index{}, err)
	}
	progress := v.newProgress("verifying indexes", len(indexes))
	for _, x := range indexes {
		if err := note(x, v.checkIndex(ctx, x, m.Floor.Index)); err != nil {
			return err
		}
		progress.advance()
	}
	return nil
}

// Disagrees returns the damage of an object that passes its checksums, but does not fit with something else.
func Disagrees(object, with string) error {
	return &DamageError{object, fmt.Errorf("%w: it disagrees with %s", codec.ErrCorrupt, with)}
}

// checkIndex compares x with the footers of its live chunks.
func (v Auditor) checkIndex(ctx context.Context, x head.Index, floor entry.Index) error {
	listed, keys, err := v.merge(ctx, []source{{index: x}})
	if err != nil {
		return err
	}
	listed = slices.DeleteFunc(listed, func(l layout) bool { return l.Last.Index <= floor })
	var footers []source
	for _, l := range listed {
		footers = append(footers, source{chunk: l.Chunk})
	}
	actual, actualKeys, err := v.merge(ctx, footers)
	if err != nil {
		return err
	}
	for i, l := range actual {
		if l.check() != nil {
			return nil // the chunk is to blame, and its turn will come
		}
		if !slices.Equal(l.blocks, listed[i].blocks) || !bytes.Equal(l.values, listed[i].values) {
			return Disagrees(objname.Index(x), objname.Chunk(l.Chunk))
		}
	}
	if !bytes.Equal(keys.after(listed[0].After.Revision), actualKeys) {
		return Disagrees(objname.Index(x), "the keys of its chunks")
	}
	return nil
}

// A CheckedChunk has either all its records, or an error.
type CheckedChunk struct {
	head.Chunk
	Records []entry.Record
	Gap     []*DamageError // the objects that it stands for, if no index knows their names
	Err     error

	blocks []Packed
	keys   section // as its footer has them
}

// CheckChunks checks each chunk against itself, and passes them to use in order.
func (v Auditor) CheckChunks(ctx context.Context, chunks []head.Chunk, use func(CheckedChunk) error) error {
	progress := v.newProgress("verifying chunks", len(chunks))
	return pipeline(ctx, v.Archive, chunks, chunkBytes, func(ctx context.Context, c head.Chunk) (CheckedChunk, error) {
		o := CheckedChunk{Chunk: c}
		if c.Epoch == 0 {
			o.Gap, o.Err = v.explainGap(ctx, c)
			return o, nil
		}
		o.blocks, o.keys, o.Err = v.downloadAndCheckChunk(ctx, c)
		return o, nil
	}, func(o CheckedChunk) error {
		if n := len(o.Gap); n > 0 {
			o.Err = o.Gap[n-1]
		}
		if o.Err == nil {
			o.Records, o.Err = v.decodeChunk(o.Chunk, o.blocks)
		}
		if o.Err == nil {
			if keys, err := o.keys.unpack(nil); err != nil || !bytes.Equal(keys, keysOf(o.Records)) {
				o.Records, o.Err = nil, Disagrees(objname.Chunk(o.Chunk), "its own footer")
			}
		}
		defer progress.advance()
		return use(o)
	})
}

// explainGap names the objects that a gap stands for. No index knows them, but a listing still shows those that are damaged.
// What is missing altogether is named by a pattern, which finds it in a backup or among a bucket's versions.
func (v Auditor) explainGap(ctx context.Context, gap head.Chunk) (found []*DamageError, _ error) {
	prefix := objname.Folder(objname.ChunksPrefix, gap.Cluster)
	listed, err := v.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	next := gap.After.Index + 1
	missingBefore := func(end entry.Index) {
		if next < end {
			found = append(found, &DamageError{objname.ChunksFrom(gap.Cluster, next), fmt.Errorf("the chunks of entries %d to %d are missing, and no index has their names", next, end-1)})
		}
	}
	for _, o := range listed {
		name, ours := objname.Parse(o.Name)
		if !ours || name.Last <= gap.After.Index || name.Last > gap.Last.Index {
			continue
		}
		c, err := v.identifyChunk(ctx, o)
		if err != nil {
			return nil, err
		}
		if c.Last.Index == 0 {
			missingBefore(name.First)
			found = append(found, &DamageError{o.Name, fmt.Errorf("%w: its footer cannot be read", codec.ErrCorrupt)})
			next = max(next, name.Last+1)
		}
	}
	missingBefore(gap.Last.Index + 1)
	return found, nil
}

func (v Auditor) downloadAndCheckChunk(ctx context.Context, c head.Chunk) ([]Packed, section, error) {
	blocks, err := v.DownloadChunk(ctx, c, nil)
	if err == nil && hasSummaries(c) && !c.Apart {
		// Summaries that lead to the same last checksum as the entries are those of the entries.
		var sections []section
		if sections, err = v.fetch(ctx, chunkObject(c), c.Summary, c.Footer-c.Summary); err == nil {
			err = v.walkSummaries(c, sections, func(*entry.Entry) {})
		}
	}
	if err != nil {
		return nil, nil, err
	}
	described, keys, err := v.readFooter(ctx, chunkObject(c), c.Bytes)
	switch {
	case errors.Is(err, codec.ErrCorrupt), err == nil && described != c.Uploaded():
		return nil, nil, Disagrees(objname.Chunk(c), "its own footer")
	case errors.Is(err, bucket.ErrNotFound):
		return nil, nil, v.explainMissing(ctx, chunkObject(c))
	}
	return blocks, keys, err
}

// CheckParts reads each of s's own objects by itself, and tells sized how long each part should be. The other checks
// end at the first that is damaged, and read only as much of a layer as is still live.
func (v Auditor) CheckParts(ctx context.Context, s head.Snapshot, sized func(part string, bytes int64), note func(outcome error) error) error {
	sizes := map[string]int64{}
	if t, err := v.contents(ctx, s); err == nil {
		for _, p := range partsOf(s, t) {
			sizes[p.name] = p.bytes
			sized(p.name, p.bytes)
		}
	} else if err := note(err); err != nil {
		return err
	}
	weigh := func(name string) int64 { return cmp.Or(sizes[name], int64(v.opts.PartBytes)) }
	return pipeline(ctx, v.Archive, objname.SnapshotObjects(s), weigh, func(ctx context.Context, name string) (outcome error, _ error) {
		_, _, outcome = v.download(ctx, snapshotObject(s, name), 0, sizes[name], nil)
		return outcome, nil
	}, note)
}

// CompareSnapshot checks that s holds state. It goes part by part, so that two states are never in memory.
func (v Auditor) CompareSnapshot(ctx context.Context, s head.Snapshot, state *store.State) error {
	mismatch := Disagrees(objname.Snapshot(s), "the history before it")
	var (
		count int
		last  []byte
	)
	meta, err := v.readSnapshot(ctx, s, func(keys []*entry.KeyValue) error {
		for _, kv := range keys {
			if count > 0 && bytes.Compare(last, kv.Key) >= 0 || !kv.Equal(state.Get(kv.Key)) {
				return mismatch
			}
			count, last = count+1, kv.Key
		}
		return nil
	})
	if err == nil && (count != state.Keys() || !bytes.Equal(meta, state.AppendMeta(nil))) {
		return mismatch
	}
	return err
}

// CheckValues checks that s and its layers have every large value of the state, where its tables say.
// It tells sized how long each part should be.
func (v Auditor) CheckValues(ctx context.Context, s head.Snapshot, state *store.State, sized func(part string, bytes int64)) error {
	_, contents, err := v.readMeta(ctx, s)
	if err != nil {
		return err
	}
	for _, p := range partsOf(s, contents) {
		sized(p.name, p.bytes)
	}
	// The search would pass over the table of a part that has no large value.
	if _, err := collect(ctx, v.Archive, partsOf(s, contents), func(ctx context.Context, p part) (int, error) {
		blocks, err := v.valueBlocks(ctx, snapshotObject(s, p.name), p.partLayout)
		return len(blocks), err
	}); err != nil {
		return err
	}
	search := v.newSearch(AllKeys(state), func(int, []byte) {})
	err = search.inSnapshot(ctx, s, search.missing(0, s.At.Revision))
	if err = cmp.Or(err, search.damage); err == nil && len(search.missing(0, s.At.Revision)) > 0 {
		return Disagrees(objname.Snapshot(s), "the checksums of its own values")
	}
	return err
}
