package store

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Run is what some consecutive entries do. Making one needs no state, so a restore
// makes many at once, and joins them.
//
// Its steps and its changes stay encoded, the changes in sorted lists that ApplyRun merges. Millions of them are
// then read in the order in which they lie, and give the collector nothing to mark.
type Run struct {
	after, last entry.Position
	steps       [][]byte // each has some whole runEntries
	// A change is its key, and then its entry.AppendVersion, each behind its length.
	lists    [][]byte // oldest first; each is in key order, with one change for a key
	unsorted []byte   // the changes since those
	// latest, unless it is nil, takes the place of unsorted. It has only each key's last version.
	latest map[string][]byte
	bytes  int64
}

// A runEntry is all of an entry but its changes, on which the rest never depends.
type runEntry struct {
	entry.Position
	entry.Stamp
	jumpTo  int64
	effects []byte
}

func (e *runEntry) append(b []byte) []byte {
	return codec.AppendBytes(appendInt(appendInt(appendInt(entry.AppendPosition(b, e.Position), e.Wall), e.Clock), e.jumpTo), e.effects)
}

func readRunEntry(r *codec.Reader) runEntry {
	return runEntry{entry.ReadPosition(r), entry.Stamp{Wall: readInt(r), Clock: readInt(r)}, readInt(r), r.Bytes()}
}

// stepsPieceBytes bounds what is copied as a run's steps grow.
const stepsPieceBytes = 1 << 20

// latestOverheadBytes is a key's place in Run.latest.
const latestOverheadBytes = 64

// NewRun returns the run of no entries. It grows with the keys that are changed, and by a
// step for each entry, but not with how often a key changes.
func NewRun(after entry.Position) *Run {
	return &Run{after: after, last: after, latest: map[string][]byte{}}
}

// NewShortRun is NewRun for a bounded number of entries. It keeps every change until Sort, which is quicker.
func NewShortRun(after entry.Position) *Run { return &Run{after: after, last: after} }

// After returns the position that r starts from.
func (r *Run) After() entry.Position { return r.after }

// Last returns the position that r leads to.
func (r *Run) Last() entry.Position { return r.last }

// Bytes estimates r's memory.
func (r *Run) Bytes() int64 { return r.bytes }

// Add adds the next entry, of whose memory it keeps none.
func (r *Run) Add(e *entry.Entry) {
	mustFollow(e, r.Last())
	if n := len(r.steps); n == 0 || len(r.steps[n-1]) >= stepsPieceBytes {
		r.steps = append(r.steps, nil)
	}
	steps := &r.steps[len(r.steps)-1]
	before := len(*steps) + len(r.unsorted)
	*steps, r.last = (&runEntry{e.Position, e.Stamp, e.JumpTo, e.Effects}).append(*steps), e.Position
	var version [entry.SmallValueBytesMax + 64]byte
	for i := range e.Changes {
		key, kv := e.Changes[i].Key, &e.Changes[i]
		if kv.Deleted() {
			kv = nil
		}
		if encoded := entry.AppendVersion(version[:0], kv); r.latest != nil {
			r.keepLatest(key, encoded)
		} else {
			r.unsorted = codec.AppendBytes(codec.AppendBytes(r.unsorted, key), encoded)
		}
	}
	r.bytes += int64(len(*steps) + len(r.unsorted) - before)
}

func (r *Run) keepLatest(key, version []byte) {
	old, found := r.latest[string(key)]
	if !found {
		r.bytes += int64(latestOverheadBytes + len(key))
	}
	r.latest[string(key)] = slices.Clone(version)
	r.bytes += int64(len(version) - len(old))
}

// Sort does now what Extend or ApplyRun would otherwise do for the entries that were added.
func (r *Run) Sort() {
	if len(r.unsorted)+len(r.latest) == 0 {
		return
	}
	changes, size := make([]change, 0, len(r.latest)), len(r.unsorted)
	if r.latest != nil {
		for key, version := range r.latest {
			changes = append(changes, change{key: []byte(key), version: version})
			size += len(key) + len(version) + 2*binary.MaxVarintLen32
		}
		r.latest = map[string][]byte{}
	}
	for list := codec.NewReader(r.unsorted); list.Len() > 0; {
		changes = append(changes, change{list.Bytes(), list.Bytes(), len(changes)})
	}
	slices.SortFunc(changes, func(x, y change) int { return x.compare(&y) })
	sorted := make([]byte, 0, size)
	for _, c := range slices.CompactFunc(changes, func(x, y change) bool { return bytes.Equal(x.key, y.key) }) {
		sorted = codec.AppendBytes(codec.AppendBytes(sorted, c.key), c.version)
	}
	r.lists, r.unsorted = append(r.lists, sorted), nil
}

// From returns the rest of r after p, or nil if r does not pass through p. The rest keeps
// r's changes. Each key's last counts, so those from before p alter no state at p.
func (r *Run) From(p entry.Position) *Run {
	if p == r.after {
		return r
	}
	for i, piece := range r.steps {
		for steps := codec.NewReader(piece); steps.Len() > 0; {
			if readRunEntry(&steps).Position == p {
				rest := *r
				rest.after, rest.steps = p, append([][]byte{piece[len(piece)-steps.Len():]}, r.steps[i+1:]...)
				return &rest
			}
		}
	}
	return nil
}

// Encode returns pieces, mostly of r's own memory, that are for DecodeRun once they are joined.
// They never leave the process, and so have no version.
func (r *Run) Encode() [][]byte {
	r.Sort()
	header := entry.AppendPosition(entry.AppendPosition(nil, r.after), r.last)
	for _, pieces := range [][][]byte{r.steps, r.lists} {
		header = appendInt(header, int64(len(pieces)))
		for _, piece := range pieces {
			header = appendInt(header, int64(len(piece)))
		}
	}
	return slices.Concat([][]byte{codec.AppendBytes(nil, header)}, r.steps, r.lists)
}

// DecodeRun returns a run that keeps encoded, which must be just what Encode made.
func DecodeRun(encoded []byte) *Run {
	rest := codec.NewReader(encoded)
	header := codec.NewReader(rest.Bytes())
	r := &Run{after: entry.ReadPosition(&header), last: entry.ReadPosition(&header), bytes: int64(len(encoded))}
	for _, pieces := range []*[][]byte{&r.steps, &r.lists} {
		for range readInt(&header) {
			*pieces = append(*pieces, rest.Take(int(readInt(&header))))
		}
	}
	return r
}

// Extend adds the next run.
func (r *Run) Extend(next *Run) {
	mustStartAt(next, r.Last())
	r.Sort()
	next.Sort()
	r.steps, r.lists, r.bytes = append(r.steps, next.steps...), append(r.lists, next.lists...), r.bytes+next.bytes
	r.last = next.last
}

// A change is one of a run's.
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

// cursors is a heap.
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

// edits returns each key's last change, in key order.
func (r *Run) edits() (edits []keyEdit) {
	r.Sort()
	var next cursors
	for place, list := range r.lists {
		c := &cursor{rest: codec.NewReader(list)}
		c.change = change{c.rest.Bytes(), c.rest.Bytes(), place}
		heap.Push(&next, c)
	}
	for len(next) > 0 {
		c := next[0]
		if len(edits) == 0 || !bytes.Equal(c.key, edits[len(edits)-1].item.Key) {
			kv, version := entry.KeyValue{Key: c.key}, codec.NewReader(c.version)
			entry.ReadVersion(&version, c.key, &kv)
			edits = append(edits, keyEdit{kv.Clone(), kv.Deleted()})
		}
		if c.rest.Len() == 0 {
			heap.Pop(&next)
		} else {
			c.key, c.version = c.rest.Bytes(), c.rest.Bytes()
			heap.Fix(&next, 0)
		}
	}
	return edits
}

// ApplyRun returns the state after r, which must start at s.
func (s *State) ApplyRun(r *Run) *State {
	mustStartAt(r, s.position)
	next := *s
	for _, piece := range r.steps {
		for steps := codec.NewReader(piece); steps.Len() > 0; {
			next.advance(readRunEntry(&steps), nil)
		}
	}
	growth := leaseGrowth{}
	next.deleted = recentDeletions{since: next.Revision()}
	next.editKeys(next.Revision(), r.edits(), nil, growth)
	next.leases.apply(nil, unknownGrant, growth)
	next.vacancies = vacancyTable{since: next.Revision()} // a run does not show the keys that came and went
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
