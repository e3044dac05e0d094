package archive

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// Indexes keep the head small. The chunks that the head lists are moved into a new index. That
// index also lists every earlier index, so the head names only the newest.
//
// Indexes are merged in levels, as in an LSM tree. If the last fanIn-1 indexes have the same
// level as the new one, it absorbs them and goes up a level. An hour of history then takes a
// few dozen indexes at most, and a key that changes often appears in only a few of them.

const (
	fanIn = 8
	// indexChunksMax bounds the chunks that go into one new index, so that a backlog is
	// cleared in steps.
	indexChunksMax = 256
	// rebuildPause separates attempts to rebuild the indexes, each of which reads
	// every footer.
	rebuildPause = time.Minute
	// inlineIdleMax is how long inline chunks stay in the head after the last write. The head
	// is their only copy, and an idle cluster might otherwise never upload them. A shorter
	// time would add two puts to each write of a cluster that writes only occasionally.
	inlineIdleMax = 3 * time.Second
)

// buildIndex moves the chunks that the head lists into a new index, if that is due.
func (mt *Maintainer) buildIndex(ctx context.Context) error {
	h := mt.holder.Head()
	now := mt.archive.opts.Now()
	if h.Tip != mt.tip {
		mt.tip, mt.tipSince = h.Tip, now
	}
	// Inline chunks are indexed early: to make room for more, or to give them objects of their
	// own once no more are expected.
	inline := h.InlineBytes()
	idle := now.Sub(mt.tipSince) >= inlineIdleMax
	early := inline > head.InlineBytesMax/4 || inline > 0 && (len(h.Voters) > 0 || idle)
	if !early && len(h.Chunks) < mt.policy.IndexChunks {
		return nil
	}
	x, err := mt.archive.writeIndex(ctx, h.Manifest, h.Epoch, mt.nextSerial())
	if err != nil {
		return err
	}
	return mt.amend(ctx, head.Amendment{Index: x})
}

// rebuildIndexes replaces all indexes with new ones built from the chunks' footers, if a live
// index has been reported damaged.
func (mt *Maintainer) rebuildIndexes(ctx context.Context) error {
	a := mt.archive
	m := mt.holder.Head().Manifest
	var found damageSet
	a.withDamage(func(h *damageSet) { found = *h })
	if found.index <= m.Floor.Index || a.opts.Now().Before(mt.rebuildAt) {
		return nil
	}
	a.opts.Logger.Warn("rebuilding the indexes, since one is damaged")
	mt.rebuildAt = a.opts.Now().Add(rebuildPause)
	m, err := a.withoutIndexes(ctx, m, m.Floor.Index)
	if err != nil {
		return err
	}
	for len(m.Chunks) > 0 {
		x, err := a.writeIndex(ctx, m, mt.holder.Head().Epoch, mt.nextSerial())
		if err != nil {
			return err
		}
		m = m.Amend(head.Amendment{Index: x})
	}
	a.withDamage(func(h *damageSet) { h.index = 0 })
	return mt.amend(ctx, head.Amendment{Index: m.Index})
}

// writeIndex uploads the index that follows m.Index. It covers m.Chunks, or as many of the
// first of them as fit.
func (a *Archive) writeIndex(ctx context.Context, m head.Manifest, epoch entry.Epoch, serial uint64) (head.Index, error) {
	indexes, err := a.indexes(ctx, m)
	if err != nil {
		return head.Index{}, err
	}
	kept, level := planMerge(indexes, a.opts.mergeBytes())
	var sources []source
	for _, x := range indexes[kept:] {
		sources = append(sources, source{index: x})
	}
	indexed := chunksToIndex(m.Chunks, a.opts.mergeBytes())
	if err := a.UploadInline(ctx, indexed); err != nil {
		return head.Index{}, err
	}
	for _, c := range indexed {
		sources = append(sources, source{chunk: c})
	}
	chunks, keys, err := a.merge(ctx, sources)
	if err != nil {
		return head.Index{}, err
	}

	t := &table{earlier: indexes[:kept], chunks: chunks}
	last := chunks[len(chunks)-1]
	x := head.Index{Cluster: last.Cluster, Epoch: epoch, Serial: serial, Level: level, After: chunks[0].After, Last: last.Last, Wall: last.Wall}
	name := IndexName(x)
	data := appendSection(nil, name, appendIndexTable(nil, t))
	x.Keys = int64(len(data))
	data = appendSection(data, name, keys)
	x.Bytes = int64(len(data))
	if err := a.putWithRetries(ctx, name, data); err != nil {
		return head.Index{}, err
	}
	a.tables.add(name, t, t.size())
	return x, nil
}

// chunksToIndex returns the leading chunks that go into one index. It takes at least one, and
// stops at indexChunksMax chunks or at bytesMax of footers.
func chunksToIndex(chunks []head.Chunk, bytesMax int64) []head.Chunk {
	var bytes int64
	for i, c := range chunks {
		bytes += c.Bytes - c.Footer
		if i == indexChunksMax || i > 0 && bytes > bytesMax {
			return chunks[:i]
		}
	}
	return chunks
}

// planMerge returns how many of the oldest indexes are kept, and the level of the new index,
// which absorbs the others.
func planMerge(indexes []head.Index, mergeBytesMax int64) (kept, level int) {
	var bytes int64
	for kept = len(indexes); kept >= fanIn-1; kept, level = kept-(fanIn-1), level+1 {
		peers := indexes[kept-(fanIn-1) : kept]
		for _, x := range peers {
			bytes += x.Bytes
		}
		if bytes > mergeBytesMax || slices.ContainsFunc(peers, func(x head.Index) bool { return x.Level != level }) {
			break
		}
	}
	return kept, level
}

// merge returns the chunk layouts and the merged key list of consecutive sources.
func (a *Archive) merge(ctx context.Context, sources []source) (chunks []layout, keys keyList, err error) {
	var lists []keyList
	err = pipeline(ctx, a, sources, nil, func(ctx context.Context, s source) (table, error) {
		t, err := a.table(ctx, s)
		if !s.isIndex() && isDamage(err) {
			// Index the chunk without its contents. Failing instead would let the head grow
			// without bound.
			a.opts.Logger.Error("indexing a chunk as unreadable", "error", err)
			return table{chunks: []layout{{Chunk: s.chunk.Uploaded()}}}, nil
		}
		if err != nil {
			return table{}, err
		}
		keys, err := a.keys(ctx, s)
		return table{chunks: t.chunks, keys: keys}, err
	}, func(t table) error {
		chunks, lists = append(chunks, t.chunks...), append(lists, t.keys)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	keys, err = mergeKeys(lists)
	return chunks, keys, err
}
