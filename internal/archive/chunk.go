package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cairn-kv/cairn/internal/codec"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
)

// A chunk is a section for each block, one for the footer, and the footer's
// offset in 8 bytes. A block is a run of records:
//
//	entry     verbatim, behind its length
//	for each of its changes:
//	  uvarint   version of the previous value; 0 if there was none, or else
//	  value     behind its length
//	  uvarints  create revision, mod revision, lease
//
// A previous value is in the same block as its successor, which it mostly
// resembles, so it compresses to little. The footer is the chunk's After, its
// layout, and its keys.

const trailerBytes = 8

// encodeChunk returns a chunk's object and its footer, decoded.
func encodeChunk(epoch entry.Epoch, after entry.Position, records []entry.Record, blockBytes int) ([]byte, *table) {
	last := records[len(records)-1]
	l := layout{Chunk: head.Chunk{Epoch: epoch, After: after, Last: last.Position, Wall: last.Wall}}
	for _, r := range records {
		if !r.Follows(after) {
			panic(fmt.Sprintf("archive: entry %v does not follow %v in a chunk", r.Position, after))
		}
		after = r.Position
		l.Weight += int64(len(r.Bytes()))
	}

	name := ChunkName(l.Chunk)
	object := make([]byte, 0, l.Weight/2)
	var raw []byte
	for i, r := range records {
		raw = appendRecord(raw, r)
		if len(raw) >= blockBytes || i == len(records)-1 {
			object, raw = appendSection(object, name, raw), raw[:0]
			l.blocks = append(l.blocks, blockEnd{revision: r.Revision, offset: int64(len(object))})
		}
	}

	l.Footer = int64(len(object))
	keys := keysOf(records)
	raw = append(l.append(entry.AppendPosition(raw, l.After)), keys...)
	object = binary.LittleEndian.AppendUint64(appendSection(object, name, raw), uint64(l.Footer))
	l.Bytes = int64(len(object))
	return object, &table{chunks: []layout{l}, keys: keys}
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
	b = codec.AppendBytes(b, r.Bytes())
	for i := range r.Changes {
		if previous := r.Previous[i]; previous != nil {
			b = appendVersion(b, previous)
		} else {
			b = append(b, 0)
		}
	}
	return b
}

// appendVersion appends all of a live key's version but the key.
func appendVersion(b []byte, kv *entry.KeyValue) []byte {
	b = binary.AppendUvarint(b, uint64(kv.Version))
	b = codec.AppendBytes(b, kv.Value)
	b = binary.AppendUvarint(b, uint64(kv.CreateRevision))
	b = binary.AppendUvarint(b, uint64(kv.ModRevision))
	return binary.AppendUvarint(b, uint64(kv.Lease))
}

// readVersion reads what appendVersion wrote, or the 0 that stands for nil.
func readVersion(r *codec.Reader, key []byte) *entry.KeyValue {
	version := int64(r.Uvarint())
	if version == 0 {
		return nil
	}
	return &entry.KeyValue{
		Key:            key,
		Version:        version,
		Value:          r.Bytes(),
		CreateRevision: int64(r.Uvarint()),
		ModRevision:    int64(r.Uvarint()),
		Lease:          int64(r.Uvarint()),
	}
}

// decodeRecords decodes a block. The records alias raw, except that with
// ownEntries each entry gets an allocation of its own.
func decodeRecords(raw []byte, ownEntries bool) ([]entry.Record, error) {
	var records []entry.Record
	r := codec.NewReader(raw)
	for r.Len() > 0 {
		encoded := r.Bytes()
		if ownEntries {
			encoded = bytes.Clone(encoded)
		}
		e, err := entry.Decode(encoded)
		if err != nil {
			return nil, err
		}
		record := entry.Record{Entry: e}
		if len(e.Changes) > 0 {
			record.Previous = make([]*entry.KeyValue, len(e.Changes))
		}
		for i := range e.Changes {
			record.Previous[i] = readVersion(&r, e.Changes[i].Key)
		}
		records = append(records, record)
	}
	return records, r.Err()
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

// Records decodes the block. The records alias one buffer: a new one or, if
// scratch is not nil, that one, which grows to fit and can be used again once
// the records are done with.
func (p Packed) Records(scratch *[]byte) ([]entry.Record, error) {
	if scratch == nil {
		scratch = new([]byte)
	}
	return p.decode(scratch, false)
}

func (p Packed) decode(scratch *[]byte, ownEntries bool) (records []entry.Record, err error) {
	if *scratch, err = p.section.unpack(*scratch); err == nil {
		records, err = decodeRecords(*scratch, ownEntries)
	}
	if err != nil {
		return nil, &DamageError{ChunkName(p.Chunk), err}
	}
	return records, nil
}
