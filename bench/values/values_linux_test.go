package values

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

var (
	scale  = flag.Float64("scale", 1, "of the fleet; 1 is 600,000 keys and 4 GB")
	rate   = flag.Int("rate", 30_000, "large values written a second")
	length = flag.Duration("length", 30*time.Second, "of the warm phase; the cold one is half as long")
)

// lanes is how many goroutines write. Each has the keys of one remainder.
const lanes = 32

type lane struct {
	mu  sync.Mutex // guards ids, and is held from a put until its id is there
	ids []entry.ValueID

	buffer     []byte
	gets, puts []time.Duration
}

type node struct {
	fleet    *workload.Fleet
	traffic  *workload.Traffic
	dir      string
	cache    *values.Cache
	stop     func()
	revision atomic.Int64
	lanes    [lanes]lane

	putBytes, missed, refused atomic.Int64
}

func (n *node) open() {
	n.cache = values.Open(values.Options{Dir: n.dir, MemoryBytes: 64 << 20})
	n.stop = start(n.cache.Run)
	<-n.cache.Opened()
}

func start(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	return func() { cancel(); running.Wait() }
}

func (n *node) eachLane(do func(int, *lane)) {
	var running sync.WaitGroup
	for i := range n.lanes {
		running.Go(func() { do(i, &n.lanes[i]) })
	}
	running.Wait()
}

// next makes k's next value in the lane's buffer.
func (n *node) next(l *lane, k workload.Key) entry.ValueID {
	revision := n.revision.Add(1)
	l.buffer = n.fleet.AppendValue(l.buffer[:0], k, workload.Tag(revision))
	return entry.ValueID{Revision: revision, Size: uint32(len(l.buffer)), Sum: xxhash.Sum64(l.buffer)}
}

func (n *node) fill(first int, l *lane) {
	for k := first; k < n.fleet.Keys(); k += lanes {
		id := n.next(l, workload.Key(k))
		if id.Size <= entry.SmallValueBytesMax {
			id = entry.ValueID{}
		} else if !n.cache.Fill(id, l.buffer) {
			n.refused.Add(1)
		}
		l.ids = append(l.ids, id)
	}
}

// write reads k's value and replaces it.
func (n *node) write(l *lane, k workload.Key) {
	id := n.next(l, k)
	began := time.Now()
	if _, ok := n.cache.Get(l.ids[k/lanes]); !ok {
		n.missed.Add(1)
	}
	l.gets = append(l.gets, time.Since(began))
	l.mu.Lock()
	defer l.mu.Unlock()
	began = time.Now()
	if !n.cache.Put(id, l.buffer) {
		n.refused.Add(1)
	}
	l.puts = append(l.puts, time.Since(began))
	l.ids[k/lanes] = id
	n.putBytes.Add(int64(id.Size))
}

func (n *node) sweepIfDue(ctx context.Context) {
	if !n.cache.Due() {
		return
	}
	m := n.cache.Mark()
	for i := range n.lanes {
		l := &n.lanes[i]
		l.mu.Lock()
		ids := slices.Clone(l.ids)
		l.mu.Unlock()
		for _, id := range ids {
			if id.Size > 0 {
				m.Keep(id)
			}
		}
	}
	m.Sweep(ctx)
}

func every(interval time.Duration, do func(context.Context)) (stop func()) {
	return start(func(ctx context.Context) {
		for wait.Sleep(ctx, interval) == nil {
			do(ctx)
		}
	})
}

func (n *node) eachFile(do func(*os.File)) {
	paths, _ := filepath.Glob(filepath.Join(n.dir, "*"))
	for _, path := range paths {
		if f, err := os.Open(path); err == nil {
			do(f)
			_ = f.Close()
		}
	}
}

func (n *node) diskBytes() (total int64) {
	n.eachFile(func(f *os.File) {
		if info, err := f.Stat(); err == nil {
			total += info.Size()
		}
	})
	return total
}

func evict(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

const blockBytes = 4096

// syncs does as the local log does, a block at a time, until the result is called.
func syncs(b *testing.B) (stop func() []time.Duration) {
	const blocks = 4096
	f, err := os.Create(filepath.Join(b.TempDir(), "log"))
	if err != nil {
		b.Fatal(err)
	}
	block := make([]byte, blockBytes)
	for range blocks {
		_, _ = f.Write(block)
	}
	_ = f.Sync()
	var took []time.Duration
	end := every(time.Millisecond, func(context.Context) {
		began := time.Now()
		_, _ = f.WriteAt(block, int64(len(took)%blocks*blockBytes))
		if err := unix.Fdatasync(int(f.Fd())); err != nil {
			b.Error(err)
		}
		took = append(took, time.Since(began))
	})
	return func() []time.Duration { end(); _ = f.Close(); return took }
}

func quantiles(d []time.Duration) string {
	slices.Sort(d)
	at := func(q float64) int64 { return d[int(q*float64(len(d)-1))].Microseconds() }
	return fmt.Sprintf("p50 %d p99 %d p99.9 %d max %d us", at(0.5), at(0.99), at(0.999), at(1))
}

// usage returns the process's CPU time, the bytes that it has written to files, and its resident memory.
func usage() (cpu time.Duration, written, resident int64) {
	self, _ := procfs.Self()
	stat, _ := self.Stat()
	io, _ := self.IO()
	return time.Duration(stat.CPUTime() * float64(time.Second)), int64(io.WChar), int64(stat.ResidentMemory())
}

func heapBytes() int64 {
	runtime.GC()
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// phase writes the fleet's large values at the rate. A lane that falls behind leaves out what is left at the end.
func (n *node) phase(b *testing.B, name string, length time.Duration) (synced []time.Duration) {
	type write struct {
		key workload.Key
		due time.Duration
	}
	var plan [lanes][]write
	for due := time.Duration(0); due < length; {
		if op := n.traffic.Next(); op.Writers > 0 && n.lanes[op.Key%lanes].ids[op.Key/lanes].Size > 0 {
			// Writes come in batches, as they do from a leader.
			plan[op.Key%lanes] = append(plan[op.Key%lanes], write{op.Key, due.Truncate(4 * time.Millisecond)})
			due += time.Second / time.Duration(*rate)
		}
	}
	var diskBytesMax int64
	stopSyncs, stopSweeps := syncs(b), every(100*time.Millisecond, n.sweepIfDue)
	stopStats := every(time.Second, func(context.Context) { diskBytesMax = max(diskBytesMax, n.diskBytes()) })
	cpuBefore, writtenBefore, _ := usage()
	began := time.Now()
	n.eachLane(func(i int, l *lane) {
		for _, w := range plan[i] {
			if time.Sleep(w.due - time.Since(began)); time.Since(began) > length {
				return
			}
			n.write(l, w.key)
		}
	})
	cpu, written, resident := usage()
	synced = stopSyncs()
	stopSweeps()
	stopStats()
	var gets, puts []time.Duration
	for i := range n.lanes {
		l := &n.lanes[i]
		gets, puts, l.gets, l.puts = append(gets, l.gets...), append(puts, l.puts...), nil, nil
	}
	fmt.Printf("%s: %.0f writes/s, %d missed, %d refused, %.1f us of CPU each, %.2f bytes written a byte, at most %d MB of files, %d MB resident\n",
		name, float64(len(puts))/length.Seconds(), n.missed.Swap(0), n.refused.Swap(0), (cpu-cpuBefore).Seconds()*1e6/float64(len(puts)),
		float64(written-writtenBefore-int64(len(synced))*blockBytes)/float64(n.putBytes.Swap(0)), diskBytesMax/1e6, resident/1e6)
	fmt.Printf("%[1]s put: %[2]s\n%[1]s get: %[3]s\n%[1]s sync: %[4]s\n", name, quantiles(puts), quantiles(gets), quantiles(synced))
	return synced
}

// BenchmarkSyncs writes and rests by turns, so that others who use the disk affect both sets of syncs alike.
func BenchmarkSyncs(b *testing.B) {
	for b.Loop() {
		fleet := workload.New("/fleet/", *scale)
		n := &node{fleet: fleet, traffic: fleet.Traffic(1), dir: b.TempDir()}
		n.open()
		n.eachLane(n.fill)
		const turns = 15
		var resting, writing []time.Duration
		for range turns {
			stopSyncs := syncs(b)
			time.Sleep(*length / turns)
			resting = append(resting, stopSyncs()...)
			writing = append(writing, n.phase(b, "turn", *length/turns)...)
		}
		n.stop()
		fmt.Printf("resting sync: %s\nwriting sync: %s\n", quantiles(resting), quantiles(writing))
	}
}

// BenchmarkReplace fills a cache, replaces values with the page cache warm, opens the cache
// again, and goes on with its files evicted from the page cache every second.
func BenchmarkReplace(b *testing.B) {
	for b.Loop() {
		fleet := workload.New("/fleet/", *scale)
		n := &node{fleet: fleet, traffic: fleet.Traffic(1), dir: b.TempDir()}
		stopSyncs := syncs(b)
		time.Sleep(*length / 10)
		fmt.Printf("idle sync: %s\n", quantiles(stopSyncs()))

		n.open()
		stopSyncs = syncs(b)
		began := time.Now()
		n.eachLane(n.fill)
		took, synced := time.Since(began), stopSyncs()
		time.Sleep(*length / 10) // for the cache's own writes to end
		fmt.Printf("fill: %d MB of values in %.1f s, %d MB of files\n", fleet.Bytes()/1e6, took.Seconds(), n.diskBytes()/1e6)
		fmt.Printf("fill sync: %s\n", quantiles(synced))
		n.phase(b, "warm", *length)

		heap, held := heapBytes(), n.cache.Stats().Values
		n.stop()
		n.cache, n.stop = nil, nil
		fmt.Printf("heap: %d MB for %d values\n", (heap-heapBytes())/1e6, held)
		n.eachFile(func(f *os.File) { _ = f.Sync(); evict(f) })
		began = time.Now()
		n.open()
		fmt.Printf("reopen: %.2f s\n", time.Since(began).Seconds())

		stopEvicting := every(time.Second, func(context.Context) { n.eachFile(evict) })
		n.phase(b, "cold", *length/2)
		stopEvicting()
		n.stop()
	}
}
