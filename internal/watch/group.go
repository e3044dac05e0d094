package watch

import (
	"sync"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// These bound the capacity that is kept for reuse: a member's for pending events between revisions,
// and a matchList's for deliveries between uses.
const (
	pendingKeptMax    = 16
	deliveriesKeptMax = 1 << 16
)

// A group is a set of watchers that move through history together: the live watchers, or those of
// one pass. Only the goroutine that owns the group may use it, except that any goroutine may call
// match.
type group struct {
	// next is the first revision that has not been offered to the members.
	next    int64
	members map[*watcher]*member
	// matchesMax bounds a matchList, which may also have one match for each member.
	matchesMax int
	history    *history.History
	shared     *sharedEvents

	// matching guards ranges, its intervals and added. The owner takes it to change them, and match
	// takes it to read them.
	matching sync.RWMutex
	ranges   *interval
	added    int // counts every call of add, so that a stale matchList can be recognised

	// These are kept only so that their memory is reused.
	own     matchList
	matched []*member
}

// A member is a watcher's place in a group.
type member struct {
	*watcher
	// from is the watcher's cursor when it was added. The group delivers no earlier revision to it.
	from     int64
	interval *interval
	slot     int     // its index in interval.members, or -1 once released
	pending  []Event // its events of the revision that is being delivered
}

func (h *Hub) newGroup(next int64) *group {
	return &group{next: next, matchesMax: h.options.MatchesMax, history: h.history, shared: &h.shared, members: make(map[*watcher]*member)}
}

// add makes the group the owner of w, whose cursor must not be behind the group's.
func (g *group) add(w *watcher) {
	if w.next < g.next {
		panic("watch: a watcher joins a group that has passed it")
	}
	g.matching.Lock()
	defer g.matching.Unlock()
	g.added++
	in := g.ranges.find(w.Range)
	if in == nil {
		in = newInterval(w.Range)
		g.ranges = g.ranges.insert(in)
	}
	m := &member{watcher: w, from: w.next, interval: in, slot: len(in.members)}
	in.members = append(in.members, m)
	g.members[w] = m
}

// release removes m from the group, and returns its watcher with an up-to-date cursor. The caller
// becomes the watcher's owner.
func (g *group) release(m *member) *watcher {
	g.matching.Lock()
	defer g.matching.Unlock()
	in := m.interval
	last := len(in.members) - 1
	in.members[m.slot] = in.members[last]
	in.members[m.slot].slot = m.slot
	in.members[last] = nil
	in.members = in.members[:last]
	if last == 0 {
		g.ranges = g.ranges.remove(in)
	}
	delete(g.members, m.watcher)
	m.slot = -1
	m.next = g.cursor(m)
	return m.watcher
}

// releaseAll releases every member. No call of match may be running.
func (g *group) releaseAll() []*watcher {
	released := make([]*watcher, 0, len(g.members))
	for w, m := range g.members {
		w.next = g.cursor(m)
		released = append(released, w)
	}
	g.members, g.ranges = make(map[*watcher]*member), nil
	return released
}

// cursor returns the first revision that has not been delivered to m.
func (g *group) cursor(m *member) int64 { return max(m.from, g.next) }

// A matchList lists the events that each member must get from some records. Making the list is most
// of the work of delivery, so a pass has the lists for several blocks made in parallel, ahead of
// the block that it is delivering.
type matchList struct {
	records []entry.Record
	// oversize says that records has one record, whose matches are too many to list. group.deliver
	// then uses deliverOversize.
	oversize   bool
	compacted  int64
	loader     noWaitLoader
	count      int // pairs of a change and a member, including those that are filtered out
	added      int // group.added when the list was made; later members are not in it
	deliveries []delivery
	events     []Event // the events that the list holds, and must free
	hits       []*interval
}

// A delivery is one event for one member.
type delivery struct {
	to       *member
	revision int64
	event    Event
}

// match fills p with the deliveries of as many records as fit, and covers at least one record. It
// sets p.records to those that it covered. Any goroutine may call it.
func (g *group) match(p *matchList, records []entry.Record, compacted int64) {
	g.matching.RLock()
	defer g.matching.RUnlock()
	p.records = records
	p.added = g.added
	p.compacted = compacted
	p.count = 0
	p.oversize = false
	p.loader = noWaitLoader{history: g.history, budget: noWaitBytesMax}
	for n, record := range records {
		deliveries := len(p.deliveries)
		fits := g.matchRecord(p, record)
		if !fits {
			clear(p.deliveries[deliveries:])
			p.deliveries = p.deliveries[:deliveries]
			p.records = records[:max(n, 1)]
			p.oversize = n == 0
			return
		}
	}
}

// matchRecord adds a record's deliveries to p, and reports whether all of them fit.
func (g *group) matchRecord(p *matchList, record entry.Record) bool {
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
					p.deliveries = append(p.deliveries, delivery{m, record.Revision, c.event(m.PrevKV, &p.loader)})
				}
			}
		}
		p.events = c.appendEncoded(p.events)
	}
	return true
}

// discard frees p's events, and empties p for reuse.
func (p *matchList) discard() {
	free(p.events)
	clear(p.events)
	clear(p.deliveries)
	p.records, p.events, p.deliveries = nil, p.events[:0], p.deliveries[:0]
	if cap(p.deliveries) > deliveriesKeptMax {
		*p = matchList{}
	}
}

// An offerFunc queues a watcher's events of one revision, or reports false if there is no room.
// Called without events, it only reports whether there is room.
type offerFunc func(w *watcher, revision int64, events []Event) bool

// deliver offers each member its events in p, revision by revision, and then discards p. No
// revision between g.next and p's records may concern a member. If an offer is refused, the member
// leaves the group and is parked with its cursor at that revision. deliver returns the number of
// records that p covered.
func (g *group) deliver(p *matchList, offer offerFunc) (delivered int) {
	if p.added != g.added {
		panic("watch: a match list leaves out a member")
	}
	if p.oversize {
		g.deliverOversize(p.records[0], p.compacted, offer)
	}
	for deliveries := p.deliveries; len(deliveries) > 0; {
		g.next = deliveries[0].revision
		deliveries = g.collect(deliveries)
		g.offerCollected(offer)
	}
	delivered = len(p.records)
	g.next = p.records[delivered-1].Revision + 1
	p.discard()
	return delivered
}

// collect moves the leading deliveries, which are those of revision g.next, to their members'
// pending lists, and notes those members in g.matched. It returns the remaining deliveries.
func (g *group) collect(deliveries []delivery) []delivery {
	for ; len(deliveries) > 0 && deliveries[0].revision == g.next; deliveries = deliveries[1:] {
		m := deliveries[0].to
		if m.slot < 0 { // The member has left the group since the list was made.
			continue
		}
		m.pending = append(m.pending, deliveries[0].event)
		if len(m.pending) == 1 {
			g.matched = append(g.matched, m)
		}
	}
	return deliveries
}

// offerCollected offers each member in g.matched its pending events, and parks those that refuse.
func (g *group) offerCollected(offer offerFunc) {
	for _, m := range g.matched {
		queued := offer(m.watcher, g.next, m.pending)
		if !queued {
			m.stream.park(g.release(m))
		}
		clear(m.pending)
		m.pending = m.pending[:0]
		if cap(m.pending) > pendingKeptMax {
			m.pending = nil
		}
	}
	clear(g.matched)
	g.matched = g.matched[:0]
}

// A change is one key's change in a record. It is encoded when the first watcher needs it, at most
// once with the previous version and once without.
type change struct {
	kv, previous *entry.KeyValue
	eventPair
	shared    *sharedEvents // or nil
	index, of int           // its index among the record's changes, and their number
}

func changeOf(record entry.Record, i int, compacted int64, shared *sharedEvents) change {
	c := change{kv: &record.Changes[i], shared: shared, index: i, of: len(record.Changes)}
	// The version that the compaction revision replaced is itself compacted, so etcd leaves it out.
	if record.Revision > compacted {
		c.previous = record.Previous[i]
	}
	return c
}

// appendEncoded appends the events that c.event has made. The caller must free them.
func (c *change) appendEncoded(events []Event) []Event {
	for _, e := range [...]Event{c.bare, c.withPrevious} {
		if e != nil {
			events = append(events, e)
		}
	}
	return events
}

// event returns the change's encoding, and makes it if this is the first call to need it.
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
