package watch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/bucket"
	"github.com/cairn-kv/cairn/internal/codec"
	"github.com/cairn-kv/cairn/internal/entry"
)

// This is the other design for replay, built far enough to measure: old chunks
// are rewritten into runs that are sorted by key, so that a narrow watcher finds
// its events side by side.

const (
	runRevisions  = 60 * writesPerSecond
	runBlockBytes = 256 << 10
)

type sortedRun struct {
	name      string
	last      int64
	firstKeys [][]byte
	offsets   []int64 // one more than there are blocks
}

type runItem struct {
	key             []byte
	revision        int64
	event, previous []byte
}

func (f *fleet) rewrite() (runs []sortedRun, stored int64) {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	var items []runItem
	seal := func() {
		run := sortedRun{name: fmt.Sprint("runs/", len(runs)), last: items[len(items)-1].revision, offsets: []int64{0}}
		slices.SortStableFunc(items, func(a, b runItem) int { return bytes.Compare(a.key, b.key) })
		var object, raw []byte
		for i, item := range items {
			if len(raw) == 0 {
				run.firstKeys = append(run.firstKeys, item.key)
			}
			raw = binary.AppendUvarint(codec.AppendBytes(raw, item.key), uint64(item.revision))
			raw = codec.AppendBytes(codec.AppendBytes(raw, item.event), item.previous)
			if len(raw) >= runBlockBytes || i == len(items)-1 {
				object, raw = encoder.EncodeAll(raw, object), raw[:0]
				run.offsets = append(run.offsets, int64(len(object)))
			}
		}
		if _, err := f.Bucket.Put(f.b.Context(), run.name, object, bucket.Condition{}); err != nil {
			f.b.Fatal(err)
		}
		runs, stored, items = append(runs, run), stored+int64(len(object)), nil
	}
	_, err := f.History.Scan(f.b.Context(), 2, func(records []entry.Record) bool {
		for _, r := range records {
			item := runItem{key: bytes.Clone(r.Changes[0].Key), revision: r.Revision, event: encodeEvent(&r.Changes[0], nil)}
			if r.Previous[0] != nil {
				item.previous = bytes.Clone(r.Previous[0].Value)
			}
			if items = append(items, item); len(items) == runRevisions || r.Revision == f.Revision() {
				seal()
			}
		}
		return true
	})
	if err != nil {
		f.b.Fatal(err)
	}
	return runs, stored
}

var runDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(8))

// load returns the items of the run's blocks that may hold keys of r.
func (f *fleet) load(run sortedRun, r entry.KeyRange) []runItem {
	from := max(0, sort.Search(len(run.firstKeys), func(i int) bool { return bytes.Compare(run.firstKeys[i], r.Start) >= 0 })-1)
	to := sort.Search(len(run.firstKeys), func(i int) bool { return !before(run.firstKeys[i], r.End) })
	data, err := f.Bucket.GetRange(f.b.Context(), run.name, run.offsets[from], run.offsets[to]-run.offsets[from])
	if err != nil {
		panic(err)
	}
	blocks := make([][]runItem, to-from)
	var decoding errgroup.Group
	decoding.SetLimit(8)
	for i := from; i < to; i++ {
		decoding.Go(func() error {
			raw, err := runDecoder.DecodeAll(data[run.offsets[i]-run.offsets[from]:run.offsets[i+1]-run.offsets[from]], nil)
			for r := codec.NewReader(raw); r.Len() > 0; {
				blocks[i-from] = append(blocks[i-from], runItem{r.Bytes(), int64(r.Uvarint()), r.Bytes(), r.Bytes()})
			}
			return err
		})
	}
	if err := decoding.Wait(); err != nil {
		panic(err)
	}
	return slices.Concat(blocks...)
}

// owedBytes puts the items of r back in order of revision.
func owedBytes(items []runItem, r entry.KeyRange, start int64) (n int64) {
	rank := func(key []byte) int {
		return sort.Search(len(items), func(i int) bool { return bytes.Compare(items[i].key, key) >= 0 })
	}
	own := slices.Clone(items[rank(r.Start):rank(r.End)])
	slices.SortFunc(own, func(a, b runItem) int { return cmp.Compare(a.revision, b.revision) })
	for _, item := range own {
		if item.revision >= start {
			n += int64(len(item.event))
		}
	}
	return n
}

func BenchmarkSortedRuns(b *testing.B) {
	f := newFleet(b, *benchRevisions)
	timed := func(name string, task func()) {
		start, read := time.Now(), f.Bucket.BytesRead.Load()
		task()
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
		b.ReportMetric(float64((f.Bucket.BytesRead.Load()-read)>>10), name+"-read-KiB")
	}
	var (
		runs   []sortedRun
		stored int64
		owed   atomic.Int64
	)
	timed("rewrite", func() { runs, stored = f.rewrite() })
	timed("lone", func() {
		var reads errgroup.Group
		for _, run := range runs {
			reads.Go(func() error {
				r := prefix(machinePrefix(7))
				owed.Add(owedBytes(f.load(run, r), r, 1))
				return nil
			})
		}
		_ = reads.Wait()
	})
	starts := make([]int64, *benchWatchers)
	for i := range starts {
		starts[i] = 1 + rand.N(*benchRevisions)
	}
	// Nothing is sent, which flatters this design.
	timed("storm", func() {
		for _, run := range runs {
			items := f.load(run, prefix("/machines/"))
			for i, start := range starts {
				r := prefix(machinePrefix(i))
				if i%10_000 == 0 {
					r = prefix("/machines/")
				}
				if start <= run.last {
					owed.Add(owedBytes(items, r, start))
				}
			}
		}
	})
	b.ReportMetric(float64(stored>>20), "stored-MiB")
	b.ReportMetric(0, "ns/op")
}
