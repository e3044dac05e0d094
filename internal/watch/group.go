package watch

import (
	"sync"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// A member keeps room for owedKeptMax events between revisions, and a plan for
// debtsKeptMax debts between uses.
const (
	owedKeptMax  = 16
	debtsKeptMax = 1 << 16
)

// countedChangesMin is how many changes a record has whose matches are counted before they are listed.
const countedChangesMin = 256

// A group is a set of watchers that move through history together: the live
// ones, or those of one pass. Only its owner's goroutine touches it, but for plan.
type group struct {
	// next is the first revision that has not been offered to the members.
	next    int64
	members map[*watcher]*member
	// matchesMax bounds a plan, beyond one match for each member.
	matchesMax int
	history    *history.History
	shared     *sharedEvents

	matching sync.RWMutex // guards the next two, and the intervals, against plan
	ranges   rangeIndex
	added    int // counts the members that it has ever had

	// Scratch space.
	own     matchList
	matched []*member
}

// A member is a watcher's place in a group.
type member struct {
	*watcher
	// from is the first revision that this group owes it.
	from     int64
	interval *interval
	slot     int     // in interval.members, or -1 once released
	pending  []Event // of the revision being delivered
}

func (h *Hub) newGroup(next int64) *group {
	return &group{next: next, matchesMax: h.options.MatchesMax, history: h.history, shared: &h.shared, members: make(map[*watcher]*member), ranges: newRangeIndex()}
}

// add takes over w, whose cursor must not be behind the group's.
func (g *group) add(w *watcher) {
	if w.next < g.next {
		panic("watch: a watcher joins a group that has passed it")
	}
	g.matching.Lock()
	defer g.matching.Unlock()
	g.added++
	in := g.ranges.add(w.Range)
	m := &member{watcher: w, from: w.next, interval: in, slot: len(in.members)}
	in.members = append(in.members, m)
	g.members[w] = m
}

// release gives up m, with its cursor at the first revision it is still owed.
func (g *group) release(m *member) *watcher {
	g.matching.Lock()
	defer g.matching.Unlock()
	in := m.interval
	last := len(in.members) - 1
	in.members[m.slot] = in.members[last]
	in.members[m.slot].slot = m.slot
	in.members[last] = nil
	if in.members = in.members[:last]; last == 0 {
		g.ranges.remove(in)
	}
	delete(g.members, m.watcher)
	m.slot, m.next = -1, g.cursor(m)
	return m.watcher
}

// releaseAll empties the group, for which no plan may be under way.
func (g *group) releaseAll() []*watcher {
	released := make([]*watcher, 0, len(g.members))
	for w, m := range g.members {
		w.next = g.cursor(m)
		released = append(released, w)
	}
	g.members, g.ranges = make(map[*watcher]*member), newRangeIndex()
	return released
}

// cursor returns the first revision that m is still owed.
func (g *group) cursor(m *member) int64 { return max(m.from, g.next) }

// A matchList says which members are owed what of some records. Making one is most of
// the work of delivering, so a pass has many made at once, ahead of itself.
type matchList struct {
	records []entry.Record
	// oversize says that there is one record, with too many matches to list as debts.
	oversize  bool
	compacted int64
	loader    noWaitLoader
	count     int // pairs of a change and a member, whether or not that is owed it
	added     int // the group's count then: a plan knows nothing of later members
	debts     []delivery
	events    []Event // that it holds
	hits      []*interval
}

type delivery struct {
	to       *member
	revision int64
	event    Event
}

// match makes p the plan for as many of records as it has room for, and at least one.
// Any goroutine may call it.
func (g *group) match(p *matchList, records []entry.Record, compacted int64) {
	g.matching.RLock()
	defer g.matching.RUnlock()
	p.records, p.added, p.compacted, p.count, p.oversize = records, g.added, compacted, 0, false
	p.loader = noWaitLoader{history: g.history, budget: atHandBytesMax}
	for n, record := range records {
		debts := len(p.debts)
		if !g.matchRecord(p, record) {
			clear(p.debts[debts:])
			p.records, p.debts, p.oversize = records[:max(n, 1)], p.debts[:debts], n == 0
			return
		}
	}
}

// matchRecord adds a record's debts to p, and reports whether all of them fit.
func (g *group) matchRecord(p *matchList, record entry.Record) bool {
	if g.overflows(p, record) {
		return false
	}
	shared := g.shared.of(record)
	for i := range record.Changes {
		if p.count > g.matchesMax+len(g.members) {
			return false
		}
		c := changeOf(record, i, p.compacted, shared)
		p.hits = g.ranges.containing(c.kv.Key, p.hits[:0])
		for _, in := range p.hits {
			p.count += len(in.members)
			for _, m := range in.members {
				if record.Revision >= m.from && !m.filters(c.kv) {
					p.debts = append(p.debts, delivery{m, record.Revision, c.event(m.PrevKV, &p.loader)})
				}
			}
		}
		p.events = c.appendEncoded(p.events)
	}
	return true
}

// overflows counts a large record's matches, and reports whether they would not fit p. Finding
// that out by listing them makes tens of megabytes of garbage, in each pass over the record.
func (g *group) overflows(p *matchList, record entry.Record) bool {
	if len(record.Changes) < countedChangesMin {
		return false
	}
	matches := p.count
	for i := range record.Changes {
		if matches > g.matchesMax+len(g.members) {
			p.count = matches
			return true
		}
		p.hits = g.ranges.containing(record.Changes[i].Key, p.hits[:0])
		for _, in := range p.hits {
			matches += len(in.members)
		}
	}
	return false
}

// discard empties p for another use.
func (p *matchList) discard() {
	free(p.events)
	clear(p.events)
	clear(p.debts)
	if p.records, p.events, p.debts = nil, p.events[:0], p.debts[:0]; cap(p.debts) > debtsKeptMax {
		*p = matchList{}
	}
}

// An offerFunc queues a watcher's events of one revision, or turns them down. Given
// none, it only says whether it would take some.
type offerFunc func(w *watcher, revision int64, events []Event) bool

// carryOut offers each member its events, and discards the plan, whose records
// must be the group's next ones that concern any. A member whose offer is turned
// down leaves the group, and is parked on its stream until the client has read
// what it has. It returns how many records the plan had.
func (g *group) carryOut(p *matchList, offer offerFunc) (delivered int) {
	if p.added != g.added {
		panic("watch: a plan leaves out a member")
	}
	if p.oversize {
		g.deliverOversize(p.records[0], p.compacted, offer)
	}
	for debts := p.debts; len(debts) > 0; {
		for g.next = debts[0].revision; len(debts) > 0 && debts[0].revision == g.next; debts = debts[1:] {
			if m := debts[0].to; m.slot >= 0 {
				if m.pending = append(m.pending, debts[0].event); len(m.pending) == 1 {
					g.matched = append(g.matched, m)
				}
			}
		}
		for _, m := range g.matched {
			if !offer(m.watcher, g.next, m.pending) {
				m.stream.park(g.release(m))
			}
			clear(m.pending)
			if m.pending = m.pending[:0]; cap(m.pending) > owedKeptMax {
				m.pending = nil
			}
		}
		clear(g.matched)
		g.matched = g.matched[:0]
	}
	delivered = len(p.records)
	g.next = p.records[delivered-1].Revision + 1
	p.discard()
	return delivered
}

// A change is encoded when the first watcher needs it, and only once.
type change struct {
	kv, previous *entry.KeyValue
	eventPair
	shared    *sharedEvents // or nil
	index, of int           // its place among the record's changes, and their number
}

func changeOf(record entry.Record, i int, compacted int64, shared *sharedEvents) change {
	c := change{kv: &record.Changes[i], shared: shared, index: i, of: len(record.Changes)}
	// What the compaction revision replaced is compacted, and etcd leaves it out.
	if record.Revision > compacted {
		c.previous = record.Previous[i]
	}
	return c
}

// appendEncoded appends the events that have been made of c, which its maker must free.
func (c *change) appendEncoded(events []Event) []Event {
	for _, e := range [...]Event{c.bare, c.withPrevious} {
		if e != nil {
			events = append(events, e)
		}
	}
	return events
}

func (c *change) event(withPrevious bool, loader *noWaitLoader) Event {
	event, previous := &c.bare, (*entry.KeyValue)(nil)
	if withPrevious && c.previous != nil {
		event, previous = &c.withPrevious, c.previous
	}
	switch {
	case *event != nil:
	case c.shared != nil:
		*event = c.shared.event(c.kv, previous, c.index, c.of)
	default:
		*event = loader.encode(c.kv, previous)
	}
	return *event
}
