package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A chunk is a section for each block of values, one for each block of records, two for the footer, and the
// footer's offset in 8 bytes. Package chunk encodes the blocks. The footer is the chunk's After and its layout,
// and then its keys.
//
// Formats 10 and 11 kept no value apart, and instead had the entries' summaries a second time, after the
// records, each behind its length. In both layouts a restore reads only from Summary to Footer, if that is anything.

const (
	trailerBytes   = 8
	footerSections = 2
	// A block of values takes one part in valueBlockShare of Options.BlockBytes, since it shrinks no further.
	valueBlockShare = 4
	// A block of records also ends once its values that are apart take apartFactor times Options.BlockBytes, unpacked.
	apartFactor = 4
)

// packChunk builds a new chunk's object, and returns its footer, decoded. The backlog on a node's disk has no folders.
func (p *packer) packChunk(ring *crypt.Ring, cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record, blockBytes int) *table {
	return p.packLike(ring, head.Chunk{Cluster: cluster, Epoch: epoch, After: after, Foldered: epoch != spillEpoch}, records, blockBytes)
}

// packLike is packChunk for a chunk that has the cluster, writer, start and folder of another.
func (p *packer) packLike(ring *crypt.Ring, c head.Chunk, records []entry.Record, blockBytes int) *table {
	after, last := c.After, records[len(records)-1]
	l := layout{Chunk: head.Chunk{Cluster: c.Cluster, Epoch: c.Epoch, Foldered: c.Foldered, After: after, Last: last.Position, Wall: last.Wall, Omitted: omitted(records)}}
	var storedBytes int64
	for _, r := range records {
		if !r.Follows(after) {
			panic(fmt.Sprintf("archive: entry %v does not follow %v in a chunk", r.Position, after))
		}
		after = r.Position
		l.Weight, storedBytes = l.Weight+int64(r.PlainBytes()), storedBytes+int64(len(r.Bytes()))
	}

	p.begin(ring, objname.Chunk(l.Chunk), min(l.Weight, 5*storedBytes/2))
	l.values = p.values.WriteValues(records, blockBytes/valueBlockShare, func(block []byte) int64 {
		start := len(p.object)
		p.object = appendPlainSection(ring, p.object, p.name, block)
		maybeYield(len(block) * valueBlockShare)
		return int64(len(p.object) - start)
	})
	l.Apart, l.Summary = l.values != nil, int64(len(p.object))

	var apartBytes int64
	for i, r := range records {
		var apart int
		p.block, apart = chunk.AppendRecord(p.block, r)
		if apartBytes += int64(apart); len(p.block) >= blockBytes || apartBytes >= apartFactor*int64(blockBytes) || i == len(records)-1 {
			p.endBlock()
			l.blocks, apartBytes = append(l.blocks, blockEnd{r.Revision, int64(len(p.object)), apartBytes}), 0
		}
	}
	if !l.Apart {
		l.Summary = int64(len(p.object))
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

// A Scratch is the memory of one decoded block, which the next can use again.
type Scratch struct {
	raw     []byte // the block, in buffer or in its section
	buffer  []byte
	decoder chunk.Decoder
}

// open makes a section the block.
func (s *Scratch) open(packed section) (err error) {
	var plain bool
	if s.raw, plain = packed.plain(); !plain {
		s.buffer, err = packed.unpack(s.buffer)
		s.raw = s.buffer
	}
	return err
}

// A Block is the part of a chunk that holds the records of the revisions after After, through
// Last. Entries that take no revision may be in any block.
type Block struct {
	Chunk         head.Chunk
	After, Last   int64
	Offset, Bytes int64 // in the chunk's object
	apartBytes    int64 // of its values that are apart, unpacked
}

// A Packed is a block of records that has been downloaded and checked, but not yet
// decompressed, with those of its chunk's values that came with it. It is safe for concurrent use.
type Packed struct {
	Block
	section section
	values  *chunk.Values
}

// DecodedBytes returns about how much memory the block's records take, with all their values.
func (p Packed) DecodedBytes() int { return p.section.rawBytes() + int(p.apartBytes) }

// Records returns all the records of a block that came with its whole chunk. It decodes into new memory or, if scratch
// is not nil, into that, which can be used again once the records are done with. Each entry has memory of its own.
// A large previous value is loaded only if the chunk stores it.
func (p Packed) Records(scratch *Scratch) ([]entry.Record, error) {
	if scratch == nil {
		scratch = new(Scratch)
	}
	return p.decode(scratch, func() ([]entry.Record, error) { return scratch.decoder.Whole(scratch.raw, p.values) })
}

// Wanted returns the records that q wants, of a block that was fetched for it. They are good
// until scratch is used again, or the block released. Their entries may have no Bytes.
func (p Packed) Wanted(q chunk.Query, scratch *Scratch) ([]entry.Record, error) {
	return p.decode(scratch, func() ([]entry.Record, error) {
		return scratch.decoder.Wanted(scratch.raw, q.Within(p.After+1, p.Last), p.values)
	})
}

// Unpack is [chunk.Decoder.Unpack] for a record that Wanted has returned in scratch.
func (p Packed) Unpack(scratch *Scratch, r entry.Record, i int, withPrevious bool) {
	scratch.decoder.Unpack(r, i, withPrevious, p.values)
}

// summaries is Wanted for all the records, and none of the values that are apart.
func (p Packed) summaries(scratch *Scratch) ([]entry.Record, error) {
	return p.decode(scratch, func() ([]entry.Record, error) { return scratch.decoder.Summaries(scratch.raw) })
}

func (p Packed) decode(s *Scratch, decode func() ([]entry.Record, error)) (records []entry.Record, err error) {
	if err = s.open(p.section); err == nil {
		records, err = decode()
	}
	if err != nil {
		return nil, &DamageError{objname.Chunk(p.Chunk), err}
	}
	return records, nil
}

// Release says that all the blocks which came together with p are done with. It only saves garbage.
func (p Packed) Release() { p.values.Release() }
