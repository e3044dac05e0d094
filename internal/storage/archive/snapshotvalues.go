package archive

import (
	"bytes"
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file finds large values in snapshots.

// inSnapshot looks for each of wants, which are not from after the snapshot, in the layer that its revision leads to.
// Snapshots share layers, and a layer is searched once.
func (s *search) inSnapshot(ctx context.Context, snapshot head.Snapshot, wants []want) error {
	if len(wants) == 0 {
		return nil
	}
	chain := snapshot.Chain()
	shares := make([][]want, len(chain))
	if len(chain) == 1 {
		shares[0], wants = wants, nil
	}
	for _, w := range wants {
		i := layers.Holding(chain, w.revision)
		shares[i] = append(shares[i], w)
	}
	var places []int
	for i, layer := range chain {
		if len(shares[i]) > 0 && !slices.ContainsFunc(s.searched, layer.Is) {
			places, s.searched = append(places, i), append(s.searched, layer)
		}
	}
	spans, err := collect(ctx, s.Archive, places, func(ctx context.Context, i int) ([]span, error) { return s.spansIn(ctx, chain[i], shares[i]) })
	if err != nil {
		return err
	}
	return s.readSpans(ctx, slices.Concat(spans...), s.pickFromPart)
}

// spansIn returns what to read of a snapshot's own parts.
func (s *search) spansIn(ctx context.Context, snapshot head.Snapshot, wants []want) ([]span, error) {
	contents, err := s.contents(ctx, snapshot)
	if err != nil {
		return nil, s.tolerate(err)
	}
	slices.SortFunc(wants, func(x, y want) int { return bytes.Compare(s.kvs[x.i].Key, s.kvs[y.i].Key) })
	before := func(w want, key []byte) bool { return bytes.Compare(s.kvs[w.i].Key, key) < 0 }

	type wantedPart struct {
		number int
		wants  []want
	}
	var parts []wantedPart
	divide(wants, len(contents.parts), func(w want, i int) bool { return before(w, contents.parts[i].firstKey) }, func(i int, wants []want) {
		parts = append(parts, wantedPart{i, wants})
	})
	spans, err := collect(ctx, s.Archive, parts, func(ctx context.Context, p wantedPart) (spans []span, _ error) {
		o := snapshotObject(snapshot, objname.Part(snapshot, p.number))
		blocks, err := s.valueBlocks(ctx, o, contents.parts[p.number])
		divide(p.wants, len(blocks), func(w want, i int) bool { return before(w, blocks[i].firstKey) }, func(i int, wants []want) {
			spans = s.addBlock(spans, o, wantedBlock{blocks[i].offset, blocks[i].bytes, wants})
		})
		return spans, s.tolerate(err)
	})
	return slices.Concat(spans...), err
}

// valueBlocks returns the table of a part.
func (a *Archive) valueBlocks(ctx context.Context, o object, l partLayout) ([]valueBlock, error) {
	if t, ok := a.tables.get(o.name); ok {
		return t.valueBlocks, nil
	}
	sections, err := a.fetch(ctx, o, l.tableAt, l.keysAt-l.tableAt)
	if err != nil {
		return nil, err
	}
	t := new(table)
	if t.valueBlocks, err = decodeValueBlocks(sections[0]); err != nil {
		return nil, a.damaged(o.name, err)
	}
	a.tables.add(o.name, t, t.size())
	return t.valueBlocks, nil
}

// pickFromPart delivers those of wants, which are in key order, that a block has.
func (s *search) pickFromPart(block *Scratch, wants []want) error {
	return matchValues(block.raw, len(wants), func(i int) *entry.KeyValue { return s.kvs[wants[i].i] }, func(i int, value []byte) { s.deliver(wants[i], value) })
}
