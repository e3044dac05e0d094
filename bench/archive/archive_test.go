package archive

import (
	"context"
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/internal/archive"
	"github.com/cairn-kv/cairn/internal/bucket"
	"github.com/cairn-kv/cairn/internal/bucket/s3"
	"github.com/cairn-kv/cairn/internal/emulator"
	"github.com/cairn-kv/cairn/internal/emulator/emulatortest"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/internal/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func nextWrite(t *workload.Traffic) workload.Key {
	for {
		if op := t.Next(); op.Writers > 0 {
			return op.Key
		}
	}
}

// BenchmarkCodec packs and unpacks a second of peak writes. Rates and ratios are
// of the new values alone.
func BenchmarkCodec(b *testing.B) {
	fleet := workload.New("/fleet/", 1)
	encoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false)))
	decoder := must(zstd.NewReader(nil))
	defer decoder.Close()
	codecs := []struct {
		name   string
		pack   func(dst, src []byte) []byte
		unpack func(dst, src []byte) ([]byte, error)
	}{
		{"s2", s2.Encode, s2.Decode},
		{"s2-better", s2.EncodeBetter, s2.Decode},
		{"zstd", func(dst, src []byte) []byte { return encoder.EncodeAll(src, dst[:0]) },
			func(dst, src []byte) ([]byte, error) { return decoder.DecodeAll(src, dst[:0]) }},
	}
	for _, shape := range []struct {
		blockKB  int
		previous bool
	}{{32, true}, {256, true}, {2048, true}, {256, false}} {
		var written int
		blocks, traffic := make([][]byte, 1), fleet.Traffic(1)
		for i := range workload.Tag(workload.PeakRate) {
			if len(blocks[len(blocks)-1]) >= shape.blockKB<<10 {
				blocks = append(blocks, nil)
			}
			k, block := nextWrite(traffic), &blocks[len(blocks)-1]
			value := fleet.AppendValue(nil, k, 2*i+1)
			*block, written = slices.Concat(*block, fleet.Name(k), value), written+len(value)
			if shape.previous {
				*block = fleet.AppendValue(*block, k, 2*i)
			}
		}
		for _, codec := range codecs {
			var packed [][]byte
			for _, block := range blocks {
				packed = append(packed, codec.pack(nil, block))
			}
			scratch := make([]byte, 8<<20)
			run := func(way string, inputs [][]byte, do func([]byte)) {
				b.Run(fmt.Sprintf("%dKB/previous=%t/%s/%s", shape.blockKB, shape.previous, codec.name, way), func(b *testing.B) {
					b.SetBytes(int64(written))
					for b.Loop() {
						for _, input := range inputs {
							do(input)
						}
					}
					b.ReportMetric(float64(written)/float64(len(slices.Concat(packed...))), "ratio")
				})
			}
			run("pack", blocks, func(block []byte) { codec.pack(scratch, block) })
			run("unpack", packed, func(block []byte) { must(codec.unpack(scratch, block)) })
		}
	}
}

// A writer plays the leader. It fills an emulator that has no latency yet.
type writer struct {
	ctx      context.Context
	emulator *emulatortest.Emulator
	bucket   bucket.Bucket
	archive  *archive.Archive
	head     head.Version
	state    *store.State
	pending  []entry.Record
}

func newWriter(b *testing.B) *writer {
	w := &writer{ctx: b.Context(), emulator: emulatortest.Start(b, emulator.Settings{}), state: store.Empty()}
	w.bucket = must(s3.Open(w.ctx, w.emulator.URL("bench")))
	w.archive = archive.New(w.bucket, archive.Options{})
	w.head.Head = head.Head{Epoch: 1, Lease: time.Second, Manifest: head.Manifest{Tip: entry.Origin}}
	w.head.SetReplicas(1)
	return w
}

func put(s *store.State, key, value []byte) (*store.State, entry.Record) {
	kv := entry.KeyValue{Key: key, Value: value, CreateRevision: s.Revision() + 1, Version: 1}
	if old := s.Get(key); old != nil {
		kv.CreateRevision, kv.Version = old.CreateRevision, old.Version+1
	}
	return s.Apply(entry.Next(s.Position(), 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{kv}}))
}

func (w *writer) put(key, value []byte) {
	var record entry.Record
	w.state, record = put(w.state, key, value)
	if w.pending = append(w.pending, record); len(w.pending) == workload.PeakRate {
		w.flush()
	}
}

func (w *writer) flush() {
	if len(w.pending) > 0 {
		w.head.Manifest = w.head.Extend([]head.Chunk{must(w.archive.PutChunk(w.ctx, w.head.Cluster, 1, w.head.Tip, w.pending))})
		w.pending = nil
	}
}

// publish puts the head, and gives the emulator its usual latency and failures.
func (w *writer) publish() {
	w.head.Counter++
	must(w.archive.PutHead(w.ctx, w.head.Head, ""))
	if err := w.emulator.Set(w.ctx, emulator.Defaults()); err != nil {
		panic(err)
	}
}

func (w *writer) Head() head.Head                      { return w.head.Head }
func (w *writer) State() *store.State                  { return w.state }
func (w *writer) Compact(context.Context, int64) error { return nil }

func (w *writer) Amend(_ context.Context, a head.Amendment) error {
	w.head.Manifest = w.head.Amend(a)
	return nil
}

func timed(b *testing.B, unit string, do func()) {
	start := time.Now()
	do()
	b.ReportMetric(time.Since(start).Seconds(), unit)
}

// BenchmarkRestore restores the fleet at the worst moment, when the chunks since
// the snapshot weigh as much as it. It needs about 16 GB of memory and 6 GB of disk.
func BenchmarkRestore(b *testing.B) {
	w, fleet := newWriter(b), workload.New("/fleet/", 1)
	var value []byte
	for k := range workload.Key(fleet.Keys()) {
		value = fleet.AppendValue(value[:0], k, 0)
		w.put(fleet.Name(k), value)
	}
	w.flush()
	keeper := archive.NewKeeper(w.archive, w, archive.Policy{})
	timed(b, "s-writing-snapshot", func() {
		for len(w.head.Snapshots) == 0 {
			if err := keeper.Step(w.ctx); err != nil {
				b.Fatal(err)
			}
		}
	})
	snapshot := w.head.Snapshots[0]
	traffic := fleet.Traffic(1)
	for weight := int64(0); weight < snapshot.Weight; weight += int64(len(value)) {
		k := nextWrite(traffic)
		value = fleet.AppendValue(value[:0], k, workload.Tag(weight))
		w.put(fleet.Name(k), value)
	}
	w.flush()
	w.publish()
	w.state = nil
	runtime.GC()

	timed(b, "s-downloading", func() { b.ReportMetric(w.download(snapshot), "GB-downloaded") })
	runtime.GC()

	var state *store.State
	reader := archive.New(w.bucket, archive.Options{})
	b.ReportMetric(peakHeapGB(func() {
		timed(b, "s-restoring", func() {
			var err error
			if state, _, err = reader.Restore(w.ctx, nil); err != nil {
				b.Fatal(err)
			}
		})
	}), "GB-peak")
	runtime.GC()
	b.ReportMetric(heapGB(), "GB-at-rest")
	b.ReportMetric(float64(state.Bytes())/1e9, "GB-of-data")
}

// download is the floor for a restore: it gets the same objects, 64 at a time,
// and drops them. It returns their gigabytes.
func (w *writer) download(s head.Snapshot) float64 {
	var names []string
	for i := range s.Parts {
		names = append(names, fmt.Sprintf("%s%06d", archive.SnapshotName(s), i))
	}
	for _, c := range must(w.archive.AllChunks(w.ctx, w.head.Manifest)) {
		if c.Last.Index > s.At.Index {
			names = append(names, archive.ChunkName(c))
		}
	}
	var (
		all   errgroup.Group
		bytes atomic.Int64
	)
	all.SetLimit(64)
	for _, name := range names {
		all.Go(func() (err error) {
			for range 5 {
				var data []byte
				if data, _, err = w.bucket.Get(w.ctx, name); err == nil {
					bytes.Add(int64(len(data)))
					break
				}
			}
			return err
		})
	}
	return float64(must(&bytes, all.Wait()).Load()) / 1e9
}

func heapGB() float64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return float64(sample[0].Value.Uint64()) / 1e9
}

func peakHeapGB(do func()) (peak float64) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		do()
	}()
	for tick := time.Tick(10 * time.Millisecond); ; peak = max(peak, heapGB()) {
		select {
		case <-tick:
		case <-done:
			return peak
		}
	}
}

// BenchmarkHour indexes an hour of peak writes, without their values, and loads
// the key index on a cold node.
func BenchmarkHour(b *testing.B) {
	w, fleet := newWriter(b), workload.New("/fleet/", 1)
	keeper := archive.NewKeeper(w.archive, w, archive.Policy{SnapshotBytes: 1 << 60, SnapshotChunks: 1 << 30})
	traffic := fleet.Traffic(1)
	var (
		keeping, longest time.Duration
		headBytes        int
	)
	for range 3600 {
		for range workload.PeakRate {
			w.put(fleet.Name(nextWrite(traffic)), nil)
		}
		headBytes = max(headBytes, len(w.head.Encode()))
		start := time.Now()
		if err := keeper.Step(w.ctx); err != nil {
			b.Fatal(err)
		}
		keeping, longest = keeping+time.Since(start), max(longest, time.Since(start))
	}
	w.publish()
	b.ReportMetric(keeping.Seconds(), "s-keeping")
	b.ReportMetric(longest.Seconds(), "s-longest-step")
	b.ReportMetric(float64(headBytes), "head-bytes")

	var keys, indexBytes int64
	indexes, _ := w.bucket.List(w.ctx, "indexes/")
	for _, o := range indexes {
		indexBytes += o.Bytes
	}
	timed(b, "s-loading-keys", func() {
		reader := archive.New(w.bucket, archive.Options{})
		if err := reader.Keys(w.ctx, w.head.Manifest, 2, w.head.Tip.Revision, func([]byte, []archive.Change) { keys++ }); err != nil {
			b.Fatal(err)
		}
	})
	b.ReportMetric(float64(len(indexes)), "indexes")
	b.ReportMetric(float64(indexBytes)/1e6, "MB-of-indexes")
	b.ReportMetric(float64(keys)/1e6, "M-keys-yielded")
}
