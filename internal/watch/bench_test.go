package watch

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// These benchmarks time the hub alone: their clients read at once, and their
// bucket is in memory but as slow to answer as S3. Run them with -benchtime=1x.

var (
	benchWatchers  = flag.Int("watchers", 50_000, "how many watchers the benchmarks have")
	benchRevisions = flag.Int64("revisions", 180_000, "how much history the benchmarks replay")
)

const (
	fleetMachines   = 12_000
	keysPerMachine  = 5
	fleetValueBytes = 6700
	writesPerSecond = 3000
	watchersPerConn = 25
)

// A fleet is a hub with the load that Cairn is made for.
type fleet struct {
	*historytest.Node
	b      *testing.B
	hub    *Hub
	noise  []byte
	events atomic.Int64 // the bytes delivered
}

func newFleet(b *testing.B, revisions int64) *fleet {
	f := &fleet{Node: historytest.Start(b, historytest.Options{Forgetful: true}), b: b}
	f.noise = make([]byte, fleetMachines*keysPerMachine*fleetValueBytes/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.noise)
	for i := range revisions {
		if f.write(); i%writesPerSecond == 0 {
			f.Flush()
		}
	}
	f.Restart()
	f.History.Select(b.Context(), nil, 0, 0) // loads the index
	f.Bucket.BytesRead.Store(0)
	f.Bucket.Disturb(func() error { time.Sleep(50*time.Millisecond + rand.N(250*time.Millisecond)); return nil })
	f.hub = NewHub(f.History, Options{})
	historytest.Background(b, f.hub.Run)
	runtime.GC()
	return f
}

func machinePrefix(i int) string { return fmt.Sprintf("/machines/%05d/", i%fleetMachines) }

// write puts a value that compresses fourfold, and is much like its predecessor.
func (f *fleet) write() {
	key, value := rand.N(fleetMachines*keysPerMachine), make([]byte, fleetValueBytes)
	copy(value, f.noise[key*fleetValueBytes/4:][:fleetValueBytes/4])
	copy(value, fmt.Sprint(f.Revision()))
	f.Put(fmt.Sprint(machinePrefix(key), key/fleetMachines), string(value))
}

// connect starts n watches on a new stream, which calls got with each response.
func (f *fleet) connect(n int, request func() Request, got func(*Response)) {
	s := f.hub.NewStream()
	historytest.Background(f.b, func(ctx context.Context) {
		defer s.Close()
		var parts [][]byte
		_ = s.Send(ctx, func(r *Response) error {
			f.events.Add(r.bytes)
			var err error
			for events := r.Events; len(events) > 0 && err == nil; {
				parts, events, err = s.AppendEvents(ctx, parts[:0], events)
			}
			got(r)
			return err
		})
	})
	for range n {
		if err := s.Watch(f.b.Context(), request()); err != nil {
			f.b.Error(err)
		}
	}
}

// connectAll starts all the watchers at once, and waits until they are live. One
// in ten thousand is on everything, and the rest on one machine each.
func (f *fleet) connectAll(start func() int64, got func(*Response)) {
	var (
		streams sync.WaitGroup
		count   atomic.Int64
	)
	for range *benchWatchers / watchersPerConn {
		streams.Go(func() {
			f.connect(watchersPerConn, func() Request {
				if i := count.Add(1); i%10_000 != 0 {
					return Request{Range: prefix(machinePrefix(int(i))), Start: start()}
				}
				return Request{Range: prefix("/machines/"), Start: start(), PrevKV: true}
			}, got)
		})
	}
	streams.Wait()
	f.awaitLive()
}

func (f *fleet) awaitLive() {
	for f.hub.Stats().Lagging > 0 {
		time.Sleep(time.Millisecond)
	}
}

// underLoad writes while task runs, and reports how long the writes took from
// being made to reaching their last watcher: one of its own, or with everyone, of
// all the others too.
func (f *fleet) underLoad(everyone bool, task func()) {
	const writesMax = 300 * writesPerSecond
	first, epoch := f.Revision()+1, time.Now()
	var made []time.Duration
	arrived := make([]atomic.Int64, writesMax)
	got := func(r *Response) {
		for i := range r.Events { // errs on the slow side unless their revisions are consecutive
			arrived[r.Revision-first-int64(i)].Store(int64(time.Since(epoch)))
		}
	}
	f.connect(1, func() Request { return Request{Range: entry.KeyRange{Start: []byte{0}}} }, got)
	if f.awaitLive(); everyone {
		f.connectAll(now, got)
	}

	start := time.Now()
	var done atomic.Bool
	go func() { task(); done.Store(true) }()
	for ; !done.Load() && len(made) < writesMax; f.write() {
		time.Sleep(time.Duration(len(made))*time.Second/writesPerSecond - time.Since(start))
		made = append(made, time.Since(epoch))
	}
	f.b.ReportMetric(time.Since(start).Seconds(), "s")
	time.Sleep(time.Second)
	for i := range made {
		made[i] = time.Duration(arrived[i].Load()) - made[i]
	}
	slices.Sort(made)
	f.b.ReportMetric(float64(made[len(made)/2].Microseconds()), "p50-us")
	f.b.ReportMetric(float64(made[len(made)*99/100].Microseconds()), "p99-us")
	f.b.ReportMetric(0, "ns/op")
}

func now() int64 { return 0 }

func ignore(*Response) {}

func BenchmarkSteady(b *testing.B) {
	f := newFleet(b, fleetMachines*keysPerMachine)
	f.underLoad(true, func() { time.Sleep(10 * time.Second) })
}

func BenchmarkEveryoneConnectsAtOnce(b *testing.B) {
	f := newFleet(b, fleetMachines*keysPerMachine)
	f.underLoad(false, func() { f.connectAll(now, ignore) })
}

func BenchmarkStorm(b *testing.B) {
	f := newFleet(b, *benchRevisions)
	var stored int64
	for _, c := range f.Chunks() {
		stored += c.Bytes
	}
	f.underLoad(false, func() {
		f.connectAll(func() int64 { return 1 + rand.N(*benchRevisions) }, ignore)
	})
	b.ReportMetric(float64(stored>>20), "stored-MiB")
	b.ReportMetric(float64(f.Bucket.BytesRead.Load())/float64(stored), "times-read")
	b.ReportMetric(float64(f.events.Load()>>20), "delivered-MiB")
}

func BenchmarkLoneNarrowWatcher(b *testing.B) {
	f := newFleet(b, *benchRevisions)
	f.underLoad(false, func() {
		f.connect(1, func() Request { return Request{Range: prefix(machinePrefix(7)), Start: 1} }, ignore)
		f.awaitLive()
	})
	b.ReportMetric(float64(f.Bucket.BytesRead.Load()>>10), "read-KiB")
}
