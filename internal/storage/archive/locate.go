package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A filter picks runs of history by where they start and end. If it picks a
// run it must also pick every run that contains it.
type filter func(after, last entry.Position) bool

func everything(_, _ entry.Position) bool { return true }

// entriesAfter picks the runs that hold an entry after that one.
func entriesAfter(index entry.Index) filter {
	return func(_, last entry.Position) bool { return last.Index > index }
}

// above narrows f to the history that m retains.
func (f filter) above(m head.Manifest) filter {
	return func(after, last entry.Position) bool { return last.Index > m.Floor.Index && f(after, last) }
}

// A source is where the table and keys of a run of history are to be had: an
// index, or else the footer of a chunk.
type source struct {
	index head.Index
	chunk head.Chunk
}

func (s source) isIndex() bool { return s.index != head.Index{} }

// keysCost is what budgets count for s's table and keys. They take up to three times that, packed and unpacked.
func (s source) keysCost() int64 {
	if s.isIndex() {
		return max(s.index.Bytes, s.index.KeysWeight/2)
	}
	return max(s.chunk.Bytes-s.chunk.Footer, s.chunk.KeysWeight/2)
}

// sources returns those of m's that want picks, oldest first.
func (a *Archive) sources(ctx context.Context, m head.Manifest, want filter) ([]source, error) {
	want = want.above(m)
	var sources []source
	if m.Index != (head.Index{}) && want(m.Floor, m.Index.Last) {
		indexes, err := a.indexes(ctx, m)
		if err != nil {
			return nil, err
		}
		for _, x := range indexes {
			if want(x.After, x.Last) {
				sources = append(sources, source{index: x})
			}
		}
	}
	for _, c := range m.Chunks {
		if want(c.After, c.Last) {
			sources = append(sources, source{chunk: c})
		}
	}
	return sources, nil
}

// indexes returns the live ones, oldest first.
func (a *Archive) indexes(ctx context.Context, m head.Manifest) ([]head.Index, error) {
	if m.Index == (head.Index{}) {
		return nil, nil
	}
	t, err := a.table(ctx, source{index: m.Index})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Concat(t.earlier, []head.Index{m.Index}), func(x head.Index) bool {
		return x.Last.Index <= m.Floor.Index
	}), nil
}

// chunks returns the live ones that want picks, oldest first.
func (a *Archive) chunks(ctx context.Context, m head.Manifest, want filter) ([]head.Chunk, error) {
	sources, err := a.sources(ctx, m, want)
	if err != nil {
		return nil, err
	}
	want = want.above(m)
	var chunks []head.Chunk
	err = pipeline(ctx, a, sources, nil, func(ctx context.Context, s source) (*table, error) {
		if s.isIndex() {
			return a.table(ctx, s)
		}
		return &table{chunks: []layout{{Chunk: s.chunk}}}, nil // the head says enough
	}, func(t *table) error {
		for _, l := range t.chunks {
			if want(l.After, l.Last) {
				chunks = append(chunks, l.Chunk)
			}
		}
		return nil
	})
	return chunks, err
}

func (a *Archive) table(ctx context.Context, s source) (*table, error) {
	o, offset, bytes := chunkObject(s.chunk), s.chunk.Footer, s.chunk.Bytes-trailerBytes-s.chunk.Footer
	if s.isIndex() {
		o, offset, bytes = a.indexObject(s.index), 0, s.index.Keys
	}
	if t, ok := a.tables.get(o.name); ok {
		return t, nil
	}
	sections, err := a.fetch(ctx, o, offset, bytes)
	if err != nil {
		return nil, err
	}
	t, err := s.decodeTable(sections)
	if err != nil {
		return nil, a.damaged(o.name, err)
	}
	a.tables.add(o.name, t, t.size())
	return t, nil
}

// decodeTable also checks the table against what the head said of it.
func (s source) decodeTable(packed []section) (*table, error) {
	mismatch := fmt.Errorf("%w: it covers other entries than it should", codec.ErrCorrupt)
	if !s.isIndex() {
		t, err := decodeFooter(packed, s.chunk.Bytes)
		if err == nil && t.chunks[0].Chunk != s.chunk.Uploaded() {
			return nil, mismatch
		}
		return t, err
	}
	raw, err := packed[0].unpack(nil)
	if err != nil {
		return nil, err
	}
	t, err := decodeIndexTable(raw)
	if err == nil && (t.chunks[0].After != s.index.After || t.chunks[len(t.chunks)-1].Last != s.index.Last) {
		return nil, mismatch
	}
	return t, err
}

// keys unpacks s's list, for which the caller has counted s.keysCost.
func (a *Archive) keys(ctx context.Context, s source) (keyList, error) {
	var (
		o      object
		packed section
	)
	if s.isIndex() {
		o = a.indexObject(s.index)
		sections, err := a.fetchCached(ctx, o, s.index.Keys, s.index.Bytes-s.index.Keys)
		if err != nil {
			return nil, err
		}
		packed = sections[0]
	} else {
		t, err := a.table(ctx, s)
		if err != nil {
			return nil, err
		}
		o, packed = chunkObject(s.chunk), t.keys
	}
	raw, err := packed.unpack(nil)
	if err != nil {
		return nil, a.damaged(o.name, err)
	}
	return raw, nil
}

func chunkObject(c head.Chunk) object {
	return object{name: objname.Chunk(c), inline: c.Inline, spilled: c.Epoch == spillEpoch, namedBy: func(_ context.Context, m head.Manifest) bool {
		return c.Last.Index > m.Floor.Index || m.Prelude.Spans(c.Last.Index)
	}}
}

func (a *Archive) indexObject(x head.Index) object {
	return object{name: objname.Index(x), namedBy: func(ctx context.Context, m head.Manifest) bool {
		if m.Index == x {
			return true
		}
		live, _ := a.indexes(ctx, m) // on failure, reading the head again is sound advice
		return slices.Contains(live, x)
	}}
}
