package store

import (
	"maps"
	"math"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A slot is where a key's version is, from the key's creation to its deletion.
type slot uint32

// A versionTable is an immutable array of versions, by slot, in which a write copies next to nothing.
//
// Consecutive states share a generation: one array that is written in place, and a log of what each write
// replaced. A state knows how many writes it includes, and undoes the later ones as it reads. When the log is
// full the next generation begins. That shares the pages of the array until it first writes to each, and nothing
// points from a generation to its successor. So however long a state is held, it keeps alive one array and one log.
//
//  1. Only the state that includes all of a generation's writes may add to them, and it claims the right first.
//     Any other state that is written to, as after a truncation, begins a generation from what it sees.
//  2. A generation writes only to pages that it has made. Once it has a successor it writes no more.
//  3. A write is logged before its number is in the cell, and its number is there before its version.
//     Readers go the other way, and so need no lock.
//
// journal/520-updates-off-the-tree.md has the alternatives and the measurements.
type versionTable struct {
	generation *generation
	writes     uint64 // the number of the last write that it includes
	// undone overrides the generation. A view of the past is written here, and so claims nothing.
	undone map[slot]*entry.KeyValue
}

const (
	// pageCells is small, so that the copying which follows a new generation is spread over many writes.
	pageCells = 32
	// logPageWrites is how much of the log is allocated at a time.
	logPageWrites = 32
	// A generation logs one write for each logShare slots, and at most that share of the table's bytes.
	// A longer log would keep more replaced versions alive, and a shorter one would copy the pages more often.
	logShare = 8
	// Below these a new generation would cost more than it frees.
	logWritesMin = 128
	logBytesMin  = 64 << 10

	// ended is a generation's claimed once it has a successor.
	ended = math.MaxUint64
)

type generation struct {
	claimed atomic.Uint64 // the number of the last write that has been claimed
	pages   []atomic.Pointer[page]
	made    []atomic.Bool // for each page, whether this generation made it; set before the page is stored

	after uint64 // the log begins with the write after this one
	log   []*[logPageWrites]replacement
	// logBytesLeft belongs to whoever has the claim.
	logBytesLeft atomic.Int64
}

type page [pageCells]cell

type cell struct {
	version atomic.Pointer[entry.KeyValue]
	write   atomic.Uint64 // the number of the last logged write to it
}

// A replacement is what a cell held before a write.
type replacement struct {
	version *entry.KeyValue
	write   uint64
}

// at returns the version in a slot, or nil. The slot may be any number.
func (t *versionTable) at(i slot) *entry.KeyValue {
	if t.undone != nil {
		if kv, found := t.undone[i]; found {
			return kv
		}
	}
	c := t.cell(i)
	if c == nil {
		return nil
	}
	g, kv := t.generation, c.version.Load()
	for write := c.write.Load(); write > t.writes; {
		n := write - g.after - 1
		replaced := &g.log[n/logPageWrites][n%logPageWrites]
		kv, write = replaced.version, replaced.write
	}
	return kv
}

// cell returns a slot's cell, or nil if it has never been written.
func (t *versionTable) cell(i slot) *cell {
	if g := t.generation; g != nil && int(i/pageCells) < len(g.pages) {
		if p := g.pages[i/pageCells].Load(); p != nil {
			return &p[i%pageCells]
		}
	}
	return nil
}

// A versionWriter makes the writes that lead from one table to the next.
type versionWriter struct {
	*versionTable
	// last is the number of the last write made, or ended if they need no log.
	last     uint64
	logBytes int64
}

// write readies t, which nobody else has seen yet, for so many writes, to slots below a bound.
// residentBytes is the size of its keys and small values. The caller must call done.
func (t *versionTable) write(writes, slots int, residentBytes int64) versionWriter {
	if t.undone != nil {
		return versionWriter{versionTable: t, last: ended}
	}
	if g, last := t.generation, t.writes+uint64(writes); g != nil && g.hasRoom(last, slots) && g.claimed.CompareAndSwap(t.writes, last) {
		w := versionWriter{versionTable: t, last: t.writes}
		t.writes = last
		return w
	}
	// No state of the new generation comes before these writes, so none will have to undo them.
	t.generation = t.nextGeneration(slots, residentBytes)
	return versionWriter{versionTable: t, last: ended}
}

func (g *generation) hasRoom(last uint64, slots int) bool {
	return last-g.after <= uint64(len(g.log)*logPageWrites) && slots <= len(g.pages)*pageCells && g.logBytesLeft.Load() > 0
}

// nextGeneration returns a generation that begins with t's versions.
func (t *versionTable) nextGeneration(slots int, residentBytes int64) *generation {
	writes := max(slots/logShare, logWritesMin)
	pages := (slots + writes + pageCells - 1) / pageCells // every write may be a creation
	next := &generation{
		pages: make([]atomic.Pointer[page], pages),
		made:  make([]atomic.Bool, pages),
		after: t.writes,
		log:   make([]*[logPageWrites]replacement, writes/logPageWrites),
	}
	next.claimed.Store(t.writes)
	next.logBytesLeft.Store(max(residentBytes/logShare, logBytesMin))
	switch g := t.generation; {
	case g == nil:
	case g.claimed.CompareAndSwap(t.writes, ended):
		copy(next.pages, g.pages)
	default: // the pages that g has made hold other states' writes, or may yet
		for i := range min(len(g.pages), pages) {
			if p := g.pages[i].Load(); !g.made[i].Load() {
				next.pages[i].Store(p)
				continue
			}
			p := next.ownPage(i)
			for j := range p {
				p[j].version.Store(t.at(slot(i*pageCells + j)))
			}
		}
	}
	return next
}

// ownPage returns the i'th page, ready to be written.
func (g *generation) ownPage(i int) *page {
	inherited := g.pages[i].Load()
	if g.made[i].Load() {
		return inherited
	}
	p := new(page)
	if inherited != nil {
		copy(p[:], inherited[:])
	}
	g.made[i].Store(true)
	g.pages[i].Store(p)
	return p
}

// set puts kv, which may be nil, in a slot.
func (w *versionWriter) set(i slot, kv *entry.KeyValue) {
	if w.undone != nil {
		w.undone[i] = kv
		return
	}
	g := w.generation
	c := &g.ownPage(int(i / pageCells))[i%pageCells]
	if w.last != ended {
		n, old := w.last-g.after, c.version.Load()
		if g.log[n/logPageWrites] == nil {
			g.log[n/logPageWrites] = new([logPageWrites]replacement)
		}
		g.log[n/logPageWrites][n%logPageWrites] = replacement{old, c.write.Load()}
		w.logBytes += residentBytes(old)
		w.last++
		c.write.Store(w.last)
	}
	c.version.Store(kv)
}

func (w *versionWriter) done() {
	if w.logBytes > 0 {
		w.generation.logBytesLeft.Add(-w.logBytes)
	}
}

// detach makes t, which nobody else has seen yet, a table whose writes leave its generation alone.
func (t *versionTable) detach(writes int) {
	undone := make(map[slot]*entry.KeyValue, len(t.undone)+writes)
	maps.Copy(undone, t.undone)
	t.undone = undone
}
