package history

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// packedKeys holds the changes of each key, in key order. Dozens of keys share one allocation,
// which more than halves their memory: see journal/34-what-the-collector-marks.md.
//
// A block is never empty. It is a sequence of entries, each of which has these fields:
//
//	key       a uvarint length, then the key
//	8 bytes   the revision of the key's last change
//	4 bytes   the length of the next field
//	changes   a uvarint for each change: its revision minus the one before (or minus
//	          0 for the first), times two, plus one if it created the key
type packedKeys struct{ blocks []keyBlock }

type keyBlock []byte

const (
	// keyBlockBytesMax bounds the bytes that adding a change must search and move. Only a block
	// that has a single key may be larger.
	keyBlockBytesMax = 4096
	// entryHeaderBytes is the size of an entry's two fixed-size fields.
	entryHeaderBytes = 12
)

// A keyChange is one change of a key.
type keyChange struct {
	revision int64
	created  bool
}

// A keyEntry is one entry of a block. It points into the block, so it is valid only until the index
// is next modified.
type keyEntry struct {
	key, encoded []byte
	last         int64
	start, end   int // in the block
}

// at returns the entry at offset start.
func (b keyBlock) at(start int) keyEntry {
	keyBytes, n := binary.Uvarint(b[start:])
	header := start + n + int(keyBytes)
	end := header + entryHeaderBytes + int(binary.LittleEndian.Uint32(b[header+8:]))
	return keyEntry{b[start+n : header], b[header+entryHeaderBytes : end], int64(binary.LittleEndian.Uint64(b[header:])), start, end}
}

func (b keyBlock) all() iter.Seq[keyEntry] {
	return func(yield func(keyEntry) bool) {
		for start := 0; start < len(b); {
			k := b.at(start)
			start = k.end
			if !yield(k) {
				return
			}
		}
	}
}

func (k keyEntry) all() iter.Seq[keyChange] {
	return func(yield func(keyChange) bool) {
		var m keyChange
		for rest := k.encoded; len(rest) > 0; {
			v, n := binary.Uvarint(rest)
			rest = rest[n:]
			m = keyChange{revision: m.revision + int64(v>>1), created: v&1 == 1}
			if !yield(m) {
				return
			}
		}
	}
}

// after returns k's first change after revision, or the zero keyChange if there is none.
func (k keyEntry) after(revision int64) keyChange {
	for m := range k.all() {
		if m.revision > revision {
			return m
		}
	}
	return keyChange{}
}

// entryFor returns key's entry in b. If there is none, it inserts one without changes.
func (b *keyBlock) entryFor(key []byte) keyEntry {
	start := 0
	for k := range b.all() {
		if order := bytes.Compare(k.key, key); order == 0 {
			return k
		} else if order > 0 {
			break
		}
		start = k.end
	}
	*b = slices.Insert(*b, start, append(codec.AppendBytes(make([]byte, 0, 128), key), make([]byte, entryHeaderBytes)...)...)
	return b.at(start)
}

// extend appends to k the changes that are later than its last. If one revision changed the key
// twice, that keeps the first change, which is the one that a read of the past must undo.
func (b *keyBlock) extend(k keyEntry, changes []keyChange) {
	added := make([]byte, 0, 64)
	for _, m := range changes {
		if m.revision > k.last {
			v := uint64(m.revision-k.last) << 1
			if m.created {
				v |= 1
			}
			added = binary.AppendUvarint(added, v)
			k.last = m.revision
		}
	}
	header := (*b)[k.end-len(k.encoded)-entryHeaderBytes:]
	binary.LittleEndian.PutUint64(header, uint64(k.last))
	binary.LittleEndian.PutUint32(header[8:], uint32(len(k.encoded)+len(added)))
	*b = slices.Insert(*b, k.end, added...)
}

// size returns the memory that the blocks take.
func (p *packedKeys) size() (size int64) {
	for _, b := range p.blocks {
		size += int64(cap(b))
	}
	return size
}

func (p *packedKeys) firstKey() []byte { return p.blocks[0].at(0).key }

// find returns the index of the block in which key belongs.
func (p *packedKeys) find(key []byte) int {
	return max(0, sort.Search(len(p.blocks), func(i int) bool { return bytes.Compare(p.blocks[i].at(0).key, key) > 0 })-1)
}

// from yields the keys from start on.
func (p *packedKeys) from(start []byte) iter.Seq[keyEntry] {
	return func(yield func(keyEntry) bool) {
		for i, b := range p.blocks[p.find(start):] {
			for k := range b.all() {
				if (i > 0 || bytes.Compare(k.key, start) >= 0) && !yield(k) {
					return
				}
			}
		}
	}
}

// add adds changes of key, which must be in order. It ignores those that are no newer than the
// key's last change.
func (p *packedKeys) add(key []byte, changes ...keyChange) {
	i := p.find(key)
	if i < len(p.blocks) && len(p.blocks[i]) > keyBlockBytesMax && bytes.Compare(p.blocks[i].at(0).key, key) < 0 {
		// Leave a busy key alone in its block, or each new neighbour would copy all its changes.
		i++
	}
	if i == len(p.blocks) || len(p.blocks[i]) > keyBlockBytesMax && !bytes.Equal(p.blocks[i].at(0).key, key) {
		p.blocks = slices.Insert(p.blocks, i, nil)
	}
	b := &p.blocks[i]
	b.extend(b.entryFor(key), changes)
	p.split(i)
}

// merge is add for changes in any order.
func (p *packedKeys) merge(key []byte, changes ...keyChange) {
	if len(p.blocks) > 0 {
		i := p.find(key)
		k := p.blocks[i].entryFor(key)
		changes = slices.AppendSeq(changes, k.all())
		p.blocks[i] = slices.Delete(p.blocks[i], k.start, k.end)
		if len(p.blocks[i]) == 0 {
			p.blocks = slices.Delete(p.blocks, i, i+1)
		}
	}
	sort.SliceStable(changes, func(i, j int) bool { return changes[i].revision < changes[j].revision })
	p.add(key, changes...)
}

// split halves block i until none of its parts is too large.
func (p *packedKeys) split(i int) {
	b := p.blocks[i]
	if len(b) <= keyBlockBytesMax || b.at(0).end == len(b) {
		return
	}
	cut := b.at(0).end
	for cut < len(b)/2 && b.at(cut).end < len(b) {
		cut = b.at(cut).end
	}
	p.blocks = slices.Replace(p.blocks, i, i+1, slices.Clone(b[:cut]), slices.Clone(b[cut:]))
	p.split(i + 1)
	p.split(i)
}

// trim forgets the changes before oldest.
func (p *packedKeys) trim(oldest int64) {
	kept := p.blocks[:0]
	var changes []keyChange
	for _, b := range p.blocks {
		// An entry can only shrink, so the block is rewritten in place, behind the entry being
		// read.
		trimmed := b[:0]
		for k := range b.all() {
			if k.after(0).revision >= oldest {
				trimmed = append(trimmed, b[k.start:k.end]...)
			} else if k.last >= oldest {
				changes = slices.DeleteFunc(slices.AppendSeq(changes[:0], k.all()), func(m keyChange) bool { return m.revision < oldest })
				trimmed = append(codec.AppendBytes(trimmed, k.key), make([]byte, entryHeaderBytes)...)
				trimmed.extend(keyEntry{end: len(trimmed)}, changes)
			}
		}
		switch last := len(kept) - 1; {
		case len(trimmed) == 0:
		case last >= 0 && len(kept[last])+len(trimmed) <= keyBlockBytesMax/2:
			kept[last] = append(kept[last], trimmed...)
		case len(trimmed) < cap(trimmed)/3:
			kept = append(kept, slices.Clone(trimmed))
		default:
			kept = append(kept, trimmed)
		}
	}
	p.blocks = slices.Delete(p.blocks, len(kept), len(p.blocks))
}
