package watch

import (
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Waking the hub's goroutine costs more than delivering a few events does. So whoever has published
// them may take the hub's turn, if they are within these bounds. See journal/1130-one-loop.md.
const (
	inPlaceChangesMax = 16
	inPlaceMatchesMax = 2 * promptMax
	inPlaceBytesMax   = 256 << 10
)

// Notify follows History.PublishQuietly. With inPlace the caller may be made to deliver, which is brief and never waits.
func (h *Hub) Notify(inPlace bool) {
	if !inPlace || !h.deliverInPlace() {
		wait.Wake(h.news)
	}
}

// deliverInPlace reports whether it has left nothing for the hub's goroutine.
func (h *Hub) deliverInPlace() bool {
	if !h.turn.TryLock() {
		return false
	}
	defer h.turn.Unlock()
	if !h.running {
		return false
	}
	state := h.history.Current()
	if h.live.next <= state.Revision() {
		records, ok := h.history.Recent(h.live.next)
		if !ok || !h.live.isLight(records) || len(h.live.deliverable(records)) < len(records) {
			return false
		}
		h.deliver(records, 0)
		h.dispatch(ownMax)
		h.delivered.Store(h.live.next - 1)
		h.current.Store(int64(len(h.live.members)))
	}
	return h.live.next > state.Revision() && state.Compacted() == h.compacted
}

// isLight reports whether records are within the bounds, and finds that out quickly however many watchers they have.
func (g *group) isLight(records []entry.Record) bool {
	changes, matches, bytes := 0, 0, 0
	for _, record := range records {
		if changes += len(record.Changes); changes > inPlaceChangesMax {
			return false
		}
		for i := range record.Changes {
			g.own.hits = g.ranges.containing(record.Changes[i].Key, g.own.hits[:0])
			for _, in := range g.own.hits {
				matches += len(in.members)
				bytes += len(in.members) * record.Changes[i].Value.Len()
			}
		}
	}
	return matches <= inPlaceMatchesMax && bytes <= inPlaceBytesMax
}
