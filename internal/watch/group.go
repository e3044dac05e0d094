package watch

import (
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// Between uses a plan keeps room for debtsKeptMax debts. A group keeps room for owedKeptMax events in each
// of its first parcelsKeptMax parcels, and for one in the rest.
const (
	debtsKeptMax   = 1 << 16
	parcelsKeptMax = 1 << 10
	owedKeptMax    = 1 << 8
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
	// planBytesMax, if not 0, ends a plan with the record that takes its events past that.
	planBytesMax     int64
	runBytes         int64 // see Options.runBytes
	unfilledBytesMax int64
	unfilled         unfilled
	history          *history.History
	shared           *sharedEvents
	live             bool // it is the hub's own, and has only recent records

	matching sync.RWMutex // guards the next two, and the intervals, against plan
	ranges   rangeIndex
	added    int // counts the members that it has ever had

	// Scratch space.
	own  matchList
	run  []addressedParcel
	hits []*interval
}

// A member is a watcher's place in a group.
type member struct {
	*watcher
	// from is the first revision that this group owes it.
	from     int64
	interval *interval
	slot     int32 // in interval.members, or -1 once released
	inRun    int32 // one more than its parcel's place in the group's run, or 0
}

func (h *Hub) newGroup(next int64) *group {
	return &group{
		next:       next,
		matchesMax: h.options.MatchesMax, runBytes: h.options.runBytes(), history: h.history, shared: &h.shared,
		members: make(map[*watcher]*member), ranges: newRangeIndex(), unfilledBytesMax: unfilledStreams * h.options.StreamBytes,
	}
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
	m := &member{watcher: w, from: w.next, interval: in, slot: int32(len(in.members))}
	if in.members = append(in.members, m); len(in.members) > len(in.sole) {
		clear(in.sole[:])
	}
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
	unpack  history.Unpacker // for those, or nil; it outlasts discard
	// oversize says that there is one record, with too many matches to list as debts.
	oversize  bool
	compacted int64
	loader    noWaitLoader
	count     int   // pairs of a change and a member, whether or not that is owed it
	bytes     int64 // of its events
	added     int   // the group's count then: a plan knows nothing of later members
	debts     []delivery
	revisions []revisionDebts
	events    []Event // that it holds
	hits      []*interval
}

type delivery struct {
	to    *member
	event Event
}

// revisionDebts describes the next so many of a plan's debts, which are all those of one revision.
type revisionDebts struct {
	revision int64
	debts    int
	bytes    int64 // no member is owed more
}

// A parcel is all that a watcher is owed of one or more revisions.
type parcel struct {
	events      []Event
	first, last int64 // their revisions
	// prompt says that one of those has no more than promptMax watchers.
	prompt bool
}

type addressedParcel struct {
	to *member
	parcel
}

// match makes p the plan for as many of records as it has room for, and at least one.
// Any goroutine may call it.
func (g *group) match(p *matchList, records []entry.Record, compacted int64) {
	g.matching.RLock()
	defer g.matching.RUnlock()
	p.records, p.added, p.compacted, p.count, p.bytes, p.oversize = records, g.added, compacted, 0, 0, false
	p.loader = noWaitLoader{history: g.history, budget: atHandBytesMax, gaps: p.loader.gaps}
	for n, record := range records {
		entry.WarmKeysAt(records, n)
		debts := len(p.debts)
		if !g.matchRecord(p, record) {
			clear(p.debts[debts:])
			p.records, p.debts, p.oversize = records[:max(n, 1)], p.debts[:debts], n == 0
			return
		}
		if g.planBytesMax > 0 && p.bytes > g.planBytesMax {
			p.records = records[:n+1]
			return
		}
	}
}

// matchRecord adds a record's debts to p, and reports whether all of them fit.
func (g *group) matchRecord(p *matchList, record entry.Record) bool {
	if g.overflows(p, record) {
		return false
	}
	shared, debts, events := g.shared.of(record), len(p.debts), len(p.events)
	for i := range record.Changes {
		if p.count > g.matchesMax+len(g.members) {
			return false
		}
		c := changeOf(record, i, p.compacted, shared, p.unpack)
		p.hits = g.ranges.containing(c.kv.Key, p.hits[:0])
		wantsPrevious := false
		for _, in := range p.hits {
			p.count += len(in.members)
			for _, m := range in.members {
				wantsPrevious = wantsPrevious || m.PrevKV
				if record.Revision >= m.from && !m.filters(c.kv) {
					p.debts = append(p.debts, delivery{m, c.event(m.PrevKV, &p.loader)})
				}
			}
		}
		if wantsPrevious && g.live {
			g.history.NoteWatched(c.kv)
		}
		p.events = c.appendEncoded(p.events)
	}
	if debts < len(p.debts) {
		r := revisionDebts{record.Revision, len(p.debts) - debts, chargeFor(p.events[events:])}
		p.revisions, p.bytes = append(p.revisions, r), p.bytes+r.bytes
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
	p.loader.gaps.forget() // which leaves their events to the collector
	free(p.events)
	clear(p.events)
	clear(p.debts)
	if p.records, p.events, p.debts, p.revisions = nil, p.events[:0], p.debts[:0], p.revisions[:0]; cap(p.debts) > debtsKeptMax {
		*p = matchList{unpack: p.unpack}
	}
}

// An offerFunc queues a parcel, or turns it down. Given an empty one, it only says whether it would take another.
type offerFunc func(*watcher, parcel) bool

// carryOut offers each member its events, and discards the plan, whose records
// must be the group's next ones that concern any. A member whose offer is turned
// down leaves the group, and is parked on its stream until the client has read
// what it has. It returns how many records the plan had.
func (g *group) carryOut(p *matchList, offer offerFunc) (delivered int) {
	if p.added != g.added {
		panic("watch: a plan leaves out a member")
	}
	g.unfilled.trim(g.unfilledBytesMax)
	g.unfilled.add(&p.loader.gaps)
	if p.oversize {
		g.deliverOversize(p.records[0], p.compacted, p.unpack, offer)
	}
	debts, bytes := p.debts, int64(0)
	for _, r := range p.revisions {
		if bytes += r.bytes; bytes > g.runBytes {
			g.offerRun(offer)
			bytes = r.bytes
		}
		if len(g.run) == 0 {
			g.next = r.revision
		}
		g.addToRun(r.revision, debts[:r.debts])
		debts = debts[r.debts:]
	}
	g.offerRun(offer)
	delivered = len(p.records)
	g.next = p.records[delivered-1].Revision + 1
	p.discard()
	return delivered
}

// addToRun adds a revision to the run: the revisions from g.next on, which are offered together.
func (g *group) addToRun(revision int64, debts []delivery) {
	for _, d := range debts {
		m := d.to
		if m.slot < 0 {
			continue
		}
		if m.inRun == 0 {
			g.run = slices.Grow(g.run, 1)[:len(g.run)+1]
			m.inRun = int32(len(g.run))
			p := &g.run[m.inRun-1]
			p.to, p.first, p.prompt = m, revision, false
		}
		p := &g.run[m.inRun-1]
		p.events, p.last, p.prompt = append(p.events, d.event), revision, p.prompt || len(debts) <= promptMax
	}
}

// offerRun ends the run. A member that turns its parcel down has had nothing from g.next on.
func (g *group) offerRun(offer offerFunc) {
	for i := range g.run {
		p := &g.run[i]
		if p.to.inRun = 0; !offer(p.to.watcher, p.parcel) {
			p.to.stream.park(g.release(p.to))
		}
		clear(p.events)
		if p.to, p.events = nil, p.events[:0]; cap(p.events) > owedKeptMax || i >= parcelsKeptMax && cap(p.events) > 1 {
			p.events = nil
		}
	}
	g.run = g.run[:0]
}

// A change is encoded when the first watcher needs it, and only once.
type change struct {
	kv, previous *entry.KeyValue
	eventPair
	shared *sharedEvents    // or nil
	unpack history.Unpacker // or nil
	record entry.Record
	index  int // among its changes
}

func changeOf(record entry.Record, i int, compacted int64, shared *sharedEvents, unpack history.Unpacker) change {
	c := change{kv: &record.Changes[i], shared: shared, unpack: unpack, record: record, index: i}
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
	if *event != nil {
		return *event
	}
	if c.unpack != nil {
		c.unpack(c.record, c.index, previous != nil)
	}
	if c.shared != nil {
		*event = c.shared.event(c.kv, previous, c.index, len(c.record.Changes))
	} else {
		*event = loader.encode(c.kv, previous)
	}
	return *event
}
