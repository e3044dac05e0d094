package watch

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// joinChangesMax is how many missed changes the hub looks through itself, for all the
	// watchers that join in one turn. One that has missed more goes to replay.
	joinChangesMax = 4096
	// A failover brings a hundred thousand, who share that look. So each adds changesPerJoiner to it, and each joinersPerPlan another plan.
	changesPerJoiner = 8
	joinersPerPlan   = 512
	// They may have one in joinMatchesDivisor of a turn's matches.
	joinMatchesDivisor = 4
)

// place puts watchers where they belong, and clears the slice.
func (h *Hub) place(watchers []*watcher) {
	defer clear(watchers)
	compacted := h.history.Current().Compacted()
	near, from, reach := watchers[:0], h.live.next, joinChangesMax+changesPerJoiner*min(len(watchers), turnTasksMax)
	for _, w := range watchers {
		if w.ended.Load() { // its cursor may be a pass's
			if m := h.live.members[w]; m != nil {
				h.live.release(m)
			}
			continue
		}
		switch behind := h.live.next - w.next; {
		case behind <= 0:
			h.goLive(w)
		case behind > int64(reach), w.PrevKV && w.next < compacted: // the latter would lack previous versions, so a pass gives it up
			h.replay.submit(w)
		default:
			near, from = append(near, w), min(from, w.next)
		}
	}
	if len(near) > 0 {
		h.queueMissed(near, h.lastRecords(from, reach), compacted)
	}
}

func (h *Hub) goLive(w *watcher) {
	w.pace, w.trail = brisk, trail{}
	h.live.add(w)
	w.stream.setLive(w, true)
}

// queueMissed takes watchers up to the live group together, since a failover brings thousands. It
// makes a few plans for them, and leaves to replay those that would need more.
func (h *Hub) queueMissed(watchers []*watcher, records []entry.Record, compacted int64) {
	g := h.joining
	defer clear(records)
	g.next = h.live.next - int64(len(records))
	for _, w := range watchers {
		if w.next < g.next {
			h.replay.submit(w)
		} else {
			g.add(w)
		}
	}
	for rest, plans := records, 1+min(len(g.members), turnTasksMax)/joinersPerPlan; plans > 0 && len(rest) > 0 && len(g.members) > 0; plans-- {
		if g.match(&g.own, h.deliverable(g, rest), compacted); g.own.oversize {
			g.own.discard()
			break
		}
		rest = rest[g.carryOut(&g.own, h.offer):]
	}
	for _, w := range g.releaseAll() {
		if w.next < h.live.next {
			h.replay.submit(w)
		} else {
			h.goLive(w)
		}
	}
}

// lastRecords returns the records from a revision up to the live group. It leaves
// out the first of them as far as they are not in memory, or have too many changes.
func (h *Hub) lastRecords(from int64, changesMax int) []entry.Record {
	all := h.missed[:0]
	for next := from; next < h.live.next; {
		records, ok := h.history.Recent(next)
		if !ok {
			clear(all)
			all, next = all[:0], next+1
			continue
		}
		records = records[:min(int64(len(records)), h.live.next-next)]
		all, next = append(all, records...), next+int64(len(records))
	}
	h.missed = all
	changes := 0
	for i, record := range slices.Backward(all) {
		if changes += len(record.Changes); changes > changesMax {
			clear(all[:i+1])
			return all[i+1:]
		}
	}
	return all
}

func (h *Hub) isInMemory(revision int64) bool {
	_, inMemory := h.history.Recent(revision)
	return inMemory
}
