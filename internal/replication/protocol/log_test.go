package protocol

import (
	"testing"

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
		if got := l.backlogBytes(); got < entries*valueBytes {
			t.Errorf("%s: the backlog of %d deletions of %d bytes is %d", name, entries, valueBytes, got)
		}
		l.log.trimTo(3*valueBytes, l.log.last().Index)
		if got := len(l.log.items); got != 2 {
			t.Errorf("%s: %d entries stay within the size of three values, want 2", name, got)
		}
	}
}
