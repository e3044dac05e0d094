package values

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A key is a hash of a ValueID. If two values have the same key, one of them is a miss. The hash is
// cryptographic so that a client, which controls ValueID.Sum, cannot easily cause that.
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

// A location is where a record is stored.
type location struct{ segment, offset, length uint32 }

var noLocation location

// inMemory is the segment number of the records that are in no file.
const inMemory = 1<<32 - 1

// memoryOverheadBytes is about what a record in memory costs beyond its length.
const memoryOverheadBytes = 96

// A slot packs a location and a mark into 12 bytes. An offset is below segmentBytes, so it needs
// only 24 bits, and the mark takes the other 8.
type slot struct{ segment, offsetAndMark, length uint32 }

func slotOf(p location, mark uint8) slot {
	return slot{p.segment, p.offset<<8 | uint32(mark), p.length}
}
func (s slot) location() location { return location{s.segment, s.offsetAndMark >> 8, s.length} }
func (s slot) mark() uint8        { return uint8(s.offsetAndMark) }

// An index maps keys to locations, and holds the records that are in memory.
type index struct {
	shards [256]shard // by a key's first byte
	// markings counts the calls of Mark. A value's mark is what this count was, modulo 256, when
	// the value was last put or kept.
	markings atomic.Uint32

	values, recordBytes atomic.Int64
	account             *memory.Account // is charged for the records that are in memory
}

type shard struct {
	mu      sync.Mutex // guards the maps
	slots   map[key]slot
	records map[key][]byte // of the slots that are inMemory
}

func (x *index) init(account *memory.Account) {
	x.account = account
	for i := range x.shards {
		x.shards[i].slots, x.shards[i].records = map[key]slot{}, map[key][]byte{}
	}
}

func (x *index) lock(k key) *shard {
	s := &x.shards[k[0]]
	s.mu.Lock()
	return s
}

// find returns a key's location, and its record if that is in memory.
func (x *index) find(k key) (location, []byte) {
	s := x.lock(k)
	defer s.mu.Unlock()
	return s.slots[k].location(), s.records[k]
}

// mark brings a key's mark up to date, and returns its location.
func (x *index) mark(k key) location {
	s := x.lock(k)
	defer s.mu.Unlock()
	p := s.slots[k].location()
	if p != noLocation {
		s.slots[k] = slotOf(p, uint8(x.markings.Load()))
	}
	return p
}

// set changes a key's location, and reports whether it did. If from is noLocation, the key is being
// put: set replaces any location that it has, and gives it a current mark. Otherwise set succeeds
// only if the key is still at from, and keeps its mark. If to is noLocation, the key is removed.
func (x *index) set(k key, from, to location) bool {
	s := x.lock(k)
	defer s.mu.Unlock()
	return x.setLocked(s, k, from, to)
}

// put keeps a copy of a record in memory, unless the account is full.
func (x *index) put(k key, record []byte) bool {
	if x.account.Room() <= 0 {
		return false
	}
	x.account.Force(int64(len(record)) + memoryOverheadBytes)
	record = bytes.Clone(record)
	s := x.lock(k)
	defer s.mu.Unlock()
	x.setLocked(s, k, noLocation, location{inMemory, 0, uint32(len(record))})
	s.records[k] = record
	return true
}

func (x *index) setLocked(s *shard, k key, from, to location) bool {
	old, found := s.slots[k]
	mark := old.mark()
	if from == noLocation {
		mark = uint8(x.markings.Load())
	} else if from != old.location() {
		return false
	}
	if old.segment == inMemory {
		delete(s.records, k)
		x.account.Shrink(int64(old.length) + memoryOverheadBytes)
	}
	x.recordBytes.Add(int64(to.length) - int64(old.length))
	if to == noLocation {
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

// dropRecords forgets records that are in memory, a shard at a time, until it has freed at least
// bytes.
func (x *index) dropRecords(bytes int64) {
	for i := 0; i < len(x.shards) && bytes > 0; i++ {
		s := &x.shards[i]
		s.mu.Lock()
		for k, record := range s.records {
			x.setLocked(s, k, s.slots[k].location(), noLocation)
			bytes -= int64(len(record)) + memoryOverheadBytes
		}
		s.mu.Unlock()
	}
}

// filter calls keep for every key, and removes those for which it returns false. keep runs under a
// shard's lock.
func (x *index) filter(keep func(key, slot) bool) {
	for i := range x.shards {
		s := &x.shards[i]
		s.mu.Lock()
		busy := len(s.slots) > yieldSlots
		for k, at := range s.slots {
			if !keep(k, at) {
				x.setLocked(s, k, at.location(), noLocation)
			}
		}
		s.mu.Unlock()
		if busy {
			yield.Yield()
		}
	}
}

// yieldSlots is the size from which a shard takes longer to visit than a yield does. filter yields
// only after such shards.
const yieldSlots = 256
