package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

// A large value is in the chunk that wrote it until the floor passes that, and in every
// snapshot that was taken while it was live. A snapshot's tables lead from a key to a
// block, and a chunk's from a key and a revision. Neither lists single values, so a block is
// fetched before it is known whether a snapshot has that version of the key.

// gapBytesMax is how much of no use one request takes in, to save another.
const gapBytesMax = 256 << 10

// ReadValues passes yield the large value of each of kvs that it can find, once and
// checked against its ValueID. It passes over nil and small ones. yield may be called
// from several goroutines, and must copy what it keeps.
//
// It returns ErrGone if the head must be read again, and the call repeated for the rest.
// If some are in no sound object it returns a *DamageError if it met damage, and else
// ErrNotRetained.
//
// A call reads each block at most once, and holds about TransferBytes and a few
// dozen bytes for each of kvs. So pass all that are wanted in one call, best in key order:
// the newer values of any range of keys are spread over all the chunks since the last snapshot.
func (a *Archive) ReadValues(ctx context.Context, m head.Manifest, kvs []*entry.KeyValue, yield func(i int, value []byte)) error {
	s := a.newSearch(kvs, yield)
	// The newest snapshot has the older live values side by side. The chunks are sure to have all
	// others above the floor, and the oldest snapshot all that were still live at the floor.
	older := m.Snapshots
	if n := len(older); n > 0 {
		if err := s.inSnapshot(ctx, older[n-1], s.missing(0, older[n-1].At.Revision)); err != nil {
			return err
		}
		older = older[:n-1]
	}
	if err := s.inChunks(ctx, m, s.missing(m.Floor.Revision+1, m.Tip.Revision)); err != nil {
		return err
	}
	for _, snapshot := range older {
		if err := s.inSnapshot(ctx, snapshot, s.missing(0, snapshot.At.Revision)); err != nil {
			return err
		}
	}
	if err := s.inSnapshot(ctx, m.Salvage, s.missing(0, m.Salvage.At.Revision)); err != nil {
		return err
	}
	if err := s.inPrelude(ctx, m.Prelude); err != nil {
		return err
	}
	if i := slices.Index(s.done, false); i >= 0 {
		return cmp.Or(s.damage, fmt.Errorf("%v is %w", kvs[i].ValueID(), ErrNotRetained))
	}
	return nil
}

// LoadValues replaces each of kvs that needs loading with a copy that has its value.
// After an error, which is one of ReadValues's, some may still need it.
func (a *Archive) LoadValues(ctx context.Context, m head.Manifest, kvs []*entry.KeyValue) error {
	unloaded := make([]*entry.KeyValue, len(kvs))
	for i, kv := range kvs {
		if kv.NeedsLoading() {
			unloaded[i] = kv
		}
	}
	return a.ReadValues(ctx, m, unloaded, func(i int, value []byte) { kvs[i] = kvs[i].WithValue(bytes.Clone(value)) })
}

// A search looks for values in one place after another.
type search struct {
	*Archive
	kvs   []*entry.KeyValue
	yield func(int, []byte)
	// done[i] is set once kvs[i] has been yielded, or if it need not be. Each is
	// wanted from one block at a time, so one goroutine at a time uses it.
	done     []bool
	searched []head.Snapshot // the layers

	mu     sync.Mutex // guards damage
	damage error      // the first that was met
}

// A want is one of a search's kvs. It has the revision at hand, since millions are sorted by it.
type want struct {
	i        int
	revision int64
	// If the value is apart, block is its place among those of its chunk.
	block int32
	apart bool
}

// A wantedBlock is a block, or a run of them, and the values that it should have.
type wantedBlock struct {
	offset, bytes int64
	wants         []want
}

// A span is some blocks of one object, in order, that one request gets.
type span struct {
	object object
	blocks []wantedBlock
}

func (s span) bytes() int64 {
	last := s.blocks[len(s.blocks)-1]
	return last.offset + last.bytes - s.blocks[0].offset
}

func (a *Archive) newSearch(kvs []*entry.KeyValue, yield func(int, []byte)) *search {
	s := &search{Archive: a, kvs: kvs, yield: yield, done: make([]bool, len(kvs))}
	for i, kv := range kvs {
		s.done[i] = kv == nil || !kv.Value.Large()
	}
	return s
}

// missing returns those that are yet to be found, and were written from revision from through to.
func (s *search) missing(from, to int64) (wants []want) {
	for i, kv := range s.kvs {
		if !s.done[i] && from <= kv.ModRevision && kv.ModRevision <= to {
			wants = append(wants, want{i: i, revision: kv.ModRevision})
		}
	}
	return wants
}

func (s *search) deliver(w want, value []byte) {
	if !s.done[w.i] {
		s.done[w.i] = true
		s.yield(w.i, value)
	}
}

// tolerate returns err unless it is damage, which another copy may make up for.
func (s *search) tolerate(err error) error {
	if !IsDamage(err) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.damage = cmp.Or(s.damage, err)
	return nil
}

// divide gives each of n places, in order, the wants that come before the next place.
// It calls use for the places that get any.
func divide(wants []want, n int, before func(w want, place int) bool, use func(place int, wants []want)) {
	for len(wants) > 0 {
		next := sort.Search(n, func(place int) bool { return before(wants[0], place) })
		count := len(wants)
		if next < n {
			count = sort.Search(count, func(i int) bool { return !before(wants[i], next) })
		}
		if next > 0 {
			use(next-1, wants[:count])
		}
		wants = wants[count:]
	}
}

// addBlock adds a block of o, which lies after any of o that spans has.
func (s *search) addBlock(spans []span, o object, b wantedBlock) []span {
	if len(spans) > 0 {
		last := &spans[len(spans)-1]
		start := last.blocks[0].offset
		if last.object.name == o.name && b.offset-(start+last.bytes()) <= gapBytesMax && b.offset+b.bytes-start <= s.opts.spanBytes() {
			last.blocks = append(last.blocks, b)
			return spans
		}
	}
	return append(spans, span{o, []wantedBlock{b}})
}

func (s *search) inChunks(ctx context.Context, m head.Manifest, wants []want) error {
	if len(wants) == 0 {
		return nil
	}
	slices.SortFunc(wants, func(x, y want) int { return cmp.Compare(x.revision, y.revision) })
	holdsAny := func(after, last entry.Position) bool {
		i := sort.Search(len(wants), func(i int) bool { return wants[i].revision > after.Revision })
		return i < len(wants) && wants[i].revision <= last.Revision
	}
	layouts, err := s.layouts(ctx, m, holdsAny, nil)
	if IsDamage(err) {
		s.opts.Logger.Error("doing without a damaged index", "error", err)
		if m, err = s.withoutIndexes(ctx, m, m.Floor.Index); s.tolerate(err) == nil { // what is lost may be older than all the wants
			layouts, err = s.layouts(ctx, m, holdsAny, nil)
		}
	}
	if err != nil {
		return s.tolerate(err)
	}
	var apart, inRecords []span
	divide(wants, len(layouts), func(w want, i int) bool { return w.revision <= layouts[i].After.Revision }, func(i int, wants []want) {
		l := &layouts[i]
		if l.Apart {
			isApart := func(w want) bool { return chunk.IsApart(s.kvs[w.i].Value) }
			apart = s.addValueBlocks(apart, l, slices.DeleteFunc(slices.Clone(wants), func(w want) bool { return !isApart(w) }))
			wants = slices.DeleteFunc(slices.Clone(wants), isApart)
		}
		inRecords = s.addRecordBlocks(inRecords, l, wants)
	})
	// Both kinds go side by side, and a block's first want tells which it is.
	pick := func(block *Scratch, wants []want) error {
		if wants[0].apart {
			return s.pickFromValues(block, wants)
		}
		return s.pickFromRecords(block, wants)
	}
	return s.readSpans(ctx, append(apart, inRecords...), pick)
}

// addRecordBlocks adds those of l that have the wants, which are in the order of the log.
// A chunk whose footer is damaged may have sound blocks, and is taken for a single one.
func (s *search) addRecordBlocks(spans []span, l *layout, wants []want) []span {
	o := chunkObject(l.Chunk)
	if start, end := recordsAt(l.Chunk); len(l.blocks) == 0 && len(wants) > 0 {
		return s.addBlock(spans, o, wantedBlock{start, end - start, wants})
	}
	divide(wants, len(l.blocks), func(w want, i int) bool { return w.revision <= l.block(i).After }, func(i int, wants []want) {
		b := l.block(i)
		spans = s.addBlock(spans, o, wantedBlock{b.Offset, b.Bytes, wants})
	})
	return spans
}

// addValueBlocks is addRecordBlocks for values that are apart. It reorders the wants.
func (s *search) addValueBlocks(spans []span, l *layout, wants []want) []span {
	if len(wants) == 0 {
		return spans
	}
	places, err := l.values.Places(l.Summary)
	if err != nil {
		places = chunk.Places{{Bytes: l.Summary}}
	}
	for i, w := range wants {
		wants[i].apart, wants[i].block = true, int32(places.Of(s.kvs[w.i].Key, w.revision))
	}
	slices.SortFunc(wants, func(x, y want) int { return cmp.Compare(x.block, y.block) })
	o := chunkObject(l.Chunk)
	divide(wants, len(places), func(w want, i int) bool { return int(w.block) < i }, func(i int, wants []want) {
		spans = s.addBlock(spans, o, wantedBlock{places[i].Offset, places[i].Bytes, wants})
	})
	return spans
}

// layouts returns those of the chunks that pick picks, oldest first. One whose footer is damaged has no blocks,
// and so may one that needsFooter, if that is not nil, turns down. Only an index's damage is an error.
func (a *Archive) layouts(ctx context.Context, m head.Manifest, pick filter, needsFooter func(head.Chunk) bool) (layouts []layout, err error) {
	sources, err := a.sources(ctx, m, pick)
	if err != nil {
		return nil, err
	}
	err = pipeline(ctx, a, sources, nil, func(ctx context.Context, s source) ([]layout, error) {
		if !s.isIndex() && needsFooter != nil && !needsFooter(s.chunk) {
			return []layout{{Chunk: s.chunk}}, nil
		}
		t, err := a.table(ctx, s)
		switch {
		case !s.isIndex() && IsDamage(err):
			return []layout{{Chunk: s.chunk}}, nil
		case err != nil:
			return nil, err
		case !s.isIndex():
			return []layout{{s.chunk, t.chunks[0].blocks, t.chunks[0].values}}, nil // which may be inline
		}
		return t.chunks, nil
	}, func(listed []layout) error {
		for _, l := range listed {
			if pick(l.After, l.Last) {
				layouts = append(layouts, l)
			}
		}
		return nil
	})
	return layouts, err
}

func (s *search) pickFromValues(block *Scratch, wants []want) error {
	values := chunk.NewValues(block.raw)
	defer values.Release()
	for _, w := range wants {
		if kv := s.kvs[w.i]; values.Has(kv) {
			value, err := values.Stored(kv)
			if err != nil {
				return err
			}
			s.deliver(w, value)
		}
	}
	return nil
}

// pickFromRecords relies on an entry's values being checked as it is decoded.
func (s *search) pickFromRecords(block *Scratch, wants []want) error {
	records, err := block.decoder.Summaries(block.raw)
	if err != nil {
		return err
	}
	for _, w := range wants {
		// Of the entries at a revision, the first is the one that took it.
		i := sort.Search(len(records), func(i int) bool { return records[i].Revision >= w.revision })
		if i == len(records) {
			break
		}
		if value, ok := records[i].Value(s.kvs[w.i].ValueID()); ok {
			s.deliver(w, value)
		}
	}
	return nil
}

// readSpans gets the spans, and passes pick each block that is wanted, decompressed.
func (s *search) readSpans(ctx context.Context, spans []span, pick func(*Scratch, []want) error) error {
	buffers := s.newBuffers()
	// Whoever holds one of these may decode.
	scratches := make(chan *Scratch, decodersMax)
	for range min(decodersMax, len(spans), s.opts.Parallelism) {
		scratches <- new(Scratch)
	}
	decode := func(p span, sections []section) (err error) {
		scratch := <-scratches
		defer func() { scratches <- scratch }()
		offset, blocks := p.blocks[0].offset, p.blocks
		for _, packed := range sections {
			if offset >= blocks[0].offset+blocks[0].bytes {
				blocks = blocks[1:]
			}
			if offset >= blocks[0].offset {
				if err = scratch.open(packed); err == nil {
					err = pick(scratch, blocks[0].wants)
				}
				if err != nil {
					return s.damaged(p.object.name, err)
				}
				maybeYield(len(scratch.raw))
			}
			offset += s.storedBytes(packed)
		}
		return nil
	}
	read := func(ctx context.Context, p span) (struct{}, error) {
		if len(p.blocks) > 1 {
			buffer := buffers.get(p.bytes())
			defer buffers.put(buffer)
			release, err := s.fetching.acquire(ctx, p.bytes())
			if err != nil {
				return struct{}{}, err
			}
			_, sections, err := s.download(ctx, p.object, p.blocks[0].offset, p.bytes(), buffer)
			if release(); err == nil {
				err = decode(p, sections)
			}
			if !errors.Is(err, codec.ErrCorrupt) {
				return struct{}{}, s.tolerate(err)
			}
		}
		// One damaged block must not cost its neighbours. Callers that want the same block share the request.
		for i, b := range p.blocks {
			sections, err := s.fetch(ctx, p.object, b.offset, b.bytes)
			if err == nil {
				err = decode(span{p.object, p.blocks[i : i+1]}, sections)
			}
			if err := s.tolerate(err); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	}
	// Each counts twice, which leaves half of the budget for downloads to other callers.
	return pipeline(ctx, s.Archive, spans, func(p span) int64 { return 2 * p.bytes() }, read, func(struct{}) error { return nil })
}
