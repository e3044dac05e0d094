package history_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

var scanRevisions = flag.Int("revisions", 300_000, "how much history BenchmarkScan reads")

// A pass begins again whenever a newcomer has keys that it was not reading, and on a slow machine they come one by one.
func TestScansForEverMoreKeysDownloadAChunkOnceAndAHalfAtMost(t *testing.T) {
	const keys, steps = 400, 10
	// A light node reads no values of its own accord.
	n := historytest.Start(t, historytest.Options{RecentBytes: 1, BlockBytes: 16 << 10, CacheBytes: 1 << 30, LightBytes: 1, Forgetful: true})
	from, random, value := n.Revision()+1, rand.NewChaCha8([32]byte{}), make([]byte, 2000)
	for range 3 {
		for key := range keys {
			_, _ = random.Read(value)
			n.Put(rewrittenKey(key), string(value))
		}
		n.Flush()
	}
	// downloaded scans for the values of the first so many keys.
	downloaded := func(wanted int) int64 {
		ranges, loaded := chunk.Ranges{{End: []byte(rewrittenKey(wanted))}}, 0
		before := n.Bucket.BytesRead.Load()
		through, err := n.History.Scan(t.Context(), from, ranges, func(records []entry.Record) func() bool {
			return func() bool {
				for _, r := range records {
					if r.Changes[0].Value.Loaded() {
						loaded++
					}
				}
				return true
			}
		})
		if err != nil || through != n.Revision() || loaded != 3*wanted {
			t.Fatalf("a scan for %d keys had %d values through revision %d of %d: %v", wanted, loaded, through, n.Revision(), err)
		}
		return n.Bucket.BytesRead.Load() - before
	}
	restart := func() {
		n.Restart()
		if _, err := n.History.At(t.Context(), from); err != nil { // loads the index
			t.Fatal(err)
		}
	}
	restart()
	whole := downloaded(keys)
	restart()
	total := downloaded(keys / steps)
	if total > whole/4 {
		t.Errorf("a scan for a tenth of the keys downloaded %d bytes of %d", total, whole)
	}
	for step := 2; step <= steps; step++ {
		total += downloaded(keys * step / steps)
	}
	if total > whole*3/2 {
		t.Errorf("the scans downloaded %.2f times the history", float64(total)/float64(whole))
	}
}

func TestAShortScanThatStopsAndBeginsAgainRepeatsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 64 // more than a reader decodes ahead
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, CacheBytes: 1 << 30, LightBytes: 1})
		from := n.Revision() + 1
		for i := range chunks { // each is longer than the last, and takes longer to come
			value := make([]byte, 100*i)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			n.Put(rewrittenKey(i), string(value))
			n.Flush()
		}
		n.Restart()
		if _, err := n.History.At(t.Context(), from); err != nil { // loads the index
			t.Fatal(err)
		}
		var requests atomic.Int64
		n.Bucket.Throttle(func(bytes int64) time.Duration {
			requests.Add(1)
			return time.Duration(bytes) * time.Millisecond
		})
		for _, goOn := range []bool{false, true} {
			if _, err := n.History.Scan(t.Context(), from, nil, func([]entry.Record) func() bool {
				return func() bool { return goOn }
			}); err != nil {
				t.Fatal(err)
			}
		}
		if requests.Load() != chunks {
			t.Errorf("%d chunks took %d requests", chunks, requests.Load())
		}
	})
}

func TestAChaseUnpacksOnlyWhatItsReaderAsksFor(t *testing.T) {
	const keys, rounds = 20, 6
	n := historytest.Start(t, historytest.Options{RecentBytes: 1, WholeChunks: true})
	for round := range rounds {
		for key := range keys {
			n.Put(rewrittenKey(key), strings.Repeat(fmt.Sprint(round, key), 1000))
		}
		if round%2 == 1 { // so that some previous values are in the same chunk, and some are differences
			n.Flush()
		}
	}
	written, visited := n.Records()[keys:], 0
	chase := n.History.Chase()
	defer chase.Close()
	_, err := chase.Scan(t.Context(), written[0].Revision, nil, func(records []entry.Record, unpack history.Unpacker) func() bool {
		return func() bool {
			for _, r := range records {
				kv, previous, want := &r.Changes[0], r.Previous[0], written[visited]
				if kv.Value.Packed() != want.Changes[0].Value.Packed() || !previous.NeedsLoading() {
					t.Errorf("revision %d is unpacked unasked", r.Revision)
				}
				if unpack(r, 0, false); !bytes.Equal(kv.Value.Stored(), want.Changes[0].Value.Bytes()) || !previous.NeedsLoading() {
					t.Errorf("revision %d has not just its plain value", r.Revision)
				}
				if unpack(r, 0, true); previous.NeedsLoading() || !bytes.Equal(previous.Value.Stored(), want.Previous[0].Value.Bytes()) {
					t.Errorf("revision %d lacks its previous value", r.Revision)
				}
				visited++
			}
			return true
		}
	})
	if err != nil || visited != len(written) {
		t.Errorf("visited %d records of %d: %v", visited, len(written), err)
	}
}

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
