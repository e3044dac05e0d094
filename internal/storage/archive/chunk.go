package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A chunk's object has a section for each block, optional sections of summaries, a section for
// the footer, and then the footer's offset in 8 bytes. A block is a run of records, each of
// which is:
//
//	entry     with no value packed, prefixed by its length
//	for each of its changes:
//	  the previous version, as entry.AppendVersion writes it, and if its value is large:
//	  byte      1 if the value's bytes follow
//
// A previous value is stored in the same block as its successor. The two are usually similar,
// so it compresses to very little. Values that were already compressed would hide that
// similarity, and the similarity between different keys, and make the chunk up to 70% larger
// (journal/250).
//
// The summary sections hold the summary of every entry, each prefixed by its length. They are
// all that a restore reads. The footer holds the chunk's After position, its layout and its
// key list.

const (
	trailerBytes = 8
	// A chunk has summaries only if its blocks are at least summaryGain times as large as they
	// are. Otherwise the summaries would store much of the chunk twice, and a restore reads
	// the blocks instead.
	summaryGain = 8
	// versionBytesUsual is the typical size of an encoded previous version, excluding its
	// value.
	versionBytesUsual = 24
)

// packChunk builds a chunk's object, and returns its footer, decoded.
func (p *packer) packChunk(cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record, blockBytes int) *table {
	last := records[len(records)-1]
	l := layout{Chunk: head.Chunk{Cluster: cluster, Epoch: epoch, After: after, Last: last.Position, Wall: last.Wall, Omitted: omitted(records)}}
	for _, r := range records {
		if !r.Follows(after) {
			panic(fmt.Sprintf("archive: entry %v does not follow %v in a chunk", r.Position, after))
		}
		after = r.Position
		l.Weight += int64(r.Weight())
	}

	p.begin(ChunkName(l.Chunk), l.Weight)
	var rawBytes, summaryBytes int
	for i, r := range records {
		p.block = appendRecord(p.block, r)
		summaryBytes = summaryBytes + len(r.Summary())
		if len(p.block) >= blockBytes || i == len(records)-1 {
			rawBytes += len(p.block)
			p.endBlock()
			l.blocks = append(l.blocks, blockEnd{revision: r.Revision, offset: int64(len(p.object))})
		}
	}

	l.Summary = int64(len(p.object))
	if rawBytes >= max(summaryGain*summaryBytes, blockBytes) {
		for i, r := range records {
			p.block = codec.AppendBytes(p.block, r.Summary())
			if len(p.block) >= blockBytes || i == len(records)-1 {
				p.endBlock()
			}
		}
	}

	l.Footer = int64(len(p.object))
	keys := keysOf(records)
	p.block = append(l.append(entry.AppendPosition(p.block, l.After)), keys...)
	p.endBlock()
	p.object = binary.LittleEndian.AppendUint64(p.object, uint64(l.Footer))
	l.Bytes = int64(len(p.object))
	return &table{chunks: []layout{l}, keys: keys}
}

// omitted returns head.Chunk.Omitted for the records: a hash of the places of the previous
// values that should be stored but are not loaded, or 0 if there are none. It gives different
// names to attempts at one chunk that have different bytes.
func omitted(records []entry.Record) uint64 {
	var places []byte
	for i, r := range records {
		if !r.StoresPrevious() {
			continue
		}
		for j, previous := range r.Previous {
			if previous.NeedsLoading() {
				places = appendNumbers(places, int64(i), int64(j))
			}
		}
	}
	if places == nil {
		return 0
	}
	return xxhash.Sum64(places)>>1 | 1 // never 0, and at most the 19 digits that namePattern accepts
}

// decodeFooter decodes the footer of a chunk whose object has that many bytes.
func decodeFooter(s section, objectBytes int64) (*table, error) {
	raw, err := s.unpack(nil)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(raw)
	l := readLayout(&r, entry.ReadPosition(&r))
	l.Bytes = objectBytes
	return &table{chunks: []layout{l}, keys: r.Take(r.Len())}, r.Err()
}

func appendRecord(b []byte, r entry.Record) []byte {
	// Grow the buffer once. For a deletion of many keys, repeated appends would leave much
	// garbage.
	b = slices.Grow(b, r.Weight()+int(r.ReplacedBytes())+len(r.Previous)*versionBytesUsual)
	b = r.AppendPlain(binary.AppendUvarint(b, uint64(r.Weight())))
	stores := r.StoresPrevious()
	for _, previous := range r.Previous {
		b = entry.AppendVersion(b, previous)
		if previous == nil || !previous.Value.Large() {
			continue
		}
		stored := stores && previous.Value.Loaded()
		b = codec.AppendBool(b, stored)
		if stored {
			b = previous.Value.AppendTo(b)
		}
	}
	return b
}

// readPrevious decodes a previous version that appendRecord wrote into kv. It returns kv, or
// nil if the key had no previous version.
func readPrevious(r *codec.Reader, key []byte, kv *entry.KeyValue) *entry.KeyValue {
	if entry.ReadVersion(r, key, kv) == nil {
		return nil
	}
	if kv.Value.Large() && r.Bool() {
		*kv = *kv.WithValue(r.Take(kv.Value.Len()))
	}
	return kv
}

// A Scratch holds the memory of one decoded block, and can be reused for the next.
type Scratch struct {
	raw      []byte
	records  []entry.Record
	entries  []*entry.Entry
	versions []entry.KeyValue
	previous []*entry.KeyValue
}

// decodeRecords decodes the block in s.raw. If ownEntries is true, each entry gets its own
// memory. Everything else points into s.
func (s *Scratch) decodeRecords(ownEntries bool) ([]entry.Record, error) {
	s.records, s.versions, s.previous = s.records[:0], s.versions[:0], s.previous[:0]
	r := codec.NewReader(s.raw)
	for r.Len() > 0 {
		e, err := s.decodeEntry(r.Bytes(), ownEntries)
		if err != nil {
			return nil, err
		}
		record := entry.Record{Entry: e}
		first := len(s.previous)
		// Grow the slices once. For a deletion of many keys, repeated appends would keep every
		// intermediate array alive, since pointers into each are kept.
		s.versions, s.previous = slices.Grow(s.versions, len(e.Changes)), slices.Grow(s.previous, len(e.Changes))
		for i := range e.Changes {
			s.versions = append(s.versions, entry.KeyValue{})
			s.previous = append(s.previous, readPrevious(&r, e.Changes[i].Key, &s.versions[len(s.versions)-1]))
			record.Previous = slices.Clip(s.previous[first:])
		}
		s.records = append(s.records, record)
	}
	return s.records, r.Err()
}

func (s *Scratch) decodeEntry(encoded []byte, own bool) (*entry.Entry, error) {
	if own {
		return entry.Decode(bytes.Clone(encoded))
	}
	if len(s.entries) == len(s.records) {
		s.entries = append(s.entries, new(entry.Entry))
	}
	return s.entries[len(s.records)].Decode(encoded)
}

// A Block is the part of a chunk that holds the revisions in (After, Last]. Entries that do
// not advance the revision may be in any block.
type Block struct {
	Chunk         head.Chunk
	After, Last   int64
	Offset, Bytes int64 // in the chunk's object
}

// A Packed is a block that has been downloaded and checked, but not yet
// decompressed. It is safe for concurrent use.
type Packed struct {
	Block
	section section
}

// DecodedBytes returns about how much memory the block's records take.
func (p Packed) DecodedBytes() int { return p.section.rawBytes() }

// Records decodes the block. If scratch is not nil, the records use its memory, and are valid
// until it is used again. A large previous value is loaded only if the chunk stores it.
func (p Packed) Records(scratch *Scratch) ([]entry.Record, error) {
	if scratch == nil {
		scratch = new(Scratch)
	}
	return p.decode(scratch, false)
}

func (p Packed) decode(s *Scratch, ownEntries bool) (records []entry.Record, err error) {
	s.raw, err = p.section.unpack(s.raw)
	if err == nil {
		records, err = s.decodeRecords(ownEntries)
	}
	if err != nil {
		return nil, &DamageError{ChunkName(p.Chunk), err}
	}
	return records, nil
}
