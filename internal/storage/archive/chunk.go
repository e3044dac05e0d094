package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A chunk is a section for each block, perhaps some of summaries, two for the footer,
// and the footer's offset in 8 bytes. A block is a run of records:
//
//	entry     verbatim, behind its length
//	for each of its changes:
//	  the previous version, as entry.AppendVersion writes it, and if its value is large:
//	  byte      1 if the value's bytes follow
//
// A previous value is in the same block as its successor, which it mostly
// resembles, so it compresses to little. The summaries are those of all the entries,
// each behind its length, and are all that a restore reads. The footer is the chunk's
// After and its layout, and then its keys.

const (
	trailerBytes   = 8
	footerSections = 2
	// A chunk has summaries if its blocks are at least summaryGain times as large. Otherwise
	// a restore reads the blocks, and little is stored twice.
	summaryGain = 8
	// versionBytesUsual is what a previous version takes beside its value.
	versionBytesUsual = 24
)

// packChunk builds a new chunk's object, and returns its footer, decoded. The backlog on a node's disk has no folders.
func (p *packer) packChunk(ring *crypt.Ring, cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record, blockBytes int) *table {
	return p.packLike(ring, head.Chunk{Cluster: cluster, Epoch: epoch, After: after, Foldered: epoch != spillEpoch}, records, blockBytes)
}

// packLike is packChunk for a chunk that has the cluster, writer, start and folder of another.
func (p *packer) packLike(ring *crypt.Ring, c head.Chunk, records []entry.Record, blockBytes int) *table {
	after, last := c.After, records[len(records)-1]
	l := layout{Chunk: head.Chunk{Cluster: c.Cluster, Epoch: c.Epoch, Foldered: c.Foldered, After: after, Last: last.Position, Wall: last.Wall, Omitted: omitted(records)}}
	for _, r := range records {
		if !r.Follows(after) {
			panic(fmt.Sprintf("archive: entry %v does not follow %v in a chunk", r.Position, after))
		}
		after = r.Position
		l.Weight += int64(len(r.Bytes()))
	}

	p.begin(ring, objname.Chunk(l.Chunk), l.Weight)
	var rawBytes, summaryBytes int
	for i, r := range records {
		p.block, summaryBytes = appendRecord(p.block, r), summaryBytes+len(r.Summary())
		if len(p.block) >= blockBytes || i == len(records)-1 {
			rawBytes += len(p.block)
			p.endBlock()
			l.blocks = append(l.blocks, blockEnd{revision: r.Revision, offset: int64(len(p.object))})
		}
	}

	l.Summary = int64(len(p.object))
	if rawBytes >= max(summaryGain*summaryBytes, blockBytes) {
		for i, r := range records {
			p.appendSummary(r.Entry, i == len(records)-1, blockBytes)
		}
	}

	l.Footer = int64(len(p.object))
	keys := p.keysOf(records)
	l.KeysWeight = int64(len(keys))
	p.block = l.append(entry.AppendPosition(p.block, l.After))
	p.endBlock()
	packedKeys := bytes.Clone(appendCompressed(p.block, keys))
	p.object = appendPacked(ring, p.object, p.name, packedKeys)
	p.object = binary.LittleEndian.AppendUint64(p.object, uint64(l.Footer))
	l.Bytes = int64(len(p.object))
	return &table{chunks: []layout{l}, keys: packedKeys}
}

func (p *packer) appendSummary(e *entry.Entry, last bool, blockBytes int) {
	if p.block = codec.AppendBytes(p.block, e.Summary()); len(p.block) >= blockBytes || last {
		p.endBlock()
	}
}

// omitted returns the Omitted of the chunk that holds the records.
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
	return xxhash.Sum64(places)>>1 | 1 // never 0, and of no more digits than a name admits
}

// decodeFooter decodes the footer of a chunk whose object has that many bytes.
func decodeFooter(footer []section, objectBytes int64) (*table, error) {
	if len(footer) != footerSections {
		return nil, fmt.Errorf("%w: the footer has %d sections", codec.ErrCorrupt, len(footer))
	}
	raw, err := footer[0].unpack(nil)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(raw)
	l := readLayout(&r, entry.ReadPosition(&r))
	l.Bytes = objectBytes
	return &table{chunks: []layout{l}, keys: footer[1]}, r.Finish()
}

func appendRecord(b []byte, r entry.Record) []byte {
	// Growing by steps would leave much garbage, for a deletion of many keys.
	b = slices.Grow(b, len(r.Bytes())+int(r.ReplacedBytes())+len(r.Previous)*versionBytesUsual)
	b = codec.AppendBytes(b, r.Bytes())
	stores := r.StoresPrevious()
	for _, previous := range r.Previous {
		b = entry.AppendVersion(b, previous)
		if previous == nil || !previous.Value.Large() {
			continue
		}
		stored := stores && previous.Value.Loaded()
		if b = codec.AppendBool(b, stored); stored {
			b = append(b, previous.Value.Bytes()...)
		}
	}
	return b
}

// readPrevious reads what appendRecord wrote of a previous version into kv, and returns that or nil.
func readPrevious(r *codec.Reader, key []byte, kv *entry.KeyValue) *entry.KeyValue {
	if entry.ReadVersion(r, key, kv) == nil {
		return nil
	}
	if kv.Value.Large() && r.Bool() {
		*kv = *kv.WithValue(r.Take(kv.Value.Len()))
	}
	return kv
}

// A Scratch is the memory of one decoded block, which the next can use again.
type Scratch struct {
	raw      []byte
	records  []entry.Record
	entries  []*entry.Entry
	versions []entry.KeyValue
	previous []*entry.KeyValue
}

// decodeRecords decodes the block in s.raw. With ownEntries each entry gets memory
// of its own; all else is s's.
func (s *Scratch) decodeRecords(ownEntries bool) ([]entry.Record, error) {
	s.records, s.versions, s.previous = s.records[:0], s.versions[:0], s.previous[:0]
	r := codec.NewReader(s.raw)
	for r.Len() > 0 {
		e, err := s.decodeEntry(r.Bytes(), ownEntries)
		if err != nil {
			return nil, err
		}
		record, first := entry.Record{Entry: e}, len(s.previous)
		// Growing by steps would leave each step's array in use, for a deletion of many keys.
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

// A Block is the part of a chunk that holds the revisions after After, through
// Last. Entries that take no revision may be in any block.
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

// Records decodes the block into new memory or, if scratch is not nil, into that,
// which can be used again once the records are done with. A large previous value is
// loaded only if the chunk stores it.
func (p Packed) Records(scratch *Scratch) ([]entry.Record, error) {
	if scratch == nil {
		scratch = new(Scratch)
	}
	return p.decode(scratch, false)
}

func (p Packed) decode(s *Scratch, ownEntries bool) (records []entry.Record, err error) {
	if s.raw, err = p.section.unpack(s.raw); err == nil {
		records, err = s.decodeRecords(ownEntries)
	}
	if err != nil {
		return nil, &DamageError{objname.Chunk(p.Chunk), err}
	}
	return records, nil
}
