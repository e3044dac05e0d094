package history

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cairn-kv/cairn/internal/archive"
)

func TestCompactionEmptiesTheIndexAFewKeysAtATime(t *testing.T) {
	const keys = 2*trimKeysMax + 1
	x := newKeyIndex()
	for i := range int64(keys) {
		x.addChanges(fmt.Append(nil, i), []archive.Change{{Revision: 2 + i}})
	}
	x.addChanges([]byte("0"), []archive.Change{{Revision: 2 + keys}})
	for _, want := range []int{keys - trimKeysMax + 1, 2, 1, 1} {
		if x.trim(2 + keys); x.keys.Len() != want {
			t.Fatalf("%d keys are left, want %d", x.keys.Len(), want)
		}
	}
}

// BenchmarkIndexOfAnHour weighs the index of an hour's writes at 3,000 a second.
func BenchmarkIndexOfAnHour(b *testing.B) {
	const keys, revisions = 600_000, 10_800_000
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	x, empty := newKeyIndex(), heap()
	add := func(key int, revision int64) {
		x.addChanges(fmt.Appendf(nil, "/machines/%05d/tasks/%08d", key%12_000, key), []archive.Change{{Revision: revision}})
	}
	for key := range keys {
		add(key, int64(2+key))
	}
	ofKeys := heap()
	for i := range int64(revisions) {
		add(rand.N(keys), 2+keys+i)
	}
	b.ReportMetric((heap()-ofKeys)/revisions, "B/revision")
	b.ReportMetric((ofKeys-empty)/keys, "B/key")
	runtime.KeepAlive(x.keys)
}
