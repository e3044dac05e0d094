package archive

import (
	"bytes"
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file finds large values in snapshots.

func (s *search) inSnapshot(ctx context.Context, snapshot head.Snapshot, wants []want) (err error) {
	if len(wants) == 0 {
		return nil
	}
	contents, err := s.contents(ctx, snapshot)
	if err != nil {
		return s.tolerate(err)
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
	if err != nil {
		return err
	}
	return s.readSpans(ctx, slices.Concat(spans...), s.pickFromPart)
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

// pickFromPart knows a value by its key and revision. The checksum only detects damage,
// since a client can give its own value that of any other. The wants are in key order.
func (s *search) pickFromPart(block *Scratch, wants []want) error {
	r := codec.NewReader(block.raw)
	for r.Len() > 0 && len(wants) > 0 {
		key, revision, value := r.Bytes(), int64(r.Uvarint()), r.Bytes()
		for ; len(wants) > 0 && bytes.Compare(s.kvs[wants[0].i].Key, key) <= 0; wants = wants[1:] {
			if kv := s.kvs[wants[0].i]; bytes.Equal(kv.Key, key) && kv.ModRevision == revision && kv.ValueID().Matches(value) {
				s.deliver(wants[0], value)
			}
		}
	}
	return r.Err()
}
