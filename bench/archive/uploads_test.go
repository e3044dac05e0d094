package archive

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

var (
	hotShare = flag.Float64("hot", 0, "the share of the keys that are written, evenly, for Uploads (default: the fleet's traffic)")
	turnover = flag.Float64("turnover", 12, "how many times the store's size is written and measured, for Uploads")
)

// A meter counts what is put, by the kind of object. An outline is known only by its last object.
type meter struct {
	bucket.Bucket
	mu       sync.Mutex
	bytes    map[string]float64 // by kind, or by folder for a snapshot that is unfinished
	requests float64
}

func (m *meter) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	m.mu.Lock()
	kind, _, _ := strings.Cut(name, "/")
	if folder, last, _ := strings.Cut(strings.TrimPrefix(name, "snapshots/0000000000000000/"), "/"); kind == "snapshots" {
		if kind = folder; last == "meta" || last == "outline" {
			kind = last
			m.bytes[kind], m.bytes[folder] = m.bytes[kind]+m.bytes[folder], 0
		}
	}
	m.bytes[kind] += float64(len(data))
	m.requests++
	m.mu.Unlock()
	return m.Bucket.Put(ctx, name, data, cond)
}

// A packingWriter has packed values, as a node's cache does.
type packingWriter struct {
	*writer
	stored [][]byte // by key
	clock  int64
}

func (w *packingWriter) write(k workload.Key) (plain, packed int) {
	value := w.fleet.AppendValue(nil, k, workload.Tag(len(w.keyAt)))
	w.keyAt = append(w.keyAt, k)
	kv := entry.KeyValue{Key: w.fleet.Name(k), CreateRevision: w.state.Revision() + 1, Version: 1}
	kv.Value = entry.NameOf(value).Value(entry.AppendPacked(nil, value))
	if old := w.state.Get(kv.Key); old != nil {
		kv.CreateRevision, kv.Version = old.CreateRevision, old.Version+1
	}
	w.apply(entry.Body{Changes: []entry.KeyValue{kv}})
	check(w.loader(w.stored)(w.ctx, w.pending[len(w.pending)-1].Previous, nil))
	w.stored[k] = slices.Clone(kv.Value.Stored())
	return len(value), len(w.stored[k])
}

func (w *packingWriter) apply(body entry.Body) {
	var record entry.Record
	w.state, record = w.state.Apply(entry.Next(w.state.Position(), 1, entry.Stamp{Wall: w.clock, Clock: w.clock}, body))
	w.pending = append(w.pending, record)
}

func (w *packingWriter) loader(stored [][]byte) archive.Loader {
	return func(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
		for i, kv := range kvs {
			if kv.NeedsLoading() {
				kvs[i] = kv.WithValue(stored[w.keyAt[kv.ModRevision]])
			}
		}
		return nil
	}
}

func (w *packingWriter) Retain(*store.State) (archive.Loader, func(int)) {
	return w.loader(slices.Clone(w.stored)), func(int) {}
}

// BenchmarkUploads measures what is put in the bucket for each byte of new packed values, over whole periods between snapshots, and
// what a node with no values would read for each byte that it keeps. Time is simulated. At -scale 0.25 it needs 8 GB of memory.
func BenchmarkUploads(b *testing.B) {
	now := time.Now()
	clock := func() time.Time { return now }
	puts := &meter{Bucket: memory.New(clock), bytes: map[string]float64{}}
	reads := &counter{Bucket: puts}
	w := &packingWriter{writer: newMemoryWriter(b, reads, archive.Options{Now: clock, PartBytes: int(*scale * (4 << 20))})}
	w.fleet = workload.New("/fleet/", *scale)
	w.stored = make([][]byte, w.fleet.Keys())
	// Outlines come as they do for a large store, by its keys.
	keeper := archive.NewMaintainer(w.archive, w, archive.Policy{OutlineEntries: 1, SnapshotChunks: 1 << 30})
	for k := range workload.Key(w.fleet.Keys()) {
		if w.write(k); len(w.pending) == workload.PeakRate {
			w.flush()
		}
	}
	next := w.fleet.Traffic(1).NextWrite
	if hot := rand.Perm(w.fleet.Keys())[:int(*hotShare*float64(w.fleet.Keys()))]; len(hot) > 0 {
		next = func() workload.Key { return workload.Key(hot[rand.IntN(len(hot))]) }
	}
	var (
		plain, packed, worst float64
		refills              []float64
		snapshots            = -2 // measuring begins once both lines have
	)
	for second, newest := 0, w.head.NewestSnapshot(); ; second++ {
		now, w.clock = now.Add(time.Second), w.clock+1000
		for range int(*scale * workload.PeakRate) {
			p, q := w.write(next())
			plain, packed = plain+float64(p), packed+float64(q)
		}
		if second%60 == 0 {
			_, body := w.state.Decide(store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: w.state.Revision()}}, entry.Stamp{})
			w.apply(*body)
		}
		w.flush()
		check(keeper.Step(w.ctx))
		if snapshots >= 0 && second%97 == 0 {
			refills = append(refills, w.refill(reads))
			worst = slices.Max(refills)
		}
		if w.head.NewestSnapshot() == newest {
			continue
		}
		if newest, snapshots = w.head.NewestSnapshot(), snapshots+1; snapshots == 0 {
			plain, packed, puts.requests = 0, 0, 0
			clear(puts.bytes)
		} else if snapshots > 0 && plain >= *turnover*float64(w.fleet.Bytes()) {
			break
		}
	}
	chunks := puts.bytes["chunks"] + puts.bytes["indexes"]
	b.ReportMetric(chunks/packed, "chunks")
	b.ReportMetric(puts.bytes["meta"]/packed, "snapshots")
	b.ReportMetric(puts.bytes["outline"]/packed, "outlines")
	b.ReportMetric((chunks+puts.bytes["meta"]+puts.bytes["outline"])/packed, "all")
	b.ReportMetric(plain/float64(w.fleet.Bytes())/float64(snapshots), "stores/snapshot")
	var sum float64
	for _, r := range refills {
		sum += r
	}
	b.ReportMetric(sum/float64(len(refills)), "refill-mean")
	b.ReportMetric(worst, "refill-worst")
}

// refill returns how much a node with no values reads for each byte of them.
func (w *packingWriter) refill(reads *counter) float64 {
	var kept int
	for _, value := range w.stored {
		if len(value) > entry.SmallValueBytesMax {
			kept += len(value)
		}
	}
	reads.bytes.Store(0)
	check(archive.New(reads, archive.Options{}).ReadValues(w.ctx, w.head.Manifest, archive.AllKeys(w.state), func(int, []byte) {}))
	return float64(reads.bytes.Load()) / float64(kept)
}
