package archive

import (
	"context"
	"encoding/binary"
	"flag"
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
	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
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
	fleet    *workload.Fleet
	// keyAt has the key that each revision wrote. The revision is its value's tag.
	keyAt []workload.Key
}

func newWriter(b *testing.B, fleet *workload.Fleet) *writer {
	w := &writer{ctx: b.Context(), emulator: emulatortest.Start(b, emulator.Settings{}), state: store.Empty(), fleet: fleet, keyAt: make([]workload.Key, 2)}
	w.bucket = must(s3.Open(w.ctx, w.emulator.URL("bench")))
	w.archive = archive.New(w.bucket, archive.Options{})
	w.head.Head = head.Head{Epoch: 1, Lease: time.Second, Manifest: head.Manifest{Tip: entry.Origin}}
	w.head.SetReplicas(1)
	return w
}

func put(s *store.State, key, value []byte) (*store.State, entry.Record) {
	kv := entry.KeyValue{Key: key, Value: entry.ValueOf(value), CreateRevision: s.Revision() + 1, Version: 1}
	if old := s.Get(key); old != nil {
		kv.CreateRevision, kv.Version = old.CreateRevision, old.Version+1
	}
	return s.Apply(entry.Next(s.Position(), 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{kv}}))
}

func (w *writer) put(key, value []byte) {
	var record entry.Record
	w.state, record = put(w.state, key, value)
	_ = w.load(w.ctx, record.Previous, nil)
	if w.pending = append(w.pending, record); len(w.pending) == workload.PeakRate {
		w.flush()
	}
}

func (w *writer) write(k workload.Key) (bytes int64) {
	value := w.fleet.AppendValue(nil, k, workload.Tag(len(w.keyAt)))
	w.keyAt = append(w.keyAt, k)
	w.put(w.fleet.Name(k), value)
	return int64(len(value))
}

func (w *writer) load(_ context.Context, kvs []*entry.KeyValue, buffer []byte) error {
	for i, kv := range kvs {
		if kv.NeedsLoading() {
			buffer = w.fleet.AppendValue(buffer[len(buffer):], w.keyAt[kv.ModRevision], workload.Tag(kv.ModRevision))
			kvs[i] = kv.WithValue(buffer)
		}
	}
	return nil
}

func (w *writer) Retain(*store.State) (archive.Loader, func(int)) {
	return w.load, func(int) {}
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
	must(w.archive.PutHead(w.ctx, w.head.Head, w.head.ETag))
	if err := w.emulator.Set(w.ctx, emulator.Defaults()); err != nil {
		panic(err)
	}
}

func (w *writer) Head() head.Head     { return w.head.Head }
func (w *writer) State() *store.State { return w.state }
func (w *writer) Submit(context.Context, store.Proposal) (store.Result, error) {
	return store.Result{}, nil
}

func (w *writer) Amend(_ context.Context, a head.Amendment) error {
	w.head.Manifest = w.head.Amend(a)
	return nil
}

func timed(b *testing.B, unit string, do func()) {
	start := time.Now()
	do()
	b.ReportMetric(time.Since(start).Seconds(), unit)
}

var (
	scale  = flag.Float64("scale", 1, "the size of the fleet, for Refill, Restore and Snapshot")
	rate   = flag.Int("rate", 30_000, "writes a second, for Snapshot")
	behind = flag.Float64("behind", 4, "how many times the snapshot the chunks since weigh, for Refill and Restore")
)

// BenchmarkRefill gets the fleet's keys and then all its values from the bucket, just before a
// snapshot is due. It needs 12 GB of disk.
func BenchmarkRefill(b *testing.B) {
	w := newWriter(b, workload.New("/fleet/", *scale))
	for k := range workload.Key(w.fleet.Keys()) {
		w.write(k)
	}
	w.flush()
	keeper := archive.NewMaintainer(w.archive, w, archive.Policy{})
	timed(b, "s-writing-snapshot", func() {
		for len(w.head.Snapshots) == 0 {
			if err := keeper.Step(w.ctx); err != nil {
				b.Fatal(err)
			}
		}
	})
	snapshot, before, traffic := w.head.Snapshots[0], w.storedBytes("chunks/"), w.fleet.Traffic(1)
	for weight := int64(0); float64(weight) < *behind*float64(snapshot.Weight); {
		weight += w.write(nextWrite(traffic))
	}
	w.flush()
	writes := float64(w.head.Tip.Index - snapshot.At.Index)
	b.ReportMetric((w.storedBytes("chunks/")-before)/writes, "chunk-bytes/write")
	b.ReportMetric(w.storedBytes("snapshots/")/writes, "snapshot-bytes/write")
	w.publish()

	counted := &counter{Bucket: w.bucket}
	reader := archive.New(counted, archive.Options{})
	var keys []*entry.KeyValue
	_ = w.restore(b, reader).Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		keys = append(keys, kv)
		return true
	})
	counted.report(b, "restoring")
	b.ReportMetric(peakHeapGB(func() {
		timed(b, "s-refilling", func() {
			if err := reader.ReadValues(w.ctx, w.head.Manifest, keys, func(int, []byte) {}); err != nil {
				b.Error(err)
			}
		})
	}), "GB-peak-refilling")
	counted.report(b, "refilling")
}

// BenchmarkRestore gets the fleet's keys just before a snapshot is due. A restore reads no large
// value, so to fit ten fleets on a disk these are zeros, and those in chunks are shorter. There
// are as many keys, entries, parts and chunks as there would be.
func BenchmarkRestore(b *testing.B) {
	const chunkBytes, shortValueBytes = 16 << 20, 1500
	w := newWriter(b, workload.New("/fleet/", *scale))
	zeros := make([]byte, w.fleet.Bytes()/int64(w.fleet.Keys()))
	seed := store.Seed{Revision: int64(w.fleet.Keys()) + 1}
	for k := range workload.Key(w.fleet.Keys()) {
		seed.Keys = append(seed.Keys, &entry.KeyValue{
			Key: w.fleet.Name(k), Value: entry.ValueOf(zeros), CreateRevision: int64(k) + 2, ModRevision: int64(k) + 2, Version: 1,
		})
	}
	must(bootstrap.Found(w.ctx, w.archive, w.head.Head, must(seed.State()), entry.Body{}))
	w.head = must(w.archive.CurrentHead(w.ctx))

	chunks := make([]head.Chunk, int(*behind*float64(w.fleet.Bytes())/chunkBytes))
	at, traffic := w.head.Tip, w.fleet.Traffic(1)
	var uploads errgroup.Group
	uploads.SetLimit(8)
	for i := range chunks {
		after, records := at, make([]entry.Record, chunkBytes/len(zeros))
		for j := range records {
			kv := entry.KeyValue{Key: w.fleet.Name(nextWrite(traffic)), Value: entry.ValueOf(zeros[:shortValueBytes]), CreateRevision: 2, Version: 2}
			binary.LittleEndian.PutUint64(zeros, uint64(at.Index))
			e := entry.Next(at, w.head.Epoch, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{kv}})
			records[j], at = entry.Record{Entry: e, Previous: make([]*entry.KeyValue, 1)}, e.Position
		}
		uploads.Go(func() (err error) {
			chunks[i], err = w.archive.PutChunk(w.ctx, w.head.Cluster, w.head.Epoch, after, records)
			return err
		})
	}
	w.head.Manifest = w.head.Extend(must(chunks, uploads.Wait()))
	w.publish()

	counted := &counter{Bucket: w.bucket}
	state := w.restore(b, archive.New(counted, archive.Options{}))
	counted.report(b, "restoring")
	b.ReportMetric(float64(state.Keys())/1e6, "M-keys")
	b.ReportMetric(float64(at.Index)/1e6, "M-entries")
}

func (w *writer) restore(b *testing.B, reader *archive.Archive) (state *store.State) {
	w.state, w.fleet = nil, nil
	runtime.GC()
	cpu := cpuTime()
	b.ReportMetric(peakHeapGB(func() {
		timed(b, "s-restoring", func() {
			var err error
			if state, _, err = reader.Restore(w.ctx, nil); err != nil {
				panic(err)
			}
		})
	}), "GB-peak-restoring")
	b.ReportMetric((cpuTime() - cpu).Seconds(), "cpu-s-restoring")
	runtime.GC()
	b.ReportMetric(heapGB(), "GB-at-rest")
	return state
}

func (w *writer) storedBytes(prefix string) (bytes float64) {
	for _, o := range must(w.bucket.List(w.ctx, prefix)) {
		bytes += float64(o.Bytes)
	}
	return bytes
}

// A counter counts the ranged requests to a bucket, which are all but a few.
type counter struct {
	bucket.Bucket
	requests, bytes atomic.Int64
}

func (c *counter) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	c.requests.Add(1)
	c.bytes.Add(length)
	return c.Bucket.GetRange(ctx, name, offset, length)
}

func (c *counter) report(b *testing.B, job string) {
	b.ReportMetric(float64(c.requests.Swap(0)), "requests-"+job)
	b.ReportMetric(float64(c.bytes.Swap(0))/1e9, "GB-"+job)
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
	fleet := workload.New("/fleet/", 1)
	w := newWriter(b, fleet)
	keeper := archive.NewMaintainer(w.archive, w, archive.Policy{SnapshotBytes: 1 << 60, SnapshotChunks: 1 << 30})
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
