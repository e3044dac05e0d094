package history

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

func TestCompactionEmptiesTheIndexAFewKeysAtATime(t *testing.T) {
	const keys = 100_000
	var x keyIndex
	for i := range int64(keys) {
		x.addChanges(fmt.Append(nil, i), []archive.Change{{Revision: 2 + i}})
	}
	x.addChanges([]byte("0"), []archive.Change{{Revision: 2 + keys}})
	blocks := func() (n int) {
		for _, p := range x.keys.groups {
			n += len(p.blocks)
		}
		return n
	}
	for left := blocks(); left > 1; left = blocks() {
		if x.trim(2 + keys); blocks() == left || blocks() < left-groupBlocksMax {
			t.Fatalf("one trim left %d blocks of %d", blocks(), left)
		}
	}
	if left := slices.Collect(x.keys.from(nil)); len(left) != 1 || left[0].after(0).revision != 2+keys {
		t.Fatalf("left with %v", left)
	}
}

func TestPackedKeysHoldWhatAMapWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var p keyGroups
	want, mostGroups := map[string][]indexedChange{}, 0
	for revision := int64(2); revision < 60_000; revision++ {
		// Some keys outgrow a block by their changes, and some by their names.
		n := random.IntN(1 + random.IntN(1+random.IntN(3000))*random.IntN(2))
		key := fmt.Sprint(n * 7919 % 3001)
		if n%4 == 3 {
			key += strings.Repeat("x", keyBlockBytesMax)
		}
		m := indexedChange{revision << 6, random.IntN(2) == 0}
		switch {
		case revision%100 == 0:
			m.revision = random.Int64N(revision)<<6 | 1
			if !slices.ContainsFunc(want[key], func(o indexedChange) bool { return o.revision == m.revision }) {
				p.merge([]byte(key), m)
				want[key] = append(want[key], m)
				slices.SortFunc(want[key], func(a, b indexedChange) int { return cmp.Compare(a.revision, b.revision) })
			}
		default:
			p.add([]byte(key), m, indexedChange{m.revision, !m.created})
			want[key] = append(want[key], m)
		}
		if revision%5000 != 0 {
			continue
		}
		mostGroups = max(mostGroups, len(p.groups))
		oldest := random.Int64N(revision << 6)
		for next := p.trim(oldest, nil); next != nil; next = p.trim(oldest, next) {
		}
		for key, marks := range want {
			if want[key] = slices.DeleteFunc(marks, func(m indexedChange) bool { return m.revision < oldest }); len(want[key]) == 0 {
				delete(want, key)
			}
		}
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(k string) bool { return k < key })
		for k := range p.from([]byte(key)) {
			if got := slices.Collect(k.all()); len(keys) == 0 || string(k.key) != keys[0] || !slices.Equal(got, want[keys[0]]) || k.last != got[len(got)-1].revision {
				t.Fatalf("at %d, key %.10s has %v", revision, k.key, got)
			}
			keys = keys[1:]
		}
		if len(keys) > 0 {
			t.Fatalf("at %d, %d keys are missing", revision, len(keys))
		}
	}
	if mostGroups < 3 {
		t.Errorf("there were never more than %d groups", mostGroups)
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
	x, empty := new(keyIndex), heap()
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
	runtime.KeepAlive(x)
}

// BenchmarkIndexingHeartbeats indexes writes to a million keys, in batches of several sizes.
func BenchmarkIndexingHeartbeats(b *testing.B) {
	const keys = 1_000_000
	for _, size := range []int{256, 20_000, 100_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var (
				x     keyIndex
				batch archive.ChangeSet
			)
			records := make([]entry.Record, size)
			for i := range records {
				records[i].Entry = &entry.Entry{Body: entry.Body{Changes: make([]entry.KeyValue, 1)}}
			}
			for revision := int64(1); revision < int64(b.N); {
				b.StopTimer()
				for _, r := range records {
					revision++
					r.Changes[0] = entry.KeyValue{Key: fmt.Appendf(r.Changes[0].Key[:0], "/registry/leases/machine-%07d", rand.N(keys)), ModRevision: revision, Version: 2}
				}
				b.StartTimer()
				batch.Reset()
				batch.Add(records)
				x.addBatch(&batch, revision)
			}
			b.ReportMetric(float64(x.keys.size())/float64(b.N), "B/revision")
		})
	}
}
