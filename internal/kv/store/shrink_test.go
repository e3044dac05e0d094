package store

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestWhatDeletedKeysLeaveIsLittleAndIsCounted(t *testing.T) {
	const keys, batch = 200_000, 100
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for name, c := range map[string]struct {
		stays    func(i int) bool
		bytesMax int64
	}{
		"all but the first":          {func(i int) bool { return i < keys/20 }, 12},
		"all but a few of each page": {func(i int) bool { return i%20 == 0 }, 28},
	} {
		edit := func(table *keyTable, chosen func(int) bool, remove bool) {
			for from := 0; from < keys; from += batch {
				var edits []keyEdit
				for i := from; i < from+batch; i++ {
					if chosen(i) {
						edits = append(edits, keyEdit{&entry.KeyValue{Key: fmt.Appendf(nil, "%08d", i)}, remove})
					}
				}
				table.edit(edits, 0, func(_, _ *entry.KeyValue) {})
			}
		}
		var fresh, shrunk State
		began := heap()
		edit(&fresh.keys, c.stays, false)
		needed := heap() - began
		edit(&shrunk.keys, func(int) bool { return true }, false)
		edit(&shrunk.keys, func(i int) bool { return !c.stays(i) }, true)
		left, counted := heap()-began-2*needed, shrunk.VacantBytes()
		if left > c.bytesMax*keys || left > counted+4*keys || shrunk.Keys() != fresh.Keys() {
			t.Errorf("deleting %s leaves %d bytes for each key, of which %d are counted", name, left/keys, counted/keys)
		}
	}
}
