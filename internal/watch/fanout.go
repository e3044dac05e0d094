package watch

import (
	"bytes"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// Delivering a revision costs one match for each pair of a change and a watcher of its
// key. One client can make both numbers large, so nothing here lists all the pairs, and
// the hub does not work through them while other clients wait.

// heavyDivisor says which clients are moved out of the hub's way: those with more than
// Options.MatchesMax/heavyDivisor matches in one revision, which is 1,024 by default.
const heavyDivisor = 256

// An overlap is an interval, and those of a record's changes that fall in it.
type overlap struct {
	*interval
	changes []int // indexes, in the order of their keys
}

// overlaps returns the intervals that record concerns. Their lists share memory.
func (g *group) overlaps(record entry.Record) []overlap {
	byKey := make([]int, len(record.Changes))
	for i := range byKey {
		byKey[i] = i
	}
	slices.SortFunc(byKey, func(a, b int) int { return bytes.Compare(record.Changes[a].Key, record.Changes[b].Key) })
	return g.ranges.overlapping(record.Changes, byKey)
}

// deliverOversize delivers a record that has too many matches for a plan. It lists
// one member's events at a time, and only once that member's stream has room.
func (g *group) deliverOversize(record entry.Record, compacted int64, unpack history.Unpacker, offer offerFunc) {
	changes, shared := make([]change, len(record.Changes)), g.shared.of(record)
	loader := noWaitLoader{history: g.history, budget: atHandBytesMax}
	for i := range changes {
		changes[i] = changeOf(record, i, compacted, shared, unpack)
	}
	var (
		wanted []int
		owed   []Event
	)
	eventsOf := func(m *member, candidates []int) []Event {
		wanted = slices.DeleteFunc(append(wanted[:0], candidates...), func(i int) bool { return m.filters(changes[i].kv) })
		slices.Sort(wanted)
		owed = owed[:0]
		for _, i := range wanted {
			owed = append(owed, changes[i].event(m.PrevKV, &loader))
		}
		loader.gaps.fill()
		return owed
	}
	g.next = record.Revision
	for _, o := range g.overlaps(record) {
		for _, m := range slices.Clone(o.members) {
			if record.Revision < m.from || m.ended.Load() {
				continue
			}
			least := memoryRequest{size: int64(len(o.changes)) * overheadBytes}
			if !offer(m.watcher, parcel{}) || !m.stream.mayTake(least) || !offer(m.watcher, parcel{events: eventsOf(m, o.changes), first: g.next, last: g.next}) {
				m.stream.park(g.release(m))
			}
		}
	}
	owed = owed[:0]
	for i := range changes {
		owed = changes[i].appendEncoded(owed)
	}
	free(owed)
}

// shed takes out of the live group the watchers of each client that makes record, its
// next, costly. They come back as tasks, which take turns with new revisions, and mostly
// by way of replay. So that client's events are delayed, and nobody else's.
func (h *Hub) shed(record entry.Record) {
	overlaps, matches := h.live.overlaps(record), map[*quota.Account]int{}
	for _, o := range overlaps {
		for _, m := range o.members {
			matches[m.stream.Account] += len(o.changes)
		}
	}
	var shed []*watcher
	for _, o := range overlaps {
		for _, m := range slices.Clone(o.members) {
			if matches[m.stream.Account] > h.options.MatchesMax/heavyDivisor {
				m.pace = steady // so that they share no pass with watchers that only resume
				m.stream.setLive(m.watcher, false)
				shed = append(shed, h.live.release(m))
			}
		}
	}
	h.shedCount.Add(int64(len(shed)))
	h.background.Go(func() {
		for _, w := range shed {
			h.post(task{place: w})
		}
	})
}
