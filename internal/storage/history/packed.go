package history

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// packedKeys holds the changes of each key, in key order. Dozens of keys share
// an allocation, which more than halves their memory: see journal/34-what-the-collector-marks.md.
//
// A block is never empty, and is a run of these:
//
//	key       behind its length
//	8 bytes   the revision of its last change
//	4 bytes   the length of its marks
//	marks     a uvarint for each change: its revision less the one before, times
//	          two, plus one if it created the key. The first counts from 0.
type packedKeys struct {
	blocks []keyBlock
	edited int // the block that was last added to
}

type keyBlock []byte

const (
	// keyBlockBytesMax bounds what adding a change must search and move. Only a block
	// of one key is larger.
	keyBlockBytesMax = 1024
	marksHeaderBytes = 12
)

// A indexedChange is one change of a key.
type indexedChange struct {
	revision int64
	created  bool
}

// keyEntry is one key of a block. It is good until the keys are next changed.
type keyEntry struct {
	key, encoded []byte
	last         int64
	start, end   int // in the block
}

// at returns the key that starts there.
func (b keyBlock) at(start int) keyEntry {
	keyBytes, n := binary.Uvarint(b[start:])
	header := start + n + int(keyBytes)
	end := header + marksHeaderBytes + int(binary.LittleEndian.Uint32(b[header+8:]))
	return keyEntry{b[start+n : header], b[header+marksHeaderBytes : end], int64(binary.LittleEndian.Uint64(b[header:])), start, end}
}

func (b keyBlock) firstKey() []byte {
	keyBytes, n := binary.Uvarint(b)
	return b[n : n+int(keyBytes)]
}

func (b keyBlock) all() iter.Seq[keyEntry] {
	return func(yield func(keyEntry) bool) {
		for start := 0; start < len(b); {
			k := b.at(start)
			if start = k.end; !yield(k) {
				return
			}
		}
	}
}

func (k keyEntry) all() iter.Seq[indexedChange] {
	return func(yield func(indexedChange) bool) {
		var m indexedChange
		for rest := k.encoded; len(rest) > 0; {
			v, n := binary.Uvarint(rest)
			if m, rest = (indexedChange{m.revision + int64(v>>1), v&1 == 1}), rest[n:]; !yield(m) {
				return
			}
		}
	}
}

// after returns k's first change after revision, or the zero mark.
func (k keyEntry) after(revision int64) indexedChange {
	for m := range k.all() {
		if m.revision > revision {
			return m
		}
	}
	return indexedChange{}
}

// entryFor returns key's entry in b, which is without changes if it had to be added.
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
	*b = slices.Insert(*b, start, append(codec.AppendBytes(make([]byte, 0, 128), key), make([]byte, marksHeaderBytes)...)...)
	return b.at(start)
}

// extend adds to k those of marks that come after its last. So of a revision's
// changes it keeps the first, which is the one to undo.
func (b *keyBlock) extend(k keyEntry, marks []indexedChange) {
	added := make([]byte, 0, 64)
	for _, m := range marks {
		if m.revision > k.last {
			v := uint64(m.revision-k.last) << 1
			if m.created {
				v |= 1
			}
			added, k.last = binary.AppendUvarint(added, v), m.revision
		}
	}
	header := (*b)[k.end-len(k.encoded)-marksHeaderBytes:]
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

func (p *packedKeys) firstKey() []byte { return p.blocks[0].firstKey() }

// find returns the block that has key, if any has.
func (p *packedKeys) find(key []byte) int {
	return findNear(p.edited, len(p.blocks), func(i int) bool { return bytes.Compare(p.blocks[i].firstKey(), key) > 0 })
}

// findNear returns the last of n places that does not start after a key, or else 0. Keys mostly
// come in order, so it first looks at a guess and just beyond, in steps that double.
func findNear(guess, n int, startsAfter func(int) bool) int {
	from, end := 0, min(guess, n)
	if guess < n && !startsAfter(guess) {
		from, end = guess+1, guess+1
		for step := 1; end < n && !startsAfter(end); step *= 2 {
			from, end = end+1, min(end+step, n)
		}
	}
	return max(0, from+sort.Search(end-from, func(i int) bool { return startsAfter(from + i) })-1)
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

// add adds some changes of key, which come in order. It ignores those that are
// no newer than the last that it has.
func (p *packedKeys) add(key []byte, marks ...indexedChange) {
	i := p.find(key)
	if i < len(p.blocks) && len(p.blocks[i]) > keyBlockBytesMax && bytes.Compare(p.blocks[i].at(0).key, key) < 0 {
		i++ // or each new neighbour of a busy key would copy all its changes
	}
	if i == len(p.blocks) || len(p.blocks[i]) > keyBlockBytesMax && !bytes.Equal(p.blocks[i].at(0).key, key) {
		p.blocks = slices.Insert(p.blocks, i, nil)
	}
	b := &p.blocks[i]
	b.extend(b.entryFor(key), marks)
	p.split(i)
	p.edited = i
}

// merge is add for changes in any order.
func (p *packedKeys) merge(key []byte, marks ...indexedChange) {
	if len(p.blocks) > 0 {
		i := p.find(key)
		k := p.blocks[i].entryFor(key)
		marks = slices.AppendSeq(marks, k.all())
		if p.blocks[i] = slices.Delete(p.blocks[i], k.start, k.end); len(p.blocks[i]) == 0 {
			p.blocks = slices.Delete(p.blocks, i, i+1)
		}
	}
	sort.SliceStable(marks, func(i, j int) bool { return marks[i].revision < marks[j].revision })
	p.add(key, marks...)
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
	var marks []indexedChange
	for _, b := range p.blocks {
		// A key only shrinks, so the block can be written again over what has been read.
		trimmed := b[:0]
		for k := range b.all() {
			if k.after(0).revision >= oldest {
				trimmed = append(trimmed, b[k.start:k.end]...)
			} else if k.last >= oldest {
				marks = slices.DeleteFunc(slices.AppendSeq(marks[:0], k.all()), func(m indexedChange) bool { return m.revision < oldest })
				trimmed = append(codec.AppendBytes(trimmed, k.key), make([]byte, marksHeaderBytes)...)
				trimmed.extend(keyEntry{end: len(trimmed)}, marks)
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
