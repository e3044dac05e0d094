package store

import (
	"maps"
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
//  1. Only the state that includes all of a generation's writes may add to them. Any other that is
//     written to, as after a truncation, begins a successor, and undoes in that the writes that it lacks.
//  2. A generation writes only to pages that it has made. Once it has a successor it writes no more.
//  3. A write is logged before its number is in the cell, and its number is there before its version.
//     Readers go the other way, and so need no lock.
//
// journal/520-updates-off-the-tree.md has the alternatives and the measurements.
type versionTable struct {
	generation *generation
	writes     uint64 // the number of the last write that it includes
	// spareBytes is how much the next generation's log may keep alive, if that is more than logShare gives it.
	spareBytes int64
	// undone overrides the generation. A view of the past is written here, and so leaves that alone.
	undone map[slot]*entry.KeyValue
}

const (
	// pageCells is small, so that the copying which follows a new generation is spread over many writes.
	pageCells = 32
	// logPageWrites is how much of the log is allocated at a time: a kilobyte.
	logPageWrites = 42
	// A generation logs one write for each logShare slots, and at most that share of the table's bytes.
	// A longer log would keep more replaced versions alive, and a shorter one would copy the pages more often.
	logShare = 8
	// With memory to spare it is as little as logShareMin. The recent history holds a state of
	// every generation that it spans, and the collector follows each cell of each.
	logShareMin = 2
	// replacementBytes is a replacement, and its version without the key and value.
	replacementBytes = 136
	// Below these a new generation would cost more than it frees.
	logWritesMin = 128
	logBytesMin  = 64 << 10
)

type generation struct {
	pages []atomic.Pointer[page]
	after uint64 // the log begins with the write after this one
	log   []*[logPageWrites]replacement

	// tip is the number of the last finished write, perhaps with beingWritten or hasSuccessor added.
	tip atomic.Uint64

	// Only whoever has added beingWritten changes these.
	made         []atomic.Uint64 // a bit for each page: whether this generation made it
	logBytesLeft int64
}

const (
	beingWritten = 1 << 63
	hasSuccessor = 1 << 62
)

type page [pageCells]cell

type cell struct {
	version atomic.Pointer[entry.KeyValue]
	write   atomic.Uint64 // the number of the last logged write to it
}

// A replacement is what a cell held before a write.
type replacement struct {
	version *entry.KeyValue
	write   uint64
	slot    slot
}

// replaced returns the log's place for a write.
func (g *generation) replaced(write uint64) *replacement {
	n := write - g.after - 1
	return &g.log[n/logPageWrites][n%logPageWrites]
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
		replaced := g.replaced(write)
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
	logs bool
}

// write readies t, which nobody else has seen yet, for so many writes, to slots below a bound.
// residentBytes is the size of its keys and small values. The caller must call done.
func (t *versionTable) write(writes, slots int, residentBytes int64) versionWriter {
	if t.undone != nil {
		return versionWriter{versionTable: t}
	}
	if w, fits := t.extend(writes, slots); fits {
		return w
	}
	// No state of the new generation comes before these writes, so none will have to undo them.
	t.generation = t.nextGeneration(slots, residentBytes)
	return versionWriter{versionTable: t}
}

// extend is write, if the present generation can take them.
func (t *versionTable) extend(writes, slots int) (_ versionWriter, fits bool) {
	g := t.generation
	if g == nil || t.undone != nil || !g.tip.CompareAndSwap(t.writes, t.writes|beingWritten) {
		return versionWriter{}, false
	}
	if int(t.writes-g.after)+writes <= len(g.log)*logPageWrites && slots <= len(g.pages)*pageCells && g.logBytesLeft > 0 {
		return versionWriter{versionTable: t, logs: true}, true
	}
	g.tip.Store(t.writes | hasSuccessor)
	return versionWriter{}, false
}

// end stops g's writes for good, and returns the last. It fails if another goroutine is writing.
func (g *generation) end() (last uint64, ended bool) {
	tip := g.tip.Load()
	return tip &^ hasSuccessor, tip&beingWritten == 0 && g.tip.CompareAndSwap(tip, tip|hasSuccessor)
}

// nextGeneration returns a generation that begins with t's versions.
func (t *versionTable) nextGeneration(slots int, residentBytes int64) *generation {
	share := min(max((residentBytes+int64(slots)*replacementBytes)/(t.spareBytes+1)+1, logShareMin), logShare)
	writes := max(slots/int(share), logWritesMin)
	pages := (slots + writes + pageCells - 1) / pageCells // every write may be a creation
	g, last, ended := t.generation, t.writes, false
	if g != nil {
		if last, ended = g.end(); ended && last > t.writes {
			pages = max(pages, len(g.pages))
		}
	}
	next := &generation{
		pages:        make([]atomic.Pointer[page], pages),
		after:        t.writes,
		log:          make([]*[logPageWrites]replacement, writes/logPageWrites),
		made:         make([]atomic.Uint64, pages/64+1),
		logBytesLeft: max(residentBytes/share, logBytesMin),
	}
	next.tip.Store(t.writes)
	if !ended { // so none of its pages can be shared
		for i := range slot(slots) {
			if kv := t.at(i); kv != nil {
				next.ownCell(i).version.Store(kv)
			}
		}
		return next
	}
	copy(next.pages, g.pages)
	for write := last; write > t.writes; write-- {
		replaced := g.replaced(write)
		c := next.ownCell(replaced.slot)
		c.version.Store(replaced.version)
		c.write.Store(replaced.write)
	}
	return next
}

// owns reports whether g made a slot's page. If not, its first write there makes a copy.
func (g *generation) owns(i slot) bool {
	n := i / pageCells
	return g.made[n/64].Load()>>(n%64)&1 != 0
}

// ownCell returns a slot's cell, ready to be written.
func (g *generation) ownCell(i slot) *cell {
	n := i / pageCells
	// Without the test for nil the compiler would make its own, by reading the page's first cell, which is in no cache.
	present := g.pages[n].Load()
	if present != nil && g.owns(i) {
		return &present[i%pageCells]
	}
	p := new(page)
	if present != nil {
		copy(p[:], present[:])
	}
	g.made[n/64].Or(1 << (n % 64))
	g.pages[n].Store(p)
	return &p[i%pageCells]
}

// set puts kv, which may be nil, in a slot.
func (w versionWriter) set(i slot, kv *entry.KeyValue) {
	if w.undone != nil {
		w.undone[i] = kv
		return
	}
	g := w.generation
	c := g.ownCell(i)
	if w.logs {
		if n := w.writes - g.after; n%logPageWrites == 0 {
			g.log[n/logPageWrites] = new([logPageWrites]replacement)
		}
		old := c.version.Load()
		w.writes++
		*g.replaced(w.writes) = replacement{old, c.write.Load(), i}
		g.logBytesLeft -= residentBytes(old)
		c.write.Store(w.writes)
	}
	c.version.Store(kv)
}

func (w versionWriter) done() {
	if w.logs {
		w.generation.tip.Store(w.writes)
	}
}

// detach makes t, which nobody else has seen yet, a table whose writes leave its generation alone.
func (t *versionTable) detach(writes int) {
	undone := make(map[slot]*entry.KeyValue, len(t.undone)+writes)
	maps.Copy(undone, t.undone)
	t.undone = undone
}
