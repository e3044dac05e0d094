package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/yield"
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
//	blocks    of the large values that it does not leave to its layers, in the order of their keys: see valueblock.go
//	table     one section. For each block: its first key behind its length, and its bytes
//	keys      each behind its length, and then as entry.AppendVersion writes it
//
// The other object has a section for the state's meta, and one that has its inheritance, if any, and then says for each part:
//
//	key       its first, behind its length
//	uvarints  the offset of its table, that of its keys, its bytes

// decodersMax bounds the cores that reading a snapshot's keys, or many values, takes.
const decodersMax = 8

// keysBetweenYields are listed in about a millisecond.
const keysBetweenYields = 16 << 10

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
	for kv := range state.Versions {
		if keys = append(keys, kv); len(keys)%keysBetweenYields == 0 {
			yield.Yield()
		}
	}
	return keys
}

// appendInheritance appends nothing for a whole snapshot. Otherwise it begins with a 0, which is no key's length:
//
//	uvarints  0, the weight that is inherited, the number of layers
//	and for each layer its position, and as uvarints its epoch, serial, wall, weight and parts
//
// The head says the same. This is for the time when that is lost.
func appendInheritance(b []byte, in head.Inheritance) []byte {
	list := in.Layers.List()
	if len(list) > 0 {
		b = appendNumbers(b, 0, in.Inherited, int64(len(list)))
	}
	for _, l := range list {
		b = appendNumbers(entry.AppendPosition(b, l.At), int64(l.Epoch), int64(l.Serial), l.Wall, l.Weight, int64(l.Parts))
	}
	return b
}

func readInheritance(r *codec.Reader) (in head.Inheritance) {
	r.Uvarint()
	in.Inherited = int64(r.Uvarint())
	n := r.Count()
	if n > head.LayersMax {
		r.Fail("it has too many layers")
	}
	for i := range min(n, head.LayersMax) {
		in.Layers[i] = head.Layer{At: entry.ReadPosition(r), Epoch: entry.Epoch(r.Uvarint()), Serial: r.Uvarint(), Wall: int64(r.Uvarint()), Weight: int64(r.Uvarint()), Parts: int(r.Uvarint())}
	}
	return in
}

// decodeContents decodes the second of a meta's sections, which must list so many parts.
func decodeContents(meta []section, parts int) (in head.Inheritance, layouts []partLayout, err error) {
	if len(meta) != 2 {
		return in, nil, fmt.Errorf("%w: truncated", codec.ErrCorrupt)
	}
	raw, err := meta[1].unpack(nil)
	if err != nil {
		return in, nil, err
	}
	r := codec.NewReader(raw)
	if len(raw) > 0 && raw[0] == 0 {
		in = readInheritance(&r)
	}
	for r.Len() > 0 {
		layouts = append(layouts, partLayout{r.Bytes(), int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())})
	}
	if len(layouts) != parts {
		r.Fail(fmt.Sprintf("%d of its %d parts are there", parts, len(layouts)))
	}
	return in, layouts, r.Err()
}

// decodePartLayouts is decodeContents for the meta of s, or for the progress of its draft.
func decodePartLayouts(meta []section, s head.Snapshot) ([]partLayout, error) {
	in, layouts, err := decodeContents(meta, s.Parts)
	if err == nil && in.Layers != s.Layers {
		return nil, fmt.Errorf("%w: it has other layers than the head says", codec.ErrCorrupt)
	}
	return layouts, err
}

type part struct {
	name   string
	of     head.Snapshot // if it is being read
	keys   []*entry.KeyValue
	weight int
	partLayout
}

// packPart packs keys, and the values of some of them, as far as those are loaded.
func (p *packer) packPart(keys, values []*entry.KeyValue, blockBytes int) partLayout {
	var table []byte
	for values = slices.DeleteFunc(values, (*entry.KeyValue).NeedsLoading); len(values) > 0; {
		start, first := len(p.object), values[0].Key
		values = p.appendValueBlock(values, blockBytes)
		table = appendNumbers(codec.AppendBytes(table, first), int64(len(p.object)-start))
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
		if i%warmedKeys == 0 {
			entry.WarmVersions(keys[i:min(i+warmedKeys, len(keys))])
		}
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
		return slices.ContainsFunc(head.WithLayers(slices.Concat(m.SnapshotsAndSalvage(), m.Outlines(), []head.Snapshot{m.Prelude.Snapshot})), s.Is)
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
	if t.parts, err = decodePartLayouts(sections, s); err != nil {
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

func (p part) object() object { return snapshotObject(p.of, p.name) }

func partsOf(s head.Snapshot, t *table) []part {
	parts := make([]part, len(t.parts))
	for i, l := range t.parts {
		parts[i] = part{name: objname.Part(s, i), of: s, partLayout: l}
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
		_, sections, err := a.download(ctx, p.object(), p.keysAt, weigh(p), buffer)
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
