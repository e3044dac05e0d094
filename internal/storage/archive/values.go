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
)

// A large value is stored in the chunk that wrote it, until the floor passes that chunk, and
// in every snapshot taken while the value was live. A snapshot's tables map a key to a block,
// and a chunk's table maps a revision to a block. No table lists single values, so a reader
// must fetch a snapshot's block to learn whether it holds the wanted version of a key.

// gapBytesMax is the largest gap between two wanted blocks that is downloaded to save a
// request.
const gapBytesMax = 256 << 10

// ReadValues finds the large value of each element of kvs. It calls yield once for each, with
// the element's index and the value in a stored form, checked against its ValueID. It skips
// nil elements and small values. yield may be called from several goroutines at once, and must
// copy any bytes that it keeps.
//
// ErrGone means that the caller must read the head again, and repeat the call for the
// remaining values. If a value is in no intact object, the error is a *DamageError if the
// search met damage, and ErrNotRetained otherwise.
//
// A call reads each block at most once. It uses about transferBytes of memory, and a few dozen
// bytes for each element of kvs. So pass all wanted values in one call, preferably in key
// order. Separate calls would read the same blocks again, because the newer values of any
// range of keys are spread over all the chunks since the last snapshot.
func (a *Archive) ReadValues(ctx context.Context, m head.Manifest, kvs []*entry.KeyValue, yield func(i int, value []byte)) error {
	s := a.newSearch(kvs, yield)
	// Look first in the newest snapshot, which stores the older live values contiguously. The
	// chunks hold every other value written after the floor, and the oldest snapshot holds
	// every value that was live at the floor.
	older := m.Snapshots
	if n := len(older); n > 0 {
		if err := s.inSnapshot(ctx, older[n-1], s.missing(0, older[n-1].At.Revision)); err != nil {
			return err
		}
		older = older[:n-1]
	}
	if err := s.inChunks(ctx, m, s.missing(m.FirstRevision(), m.Tip.Revision)); err != nil {
		return err
	}
	for _, snapshot := range older {
		if err := s.inSnapshot(ctx, snapshot, s.missing(0, snapshot.At.Revision)); err != nil {
			return err
		}
	}
	if i := slices.Index(s.done, false); i >= 0 {
		return cmp.Or(s.damage, fmt.Errorf("%v is %w", kvs[i].ValueID(), ErrNotRetained))
	}
	return nil
}

// LoadValues replaces each element of kvs that needs loading with a copy that has its value,
// and decompresses every value. It returns the same errors as ReadValues. After an error, some
// elements may still need loading.
func (a *Archive) LoadValues(ctx context.Context, m head.Manifest, kvs []*entry.KeyValue) error {
	unloaded := make([]*entry.KeyValue, len(kvs))
	for i, kv := range kvs {
		kvs[i] = kv.Unpacked(nil)
		if kv.NeedsLoading() {
			unloaded[i] = kv
		}
	}
	return a.ReadValues(ctx, m, unloaded, func(i int, stored []byte) { kvs[i] = kvs[i].WithValue(kvs[i].ValueID().AppendPlain(nil, stored)) })
}

// A search holds the working state of ReadValues, which tries one snapshot or run of chunks
// after another.
type search struct {
	archive *Archive
	kvs     []*entry.KeyValue
	yield   func(int, []byte)
	// done[i] is set once kvs[i] has been yielded, or if it is not wanted. It needs no lock,
	// because each value is sought in only one block at a time.
	done []bool

	mu     sync.Mutex // guards damage
	damage error      // the first damage that was met
}

// A want is the index of one element of search.kvs. It has a copy of the revision, because
// millions of wants may be sorted by it.
type want struct {
	i        int
	revision int64
}

// A wantedBlock is a block, or a run of them, and the values that it should have.
type wantedBlock struct {
	offset, bytes int64
	wants         []want
}

// A span is a series of blocks of one object that are downloaded by one request.
type span struct {
	object object
	blocks []wantedBlock
}

func (s span) bytes() int64 {
	last := s.blocks[len(s.blocks)-1]
	return last.offset + last.bytes - s.blocks[0].offset
}

func (a *Archive) newSearch(kvs []*entry.KeyValue, yield func(int, []byte)) *search {
	s := &search{archive: a, kvs: kvs, yield: yield, done: make([]bool, len(kvs))}
	for i, kv := range kvs {
		s.done[i] = kv == nil || !kv.Value.Large()
	}
	return s
}

// missing returns the values that have not been found yet, and whose revisions are in [from,
// to].
func (s *search) missing(from, to int64) (wants []want) {
	for i, kv := range s.kvs {
		if !s.done[i] && from <= kv.ModRevision && kv.ModRevision <= to {
			wants = append(wants, want{i, kv.ModRevision})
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

// tolerate records damage and returns nil for it, because another copy of the value may be
// intact. It returns any other error unchanged.
func (s *search) tolerate(err error) error {
	if !isDamage(err) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.damage = cmp.Or(s.damage, err)
	return nil
}

// divide distributes sorted wants among n consecutive places, such as parts or blocks. before
// reports whether a want sorts before the start of a place. divide calls use for each place
// that gets any wants, and drops those before the first place.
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

// addBlock adds block b of o to the last span if it is close enough, and otherwise starts a
// new span. Blocks must be added in the order of their offsets.
func (s *search) addBlock(spans []span, o object, b wantedBlock) []span {
	if len(spans) > 0 {
		last := &spans[len(spans)-1]
		start := last.blocks[0].offset
		if last.object.name == o.name && b.offset-(start+last.bytes()) <= gapBytesMax && b.offset+b.bytes-start <= s.archive.opts.spanBytes() {
			last.blocks = append(last.blocks, b)
			return spans
		}
	}
	return append(spans, span{o, []wantedBlock{b}})
}

func (s *search) inSnapshot(ctx context.Context, snapshot head.Snapshot, wants []want) (err error) {
	if len(wants) == 0 {
		return nil
	}
	contents, known := s.archive.tables.get(metaName(snapshot))
	if !known {
		_, contents, err = s.archive.readMeta(ctx, snapshot)
		if err != nil {
			return s.tolerate(err)
		}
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
	spans, err := collect(ctx, s.archive, parts, func(ctx context.Context, p wantedPart) (spans []span, _ error) {
		o := snapshotObject(snapshot, partName(snapshot, p.number))
		blocks, err := s.archive.valueBlocks(ctx, o, contents.parts[p.number])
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
	t.valueBlocks, err = decodeValueBlocks(sections[0])
	if err != nil {
		return nil, a.damaged(o.name, err)
	}
	a.tables.add(o.name, t, t.size())
	return t.valueBlocks, nil
}

// pickFromPart delivers the wanted values in a snapshot's block. The block has no keys, so the
// values are matched by their computed checksums.
func (s *search) pickFromPart(block *Scratch, wants []want) error {
	bySum := make(map[uint64][]byte, len(wants))
	r := codec.NewReader(block.raw)
	for r.Len() > 0 {
		size, stored := int(r.Uvarint()), r.Bytes()
		if sum, ok := entry.StoredSum(size, stored); ok {
			bySum[sum] = stored
		}
	}
	for _, w := range wants {
		if id := s.kvs[w.i].ValueID(); id.Matches(bySum[id.Sum]) {
			s.deliver(w, bySum[id.Sum])
		}
	}
	return r.Err()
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
	layouts, err := s.archive.layouts(ctx, m, holdsAny)
	if isDamage(err) {
		s.archive.opts.Logger.Error("reading past a damaged index by listing the chunks", "error", err)
		m, err = s.archive.withoutIndexes(ctx, m, m.Floor.Index)
		if err == nil {
			layouts, err = s.archive.layouts(ctx, m, holdsAny)
		}
	}
	if err != nil {
		return s.tolerate(err)
	}
	var spans []span
	divide(wants, len(layouts), func(w want, i int) bool { return w.revision <= layouts[i].After.Revision }, func(i int, wants []want) {
		l, o := &layouts[i], chunkObject(layouts[i].Chunk)
		divide(wants, len(l.blocks), func(w want, i int) bool { return w.revision <= l.block(i).After }, func(i int, wants []want) {
			b := l.block(i)
			spans = s.addBlock(spans, o, wantedBlock{b.Offset, b.Bytes, wants})
		})
	})
	return s.readSpans(ctx, spans, s.pickFromChunk)
}

// layouts returns the layouts of the chunks that pick selects, oldest first. A chunk with a
// damaged footer may still have intact blocks, so it is treated as one large block. Only a
// damaged index causes a *DamageError.
func (a *Archive) layouts(ctx context.Context, m head.Manifest, pick filter) (layouts []layout, err error) {
	sources, err := a.sources(ctx, m, pick)
	if err != nil {
		return nil, err
	}
	err = pipeline(ctx, a, sources, nil, func(ctx context.Context, s source) ([]layout, error) {
		t, err := a.table(ctx, s)
		switch {
		case !s.isIndex() && isDamage(err):
			return []layout{{Chunk: s.chunk}}, nil
		case err != nil:
			return nil, err
		case !s.isIndex():
			return []layout{{s.chunk, t.chunks[0].blocks}}, nil // unlike the table's copy, s.chunk has the bytes of an inline chunk
		}
		return t.chunks, nil
	}, func(listed []layout) error {
		for _, l := range listed {
			if !pick(l.After, l.Last) {
				continue
			}
			if len(l.blocks) == 0 {
				l.blocks = []blockEnd{{l.Last.Revision, l.Summary}}
			}
			layouts = append(layouts, l)
		}
		return nil
	})
	return layouts, err
}

// pickFromChunk delivers the wanted values in a chunk's block. Decoding an entry has already
// checked its values.
func (s *search) pickFromChunk(block *Scratch, wants []want) error {
	records, err := block.decodeRecords(false)
	if err != nil {
		return err
	}
	for _, w := range wants {
		// Several entries can have the same revision. The first is the one that made the
		// changes.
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

// withBlock decompresses a block, and calls use with it. Hundreds of searches may run at once,
// so they share a pool of scratch memory, and acquire a semaphore before they take from it.
// The semaphore is released before use is called, because use may wait for a disk.
func (a *Archive) withBlock(packed section, use func(*Scratch) error) (err error) {
	a.unpacking <- struct{}{}
	scratch := a.scratches.Get().(*Scratch)
	scratch.raw, err = packed.unpack(scratch.raw)
	<-a.unpacking
	if err != nil {
		return err
	}
	if cap(scratch.raw) <= wholeBytesMax {
		defer a.scratches.Put(scratch)
	}
	return use(scratch)
}

// readSpans downloads the spans, and calls pick with each wanted block, decompressed.
func (s *search) readSpans(ctx context.Context, spans []span, pick func(*Scratch, []want) error) error {
	buffers := s.archive.newBuffers()
	decoding := make(chan struct{}, decodersMax)
	decode := func(p span, sections []section) error {
		decoding <- struct{}{}
		defer func() { <-decoding }()
		offset, blocks := p.blocks[0].offset, p.blocks
		for _, packed := range sections {
			if offset >= blocks[0].offset+blocks[0].bytes {
				blocks = blocks[1:]
			}
			if offset >= blocks[0].offset {
				if err := s.archive.withBlock(packed, func(block *Scratch) error { return pick(block, blocks[0].wants) }); err != nil {
					return s.archive.damaged(p.object.name, err)
				}
				maybeYield(packed.rawBytes())
			}
			offset += int64(len(packed) + sectionFrameBytes)
		}
		return nil
	}
	read := func(ctx context.Context, p span) (struct{}, error) {
		if len(p.blocks) > 1 {
			release, err := s.archive.grow(ctx, s.archive.fetching, p.bytes())
			if err != nil {
				return struct{}{}, err
			}
			buffer := buffers.get(p.bytes())
			defer buffers.put(buffer)
			_, sections, err := s.archive.download(ctx, p.object, p.blocks[0].offset, p.bytes(), buffer)
			release()
			if err == nil {
				err = decode(p, sections)
			}
			if !errors.Is(err, codec.ErrCorrupt) {
				return struct{}{}, s.tolerate(err)
			}
		}
		// Read the blocks one by one, so that a damaged block does not make its neighbours
		// unreadable. A span of one block also comes here, so that callers that want the same
		// block share the request.
		for i, b := range p.blocks {
			sections, err := s.archive.fetch(ctx, p.object, b.offset, b.bytes)
			if err == nil {
				err = decode(span{p.object, p.blocks[i : i+1]}, sections)
			}
			if err := s.tolerate(err); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	}
	// Each span counts twice, which leaves half of the download budget to other callers.
	return pipeline(ctx, s.archive, spans, func(p span) int64 { return 2 * p.bytes() }, read, func(struct{}) error { return nil })
}
