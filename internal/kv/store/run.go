package store

import (
	"bytes"
	"container/heap"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Run is the combined effect of some consecutive entries. Building one needs no state, so a
// restore builds many in parallel, and then joins them.
//
// The changes stay encoded, in sorted lists that ApplyRun merges. Millions of changes are then
// read sequentially, and give the garbage collector nothing to scan.
type Run struct {
	after   entry.Position
	last    entry.Position
	entries [][]runEntry // in pieces, so that joining runs copies none
	// A change is encoded as its key and then its entry.AppendVersion, each prefixed with its length.
	lists    [][]byte // oldest first; each is in key order, with one change for a key
	unsorted []byte   // the changes that were added after lists
	bytes    int64
}

// A runEntry is an entry without its changes to keys. Its effects never depend on those, so the
// two can be applied separately.
type runEntry struct {
	entry.Position
	entry.Stamp
	jumpTo  int64
	effects []byte
}

// runEntryOverheadBytes is the memory of a runEntry, without its effects.
const runEntryOverheadBytes = 96

// NewRun returns the run of no entries.
func NewRun(after entry.Position) *Run { return &Run{after: after, last: after} }

// After returns the position that r starts from.
func (r *Run) After() entry.Position { return r.after }

// Last returns the position that r leads to.
func (r *Run) Last() entry.Position { return r.last }

// Bytes estimates r's memory.
func (r *Run) Bytes() int64 { return r.bytes }

// Add adds the next entry. The run refers to none of the entry's memory.
func (r *Run) Add(e *entry.Entry) {
	mustFollow(e, r.Last())
	if len(r.entries) == 0 {
		r.entries = make([][]runEntry, 1)
	}
	piece := &r.entries[len(r.entries)-1]
	*piece = append(*piece, runEntry{e.Position, e.Stamp, e.JumpTo, slices.Clone(e.Effects)})
	r.last = e.Position
	var version [entry.SmallValueBytesMax + 64]byte
	before := len(r.unsorted)
	for i := range e.Changes {
		kv := &e.Changes[i]
		r.unsorted = codec.AppendBytes(r.unsorted, kv.Key)
		if kv.Deleted() {
			kv = nil
		}
		r.unsorted = codec.AppendBytes(r.unsorted, entry.AppendVersion(version[:0], kv))
	}
	r.bytes += int64(runEntryOverheadBytes + len(e.Effects) + len(r.unsorted) - before)
}

// Sort sorts the changes that have been added. Extend and ApplyRun call it, but a caller may do so
// earlier, in parallel for many runs.
func (r *Run) Sort() {
	if len(r.unsorted) == 0 {
		return
	}
	var changes []change
	for list := codec.NewReader(r.unsorted); list.Len() > 0; {
		changes = append(changes, change{list.Bytes(), list.Bytes(), len(changes)})
	}
	slices.SortFunc(changes, func(x, y change) int { return x.compare(&y) })
	sorted := make([]byte, 0, len(r.unsorted))
	for _, c := range slices.CompactFunc(changes, func(x, y change) bool { return bytes.Equal(x.key, y.key) }) {
		sorted = codec.AppendBytes(codec.AppendBytes(sorted, c.key), c.version)
	}
	r.lists, r.unsorted = append(r.lists, sorted), nil
}

// From returns the part of r after p, or nil if r does not pass through p. The result still has
// all of r's changes. That is harmless: only each key's last change counts, and if that came
// before p, the state at p has it already.
func (r *Run) From(p entry.Position) *Run {
	if p == r.after {
		return r
	}
	for n, piece := range r.entries {
		if i := slices.IndexFunc(piece, func(s runEntry) bool { return s.Position == p }); i >= 0 {
			rest := *r
			rest.after, rest.entries = p, append([][]runEntry{piece[i+1:]}, r.entries[n+1:]...)
			return &rest
		}
	}
	return nil
}

// Extend adds the next run.
func (r *Run) Extend(next *Run) {
	mustStartAt(next, r.Last())
	r.Sort()
	next.Sort()
	r.last = next.last
	r.entries = append(r.entries, next.entries...)
	r.lists = append(r.lists, next.lists...)
	r.bytes += next.bytes
}

// A change is one decoded item of a run's list.
type change struct {
	key, version []byte
	place        int // the higher, the newer
}

// compare orders changes by key, and a key's newest first.
func (c *change) compare(other *change) int {
	if order := bytes.Compare(c.key, other.key); order != 0 {
		return order
	}
	return other.place - c.place
}

// A cursor is a list's next change, and the rest of it.
type cursor struct {
	change
	rest codec.Reader
}

// cursors is a heap of the lists that are being merged, ordered by their next changes.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return h[i].compare(&h[j].change) < 0 }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }
func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// Merge merges the lists into one, which has each key's last change. ApplyRun calls it, and spends
// half of its time there, but a caller may do so earlier, since it needs no state.
func (r *Run) Merge() {
	r.Sort()
	if len(r.lists) < 2 {
		return
	}
	var next cursors
	var size int
	for place, list := range r.lists {
		size += len(list)
		c := &cursor{rest: codec.NewReader(list)}
		c.change = change{c.rest.Bytes(), c.rest.Bytes(), place}
		heap.Push(&next, c)
	}
	merged := make([]byte, 0, size)
	for last := []byte(nil); len(next) > 0; {
		c := next[0]
		if len(merged) == 0 || !bytes.Equal(c.key, last) {
			merged, last = codec.AppendBytes(codec.AppendBytes(merged, c.key), c.version), c.key
		}
		if c.rest.Len() == 0 {
			heap.Pop(&next)
		} else {
			c.key, c.version = c.rest.Bytes(), c.rest.Bytes()
			heap.Fix(&next, 0)
		}
	}
	r.lists = [][]byte{merged}
}

// edits returns each key's last change, in key order.
func (r *Run) edits() (edits []keyEdit) {
	r.Merge()
	if len(r.lists) == 0 {
		return nil
	}
	for list := codec.NewReader(r.lists[0]); list.Len() > 0; {
		kv, version := entry.KeyValue{Key: list.Bytes()}, codec.NewReader(list.Bytes())
		entry.ReadVersion(&version, kv.Key, &kv)
		edits = append(edits, keyEdit{kv.Clone(), kv.Deleted()})
	}
	return edits
}

// ApplyRun returns the state after r, which must start at s.
func (s *State) ApplyRun(r *Run) *State {
	mustStartAt(r, s.position)
	next := *s
	for _, piece := range r.entries {
		for _, e := range piece {
			next.advance(e)
		}
	}
	next.editKeys(r.edits(), nil)
	return &next
}

func mustFollow(e *entry.Entry, p entry.Position) {
	if !e.Follows(p) {
		panic(fmt.Sprintf("store: entry %v does not follow %v", e.Position, p))
	}
}

func mustStartAt(r *Run, p entry.Position) {
	if r.after != p {
		panic(fmt.Sprintf("store: a run after %v does not follow %v", r.after, p))
	}
}
