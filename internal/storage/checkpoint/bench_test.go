package checkpoint

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

var benchKeys = flag.Int("keys", 600_000, "how many keys the benchmarks have")

// A fleet is a node whose keys have large values, and are written at random.
type fleet struct {
	state *store.State
	value []byte
}

func (f *fleet) State() *store.State       { return f.state }
func (f *fleet) Flushed() entry.Index      { return f.state.Position().Index }
func (f *fleet) SpareBytes() int64         { return math.MaxInt64 }
func (f *fleet) KeepValues([]*entry.Entry) {}

func (f *fleet) put(keys ...int) *entry.Entry {
	var body entry.Body
	for _, n := range keys {
		copy(f.value, fmt.Sprint(rand.Uint64()))
		key := fmt.Appendf(nil, "/registry/pods/namespace-%04d/task-%08d", n/1000, n)
		body.Changes = append(body.Changes, entry.KeyValue{Key: key, Value: entry.ValueOf(f.value), CreateRevision: 2, Version: 1 + rand.Int64N(100)})
	}
	e := entry.Next(f.state.Position(), 1, entry.Stamp{Wall: time.Now().UnixMilli()}, body)
	f.state, _ = f.state.Apply(e)
	return e
}

// BenchmarkRestart loads a base and the longest trail that it would have. It also reports what writing them took.
func BenchmarkRestart(b *testing.B) {
	f := &fleet{state: store.Empty(), value: make([]byte, entry.SmallValueBytesMax+1)}
	for batch := make([]int, 1000); f.state.Keys() < *benchKeys; f.put(batch...) {
		for i := range batch {
			batch[i] = f.state.Keys() + i
		}
	}
	o := Options{FS: wal.OS, DataDir: b.TempDir(), HoldBytes: math.MaxInt64, WorkMin: math.MaxInt32, Parallelism: 4 * runtime.GOMAXPROCS(0)}
	k, began := New(o, wal.Contents{Base: f.state.Position()}, nil), time.Now()
	for k.Step(began, f) {
	}
	baseTook, baseBytes, changes := time.Since(began), k.DiskBytes(), *benchKeys/trailShare
	var trailTook time.Duration
	for i := range changes {
		e := f.put(rand.IntN(*benchKeys))
		if k.tail.append([]*entry.Entry{e}); i%15_000 == 0 || i == changes-1 {
			k.tail.trim(e.Index)
			began := time.Now()
			k.Step(began, f)
			trailTook += time.Since(began)
		}
	}
	tip := f.state.Position()
	f.state = nil
	for b.Loop() {
		b.StopTimer()
		runtime.GC()
		b.StartTimer()
		if state := New(o, wal.Contents{Base: tip}, nil).candidate(b.Context(), head.Manifest{Tip: tip}); state.Position() != tip {
			b.Fatal("it has reached", state.Position())
		}
	}
	b.ReportMetric(baseTook.Seconds(), "base-write-s")
	b.ReportMetric(float64(baseBytes)/float64(*benchKeys), "base-B/key")
	b.ReportMetric(float64(trailTook.Nanoseconds())/float64(changes), "trail-ns/write")
	b.ReportMetric(float64(k.DiskBytes()-baseBytes)/float64(changes), "trail-B/write")
}

// BenchmarkBase writes keys that lie in memory in no order, as they do once they have been written for a while.
func BenchmarkBase(b *testing.B) {
	versions, value := make([]*entry.KeyValue, *benchKeys), make([]byte, entry.SmallValueBytesMax+1)
	for revision, n := range rand.Perm(*benchKeys) {
		copy(value, fmt.Sprint(rand.Uint64()))
		kv := entry.KeyValue{Key: fmt.Appendf(nil, "/registry/pods/namespace-%04d/task-%08d", n/1000, n), Value: entry.ValueAt(0, value)}
		kv.CreateRevision, kv.ModRevision, kv.Version = 2, int64(revision+2), 1+rand.Int64N(100)
		versions[n] = kv.Unloaded()
	}
	state, err := store.Load(store.Empty().AppendMeta(nil), [][]*entry.KeyValue{versions})
	if err != nil {
		b.Fatal(err)
	}
	f := &fleet{state: state}
	b.ReportAllocs()
	for b.Loop() {
		k := New(Options{FS: wal.OS, DataDir: b.TempDir(), HoldBytes: math.MaxInt64}, wal.Contents{Base: f.state.Position()}, nil)
		for k.Step(time.Now(), f) {
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N**benchKeys), "ns/key")
}
