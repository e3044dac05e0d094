package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// BenchmarkThreeLogs offers the same open-loop load to three logs on one disk,
// as a local cluster does, and reports the time from due to synced. Each
// iteration is a second from a fresh start: use -benchtime 4x.
func BenchmarkThreeLogs(b *testing.B) {
	values := sampleValues()
	for _, rate := range []int{3_000, 30_000} {
		for _, prepare := range []bool{true, false} {
			b.Run(fmt.Sprintf("rate=%d/prepare=%t", rate, prepare), func(b *testing.B) {
				entries, last := make([]*entry.Entry, rate*b.N), entry.Origin
				for i := range entries {
					entries[i] = entry.Next(last, 1, entry.Stamp{}, entry.Body{Effects: values[i%len(values)]})
					last = entries[i].Position
				}
				var waits [3][]time.Duration
				var wg sync.WaitGroup
				for i := range waits {
					wg.Go(func() { waits[i] = offer(b, prepare, entries, rate) })
				}
				wg.Wait()
				all := slices.Sorted(slices.Values(slices.Concat(waits[:]...)))
				for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p90-µs": 0.9, "p99-µs": 0.99} {
					b.ReportMetric(float64(all[int(quantile*float64(len(all)))].Microseconds()), unit)
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func offer(b *testing.B, prepare bool, entries []*entry.Entry, rate int) (waits []time.Duration) {
	l, _, err := Open(OS, b.TempDir(), Options{Incarnation: 1})
	if err != nil {
		b.Error(err)
		return nil
	}
	defer l.Close()
	var preparer sync.WaitGroup
	done := make(chan struct{})
	defer preparer.Wait()
	defer close(done)
	preparer.Go(func() {
		for tick := time.Tick(100 * time.Millisecond); prepare && l.Prepare() == nil; {
			select {
			case <-tick:
			case <-done:
				return
			}
		}
	})
	start, gap := time.Now(), time.Second/time.Duration(rate)
	for len(waits) < len(entries) {
		due := min(int(time.Since(start)/gap), len(entries))
		if due == len(waits) {
			continue // spin: a sleep is less exact than what is being measured
		}
		if err := l.Append(entries[len(waits):due]); err != nil {
			b.Error(err)
			break
		}
		for now := time.Since(start); len(waits) < due; {
			waits = append(waits, now-time.Duration(len(waits)+1)*gap)
		}
		_ = l.Trim(entry.Index(max(0, due/rate-1) * rate)) // as if flushed once a second
	}
	return waits
}

// sampleValues have a mean of about 6.7 KB and a long tail, and compress about fourfold.
func sampleValues() [][]byte {
	r := rand.New(rand.NewPCG(1, 2))
	values := make([][]byte, 5000)
	for i := range values {
		for size := int(2700 * (r.ExpFloat64()*r.ExpFloat64()*2 + 0.5)); len(values[i]) < size; {
			values[i] = fmt.Appendf(values[i], `{"name":"task-%x","state":"running","priority":%d},`, r.Uint32(), r.IntN(9))
		}
	}
	return values
}
