package history

import (
	"math"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// lingerBytesMin is seconds of writes for a node that keeps few recent records.
const lingerBytesMin = 8 << 20

// lingering holds the records that have left recent before the index or the cache of values took them in.
// Otherwise both would have to read them back from the bucket, which may have gone away meanwhile.
// They also stay for a Chase, and no other reader is shown them. History's lock guards it.
type lingering struct {
	runs  []lingeringRun // oldest first
	bytes int64
	// indexed and copied are the last revisions that those two have taken in.
	indexed, copied int64
	chases          map[*Chase]int64 // the first revision that each needs
}

// setCursor takes math.MaxInt64 for none.
func (l *lingering) setCursor(c *Chase, revision int64) {
	if revision == math.MaxInt64 {
		delete(l.chases, c)
		return
	}
	if l.chases == nil {
		l.chases = map[*Chase]int64{}
	}
	l.chases[c] = revision
}

// isWanted reports whether anybody has yet to pass revision.
func (l *lingering) isWanted(revision int64) bool {
	if revision > min(l.indexed, l.copied) {
		return true
	}
	for _, from := range l.chases {
		if from <= revision {
			return true
		}
	}
	return false
}

type lingeringRun struct {
	records []entry.Record // of consecutive revisions
	bytes   int64
}

func (r lingeringRun) last() int64 { return r.records[len(r.records)-1].Revision }

func (l *lingering) add(records []entry.Record, bytes int64) {
	l.runs, l.bytes = append(l.runs, lingeringRun{records, bytes}), l.bytes+bytes
}

// trim drops the runs that have been taken in, and the oldest beyond the budget.
func (l *lingering) trim(budget int64) {
	for len(l.runs) > 0 && (l.bytes > budget || !l.isWanted(l.runs[0].last())) {
		l.bytes -= l.runs[0].bytes
		l.runs[0] = lingeringRun{}
		l.runs = l.runs[1:]
	}
}

// after returns the first records that it has from revision on.
func (l *lingering) after(revision int64) []entry.Record {
	i := sort.Search(len(l.runs), func(i int) bool { return l.runs[i].last() >= revision })
	if i == len(l.runs) {
		return nil
	}
	records := l.runs[i].records
	return records[max(0, revision-records[0].Revision):]
}

// inMemoryAfter returns some records of consecutive revisions: the first, from revision
// on, that are recent or linger. They start later than that if the others have left memory.
func (h *History) inMemoryAfter(revision int64) []entry.Record {
	h.mu.Lock()
	defer h.mu.Unlock()
	records := h.lingering.after(revision)
	if records == nil {
		records, _ = h.recent.since(max(revision, h.recent.from))
	}
	return records
}

// copyLingering puts a value into the cache ahead of its turn, if its record lingers, and reports whether it did.
func (h *History) copyLingering(id entry.ValueID) bool {
	if id.Revision < h.forgottenBefore.Load() {
		return false
	}
	h.mu.Lock()
	records := h.lingering.after(id.Revision)
	h.mu.Unlock()
	if records == nil {
		return false
	}
	value, found := records[0].Value(id)
	return found && h.options.Values.Put(id, value)
}

// noteForgotten sets h.forgottenBefore. The caller holds h.mu.
func (h *History) noteForgotten() {
	from := h.recent.from
	if len(h.lingering.runs) > 0 {
		from = h.lingering.runs[0].records[0].Revision
	}
	if from != h.forgottenBefore.Load() && h.beforeJump.to == 0 {
		h.forgottenBefore.Store(from)
	}
}

// takenIn moves one of the cursors of h.lingering.
func (h *History) takenIn(cursor *int64, revision int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	*cursor = revision
	h.trimRecent()
}
