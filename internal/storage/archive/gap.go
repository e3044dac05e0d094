package archive

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/chain"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// If an index and one of its chunks are both lost, not even the chunk's name is known. Rebuilt indexes
// then list a gap: a chunk of epoch 0, which no leader has, over the entries that cannot be accounted for.
// Its object never exists, so to readers and to the keeper it is one more chunk that is missing.
// A leader names one too, in place of a file of the backlog that is damaged on every node.

func gap(cluster uint64, after, last entry.Position, wall int64) head.Chunk {
	return head.Chunk{Cluster: cluster, After: after, Last: last, Wall: wall, Bytes: 1 + trailerBytes}
}

func isGap(c head.Chunk) bool { return c.Epoch == 0 }

// withGaps is withoutIndexes for all that h retains, and bridges what is lost.
//
// The checksum chain cannot be followed over a gap, and the bucket also holds chunks of other
// histories. But an epoch has one log. So a chunk is of this history if it ends in the epoch of a
// position that is known to be, and no later. Before a recovery, even that may not hold.
func (a *Archive) withGaps(ctx context.Context, h head.Head) (head.Manifest, error) {
	m := h.Manifest
	found, err := a.findChunks(ctx, m, m.Floor.Index)
	if err != nil {
		return m, err
	}
	known := []entry.Position{m.Index.After} // all that is known of the earlier indexes, if this one is lost
	for _, s := range m.Snapshots {
		known = append(known, s.At)
	}
	indexes, err := a.indexes(ctx, m)
	if err != nil && !IsDamage(err) {
		return m, err
	}
	for _, x := range indexes {
		known = append(known, x.Last)
		switch t, err := a.table(ctx, source{index: x}); {
		case err == nil: // it knows the names of its own lost chunks
			found = append(found, slices.DeleteFunc(t.chunkList(), isGap)...)
		case !IsDamage(err):
			return m, err
		}
	}
	return bridge(m, found, known, h.Recovered), nil
}

// bridge replaces m's index by those of the chunks found that lead up to a known position, and by gaps.
func bridge(m head.Manifest, found []head.Chunk, known []entry.Position, recovered entry.Epoch) head.Manifest {
	isOurs := func(p entry.Position) bool {
		return slices.ContainsFunc(known, func(k entry.Position) bool {
			return k == p || k.Epoch == p.Epoch && k.Index > p.Index && p.Epoch >= recovered
		})
	}

	endingAt, end, wall := chain.ByEnd(withoutStrays(found, m.Floor.Index)), m.Index.Last, m.Index.Wall
	for end.Index > m.Floor.Index {
		run := chain.To(endingAt, end, m.Floor.Index)
		if len(run) == 0 {
			known = append(known, end)
			start := entry.Origin
			if m.Floor.Index > 0 {
				start = m.Floor
			}
			for p := range endingAt {
				if start.Index < p.Index && p.Index < end.Index && isOurs(p) {
					start = p
				}
			}
			run = []head.Chunk{gap(m.Index.Cluster, start, end, wall)}
		}
		m.Chunks, end, wall = slices.Concat(run, m.Chunks), run[0].After, run[0].Wall
	}
	m.Index = head.Index{}
	return m
}

// withoutStrays leaves out each chunk that follows none, and begins inside a later writer's. No head has named
// it, since a leader uploads only what the head lacks. To name it now would put the start of that other in a gap.
func withoutStrays(chunks []head.Chunk, floor entry.Index) (kept []head.Chunk) {
	slices.SortStableFunc(chunks, func(x, y head.Chunk) int { return cmp.Compare(x.After.Index, y.After.Index) })
	ends := map[entry.Position]bool{}
	for _, c := range chunks {
		if c.After.Index <= floor || ends[c.After] || !slices.ContainsFunc(kept, func(other head.Chunk) bool {
			return other.Epoch > c.Epoch && other.After.Index < c.After.Index && c.After.Index < other.Last.Index
		}) {
			kept, ends[c.Last] = append(kept, c), true
		}
	}
	return kept
}

// gapsAmong returns the labels of the gaps among the named objects.
func gapsAmong(named map[string]int64) (gaps []objname.Parsed) {
	for name, bytes := range named {
		if bytes != 1+trailerBytes {
			continue
		}
		if l, _ := objname.Parse(name); l.Kind == objname.ChunksPrefix && l.Writer == 0 {
			gaps = append(gaps, l)
		}
	}
	return gaps
}

// inGap reports whether o is a chunk that must stay, since it may belong in one of the gaps.
func inGap(o DataObject, gaps []objname.Parsed) bool {
	return o.Kind == objname.ChunksPrefix && slices.ContainsFunc(gaps, func(g objname.Parsed) bool { return g.First <= o.Last && o.Last <= g.Last })
}

// mayDisplace reports whether o is a chunk that rebuilt indexes could name in place of a sound one, were
// another lost. That is an attempt at h's own history which reaches from one of h's chunks into another.
// It stays until the floor has passed it, since a delete that was sent may land after the rebuild.
func (a *Archive) mayDisplace(ctx context.Context, o DataObject, h head.Head, chunks []head.Chunk) (bool, error) {
	// Once this epoch has flushed, an earlier one's entries past the tip are of another history.
	if o.Kind != objname.ChunksPrefix || o.Last <= h.Floor.Index || o.Last > h.Tip.Index && h.Tip.Epoch == h.Epoch {
		return false, nil
	}
	// Of two that end together a rebuild takes the later writer's.
	i := sort.Search(len(chunks), func(i int) bool { return chunks[i].Last.Index >= o.Last })
	if i < len(chunks) && chunks[i].After.Index < o.First && chunks[i].Epoch >= o.Writer {
		return false, nil
	}
	c, err := a.identifyChunk(withoutRetries(ctx), o.Object)
	if err != nil || c.Last.Index != o.Last {
		return false, err
	}
	kinship, err := a.Kinship(ctx, h.Manifest, c.Last)
	return kinship != OffHistory, err
}

// SkipTo returns m with a gap that leads to a later snapshot.
func SkipTo(m head.Manifest, s head.Snapshot) head.Manifest {
	m = m.Extend([]head.Chunk{gap(s.Cluster, m.Tip, s.At, s.Wall)})
	return m.Amend(head.Amendment{Snapshots: append(slices.Clip(m.Snapshots), s), Draft: new(head.Draft)})
}
