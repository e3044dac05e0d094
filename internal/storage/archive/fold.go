package archive

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// Folding keeps the head small. The chunks that it names move into a new index,
// which also lists every earlier index, so the head names only the newest.
//
// Indexes merge like the digits of a counter: the new one swallows the
// fanIn-1 before it if they are of its level, and goes up a level. An hour of
// history is then a few dozen objects at most, and a key that changes often is
// spelt out in few of them.

const (
	fanIn = 8
	// foldChunksMax bounds one index when the head has run ahead, and indexesInFlight go up side by side.
	foldChunksMax   = 256
	indexesInFlight = 8
	// rebuildPause separates attempts to rebuild the indexes, each of which reads
	// every footer.
	rebuildPause = time.Minute
	// repairInterval separates the looks for a chunk that has been put back.
	repairInterval = 20 * time.Second
	// inlineIdleMax is how long inline chunks stay in a head that gets no more. Only that
	// one object holds them, and a quiet cluster might otherwise never fold them. A
	// shorter time would add two puts to each write of a cluster that writes now and then.
	inlineIdleMax = 3 * time.Second
)

func (k *Maintainer) buildIndex(ctx context.Context) error {
	h, now := k.holder.Head(), k.archive.opts.Now()
	if h.Tip != k.tip {
		k.tip, k.tipSince = h.Tip, now
	}
	// Folding early leaves room for more inline chunks, or gives the last ones their objects.
	inline, idle := h.InlineBytes(), now.Sub(k.tipSince) >= inlineIdleMax
	early := inline > head.InlineBytesMax/4 || inline > 0 && (len(h.Voters) > 0 || idle)
	if !early && len(h.Chunks) < k.policy.IndexChunks {
		return nil
	}
	m, err := k.archive.fold(ctx, h.Manifest, h.Epoch, k.nextSerial)
	if err != nil {
		return err
	}
	return k.amend(ctx, head.Amendment{Index: m.Index})
}

// rebuildIndexes replaces them all, from the chunks' footers, if one is damaged.
func (k *Maintainer) rebuildIndexes(ctx context.Context) error {
	a, h := k.archive, k.holder.Head()
	if a.knownHarm().index <= h.Floor.Index || a.opts.Now().Before(k.rebuildAt) {
		return nil
	}
	a.opts.Logger.Warn("rebuilding the indexes, since one is damaged")
	k.rebuildAt = a.opts.Now().Add(rebuildPause)
	m, err := a.withGaps(ctx, h)
	if err != nil {
		return err
	}
	if m, err = a.fold(ctx, m, h.Epoch, k.nextSerial); err != nil {
		return err
	}
	a.withDamage(func(h *damageSet) { h.index = 0 })
	k.gcState = gcState{} // what was garbage may now stand in for a chunk that is lost
	return k.amend(ctx, head.Amendment{Index: m.Index})
}

// repairs is what the keeper knows of the chunks that the indexes list as unreadable, gaps among them.
type repairs struct {
	unreadable map[head.Index][]entry.Position // their ends, for each live index, so that none is read twice
	lookAt     time.Time                       // not before
}

// lookForRepairs has the indexes rebuilt once such a chunk has been put back. No reader would look at it again.
func (k *Maintainer) lookForRepairs(ctx context.Context) error {
	a, h, r := k.archive, k.holder.Head(), &k.repairs
	if a.opts.Now().Before(r.lookAt) || a.knownHarm().index > h.Floor.Index {
		return nil
	}
	r.lookAt = a.opts.Now().Add(repairInterval)
	unreadable, err := r.update(ctx, a, h.Manifest)
	if len(unreadable) == 0 {
		return err
	}
	listed, err := a.List(withoutRetries(ctx), objname.Folder(objname.ChunksPrefix, h.Cluster))
	for _, o := range listed {
		l, _ := objname.Parse(o.Name)
		if !slices.ContainsFunc(unreadable, func(p entry.Position) bool { return p.Index == l.Last && p.Checksum == l.Checksum }) {
			continue
		}
		if c, err := a.identifyChunk(withoutRetries(ctx), o); err != nil {
			return err
		} else if c.Last.Index == l.Last {
			a.withDamage(func(h *damageSet) { h.index = max(h.index, l.Last) })
			k.rebuildAt = time.Time{} // repairInterval is pause enough
		}
	}
	return err
}

// update returns the ends of m's live chunks that are listed as unreadable.
func (r *repairs) update(ctx context.Context, a *Archive, m head.Manifest) (all []entry.Position, _ error) {
	indexes, err := a.indexes(ctx, m)
	if err != nil {
		return nil, err
	}
	unreadable := make(map[head.Index][]entry.Position, len(indexes))
	for _, x := range indexes {
		ends, known := r.unreadable[x]
		if !known {
			t, err := a.table(ctx, source{index: x})
			if err != nil {
				return nil, err
			}
			for i := range t.chunks {
				if t.chunks[i].check() != nil {
					ends = append(ends, t.chunks[i].Last)
				}
			}
		}
		unreadable[x], all = ends, append(all, ends...)
	}
	r.unreadable = unreadable
	return slices.DeleteFunc(all, func(p entry.Position) bool { return p.Index <= m.Floor.Index }), nil
}

// fold returns m with all its chunks in indexes. A drain names more chunks in the time of one put than an index takes,
// so the indexes go up side by side, but for one that takes in others: it reads those from the bucket.
func (a *Archive) fold(ctx context.Context, m head.Manifest, epoch entry.Epoch, nextSerial func() uint64) (head.Manifest, error) {
	indexes, err := a.indexes(ctx, m)
	if err != nil {
		return m, err
	}
	var built []builtIndex
	for len(m.Chunks) > 0 {
		if kept, _ := planMerge(indexes, a.opts.mergeBytes()); kept < len(indexes) || len(built) == indexesInFlight {
			if err := a.putIndexes(ctx, built); err != nil {
				return m, err
			}
			built = nil
		}
		x, err := a.newIndex(ctx, indexes, m.Chunks, epoch, nextSerial())
		if err != nil {
			return m, err
		}
		built, indexes = append(built, x), append(slices.Clip(x.table.earlier), x.Index)
		m = m.Amend(head.Amendment{Index: x.Index})
	}
	return m, a.putIndexes(ctx, built)
}

type builtIndex struct {
	head.Index
	table  *table
	object []byte
}

func (a *Archive) putIndexes(ctx context.Context, built []builtIndex) error {
	return pipeline(ctx, a, built, nil, func(ctx context.Context, x builtIndex) (builtIndex, error) {
		return x, a.putWithRetries(ctx, objname.Index(x.Index), x.object)
	}, func(x builtIndex) error {
		a.tables.add(objname.Index(x.Index), x.table, x.table.size())
		return nil
	})
}

// newIndex builds the index that follows those, and takes in the first of the unfolded chunks.
func (a *Archive) newIndex(ctx context.Context, indexes []head.Index, unfolded []head.Chunk, epoch entry.Epoch, serial uint64) (builtIndex, error) {
	kept, level := planMerge(indexes, a.opts.mergeBytes())
	var sources []source
	for _, x := range indexes[kept:] {
		sources = append(sources, source{index: x})
	}
	folded := chunksToIndex(unfolded, a.opts.mergeBytes())
	if err := a.UploadInline(ctx, folded); err != nil {
		return builtIndex{}, err
	}
	for _, c := range folded {
		sources = append(sources, source{chunk: c})
	}
	chunks, keys, err := a.merge(ctx, sources)
	if err != nil {
		return builtIndex{}, err
	}

	t, last := &table{earlier: indexes[:kept], chunks: chunks}, chunks[len(chunks)-1]
	x := head.Index{Cluster: last.Cluster, Epoch: epoch, Serial: serial, Level: level, After: chunks[0].After, Last: last.Last, Wall: last.Wall}
	name := objname.Index(x)
	data := appendSection(a.opts.Keys, nil, name, appendIndexTable(nil, t))
	x.Keys = int64(len(data))
	data = appendSection(a.opts.Keys, data, name, keys)
	x.Bytes, x.KeysWeight = int64(len(data)), int64(len(keys))
	return builtIndex{x, t, data}, nil
}

// chunksToIndex returns the chunks that one index takes in: at least one, and no more
// than have bytesMax of footers.
func chunksToIndex(chunks []head.Chunk, bytesMax int64) []head.Chunk {
	var bytes int64
	for i, c := range chunks {
		bytes += source{chunk: c}.keysCost()
		if i == foldChunksMax || i > 0 && bytes > bytesMax {
			return chunks[:i]
		}
	}
	return chunks
}

// planMerge returns how many of the indexes a new one leaves alone, and its level.
func planMerge(indexes []head.Index, mergeBytesMax int64) (kept, level int) {
	var bytes int64
	for kept = len(indexes); kept >= fanIn-1; kept, level = kept-(fanIn-1), level+1 {
		peers := indexes[kept-(fanIn-1) : kept]
		for _, x := range peers {
			bytes += source{index: x}.keysCost()
		}
		if bytes > mergeBytesMax || slices.ContainsFunc(peers, func(x head.Index) bool { return x.Level != level }) {
			break
		}
	}
	return kept, level
}

// merge returns the chunks and keys of consecutive sources.
func (a *Archive) merge(ctx context.Context, sources []source) (chunks []layout, keys keyList, err error) {
	var lists []keyList
	type contents struct {
		chunks []layout
		keys   keyList
	}
	err = pipeline(ctx, a, sources, nil, func(ctx context.Context, s source) (contents, error) {
		t, err := a.table(ctx, s)
		if !s.isIndex() && IsDamage(err) {
			// Waiting for this chunk would let the head grow without bound.
			a.opts.Logger.Error("indexing a chunk as unreadable", "error", err)
			return contents{chunks: []layout{{Chunk: s.chunk.Uploaded()}}}, nil
		}
		if err != nil {
			return contents{}, err
		}
		keys, err := a.keys(ctx, s)
		return contents{chunks: t.chunks, keys: keys}, err
	}, func(t contents) error {
		chunks, lists = append(chunks, t.chunks...), append(lists, t.keys)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	keys, err = mergeKeys(lists)
	return chunks, keys, err
}
