package history

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/entry"
)

const (
	// lastChangesBytesMax is enough for a minute of a fleet's writes.
	lastChangesBytesMax = 32 << 20
	// lastChangeBytes is about what a lastChange takes, beside its key.
	lastChangeBytes = 64
	// lastChangesKept outlasts a failover.
	lastChangesKept = time.Minute
)

// lastChanges tells which keys changed just before a compaction. It is made of the records that are still
// in memory when somebody first asks, and serves all the watches that the same failover has moved.
type lastChanges struct {
	mu      sync.Mutex // guards summary, and is held while one is made
	summary *summary
}

// A summary is immutable. It has each key that changed from revision from until just before compacted.
type summary struct {
	from, compacted int64
	changes         []lastChange // sorted by key
	made            time.Time
}

type lastChange struct {
	key      []byte
	revision int64
}

// SkipCompacted returns the compaction's revision, if that is later than from and it is
// certain that no key in r changed in between. Otherwise it returns from.
func (h *History) SkipCompacted(r entry.KeyRange, from int64) int64 {
	if state := h.Current(); state == nil || from >= state.Compacted() {
		return from
	}
	s := h.summaryOfCompacted()
	if from < s.from {
		return from
	}
	i, _ := slices.BinarySearchFunc(s.changes, r.Start, func(c lastChange, key []byte) int { return bytes.Compare(c.key, key) })
	for ; i < len(s.changes) && r.Contains(s.changes[i].key); i++ {
		if s.changes[i].revision >= from {
			return from
		}
	}
	return s.compacted
}

func (h *History) summaryOfCompacted() *summary {
	l := &h.lastChanges
	l.mu.Lock()
	defer l.mu.Unlock()
	if compacted := h.Current().Compacted(); l.summary == nil || l.summary.compacted != compacted {
		l.summary = h.summarize(compacted)
	}
	return l.summary
}

// summarize goes back from a compaction for as long as memory has every record, and so never across a jump.
func (h *History) summarize(compacted int64) *summary {
	s, room := &summary{from: compacted, compacted: compacted, made: time.Now()}, min(lastChangesBytesMax, h.options.RecentBytes/8)
	for records, _ := h.Recent(s.from - 1); len(records) > 0; records, _ = h.Recent(s.from - 1) {
		changes := records[0].Changes
		for i := range changes {
			room -= int64(len(changes[i].Key) + lastChangeBytes)
		}
		if room < 0 {
			break
		}
		s.from--
		for i := range changes {
			s.changes = append(s.changes, lastChange{bytes.Clone(changes[i].Key), s.from})
		}
	}
	slices.SortFunc(s.changes, func(a, b lastChange) int {
		return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.revision, a.revision))
	})
	s.changes = slices.CompactFunc(s.changes, func(a, b lastChange) bool { return bytes.Equal(a.key, b.key) })
	return s
}

func (l *lastChanges) expire(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.summary != nil && now.Sub(l.summary.made) > lastChangesKept {
		l.summary = nil
	}
}
