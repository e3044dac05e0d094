package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A snapshot is numbered parts that hold its keys in order, and an object for the rest.
// A part has three runs of sections, so that a restore reads only the last, and one
// value takes one request:
//
//	blocks    of its large values, in the order of their keys. For each: its key, its revision, and its bytes
//	table     one section. For each block: its first key behind its length, and its bytes
//	keys      each behind its length, and then as entry.AppendVersion writes it
//
// The other object has a section for the state's meta, and one that says for each part:
//
//	key       its first, behind its length
//	uvarints  the offset of its table, that of its keys, its bytes

// decodersMax bounds the cores that reading a snapshot's keys, or many values, takes.
const decodersMax = 8

// A partLayout says where a part's sections are.
type partLayout struct {
	firstKey               []byte
	tableAt, keysAt, bytes int64
}

// A valueBlock is a section of a part's large values.
type valueBlock struct {
	firstKey      []byte
	offset, bytes int64
}

// A Loader replaces each of kvs that needs loading with a copy that has its value. It may
// use the memory of buffer for that. If a value is nowhere to be had, it fails with
// a *DamageError, ErrNotRetained or store.Compacted. With the first, it has loaded all the others.
type Loader = func(ctx context.Context, kvs []*entry.KeyValue, buffer []byte) error

// AllKeys returns state's, in order.
func AllKeys(state *store.State) []*entry.KeyValue {
	keys := make([]*entry.KeyValue, 0, state.Keys())
	_ = state.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool { // a State never fails
		keys = append(keys, kv)
		return true
	})
	return keys
}

// decodePartLayouts decodes the second of a meta's sections, which must list so many parts.
func decodePartLayouts(meta []section, parts int) (layouts []partLayout, err error) {
	if len(meta) != 2 {
		return nil, fmt.Errorf("%w: truncated", codec.ErrCorrupt)
	}
	raw, err := meta[1].unpack(nil)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(raw)
	for r.Len() > 0 {
		layouts = append(layouts, partLayout{r.Bytes(), int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())})
	}
	if len(layouts) != parts {
		r.Fail(fmt.Sprintf("%d of its %d parts are there", parts, len(layouts)))
	}
	return layouts, r.Err()
}

type part struct {
	name   string
	keys   []*entry.KeyValue
	weight int
	partLayout
}

func (p *packer) packPart(keys []*entry.KeyValue, blockBytes int) partLayout {
	var table []byte
	for i, kv := range keys {
		if kv.Value.Large() && !kv.NeedsLoading() {
			if len(p.block) == 0 {
				table = codec.AppendBytes(table, kv.Key)
			}
			p.block = appendNumbers(codec.AppendBytes(p.block, kv.Key), kv.ModRevision)
			p.block = codec.AppendBytes(p.block, kv.Value.Stored())
		}
		if start := len(p.object); len(p.block) >= blockBytes || len(p.block) > 0 && i == len(keys)-1 {
			p.endBlock()
			table = appendNumbers(table, int64(len(p.object)-start))
		}
	}
	l := partLayout{firstKey: keys[0].Key, tableAt: int64(len(p.object))}
	p.object = appendSection(p.ring, p.object, p.name, table)
	l.keysAt = int64(len(p.object))
	p.appendKeys(keys, blockBytes)
	l.bytes = int64(len(p.object))
	return l
}

func (p *packer) appendKeys(keys []*entry.KeyValue, blockBytes int) {
	for i, kv := range keys {
		if p.block = entry.AppendVersion(codec.AppendBytes(p.block, kv.Key), kv); len(p.block) >= blockBytes || i == len(keys)-1 {
			p.endBlock()
		}
	}
}

func decodeValueBlocks(s section) (blocks []valueBlock, err error) {
	raw, err := s.unpack(nil)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(raw)
	for offset := int64(0); r.Len() > 0; offset += blocks[len(blocks)-1].bytes {
		blocks = append(blocks, valueBlock{r.Bytes(), offset, int64(r.Uvarint())})
	}
	return blocks, r.Err()
}

// decodeKeys gives each key memory of its own, to be freed when it changes.
func decodeKeys(sections []section) (keys []*entry.KeyValue, err error) {
	var (
		raw []byte
		kv  entry.KeyValue
	)
	for _, s := range sections {
		if raw, err = s.unpack(raw); err != nil {
			return nil, err
		}
		r := codec.NewReader(raw)
		for r.Len() > 0 {
			if entry.ReadVersion(&r, r.Bytes(), &kv) == nil {
				r.Fail("a key has no version")
			}
			keys = append(keys, kv.Clone())
		}
		if r.Err() != nil {
			return nil, r.Err()
		}
		maybeYield(len(raw))
	}
	return keys, nil
}

func snapshotObject(s head.Snapshot, name string) object {
	return object{name: name, namedBy: func(_ context.Context, m head.Manifest) bool {
		return slices.Contains(m.SnapshotsAndSalvage(), s) || s == m.Prelude.Snapshot || s == m.Draft.Outline
	}}
}

// readMeta returns the state's meta, still packed, and the table of s's parts.
func (a *Archive) readMeta(ctx context.Context, s head.Snapshot) (section, *table, error) {
	name := objname.Meta(s)
	sections, err := a.fetch(ctx, snapshotObject(s, name), 0, 0)
	if err != nil {
		return nil, nil, err
	}
	t := new(table)
	if t.parts, err = decodePartLayouts(sections, s.Parts); err != nil {
		return nil, nil, a.damaged(name, err)
	}
	a.tables.add(name, t, t.size())
	return sections[0], t, nil
}

// contents returns the table of s's parts.
func (a *Archive) contents(ctx context.Context, s head.Snapshot) (t *table, err error) {
	t, known := a.tables.get(objname.Meta(s))
	if !known {
		_, t, err = a.readMeta(ctx, s)
	}
	return t, err
}

func partsOf(s head.Snapshot, t *table) []part {
	parts := make([]part, len(t.parts))
	for i, l := range t.parts {
		parts[i] = part{name: objname.Part(s, i), partLayout: l}
	}
	return parts
}

// readSnapshot passes the keys of s's parts to use, in order, and returns its meta.
// It reads no large value.
func (a *Archive) readSnapshot(ctx context.Context, s head.Snapshot, use func([]*entry.KeyValue) error) (meta []byte, err error) {
	packed, t, err := a.readMeta(ctx, s)
	if err != nil {
		return nil, err
	}
	if meta, err = packed.unpack(nil); err != nil {
		return nil, a.damaged(objname.Meta(s), err)
	}
	// Only a part's download is weighed: its keys are there to stay.
	weigh := func(p part) int64 { return p.bytes - p.keysAt }
	buffers := a.newBuffers()
	decoding := make(chan struct{}, decodersMax)
	return meta, pipeline(ctx, a, partsOf(s, t), weigh, func(ctx context.Context, p part) ([]*entry.KeyValue, error) {
		buffer := buffers.get(weigh(p))
		defer buffers.put(buffer)
		_, sections, err := a.download(ctx, snapshotObject(s, p.name), p.keysAt, weigh(p), buffer)
		if err != nil {
			return nil, err
		}
		decoding <- struct{}{}
		defer func() { <-decoding }()
		keys, err := decodeKeys(sections)
		if err != nil {
			return nil, a.damaged(p.name, err)
		}
		return keys, nil
	}, use)
}

// LoadSnapshot returns the state that s holds, without its large values.
func (a *Archive) LoadSnapshot(ctx context.Context, s head.Snapshot) (*store.State, error) {
	state, err := a.LoadParts(ctx, s)
	if err == nil && (state.Position() != s.At || state.Bytes() != s.Weight) {
		return nil, a.damaged(objname.Meta(s), fmt.Errorf("%w: it is not the state that the head describes", codec.ErrCorrupt))
	}
	return state, err
}

// LoadParts is LoadSnapshot for one whose Weight is only a guess.
func (a *Archive) LoadParts(ctx context.Context, s head.Snapshot) (*store.State, error) {
	var parts [][]*entry.KeyValue
	progress := a.newProgress("loading a snapshot", s.Parts)
	meta, err := a.readSnapshot(ctx, s, func(keys []*entry.KeyValue) error {
		parts = append(parts, keys)
		progress.advance()
		return nil
	})
	if err != nil {
		return nil, err
	}
	state, err := store.Load(meta, parts)
	if err != nil {
		return nil, a.damaged(objname.Meta(s), err)
	}
	return state, nil
}
