package archive

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// 30,000 writes of 7 KB a second, with the values that they replace, make this many chunks and blocks.
const (
	chunksASecond = 26
	blocksAChunk  = 64
)

func check(err error) { must(0, err) }

// newMemoryWriter is newWriter for a bucket that no disk has room for.
func newMemoryWriter(b *testing.B, in bucket.Bucket, o archive.Options) *writer {
	w := &writer{ctx: b.Context(), bucket: in, archive: archive.New(in, o), state: store.Empty(), keyAt: make([]workload.Key, 2)}
	w.head.Head = head.Head{Epoch: 1, Lease: time.Second, Manifest: head.Manifest{Tip: entry.Origin}}
	w.head.SetReplicas(1)
	return w
}

// BenchmarkLongHistory measures the chores of ten minutes, once the bucket holds two hours of
// ten fleets' writes. Each block has one tiny entry, and time is simulated. It needs 6 GB of memory.
func BenchmarkLongHistory(b *testing.B) {
	const snapshotSeconds, compactSeconds, measuredSeconds = 400, 300, 600
	now := time.Now()
	clock := func() time.Time { return now }
	counted := &counter{Bucket: memory.New(clock)}
	w := newMemoryWriter(b, counted, archive.Options{BlockBytes: 1, Now: clock})
	keeper := archive.NewMaintainer(w.archive, w, archive.Policy{
		Retention: archive.DefaultRetention, RestorePeriod: archive.DefaultRestorePeriod, DeleteGrace: archive.DefaultDeleteGrace,
		SnapshotBytes: 1 << 60, SnapshotChunks: snapshotSeconds * chunksASecond,
	})
	var (
		stamp             entry.Stamp
		keeping, checking time.Duration
		checker           *archive.Checker
	)
	do := func(body entry.Body) {
		var record entry.Record
		w.state, record = w.state.Apply(entry.Next(w.state.Position(), 1, stamp, body))
		w.pending = append(w.pending, record)
	}
	for second := -int(archive.DefaultRestorePeriod/time.Second) - snapshotSeconds; second < measuredSeconds; second++ {
		now, stamp.Clock = now.Add(time.Second), stamp.Clock+1000
		stamp.Wall = now.UnixMilli()
		for range chunksASecond {
			for range blocksAChunk {
				do(entry.Body{Changes: []entry.KeyValue{{Key: []byte{byte(rand.IntN(16))}, CreateRevision: w.state.Revision() + 1, Version: 1}}})
			}
			w.flush()
		}
		if second == 0 {
			keeping, checker = 0, archive.NewChecker(w.archive)
			counted.requests.Store(0)
			counted.bytes.Store(0)
			b.ReportMetric(float64(len(must(counted.List(w.ctx, "")))), "objects-before")
		}
		if second >= 0 && second%compactSeconds == 0 {
			_, body := w.state.Decide(store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: w.state.Revision()}}, stamp)
			do(*body)
			w.flush()
		}
		began := cpuTime()
		check(keeper.Step(w.ctx))
		if keeping, began = keeping+cpuTime()-began, cpuTime(); checker != nil {
			check(checker.Step(w.ctx, w.Head()))
			checking += cpuTime() - began
		}
	}
	b.ReportMetric(keeping.Seconds()/measuredSeconds, "cores-keeping")
	b.ReportMetric(checking.Seconds()/measuredSeconds, "cores-checking")
	counted.report(b, "reading")
	b.ReportMetric(float64(len(must(counted.List(w.ctx, "")))), "objects-after")
}

// roundTrip takes as long as one of the emulator's.
func roundTrip() { time.Sleep(50*time.Millisecond + rand.N(250*time.Millisecond)) }

// A sink takes its time over the keeper's puts, and keeps no snapshot.
type sink struct {
	bucket.Bucket
	bytes atomic.Int64
}

func (s *sink) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if !strings.HasPrefix(name, "chunks/") {
		roundTrip()
	}
	if strings.HasPrefix(name, "snapshots/") {
		s.bytes.Add(int64(len(data)))
		data = nil
	}
	return s.Bucket.Put(ctx, name, data, cond)
}

// A busyWriter's head gets chunks from another goroutine.
type busyWriter struct {
	*writer
	mu sync.Mutex // guards head
}

func (w *busyWriter) Head() head.Head {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.writer.Head()
}

// Amend waits for the put of the head that is under way, and then for its own.
func (w *busyWriter) Amend(ctx context.Context, a head.Amendment) error {
	roundTrip()
	roundTrip()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.writer.Amend(ctx, a)
}

// BenchmarkSnapshot writes the fleet's snapshot in real time, with all its values, while the chunks of
// ten fleets' writes are folded. The values come from memory, and those of the writes are left out.
func BenchmarkSnapshot(b *testing.B) {
	in := &sink{Bucket: memory.New(time.Now)}
	w := &busyWriter{writer: newMemoryWriter(b, in, archive.Options{})}
	w.fleet = workload.New("/fleet/", *scale)
	seed := store.Seed{Revision: int64(w.fleet.Keys()) + 1}
	var (
		value []byte
		keys  []*entry.KeyValue
	)
	for k := range workload.Key(w.fleet.Keys()) {
		revision := int64(len(w.keyAt))
		value, w.keyAt = w.fleet.AppendValue(value[:0], k, workload.Tag(revision)), append(w.keyAt, k)
		kv := entry.KeyValue{Key: w.fleet.Name(k), Value: entry.ValueOf(value), CreateRevision: revision, ModRevision: revision, Version: 1}
		keys = append(keys, kv.Unloaded())
	}
	w.state = must(store.Load(must(seed.State()).AppendMeta(nil), [][]*entry.KeyValue{keys}))
	at := w.state.Position()
	w.head.Manifest = head.Manifest{Tip: at, Floor: at, Snapshots: []head.Snapshot{{At: at}}}
	_, body := w.state.Decide(store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1, TTL: 1}}, entry.Stamp{})
	w.pending = make([]entry.Record, 1)
	w.state, w.pending[0] = w.state.Apply(entry.Next(at, 1, entry.Stamp{}, *body))
	w.flush()

	var (
		writing   sync.WaitGroup
		headBytes int
	)
	done := func() bool { return len(w.Head().Snapshots) > 1 }
	writing.Go(func() {
		traffic, at := w.fleet.Traffic(1), w.state.Position()
		for next := time.Now(); !done(); next = next.Add(time.Second / chunksASecond) {
			time.Sleep(time.Until(next))
			after, records := at, make([]entry.Record, *rate/chunksASecond)
			for i := range records {
				kv := entry.KeyValue{Key: w.fleet.Name(nextWrite(traffic)), CreateRevision: 2, Version: 2}
				e := entry.Next(at, 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{kv}})
				records[i], at = entry.Record{Entry: e, Previous: make([]*entry.KeyValue, 1)}, e.Position
			}
			c := must(w.archive.PutChunk(w.ctx, 0, 1, after, records))
			w.mu.Lock()
			w.head.Manifest = w.head.Extend([]head.Chunk{c})
			headBytes = max(headBytes, len(w.head.Encode()))
			w.mu.Unlock()
		}
	})
	keeper := archive.NewMaintainer(w.archive, w, archive.Policy{SnapshotChunks: 1, DeleteGrace: archive.DefaultDeleteGrace})
	began, cpu := time.Now(), cpuTime()
	var untilDraft time.Duration
	for tick := time.Tick(time.Second); !done(); <-tick {
		if check(keeper.Step(w.ctx)); untilDraft == 0 && w.Head().Draft.Name != "" {
			untilDraft = time.Since(began)
		}
	}
	b.ReportMetric(time.Since(began).Seconds(), "s-writing")
	b.ReportMetric(untilDraft.Seconds(), "s-until-draft")
	b.ReportMetric((cpuTime() - cpu).Seconds(), "cpu-s")
	b.ReportMetric(float64(in.bytes.Load())/1e9, "GB-put")
	writing.Wait()
	b.ReportMetric(float64(headBytes), "head-bytes")
}
