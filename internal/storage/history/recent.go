package history

import (
	"sort"

	"github.com/cairn-kv/cairn/internal/base/deque"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// pageRecordsMax bounds what must be undone to rebuild a recent state.
	pageRecordsMax = 256
	// pagesMin is into how many pages a full budget is cut, at least.
	pagesMin = 32
	// A record is charged for its share of what its page's state keeps alive: pathShareBytes if it
	// copies paths of the store's trees, and slotShareBytes for each version that it puts in another's slot.
	pathShareBytes = 768
	slotShareBytes = 160
)

// recent holds the records of the newest revisions, without a gap. They come in
// pages that only grow and are dropped whole, so a reader may keep a slice of
// one without copying it or holding a lock.
type recent struct {
	pages []*page
	// from is the first revision held, or the next to come if none is.
	from  int64
	bytes int64
}

type page struct {
	records []entry.Record
	bytes   int64
	after   store.KeySet // what the last record led to
}

// add appends a record that has changes, given the state after its series.
func (r *recent) add(record entry.Record, after *store.State, weight, budget int64) {
	if n := len(r.pages); n == 0 || r.pages[n-1].isFull(budget) {
		r.pages = append(r.pages, &page{records: make([]entry.Record, 0, pageRecordsMax)})
	}
	p := r.pages[len(r.pages)-1]
	p.records, p.bytes, r.bytes = append(p.records, record), p.bytes+weight, r.bytes+weight
	if later := int(after.Revision() - record.Revision); later == 0 || p.isFull(budget) {
		p.after = after.KeySet().Before(later)
	}
}

func (p *page) isFull(budget int64) bool {
	return len(p.records) == pageRecordsMax || p.bytes > budget/pagesMin
}

// trim drops the oldest pages while over budget, but none past flushed. It tells dropped of each.
func (r *recent) trim(budget, flushed int64, dropped func(records []entry.Record, bytes int64)) {
	for r.bytes > budget && r.pages[0].after.Revision() <= flushed {
		dropped(r.pages[0].records, r.pages[0].bytes)
		r.from = r.pages[0].after.Revision() + 1
		r.bytes -= r.pages[0].bytes
		r.pages[0] = nil
		r.pages = r.pages[1:]
	}
}

// since returns the records from revision to the end of its page, and the keys
// after them. It returns none if revision is not held.
func (r *recent) since(revision int64) ([]entry.Record, store.KeySet) {
	if revision < r.from {
		return nil, store.KeySet{}
	}
	reaches := func(i int) bool { return r.pages[i].after.Revision() >= revision }
	i := int(min((revision-r.from)/pageRecordsMax, int64(len(r.pages)))) // it is there if all pages are full, and never earlier
	if i < len(r.pages) && !reaches(i) {
		i = sort.Search(len(r.pages), reaches)
	}
	if i == len(r.pages) {
		return nil, store.KeySet{}
	}
	p := r.pages[i]
	return p.records[len(p.records)-1-int(p.after.Revision()-revision) : len(p.records) : len(p.records)], p.after
}

// recordBytes estimates the memory that a record keeps alive. It errs on the high side: of
// the large values that the record replaced it keeps only the names.
func recordBytes(record entry.Record) int64 { return record.Size() + pageShareBytes(record) }

func pageShareBytes(record entry.Record) (bytes int64) {
	var paths int64
	for i, previous := range record.Previous {
		if previous == nil || record.Changes[i].Deleted() || record.Changes[i].Lease != 0 || previous.Lease != 0 {
			paths = pathShareBytes
		} else {
			bytes += slotShareBytes
		}
	}
	return bytes + paths
}

// displacedBytes estimates what a state from before a record keeps alive because of it: the
// versions that it replaced, which are without their large values, and nodes of the tree or pages of slots.
func displacedBytes(record entry.Record) int64 {
	const versionBytes = 128
	bytes := int64(pathShareBytes)
	if record.IsWeighed() { // its size is more, but a visit to each version would hold up every write
		return bytes + record.Size()
	}
	for _, previous := range record.Previous {
		if previous == nil {
			continue
		}
		if bytes += versionBytes + int64(len(previous.Key)); !previous.Value.Large() {
			bytes += int64(previous.Value.Len())
		}
	}
	return bytes
}

// statesMax is how many of the newest revisions have their states at hand: at 200,000 writes
// a second, 80 ms' worth, which is ample for answering the writes that made them.
const statesMax = 16 << 10

// newestStates holds the keys at the newest revisions, without a gap.
type newestStates struct {
	states deque.Deque[sizedKeys]
	bytes  int64
}

// sizedKeys are those after a series of so many records, and come with its weight.
type sizedKeys struct {
	store.KeySet
	records int
	bytes   int64
}

// add appends the keys after the next series. Those before it always stay.
func (n *newestStates) add(keys store.KeySet, records int, weight, budget int64) {
	n.states.Push(sizedKeys{keys, records, weight})
	n.bytes += weight
	for n.states.Len() > 2 && (keys.Revision()-n.oldest().Revision() >= statesMax || n.bytes > budget) {
		n.dropOldest()
	}
}

func (n *newestStates) dropOldest() {
	n.bytes -= n.oldest().bytes
	n.states.DropFront(1)
}

func (n *newestStates) oldest() *sizedKeys { return n.states.At(0) }

// at returns the keys at revision, or nil.
func (n *newestStates) at(revision int64) *store.State {
	if i := sort.Search(n.states.Len(), func(i int) bool { return n.states.At(i).Revision() >= revision }); i < n.states.Len() {
		if s := n.states.At(i); s.Revision()-revision < int64(s.records) {
			return s.Before(int(s.Revision() - revision)).State()
		}
	}
	return nil
}
