package archive

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCollection collects the heap that the fleet's keys and their history
// make of a node, after two minutes at peak. It needs about 10 GB of memory.
func BenchmarkCollection(b *testing.B) {
	fleet, state := workload.New("/fleet/", 1), store.Empty()
	h := history.New(archive.New(memory.New(time.Now), archive.Options{}), history.Options{})
	h.Reset(state)
	var value []byte
	put := func(k workload.Key) {
		var record entry.Record
		value = fleet.AppendValue(value[:0], k, workload.Tag(state.Revision()))
		state, record = put(state, fleet.Name(k), value)
		if h.Publish(state, record); state.Revision()%workload.PeakRate == 0 {
			h.Select(b.Context(), nil, 0, 0) // which indexes
			h.SetHead(head.Head{Manifest: head.Manifest{Tip: state.Position()}})
		}
	}
	for k := range workload.Key(fleet.Keys()) {
		put(k)
	}
	traffic := fleet.Traffic(1)
	for range 120 * workload.PeakRate {
		put(nextWrite(traffic))
	}
	runtime.GC()
	began := cpuTime()
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(float64((cpuTime()-began).Milliseconds())/float64(b.N), "CPU-ms/op")
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapObjects)/1e6, "M-objects")
	b.ReportMetric(float64(m.HeapAlloc)/float64(h.Current().Bytes()), "heap/data")
	b.ReportMetric(float64(m.HeapInuse)/float64(h.Current().Bytes()), "spans/data")
}
