package history_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

var scanRevisions = flag.Int("revisions", 300_000, "how much history BenchmarkScan reads")

// BenchmarkScan reads updates of 7 KB, with their previous values, from a bucket with S3's latency. Run it with -benchtime=1x.
func BenchmarkScan(b *testing.B) {
	const keys, valueBytes, chunkRevisions = 20_000, 7000, 2300
	var text []byte
	fields := []string{`"name":"worker-`, `"image":"registry.example/batch/runner:v`, `"phase":"Running","restartCount":"`, `"mountPath":"/var/lib/task/`, `"uid":"`}
	for len(text) < 16<<20 {
		text = fmt.Appendf(text, `%s%x",`, fields[rand.N(len(fields))], rand.Uint64N(1<<(28+rand.N(36))))
	}
	n := historytest.Start(b, historytest.Options{RecentBytes: 1, Forgetful: true, Values: values.Options{MemoryBytes: 1 << 30}})
	write := func(key int) {
		status := text[rand.N(len(text)-valueBytes):][:valueBytes/8]
		if n.Put(rewrittenKey(key), string(status)+string(text[key*797:][:valueBytes-len(status)]))%chunkRevisions == 0 {
			n.Flush()
		}
	}
	for key := range keys {
		write(key)
	}
	from := n.Revision() + 1
	for range *scanRevisions {
		write(rand.N(keys))
	}
	n.Flush()
	n.Bucket.Throttle(func(int64) time.Duration { return 50*time.Millisecond + rand.N(250*time.Millisecond) })
	for _, percent := range []int{100, 10, 1} {
		var wanted chunk.Ranges
		if percent < 100 {
			wanted = chunk.Ranges{{Start: []byte(rewrittenKey(keys / 2)), End: []byte(rewrittenKey(keys/2 + keys*percent/100))}}
		}
		b.Run(fmt.Sprint(percent, "%"), func(b *testing.B) {
			n.Bucket.BytesRead.Store(0)
			var revisions, whole float64
			for b.Loop() {
				_, err := n.History.Scan(b.Context(), from, wanted, func(records []entry.Record) func() bool {
					return func() bool {
						for _, r := range records {
							if revisions++; r.Changes[0].Value.Loaded() && r.Previous[0].Value.Loaded() {
								whole++
							}
						}
						return true
					}
				})
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(revisions/b.Elapsed().Seconds(), "revisions/s")
			b.ReportMetric(float64(n.Bucket.BytesRead.Load())/revisions, "bytes/revision")
			b.ReportMetric(100*whole/revisions, "%-with-values")
		})
	}
}
