package archive

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/squeeze"
)

// A block of a snapshot's values begins with a 0, and a uvarint. Unless that is 0 too, the rest is a zstd frame of so many bytes. It has for each value:
//
//	uvarint   how many bytes its key shares with the one before it in the block
//	key       the rest, behind its length
//	uvarint   its revision
//	value     in its stored form, behind its length
//
// In formats 10 and 11 it has only the values, without the shared bytes, and so begins with a key's length.

const (
	// A block is compressed only if one part in looseShare of it is values that are not dense. Those shrink beside their neighbours.
	looseShare = 4
	// valueBlockBytesMax is far more than any block, which ends with the first value that takes it past its size.
	valueBlockBytesMax = 256 << 20
)

// blockBuffers each hold a block in the form that its caller lacks.
var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// appendValueBlock appends a block of the first of values, which are loaded, and returns the rest.
func (p *packer) appendValueBlock(values []*entry.KeyValue, blockBytes int) (rest []*entry.KeyValue) {
	var (
		previous   []byte
		looseBytes int
	)
	p.block = append(p.block, 0, 0)
	for rest = values; len(rest) > 0 && (previous == nil || len(p.block) < blockBytes); rest = rest[1:] {
		kv, shared := rest[0], 0
		for shared < min(len(previous), len(kv.Key)) && previous[shared] == kv.Key[shared] {
			shared++
		}
		p.block = appendNumbers(codec.AppendBytes(appendNumbers(p.block, int64(shared)), kv.Key[shared:]), kv.ModRevision)
		p.block, previous = codec.AppendBytes(p.block, kv.Value.Stored()), kv.Key
		if !kv.Value.Dense() {
			looseBytes += len(kv.Value.Stored())
		}
	}
	block := p.block
	if looseBytes*looseShare >= len(block) {
		buffer, values, shrunk := blockBuffers.Get().(*[]byte), block[2:], false
		defer blockBuffers.Put(buffer)
		if *buffer, shrunk = squeeze.AppendZstd(appendNumbers((*buffer)[:0], 0, int64(len(values))), values, len(values)); shrunk {
			block = *buffer
		}
	}
	maybeYield(len(p.block))
	p.object, p.block = appendPlainSection(p.ring, p.object, p.name, block), p.block[:0]
	return rest
}

// matchValues passes found the place of each of n versions, which are in the order of their keys, whose value is in the block.
// It knows a value by its key and revision. The checksum only detects damage, since a client can give its own value that of any other.
func matchValues(block []byte, n int, version func(i int) *entry.KeyValue, found func(i int, value []byte)) error {
	block, sharesKeys := bytes.CutPrefix(block, []byte{0})
	r, key := codec.NewReader(block), make([]byte, 0, 256)
	if sharesKeys {
		if size := int(min(r.Uvarint(), valueBlockBytesMax)); size > 0 {
			buffer := blockBuffers.Get().(*[]byte)
			defer blockBuffers.Put(buffer)
			if *buffer = slices.Grow((*buffer)[:0], size)[:size]; !squeeze.UnZstd(*buffer, r.Take(r.Len())) {
				return fmt.Errorf("%w: a block of values does not decompress", codec.ErrCorrupt)
			}
			r = codec.NewReader(*buffer)
			maybeYield(size)
		}
	}
	for i := 0; r.Len() > 0 && i < n; {
		var shared uint64
		if sharesKeys {
			shared = r.Uvarint()
		}
		if shared > uint64(len(key)) {
			r.Fail("a key shares more than there was before it")
			break
		}
		key = append(key[:shared], r.Bytes()...)
		revision, value := int64(r.Uvarint()), r.Bytes()
		for ; i < n && bytes.Compare(version(i).Key, key) <= 0; i++ {
			if kv := version(i); kv.ModRevision == revision && bytes.Equal(kv.Key, key) && kv.ValueID().Matches(value) {
				found(i, value)
			}
		}
	}
	return r.Err()
}
