package history_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// BenchmarkMarking walks keys that lie in memory in no order, as they do once they have been written for a while.
func BenchmarkMarking(b *testing.B) {
	for _, keys := range []int{10_000, 600_000, 3_000_000} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			cache := values.Open(values.Options{Dir: b.TempDir()})
			historytest.Background(b, cache.Run)
			<-cache.Opened()
			versions, value := make([]*entry.KeyValue, keys), make([]byte, entry.SmallValueBytesMax+1)
			for revision, i := range rand.Perm(keys) {
				kv := entry.KeyValue{Key: fmt.Appendf(nil, "/registry/pods/%08d", i), Value: entry.ValueAt(0, value), ModRevision: int64(revision + 2), Version: 1}
				versions[i] = kv.Unloaded()
				cache.Fill(kv.ValueID(), value[:1]) // it is never read
			}
			state, err := store.Load(store.Empty().AppendMeta(nil), [][]*entry.KeyValue{versions})
			if err != nil {
				b.Fatal(err)
			}
			h := history.New(archive.New(nil, archive.Options{}), history.Options{Values: cache})
			h.Reset(state)
			run := func(name string, do func()) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						do()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*keys), "ns/key")
				})
			}
			mark := func() {
				if missing := h.Mark(); missing > 0 {
					b.Fatal(missing, "are missing")
				}
			}
			run("mark", mark)
			run("pin", func() { h.Pin(state)(keys) })
			h.Pin(state)
			run("mark-in-a-snapshot", mark)
		})
	}
}
