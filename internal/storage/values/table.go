package values

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
)

// A table maps keys to slots, by open addressing. Millions of random keys are in no cache of the processor, so what
// counts is how often a lookup waits for memory. In Go's map it does so two or three times in a row. Here it does once,
// and a caller with many keys can have those waits overlap: see touch. The zero table is empty.
//
// Only touch may be called beside another method.
type table struct {
	cells atomic.Pointer[[]cell] // some are always empty, unless there are none
	used  int
}

// A cell is empty if its slot is zero.
type cell struct {
	hash atomic.Uint64
	slot slot
}

const cellsMin = 16

// hash is k with its first byte, which chose the shard, as the least significant.
func (k key) hash() uint64 { return binary.LittleEndian.Uint64(k[:]) }

func home(hash uint64, cells []cell) int {
	i, _ := bits.Mul64(hash, uint64(len(cells)))
	return int(i)
}

func next(i int, cells []cell) int {
	if i+1 == len(cells) {
		return 0
	}
	return i + 1
}

func (t *table) all() []cell {
	if cells := t.cells.Load(); cells != nil {
		return *cells
	}
	return nil
}

// touch brings the cell at which a search for k begins into the processor's cache.
func (t *table) touch(k key) {
	if cells := t.all(); cells != nil {
		cells[home(k.hash(), cells)].hash.Load()
	}
}

// search returns the cell that has hash, or else the empty one where it belongs.
func search(hash uint64, cells []cell) int {
	i := home(hash, cells)
	for cells[i].slot != (slot{}) && cells[i].hash.Load() != hash {
		i = next(i, cells)
	}
	return i
}

// find returns k's slot, which must not be made zero, or nil.
func (t *table) find(k key) *slot {
	if cells := t.all(); cells != nil {
		if s := &cells[search(k.hash(), cells)].slot; *s != (slot{}) {
			return s
		}
	}
	return nil
}

// get returns k's slot, which is zero if it has none.
func (t *table) get(k key) slot {
	if s := t.find(k); s != nil {
		return *s
	}
	return slot{}
}

// set gives k a slot that is not zero.
func (t *table) set(k key, s slot) {
	if 4*t.used >= 3*len(t.all()) {
		t.resize()
	}
	cells := t.all()
	c := &cells[search(k.hash(), cells)]
	if c.slot == (slot{}) {
		c.hash.Store(k.hash())
		t.used++
	}
	c.slot = s
}

// resize leaves t half full.
func (t *table) resize() {
	cells := make([]cell, max(cellsMin, 2*t.used))
	for old, i := t.all(), 0; i < len(old); i++ {
		if old[i].slot != (slot{}) {
			c := &cells[search(old[i].hash.Load(), cells)]
			c.hash.Store(old[i].hash.Load())
			c.slot = old[i].slot
		}
	}
	t.cells.Store(&cells)
}

// delete removes k, which t has. Each later cell that a search would then not reach moves into the gap.
func (t *table) delete(k key) {
	cells := t.all()
	gap := search(k.hash(), cells)
	distance := func(from, to int) int { return (to - from + len(cells)) % len(cells) }
	for i := next(gap, cells); cells[i].slot != (slot{}); i = next(i, cells) {
		if hash := cells[i].hash.Load(); distance(home(hash, cells), i) >= distance(gap, i) {
			cells[gap].hash.Store(hash)
			cells[gap].slot, gap = cells[i].slot, i
		}
	}
	cells[gap].slot = slot{}
	t.used--
}

// filter visits every key once, and removes those that keep turns down.
func (t *table) filter(keep func(key, slot) bool) {
	cells := t.all()
	if t.used == 0 {
		return
	}
	start := 0
	for cells[start].slot != (slot{}) {
		start++
	}
	// From an empty cell on, a key that stays is put back no later than it was.
	for i := next(start, cells); i != start; i = next(i, cells) {
		hash, s := cells[i].hash.Load(), cells[i].slot
		if s == (slot{}) {
			continue
		}
		var k key
		binary.LittleEndian.PutUint64(k[:], hash)
		if cells[i].slot = (slot{}); !keep(k, s) {
			t.used--
			continue
		}
		to := search(hash, cells)
		if cells[to].slot = s; to != i {
			cells[to].hash.Store(hash)
		}
	}
	if len(cells) > max(cellsMin, 16*t.used) {
		t.resize()
	}
}
