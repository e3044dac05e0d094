package watch

import (
	"bytes"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Delivering a revision costs one match for each pair of a change and a watcher of its key. One
// client can make both numbers large, with a big transaction and many watches. The code in this
// file handles such a revision without listing all the pairs, and without making other clients wait
// while the hub works through them.

// heavyDivisor decides which clients are shed: those with more than Options.MatchesMax/heavyDivisor
// matches in one revision, which is 1,024 by default.
const heavyDivisor = 256

// An overlap is a watched interval, with the changes of one record that fall in it.
type overlap struct {
	*interval
	changes []int // indexes into the record's changes, in key order
}

// overlaps returns the intervals in which record changes a key. The overlaps' lists of changes are
// slices of one array, so the cost does not grow with the number of matches.
func (g *group) overlaps(record entry.Record) []overlap {
	byKey := make([]int, len(record.Changes))
	for i := range byKey {
		byKey[i] = i
	}
	slices.SortFunc(byKey, func(a, b int) int { return bytes.Compare(record.Changes[a].Key, record.Changes[b].Key) })
	return g.ranges.overlapping(record.Changes, byKey, nil)
}

// deliverOversize delivers a record that has too many matches for a matchList. It lists one
// member's events at a time, and only after it has checked that the member's stream has room.
func (g *group) deliverOversize(record entry.Record, compacted int64, offer offerFunc) {
	changes := make([]change, len(record.Changes))
	shared := g.shared.of(record)
	loader := noWaitLoader{history: g.history, budget: noWaitBytesMax}
	for i := range changes {
		changes[i] = changeOf(record, i, compacted, shared)
	}
	var (
		wanted []int
		events []Event
	)
	eventsOf := func(m *member, candidates []int) []Event {
		wanted = slices.DeleteFunc(append(wanted[:0], candidates...), func(i int) bool { return m.filters(changes[i].kv) })
		slices.Sort(wanted)
		events = events[:0]
		for _, i := range wanted {
			events = append(events, changes[i].event(m.PrevKV, &loader))
		}
		return events
	}
	g.next = record.Revision
	for _, o := range g.overlaps(record) {
		for _, m := range slices.Clone(o.members) {
			if record.Revision < m.from || m.ended.Load() {
				continue
			}
			least := memoryRequest{size: int64(len(o.changes)) * overheadBytes}
			hasRoom := offer(m.watcher, g.next, nil) && m.stream.mayTake(least)
			queued := hasRoom && offer(m.watcher, g.next, eventsOf(m, o.changes))
			if !queued {
				m.stream.park(g.release(m))
			}
		}
	}
	events = events[:0]
	for i := range changes {
		events = changes[i].appendEncoded(events)
	}
	free(events)
}

// shed removes from the live group the watchers of each client that has too many matches in record,
// which is the group's next. The watchers return to the hub as tasks, which alternate with new
// revisions, and most then catch up through replay. So that client's events are delayed, and other
// clients' are not.
func (h *Hub) shed(record entry.Record) {
	overlaps := h.live.overlaps(record)
	matches := map[*admission.Client]int{}
	for _, o := range overlaps {
		for _, m := range o.members {
			matches[m.stream.Client] += len(o.changes)
		}
	}
	var shed []*watcher
	for _, o := range overlaps {
		for _, m := range slices.Clone(o.members) {
			if matches[m.stream.Client] > h.options.MatchesMax/heavyDivisor {
				// This keeps them out of the passes of watchers that are merely resuming.
				m.rateClass = medium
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
