package protocol

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestTheBacklogCountsWhatItsEntriesReplaced(t *testing.T) {
	const entries, valueBytes = 10, 1 << 20
	previous := &entry.KeyValue{Key: []byte("k"), Value: entry.ValueOf(make([]byte, valueBytes)), Version: 1}
	stage := func(e *entry.Entry) entry.Record {
		return entry.Record{Entry: e, Previous: []*entry.KeyValue{previous}}
	}
	running, restarted := &leader{Machine: &Machine{}}, &leader{Machine: &Machine{}}
	for range entries {
		deletion := entry.Next(running.log.last(), 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{{Key: previous.Key}}})
		running.log.append(stage(deletion), 0)
		restarted.log.append(entry.Record{Entry: deletion}, 0)
	}
	restarted.log.restage(stage)
	for name, l := range map[string]*leader{"running": running, "restarted": restarted} {
		l.uploads = l.newUploads(0)
		if got := l.backlogBytes(); got < entries*valueBytes {
			t.Errorf("%s: the backlog of %d deletions of %d bytes is %d", name, entries, valueBytes, got)
		}
		l.log.trimTo(3*valueBytes, l.log.last().Index)
		if got := l.log.items.Len(); got != 2 {
			t.Errorf("%s: %d entries stay within the size of three values, want 2", name, got)
		}
	}
}

// BenchmarkLog appends to a log of 500,000 entries and trims it, and reports the longest that one append took.
func BenchmarkLog(b *testing.B) {
	const kept = 500_000
	entries, last := make([]*entry.Entry, b.N), entry.Origin
	for i := range entries {
		entries[i] = entry.Next(last, 1, entry.Stamp{}, entry.Body{})
		last = entries[i].Position
	}
	l, longest := log{base: entry.Origin}, time.Duration(0)
	b.ReportAllocs()
	b.ResetTimer()
	for _, e := range entries {
		began, r := time.Now(), entry.Record{Entry: e}
		l.append(r, 0)
		l.trimTo(kept*r.Size(), e.Index)
		longest = max(longest, time.Since(began))
	}
	b.ReportMetric(float64(longest.Microseconds()), "longest-µs")
}

func TestOldEntriesLeaveMemoryOnceTheBucketHasThem(t *testing.T) {
	m := &Machine{Config: DefaultConfig(), settled: 100}
	for i := range 100 {
		m.log.append(entry.Record{Entry: entry.Next(m.log.last(), 1, entry.Stamp{}, entry.Body{})}, MonoTime(i+1))
	}
	m.OldBytes = m.log.sizeAfter(90)
	for _, step := range []struct{ oldThrough, flushed, base entry.Index }{{0, 30, 0}, {20, 30, 20}, {50, 30, 30}, {100, 100, 90}} {
		m.now, m.head.Tip = m.RecentTime+MonoTime(step.oldThrough), m.log.position(step.flushed)
		if m.trimLog(); m.log.base.Index != step.base {
			t.Fatalf("%+v: the log starts after %d", step, m.log.base.Index)
		}
	}
}
