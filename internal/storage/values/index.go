package values

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A key is a hash of a ValueID. Two values with one key cost a miss. The hash is
// cryptographic so that a client, who chooses the Sum, cannot easily arrange that.
type key [8]byte

// secretBytes leave what is hashed within one block of SHA-256.
const secretBytes = 24

// keyOf takes in a secret if the cache is encrypted, so that the lists confirm no guess at a value.
func (c *Cache) keyOf(id entry.ValueID) key {
	var b [24 + secretBytes]byte
	binary.LittleEndian.PutUint64(b[0:], uint64(id.Revision))
	binary.LittleEndian.PutUint32(b[8:], id.Ordinal)
	binary.LittleEndian.PutUint32(b[12:], id.Size)
	binary.LittleEndian.PutUint64(b[16:], id.Sum)
	sum := sha256.Sum256(b[:24+copy(b[24:], c.secret)])
	return key(sum[:])
}

// A location is where a record is.
type location struct{ segment, offset, length uint32 }

var nowhere location

// inMemory is the segment number of the records that are in no file.
const inMemory = 1<<32 - 1

// memoryOverheadBytes is about what a record in memory costs beyond its length.
const memoryOverheadBytes = 96

// A slot is a place and a mark in 12 bytes. An offset is below segmentBytes, so it needs only 24 bits.
type slot struct{ segment, offsetAndMark, length uint32 }

func slotOf(p location, mark uint8) slot {
	return slot{p.segment, p.offset<<8 | uint32(mark), p.length}
}
func (s slot) location() location { return location{s.segment, s.offsetAndMark >> 8, s.length} }
func (s slot) mark() uint8        { return uint8(s.offsetAndMark) }

// An index maps keys to places, and holds the records that are in memory.
type index struct {
	shards [256]shard // by a key's first byte
	// markings counts the calls of Mark. A value's mark is this count, modulo 256, when it was last put or kept.
	markings atomic.Uint32

	values, recordBytes, memoryBytes atomic.Int64
	memoryBytesMax                   int64
}

type shard struct {
	mu    sync.Mutex // guards the rest
	slots table
	// records has those of the slots that are inMemory, at their offsets. vacant lists the places that are nil.
	records [][]byte
	vacant  []uint32
}

// touchedKeys is how many keys are best touched at a time, before they are looked up.
const touchedKeys = 32

// touch makes the next lookups of a few keys quicker.
func (x *index) touch(keys []key) {
	for _, k := range keys {
		x.touchOne(k)
	}
}

func (x *index) touchOne(k key) { x.shards[k[0]].slots.touch(k) }

func (x *index) lock(k key) *shard {
	s := &x.shards[k[0]]
	s.mu.Lock()
	return s
}

// find returns a key's place, and its record if that is in memory.
func (x *index) find(k key) (location, []byte) {
	s := x.lock(k)
	defer s.mu.Unlock()
	p := s.slots.get(k).location()
	if p.segment == inMemory {
		return p, s.records[p.offset]
	}
	return p, nil
}

// mark brings a key's mark up to date, and returns its place.
func (x *index) mark(k key) location {
	s := x.lock(k)
	defer s.mu.Unlock()
	at := s.slots.find(k)
	if at == nil {
		return nowhere
	}
	*at = slotOf(at.location(), uint8(x.markings.Load()))
	return at.location()
}

// set moves a key, and reports whether it did. A move from nowhere is a put, and replaces
// whatever is there. Any other happens only if the key is still at from, and keeps its mark.
func (x *index) set(k key, from, to location) bool {
	s := x.lock(k)
	defer s.mu.Unlock()
	return x.setLocked(s, k, from, to)
}

// put keeps a copy of a record in memory, unless the limit has been reached.
func (x *index) put(k key, record []byte) bool {
	cost := int64(len(record)) + memoryOverheadBytes
	if x.memoryBytes.Add(cost)-cost >= x.memoryBytesMax {
		x.memoryBytes.Add(-cost)
		return false
	}
	record = bytes.Clone(record)
	s := x.lock(k)
	defer s.mu.Unlock()
	if len(s.vacant) == 0 {
		s.records, s.vacant = append(s.records, nil), append(s.vacant, uint32(len(s.records)))
	}
	offset := s.vacant[len(s.vacant)-1]
	s.records[offset], s.vacant = record, s.vacant[:len(s.vacant)-1]
	x.setLocked(s, k, nowhere, location{inMemory, offset, uint32(len(record))})
	return true
}

func (x *index) setLocked(s *shard, k key, from, to location) bool {
	old := s.slots.get(k)
	mark := old.mark()
	if from == nowhere {
		mark = uint8(x.markings.Load())
	} else if from != old.location() {
		return false
	}
	if to == nowhere {
		s.slots.delete(k)
	} else {
		s.slots.set(k, slotOf(to, mark))
	}
	x.replace(s, old.location(), to)
	return true
}

// replace accounts for a key's move. Either place may be nowhere.
func (x *index) replace(s *shard, from, to location) {
	if from.segment == inMemory {
		s.records[from.offset], s.vacant = nil, append(s.vacant, from.offset)
		x.memoryBytes.Add(-int64(from.length) - memoryOverheadBytes)
	}
	if from.length != to.length {
		x.recordBytes.Add(int64(to.length) - int64(from.length))
	}
	switch {
	case from == nowhere:
		x.values.Add(1)
	case to == nowhere:
		x.values.Add(-1)
	}
}

// filter visits every key, and forgets those that keep turns down. keep runs under a shard's lock.
func (x *index) filter(keep func(key, slot) bool) {
	for i := range x.shards {
		s := &x.shards[i]
		s.mu.Lock()
		busy := s.slots.used > yieldSlots
		s.slots.filter(func(k key, at slot) bool {
			kept := keep(k, at)
			if !kept {
				x.replace(s, at.location(), nowhere)
			}
			return kept
		})
		s.mu.Unlock()
		if busy {
			yield.Yield()
		}
	}
}

// yieldSlots is the size of a shard that takes longer to visit than a yield does.
const yieldSlots = 256
