package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"runtime"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

// A ChangeSet gathers changes in the order of the log, and gives them back in that of their keys.
// The zero value is empty. It copies the keys, so that sorting stays within the processor's cache.
type ChangeSet struct {
	keys    []byte // end to end
	changes []keyedChange
	// Each of words ends with a place in changes. While they are sorted, the rest is a piece of that key.
	words     []uint64
	placeBits int
	spare     []uint64
}

type keyedChange struct {
	Change
	start, end int // in keys
}

// Add adds the changes of records that follow those it has.
func (s *ChangeSet) Add(records []entry.Record) {
	for n, r := range records {
		entry.WarmKeysAt(records, n)
		keyBytes := 0 // to grow by steps would make five times as much garbage, for a large deletion
		for i := range r.Changes {
			keyBytes += len(r.Changes[i].Key)
		}
		s.keys, s.changes = slices.Grow(s.keys, keyBytes), slices.Grow(s.changes, len(r.Changes))
		for i := range r.Changes {
			start := len(s.keys)
			s.keys = append(s.keys, r.Changes[i].Key...)
			s.changes = append(s.changes, keyedChange{ChangeOf(&r.Changes[i]), start, len(s.keys)})
		}
	}
}

// Bytes returns about how much memory the changes take.
func (s *ChangeSet) Bytes() int64 {
	const changeBytes = 48
	return int64(len(s.keys) + len(s.changes)*changeBytes)
}

// Reset empties s, and keeps its memory.
func (s *ChangeSet) Reset() { s.keys, s.changes = s.keys[:0], s.changes[:0] }

// ByKey yields each key in order, with its changes, oldest first. Both are only lent.
func (s *ChangeSet) ByKey() iter.Seq2[[]byte, []Change] {
	s.words, s.placeBits = slices.Grow(s.words[:0], len(s.changes)), bits.Len(uint(len(s.changes)))
	for i := range s.changes {
		s.words = append(s.words, uint64(i))
	}
	s.sort(s.words, 0)
	return func(yield func([]byte, []Change) bool) {
		var changes []Change
		for i, w := range s.words {
			if i%warmedKeys == 0 {
				s.warm(s.words[i:min(i+warmedKeys+1, len(s.words))])
			}
			changes = append(changes, s.changes[s.place(w)].Change)
			if i < len(s.words)-1 && bytes.Equal(s.key(w), s.key(s.words[i+1])) {
				continue
			}
			if !yield(s.key(w), changes) {
				return
			}
			changes = changes[:0]
		}
	}
}

// warmedKeys is about as many reads of memory as a processor has under way at once.
const warmedKeys = 32

// warm reads a few keys, so that the waits for them overlap.
func (s *ChangeSet) warm(words []uint64) {
	var sum byte
	for _, w := range words {
		sum += byte(s.changes[s.place(w)].end)
	}
	for _, w := range words {
		if key := s.key(w); len(key) > 0 {
			sum += key[0] + key[len(key)-1]
		}
	}
	runtime.KeepAlive(sum)
}

func (s *ChangeSet) place(word uint64) uint64 { return word & (1<<s.placeBits - 1) }

func (s *ChangeSet) key(word uint64) []byte {
	c := &s.changes[s.place(word)]
	return s.keys[c.start:c.end]
}

const (
	// So few keys are quicker to compare than to cut into pieces.
	comparedKeysMax = 8
	// lengthBits say how many of a piece's bytes are the key's, and not padding.
	lengthBits = 3
)

// sort orders words, which are in the order of their places, and whose keys share their first depth bytes.
// Keys have long prefixes in common, and comparing them costs several times as much as comparing numbers.
// So it sorts by the next few bytes that differ, and then each run that those leave tied.
func (s *ChangeSet) sort(words []uint64, depth int) {
	if len(words) <= comparedKeysMax {
		slices.SortFunc(words, func(a, b uint64) int {
			return cmp.Or(bytes.Compare(s.key(a)[depth:], s.key(b)[depth:]), cmp.Compare(s.place(a), s.place(b)))
		})
		return
	}
	shared, isScattered := s.key(words[0])[depth:], len(words) < len(s.words)
	for i, w := range words {
		if i%warmedKeys == 0 && isScattered {
			s.warm(words[i:min(i+warmedKeys, len(words))])
		}
		if key := s.key(w)[depth:]; !bytes.HasPrefix(key, shared) {
			shared = shared[:chunk.SharedBytes(key, shared)]
		}
	}
	depth += len(shared)
	width := (64 - lengthBits - s.placeBits) / 8
	for i, w := range words {
		var piece [8]byte
		length := copy(piece[:width], s.key(w)[depth:])
		words[i] = binary.BigEndian.Uint64(piece[:]) | uint64(length)<<s.placeBits | s.place(w)
	}
	s.sortPieces(words)
	for len(words) > 0 {
		piece, tied := words[0]>>s.placeBits, 1
		for tied < len(words) && words[tied]>>s.placeBits == piece {
			tied++
		}
		if tied > 1 && int(piece&(1<<lengthBits-1)) == width {
			s.sort(words[:tied], depth+width)
		}
		words = words[tied:]
	}
}

// countedWordsMin are quicker to sort by counting than by comparing.
const countedWordsMin = 96

// sortPieces sorts words that are in the order of their places. It takes a pass for each byte in which they differ, the last first.
func (s *ChangeSet) sortPieces(words []uint64) {
	if len(words) < countedWordsMin {
		slices.Sort(words)
		return
	}
	var differing uint64
	for _, w := range words {
		differing |= w ^ words[0]
	}
	s.spare = slices.Grow(s.spare[:0], len(words))
	from, to := words, s.spare[:len(words)]
	for differing &^= 1<<s.placeBits - 1; differing != 0; from, to = to, from {
		shift := bits.TrailingZeros64(differing)
		differing &^= 0xff << shift
		var starts [256]int
		for _, w := range from {
			starts[byte(w>>shift)]++
		}
		start := 0
		for i, count := range starts {
			starts[i], start = start, start+count
		}
		for _, w := range from {
			to[starts[byte(w>>shift)]] = w
			starts[byte(w>>shift)]++
		}
	}
	copy(words, from)
}
