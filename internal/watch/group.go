package watch

import (
	"github.com/cairn-kv/cairn/internal/entry"
)

// owedKeptMax is how many events a member keeps room for between revisions.
const owedKeptMax = 16

// A group is a set of watchers that move through history together: the live
// ones, or those of one pass. Only its owner's goroutine touches it.
type group struct {
	// next is the first revision that has not been offered to the members.
	next    int64
	members map[*watcher]*member
	ranges  *interval

	// Scratch space for match.
	hits    []*interval
	matched []*member
}

// A member is a watcher's place in a group.
type member struct {
	*watcher
	// from is the first revision that this group owes it.
	from     int64
	interval *interval
	slot     int     // in interval.members
	owed     []Event // of the revision being delivered
}

func newGroup(next int64) *group {
	return &group{next: next, members: make(map[*watcher]*member)}
}

// add takes over w, whose cursor must not be behind the group's.
func (g *group) add(w *watcher) {
	if w.next < g.next {
		panic("watch: a watcher joins a group that has passed it")
	}
	in := g.ranges.find(w.Range)
	if in == nil {
		in = newInterval(w.Range)
		g.ranges = g.ranges.insert(in)
	}
	m := &member{watcher: w, from: w.next, interval: in, slot: len(in.members)}
	in.members = append(in.members, m)
	g.members[w] = m
}

// release gives up m, with its cursor at the first revision it is still owed.
func (g *group) release(m *member) *watcher {
	in := m.interval
	last := len(in.members) - 1
	in.members[m.slot] = in.members[last]
	in.members[m.slot].slot = m.slot
	in.members[last] = nil
	if in.members = in.members[:last]; last == 0 {
		g.ranges = g.ranges.remove(in)
	}
	delete(g.members, m.watcher)
	m.next = g.cursor(m)
	return m.watcher
}

// releaseAll empties the group.
func (g *group) releaseAll() []*watcher {
	released := make([]*watcher, 0, len(g.members))
	for w, m := range g.members {
		w.next = g.cursor(m)
		released = append(released, w)
	}
	*g = *newGroup(g.next)
	return released
}

// cursor returns the first revision that m is still owed.
func (g *group) cursor(m *member) int64 { return max(m.from, g.next) }

// deliver offers each member its events of the record, which must be the
// group's next one that concerns any. A member whose offer is turned down leaves
// the group, and is parked on its stream until the client has read what it has.
func (g *group) deliver(record entry.Record, compacted int64, offer func(*watcher, []Event) bool) {
	g.next = record.Revision
	for _, m := range g.match(record, compacted) {
		if !offer(m.watcher, m.owed) {
			m.stream.park(g.release(m))
		}
		clear(m.owed)
		if m.owed = m.owed[:0]; cap(m.owed) > owedKeptMax {
			m.owed = nil
		}
	}
	clear(g.matched)
	g.next++
}

// match returns the members that are owed something of the record.
func (g *group) match(record entry.Record, compacted int64) []*member {
	g.matched = g.matched[:0]
	for i := range record.Changes {
		c := changeOf(record, i, compacted)
		g.hits = g.ranges.containing(c.kv.Key, g.hits[:0])
		for _, in := range g.hits {
			for _, m := range in.members {
				if record.Revision < m.from || m.filters(c.kv) {
					continue
				}
				if len(m.owed) == 0 {
					g.matched = append(g.matched, m)
				}
				m.owed = append(m.owed, c.event(m.PrevKV))
			}
		}
	}
	return g.matched
}

// A change is encoded when the first watcher needs it, and only once.
type change struct {
	kv, previous       *entry.KeyValue
	bare, withPrevious Event
}

func changeOf(record entry.Record, i int, compacted int64) change {
	c := change{kv: &record.Changes[i]}
	// What the compaction revision replaced is compacted, and etcd leaves it out.
	if record.Revision > compacted {
		c.previous = record.Previous[i]
	}
	return c
}

func (c *change) event(withPrevious bool) Event {
	event, previous := &c.bare, (*entry.KeyValue)(nil)
	if withPrevious && c.previous != nil {
		event, previous = &c.withPrevious, c.previous
	}
	if *event == nil {
		*event = encodeEvent(c.kv, previous)
	}
	return *event
}
