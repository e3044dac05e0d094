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

func keyOf(id entry.ValueID) key {
	var b [24]byte
	binary.LittleEndian.PutUint64(b[0:], uint64(id.Revision))
	binary.LittleEndian.PutUint32(b[8:], id.Ordinal)
	binary.LittleEndian.PutUint32(b[12:], id.Size)
	binary.LittleEndian.PutUint64(b[16:], id.Sum)
	sum := sha256.Sum256(b[:])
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
	mu      sync.Mutex // guards the maps
	slots   map[key]slot
	records map[key][]byte // of the slots that are inMemory
}

func (x *index) init(memoryBytesMax int64) {
	x.memoryBytesMax = memoryBytesMax
	for i := range x.shards {
		x.shards[i].slots, x.shards[i].records = map[key]slot{}, map[key][]byte{}
	}
}

func (x *index) lock(k key) *shard {
	s := &x.shards[k[0]]
	s.mu.Lock()
	return s
}

// find returns a key's place, and its record if that is in memory.
func (x *index) find(k key) (location, []byte) {
	s := x.lock(k)
	defer s.mu.Unlock()
	return s.slots[k].location(), s.records[k]
}

// mark brings a key's mark up to date, and returns its place.
func (x *index) mark(k key) location {
	s := x.lock(k)
	defer s.mu.Unlock()
	p := s.slots[k].location()
	if p != nowhere {
		s.slots[k] = slotOf(p, uint8(x.markings.Load()))
	}
	return p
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
	x.setLocked(s, k, nowhere, location{inMemory, 0, uint32(len(record))})
	s.records[k] = record
	return true
}

func (x *index) setLocked(s *shard, k key, from, to location) bool {
	old, found := s.slots[k]
	mark := old.mark()
	if from == nowhere {
		mark = uint8(x.markings.Load())
	} else if from != old.location() {
		return false
	}
	if old.segment == inMemory {
		delete(s.records, k)
		x.memoryBytes.Add(-int64(old.length) - memoryOverheadBytes)
	}
	x.recordBytes.Add(int64(to.length) - int64(old.length))
	if to == nowhere {
		delete(s.slots, k)
		x.values.Add(-1)
		return true
	}
	s.slots[k] = slotOf(to, mark)
	if !found {
		x.values.Add(1)
	}
	return true
}

// filter visits every key, and forgets those that keep turns down. keep runs under a shard's lock.
func (x *index) filter(keep func(key, slot) bool) {
	for i := range x.shards {
		s := &x.shards[i]
		s.mu.Lock()
		busy := len(s.slots) > yieldSlots
		for k, at := range s.slots {
			if !keep(k, at) {
				x.setLocked(s, k, at.location(), nowhere)
			}
		}
		s.mu.Unlock()
		if busy {
			yield.Yield()
		}
	}
}

// yieldSlots is the size of a shard that takes longer to visit than a yield does.
const yieldSlots = 256
