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
)

// A Report is what Verify found.
type Report struct {
	Head                       head.Head
	Chunks, Indexes, Snapshots int // that are sound
	// Gone counts what a live cluster deleted before it could be checked.
	Gone    int
	Damaged []*DamageError
}

// Verify reads all that the head names, and checks it against the rest: it
// replays the history from the floor, and compares every previous value, summary, footer,
// index and snapshot with what the replay says they should be. Every value is checked against
// its checksum. It goes on past damage, and returns an error only if it could not finish.
func (a *Archive) Verify(ctx context.Context) (Report, error) {
	h, err := a.ExistingHead(ctx)
	if err != nil {
		return Report{}, err
	}
	v := verifier{Archive: a, report: Report{Head: h.Head}, snapshots: slices.Concat(h.Snapshots, h.Outlines()), sizes: map[string]sized{}}
	if err := h.Check(); err != nil {
		return v.report, &DamageError{headName, err}
	}
	// Indexes first: in a live bucket they are the first to be replaced.
	if err := v.checkIndexes(ctx, h.Manifest); err != nil {
		return v.report, err
	}
	chunks, err := a.chunksAfter(ctx, h.Manifest, h.Floor.Index)
	if isDamage(err) { // a chunk is lost with its index, and the rest must be checked all the same
		var bridged head.Manifest
		bridged, err = a.withGaps(ctx, h.Head)
		chunks = slices.DeleteFunc(bridged.Chunks, func(c head.Chunk) bool { return c.Last.Index <= h.Floor.Index })
	}
	if err == nil {
		err = v.checkHistory(ctx, chunks)
	}
	if err == nil {
		err = v.checkPrelude(ctx)
	}
	if err == nil {
		err = v.checkSalvage(ctx)
	}
	if err == nil {
		err = v.checkSizes(ctx)
	}
	return v.report, err
}

type verifier struct {
	*Archive
	report    Report
	snapshots []head.Snapshot // still to check
	// state is what the history so far comes to. After a bad chunk it is nil
	// until the next snapshot.
	state *store.State
	sizes map[string]sized // of the objects that have passed, and are read only by ranges
}

// sized is the size that an object should have, and the count of sound ones that it is in, if any.
type sized struct {
	bytes int64
	sound *int
}

// checkSizes finds bytes after an object's end, which no read reaches.
func (v *verifier) checkSizes(ctx context.Context) error {
	listed, err := v.listData(ctx, v.report.Head.Cluster)
	for _, o := range listed {
		if want, ok := v.sizes[o.Name]; ok && o.Bytes > want.bytes && v.blame(&DamageError{o.Name, errors.New("it has the wrong size")}) && want.sound != nil {
			*want.sound--
		}
	}
	return err
}

// blame reports whether the damage is news.
func (v *verifier) blame(damage *DamageError) bool {
	if slices.ContainsFunc(v.report.Damaged, func(d *DamageError) bool { return d.Object == damage.Object }) {
		return false
	}
	v.report.Damaged = append(v.report.Damaged, damage)
	return true
}

// note records the outcome of one check, and returns an error that is neither
// damage nor deletion.
func (v *verifier) note(err error, sound *int) error {
	damage, isDamage := errors.AsType[*DamageError](err)
	switch {
	case err == nil:
		*sound++
	case isDamage:
		v.blame(damage)
	case errors.Is(err, ErrGone):
		v.report.Gone++
	default:
		return err
	}
	return nil
}

func disagrees(object, with string) error {
	return &DamageError{object, fmt.Errorf("%w: it disagrees with %s", codec.ErrCorrupt, with)}
}

func (v *verifier) checkIndexes(ctx context.Context, m head.Manifest) error {
	indexes, err := v.indexes(ctx, m)
	if err != nil {
		return v.note(err, &v.report.Indexes)
	}
	progress := v.newProgress("verifying indexes", len(indexes))
	for _, x := range indexes {
		err := v.checkIndex(ctx, x, m.Floor.Index)
		if err == nil {
			v.sizes[IndexName(x)] = sized{x.Bytes, &v.report.Indexes}
		}
		if err := v.note(err, &v.report.Indexes); err != nil {
			return err
		}
		progress.advance()
	}
	return nil
}

// checkIndex compares x with the footers of its live chunks.
func (v *verifier) checkIndex(ctx context.Context, x head.Index, floor entry.Index) error {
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
		if !slices.Equal(l.blocks, listed[i].blocks) {
			return disagrees(IndexName(x), ChunkName(l.Chunk))
		}
	}
	if !bytes.Equal(keys.after(listed[0].After.Revision), actualKeys) {
		return disagrees(IndexName(x), "the keys of its chunks")
	}
	return nil
}

func (v *verifier) checkHistory(ctx context.Context, chunks []head.Chunk) error {
	if v.report.Head.Floor.Index == 0 {
		v.state = store.Empty()
	}
	progress := v.newProgress("verifying chunks", len(chunks))
	err := pipeline(ctx, v.Archive, chunks, chunkBytes, func(ctx context.Context, c head.Chunk) (downloadedChunk, error) {
		o := downloadedChunk{Chunk: c}
		if c.Epoch == 0 {
			o.gap, o.err = v.explainGap(ctx, c)
			return o, nil
		}
		o.blocks, o.keys, o.err = v.downloadAndCheckChunk(ctx, c)
		return o, nil
	}, func(o downloadedChunk) error {
		var records []entry.Record
		for _, damage := range o.gap {
			v.blame(damage)
			o.err = damage
		}
		if o.err == nil {
			records, o.err = v.decodeChunk(o.Chunk, o.blocks)
		}
		if o.err == nil {
			if keys, err := o.keys.unpack(nil); err != nil || !bytes.Equal(keys, keysOf(records)) {
				records, o.err = nil, disagrees(ChunkName(o.Chunk), "its own footer")
			}
		}
		if o.err != nil {
			if err := v.checkSnapshots(ctx, o.After.Index); err != nil {
				return err
			}
			v.state = nil
		}
		for _, r := range records {
			if err := v.checkSnapshots(ctx, r.Index-1); err != nil {
				return err
			}
			if !v.apply(r) {
				o.err = disagrees(ChunkName(o.Chunk), fmt.Sprintf("the history before entry %v", r.Position))
			}
		}
		if o.err == nil && o.Inline == "" {
			v.sizes[ChunkName(o.Chunk)] = sized{o.Bytes, &v.report.Chunks}
		}
		progress.advance()
		return v.note(o.err, &v.report.Chunks)
	})
	if err != nil {
		return err
	}
	return v.checkSnapshots(ctx, v.report.Head.Tip.Index)
}

type downloadedChunk struct {
	head.Chunk
	blocks []Packed
	keys   section // as its footer has them
	gap    []*DamageError
	err    error
}

// explainGap names the objects that a gap stands for. No index knows them, but a listing still shows those that are damaged.
// What is missing altogether is named by a pattern, which finds it in a backup or among a bucket's versions.
func (v *verifier) explainGap(ctx context.Context, gap head.Chunk) (found []*DamageError, _ error) {
	prefix := folder(chunksPrefix, gap.Cluster)
	listed, err := v.list(ctx, prefix)
	if err != nil {
		return nil, err
	}
	next := gap.After.Index + 1
	missingBefore := func(end entry.Index) {
		if next < end {
			found = append(found, &DamageError{fmt.Sprintf("%s%016d-*", prefix, next), fmt.Errorf("the chunks of entries %d to %d are missing, and no index has their names", next, end-1)})
		}
	}
	for _, o := range listed {
		name, ours := parseName(o.Name)
		if !ours || name.last <= gap.After.Index || name.last > gap.Last.Index {
			continue
		}
		c, err := v.identifyChunk(ctx, o)
		if err != nil {
			return nil, err
		}
		if c.Last.Index == 0 {
			missingBefore(name.first)
			found = append(found, &DamageError{o.Name, fmt.Errorf("%w: its footer cannot be read", codec.ErrCorrupt)})
			next = max(next, name.last+1)
		}
	}
	missingBefore(gap.Last.Index + 1)
	return found, nil
}

func (v *verifier) downloadAndCheckChunk(ctx context.Context, c head.Chunk) ([]Packed, section, error) {
	blocks, err := v.DownloadChunk(ctx, c, nil)
	if err == nil && hasSummaries(c) {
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
		return nil, nil, disagrees(ChunkName(c), "its own footer")
	case errors.Is(err, bucket.ErrNotFound):
		return nil, nil, v.explainMissing(ctx, chunkObject(c))
	}
	return blocks, keys, err
}

// apply advances the state, if there is one, and reports whether r fits it.
func (v *verifier) apply(r entry.Record) bool {
	if v.state == nil {
		return true
	}
	if !r.Follows(v.state.Position()) {
		v.state = nil
		return false
	}
	var want entry.Record
	v.state, want = v.state.Apply(r.Entry)
	return slices.EqualFunc(r.Previous, want.Previous, func(stored, want *entry.KeyValue) bool {
		return stored.Equal(want) && (stored == nil || !stored.Value.Large() || !stored.Value.Loaded() || stored.ValueID().Matches(stored.Value.Bytes()))
	})
}

// checkSnapshots checks those up to the entry that the history has reached.
func (v *verifier) checkSnapshots(ctx context.Context, reached entry.Index) error {
	for ; len(v.snapshots) > 0 && v.snapshots[0].At.Index <= reached; v.snapshots = v.snapshots[1:] {
		s := v.snapshots[0]
		v.opts.Logger.Info("verifying a snapshot", "revision", s.At.Revision, "bytes", s.Weight)
		var err error
		if v.state != nil {
			err = v.compareSnapshot(ctx, s)
		} else {
			v.state, err = v.LoadSnapshot(ctx, s)
		}
		sound := &v.report.Snapshots
		if s.Outline {
			sound = new(int)
		} else if err == nil {
			err = v.checkValues(ctx, s)
		}
		if s.At.Index < reached {
			v.state = nil // it lies within a bad chunk
		}
		if err := v.note(err, sound); err != nil {
			return err
		}
		if isDamage(err) {
			if err := v.checkParts(ctx, s); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkParts reads each part of a damaged snapshot by itself, since the other checks end at the first.
func (v *verifier) checkParts(ctx context.Context, s head.Snapshot) error {
	sizes := map[string]int64{}
	if t, err := v.contents(ctx, s); err == nil {
		for _, p := range partsOf(s, t) {
			sizes[p.name] = p.bytes
		}
	}
	weigh := func(name string) int64 { return cmp.Or(sizes[name], int64(v.opts.PartBytes)) }
	return pipeline(ctx, v.Archive, snapshotObjects(s), weigh, func(ctx context.Context, name string) (outcome error, _ error) {
		_, _, outcome = v.download(ctx, snapshotObject(s, name), 0, sizes[name], nil)
		return outcome, nil
	}, func(outcome error) error { return v.note(outcome, new(int)) })
}

// compareSnapshot goes part by part, so that two states are never in memory.
func (v *verifier) compareSnapshot(ctx context.Context, s head.Snapshot) error {
	mismatch := disagrees(SnapshotName(s), "the history before it")
	var (
		count int
		last  []byte
	)
	meta, err := v.readSnapshot(ctx, s, func(keys []*entry.KeyValue) error {
		for _, kv := range keys {
			if count > 0 && bytes.Compare(last, kv.Key) >= 0 || !kv.Equal(v.state.Get(kv.Key)) {
				return mismatch
			}
			count, last = count+1, kv.Key
		}
		return nil
	})
	if err == nil && (count != v.state.Keys() || !bytes.Equal(meta, v.state.AppendMeta(nil))) {
		return mismatch
	}
	return err
}

// checkValues checks that s has every large value of the state, where its tables say.
func (v *verifier) checkValues(ctx context.Context, s head.Snapshot) error {
	_, contents, err := v.readMeta(ctx, s)
	if err != nil {
		return err
	}
	for _, p := range partsOf(s, contents) {
		v.sizes[p.name] = sized{bytes: p.bytes}
	}
	// The search would pass over the table of a part that has no large value.
	if _, err := collect(ctx, v.Archive, partsOf(s, contents), func(ctx context.Context, p part) (int, error) {
		blocks, err := v.valueBlocks(ctx, snapshotObject(s, p.name), p.partLayout)
		return len(blocks), err
	}); err != nil {
		return err
	}
	search := v.newSearch(allKeys(v.state), func(int, []byte) {})
	err = search.inSnapshot(ctx, s, search.missing(0, s.At.Revision))
	if err = cmp.Or(err, search.damage); err == nil && len(search.missing(0, s.At.Revision)) > 0 {
		return disagrees(SnapshotName(s), "the checksums of its own values")
	}
	return err
}
