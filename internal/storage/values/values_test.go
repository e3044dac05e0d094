package values

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// sample returns value n, of about 4 KB. The even ones compress.
func sample(n int) (entry.ValueID, []byte) {
	b := make([]byte, 3000+n%2000)
	noise := b
	if n%2 == 0 {
		noise = b[:len(b)/2]
	}
	rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}).Read(noise)
	return idOf(n, b), b
}

func idOf(n int, b []byte) entry.ValueID {
	return entry.ValueID{Revision: int64(n), Size: uint32(len(b)), Sum: xxhash.Sum64(b)}
}

func plainOf(id entry.ValueID, stored []byte) []byte {
	plain, _ := id.AppendPlain(nil, stored)
	return plain
}

func TestAPackedValueIsKeptAsItIsAndAnOldRecordIsRead(t *testing.T) {
	c, _ := start(t, Options{Dir: t.TempDir()})
	id, plain := sample(0)
	packed := entry.AppendPacked(nil, plain)
	c.Put(id, packed)
	oldID, old := sample(2)
	c.Put(oldID, s2.Encode(nil, old))
	for range 2 {
		if got, _ := c.Get(id); !bytes.Equal(got, packed) {
			t.Errorf("%d packed bytes come back as %d", len(packed), len(got))
		}
		wantHits(t, c, 2, 3, 1)
		c.drain()
	}
}

// start runs a cache until stop is called or the test ends.
func start(t testing.TB, o Options) (c *Cache, stop func()) {
	c = Open(o)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	<-c.Opened()
	return c, stop
}

func put(t testing.TB, c *Cache, from, to int) {
	t.Helper()
	for n := from; n < to; n++ {
		if !c.Fill(sample(n)) {
			t.Fatalf("value %d was refused", n)
		}
	}
}

// hits counts the values that c returns, and fails the test if one is wrong.
func hits(t testing.TB, c *Cache, from, to int) (found int) {
	t.Helper()
	for n := from; n < to; n++ {
		id, want := sample(n)
		if got, ok := c.GetNoWait(id, nil); ok && !bytes.Equal(plainOf(id, got), want) {
			t.Errorf("value %d is wrong at hand", n)
		}
		if got, ok := c.Get(id); ok {
			found++
			if !bytes.Equal(plainOf(id, got), want) {
				t.Errorf("value %d is wrong", n)
			}
			clear(got)
		}
	}
	return found
}

func wantHits(t *testing.T, c *Cache, from, to, want int) {
	t.Helper()
	if got := hits(t, c, from, to); got != want {
		t.Fatalf("%d of the values from %d to %d are held, want %d; %+v", got, from, to, want, c.Stats())
	}
}

// collect does what the cache's caller does: it keeps every step'th value, puts those that are missing, and sweeps.
func collect(c *Cache, from, to, step int) {
	m := c.Mark()
	for n := from; n < to; n += step {
		if id, b := sample(n); !m.Keep(id) {
			c.Fill(id, b)
		}
	}
	m.Sweep(context.Background())
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func eachFile(t *testing.T, dir, suffix string, do func(path string, content []byte) error) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+suffix))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if err := do(path, content); err != nil {
			t.Fatal(err)
		}
	}
}

func dirBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(path string, d os.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			total += max(0, fileBytes(path))
		}
		return nil
	})
	return total
}

func TestValuesOfEverySizeOutliveTheProcess(t *testing.T) {
	t.Parallel()
	o := Options{Dir: t.TempDir()}
	c, stop := start(t, o)
	huge := make([]byte, segmentBytes+1000)
	rand.NewChaCha8([32]byte{}).Read(huge)
	put(t, c, 0, 500)
	c.Fill(idOf(-1, huge), huge)
	put(t, c, 400, 1000)
	wantHits(t, c, 0, 1100, 1000)
	stop()

	c = Open(o)
	put(t, c, 1000, 1200) // before the earlier files are indexed
	c.drain()
	c.load(t.Context())
	defer c.close()
	wantHits(t, c, 0, 1200, 1200)
	if got, _ := c.Get(idOf(-1, huge)); !bytes.Equal(plainOf(idOf(-1, huge), got), huge) {
		t.Error("the huge value is not held")
	}
	if s := c.Stats(); s.Values != 1201 || s.Lost != 0 || s.MemoryBytes != 0 || len(c.allSegments()) != 3 {
		t.Errorf("%+v in %d segments", s, len(c.allSegments()))
	}
}

func TestAnotherClustersValuesAreMissesAndAreSwept(t *testing.T) {
	t.Parallel()
	o := Options{Dir: t.TempDir()}
	c, stop := start(t, o)
	for n := range 200 {
		_, b := sample(n)
		b[0]++
		c.Fill(idOf(n, b), b)
	}
	stop()
	c, _ = start(t, o)
	wantHits(t, c, 0, 200, 0)
	if !c.Due() {
		t.Error("no marking is due")
	}
	collect(c, 0, 0, 1)
	if s := c.Stats(); s != (Stats{}) || dirBytes(o.Dir) != 0 {
		t.Errorf("%+v, and %d bytes of files", s, dirBytes(o.Dir))
	}
}

func TestDamageCostsOnlyMissesAndHeals(t *testing.T) {
	t.Parallel()
	remove := func(path string, _ []byte) error { return os.Remove(path) }
	cut := func(path string, b []byte) error { return os.Truncate(path, int64(len(b)/2+3)) }
	rot := func(path string, b []byte) error {
		for i := 0; i < len(b); i += 1 + len(b)/97 {
			b[i] ^= 0x81
		}
		return os.WriteFile(path, b, 0o600)
	}
	for name, tc := range map[string]struct {
		suffix  string
		damage  func(string, []byte) error
		running bool
	}{
		"wiped while running":  {"", remove, true},
		"cut while running":    {"", cut, true},
		"rotten while running": {"", rot, true},
		"records gone":         {recordsSuffix, remove, false},
		"records torn":         {recordsSuffix, cut, false},
		"records rotten":       {recordsSuffix, rot, false},
		"list gone":            {listSuffix, remove, false},
		"list torn":            {listSuffix, cut, false},
		"list rotten":          {listSuffix, rot, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const count = 600
			o := Options{Dir: filepath.Join(t.TempDir(), "values")}
			c, stop := start(t, o)
			put(t, c, 0, count)
			c.drain()
			if !tc.running {
				stop()
			}
			eachFile(t, o.Dir, tc.suffix, tc.damage)
			_ = os.Remove(o.Dir) // if it is empty
			if tc.running {
				await(t, "a marking is due", func() bool { hits(t, c, 0, count); return c.Due() && c.Stats().Lost > 0 })
				c.check()
			} else {
				c, stop = start(t, o)
			}
			if hits(t, c, 0, count) == count {
				t.Fatal("the damage cost nothing")
			}
			collect(c, 0, count, 1)
			wantHits(t, c, 0, count, count)
			await(t, "the values are on the disk", func() bool { return c.Stats().MemoryBytes == 0 })
			stop()
			c, _ = start(t, o)
			if tc.running {
				// Rot in a list is found only now.
				hits(t, c, 0, count)
				collect(c, 0, count, 1)
			}
			wantHits(t, c, 0, count, count)
			if got := c.Stats().DiskBytes; got != dirBytes(o.Dir) {
				t.Errorf("the cache knows of %d bytes, and its files have %d", got, dirBytes(o.Dir))
			}
		})
	}
}

func TestADiskThatKeepsLosingValuesIsLeftAloneForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 100
		o := Options{Dir: t.TempDir(), MemoryBytes: 4 << 20}
		c, _ := start(t, o)
		time.Sleep(trimInterval / 2) // so that the test never wakes at the same instant as the cache
		rotAndRefill := func() {
			collect(c, 0, count, 1)
			time.Sleep(2 * checkInterval)
			eachFile(t, o.Dir, recordsSuffix, func(path string, b []byte) error { return os.WriteFile(path, make([]byte, len(b)), 0o600) })
			hits(t, c, 0, 1)
			for m, n := c.Mark(), 0; n < count; n++ {
				id, _ := sample(n)
				m.Keep(id)
			}
			time.Sleep(2 * checkInterval)
		}
		for range lossesMax {
			if rotAndRefill(); c.Stats().Values != 0 || !c.Due() {
				t.Fatalf("one failed read and a marking left %+v, and a marking due: %v", c.Stats(), c.Due())
			}
		}
		rotAndRefill()
		wantHits(t, c, 0, count, count)
		time.Sleep(restInterval)
		if stats := c.Stats(); stats.MemoryBytes != 0 || stats.Values != count {
			t.Fatalf("once the disk has rested: %+v", stats)
		}
	})
}

func TestSweepKeepsWhatIsKeptOrNewAndReclaimsTheRest(t *testing.T) {
	t.Parallel()
	o := Options{Dir: t.TempDir()}
	c, stop := start(t, o)
	put(t, c, 0, 1000)
	if c.Due() {
		t.Error("a marking is due after 3 MB")
	}
	put(t, c, 1000, 12000)
	if !c.Due() {
		t.Error("no marking is due after 36 MB")
	}
	c.Mark() // abandoned
	m := c.Mark()
	for n := 0; n < 12000; n += 5 {
		if id, _ := sample(n); !m.Keep(id) {
			t.Fatalf("value %d is not held", n)
		}
	}
	put(t, c, 1, 2) // held already
	put(t, c, 12000, 12100)
	c.Mark() // overlapping
	m.Sweep(t.Context())
	const kept = 2400 + 1 + 100
	wantHits(t, c, 0, 12100, kept)
	if live := c.index.recordBytes.Load(); dirBytes(o.Dir) > live*13/10 || c.Due() || c.Stats().Values != kept {
		t.Errorf("%d bytes of files for %d of records; %+v; due: %v", dirBytes(o.Dir), live, c.Stats(), c.Due())
	}
	stop()
	c, _ = start(t, o)
	m = c.Mark()
	for n := 0; n < 12000; n += 5 {
		if id, _ := sample(n); !m.Keep(id) {
			t.Fatalf("value %d did not outlive the process", n)
		}
	}
}

func TestNoValueIsMissedWhileItIsMoved(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	c, _ := start(t, Options{Dir: t.TempDir()})
	put(t, c, 0, 20)
	var done atomic.Bool
	var others sync.WaitGroup
	for range 3 {
		others.Go(func() {
			for n := 20; !done.Load(); n++ {
				c.Fill(sample(n))
				if got := hits(t, c, 0, 20); got != 20 {
					t.Errorf("%d of 20 values are held", got)
					return
				}
			}
		})
	}
	for range 270 { // more than there are marks
		collect(c, 0, 20, 1)
	}
	done.Store(true)
	others.Wait()
	if s := c.Stats(); s.Lost != 0 {
		t.Errorf("%+v", s)
	}
}

// fill puts values until one is refused, and returns that one's number.
func fill(t *testing.T, c *Cache, from int) int {
	t.Helper()
	for n := from; n < from+20000; n++ {
		if !c.Fill(sample(n)) {
			return n
		}
	}
	t.Fatal("nothing was refused")
	return 0
}

func TestWithoutADiskValuesStayWithinMemory(t *testing.T) {
	t.Parallel()
	c, _ := start(t, Options{MemoryBytes: 1 << 20})
	n := fill(t, c, 0)
	wantHits(t, c, 0, n+1, n)
	if s := c.Stats(); s.MemoryBytes < 1<<20 || s.MemoryBytes > 1<<20+6000 || !c.Due() {
		t.Fatalf("%+v; due: %v", s, c.Due())
	}
	collect(c, 0, n+1, 1)
	if c.Due() {
		t.Error("a marking is due though the last freed nothing")
	}
	collect(c, 0, 10, 1)
	if !c.Due() {
		t.Error("no marking is due though room has come back")
	}
	put(t, c, n, n+100)
	collect(c, 0, 0, 1)
	if s := c.Stats(); s != (Stats{}) {
		t.Errorf("%+v", s)
	}
}

func TestValuesMoveToADiskThatComesBack(t *testing.T) {
	t.Parallel()
	o := Options{Dir: filepath.Join(t.TempDir(), "values"), MemoryBytes: 1 << 20}
	if err := os.WriteFile(o.Dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	c, _ := start(t, o)
	n := fill(t, c, 0)
	c.Mark()
	c.check()
	if c.Due() {
		t.Error("a marking is due though the disk still fails")
	}
	_ = os.Remove(o.Dir)
	await(t, "a marking is due", c.Due)
	collect(c, 0, 2*n, 1)
	wantHits(t, c, 0, 2*n, 2*n)
	if s := c.Stats(); s.MemoryBytes != 0 || s.Lost != 0 {
		t.Errorf("%+v", s)
	}
}

func TestAFailedWriteLeavesItsValuesInMemory(t *testing.T) {
	t.Parallel()
	c := Open(Options{Dir: t.TempDir(), MemoryBytes: 2 << 20})
	defer c.close()
	put(t, c, 0, 100)
	c.drain()
	_ = c.writers[long].list.Close()
	put(t, c, 100, 400)
	c.drain()
	wantHits(t, c, 0, 400, 400)
	if s := c.Stats(); s.MemoryBytes == 0 || s.Lost != 0 {
		t.Errorf("%+v", s)
	}
}

func TestTheLogGetsItsHeadroom(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var capacity atomic.Int64
	capacity.Store(putFreeBytesMin + segmentBytes/2)
	free := func() (int64, error) { return capacity.Load() - dirBytes(dir), nil }
	c, _ := start(t, Options{Dir: dir, DiskFreeBytes: free})
	n := fill(t, c, 0)
	wantHits(t, c, 0, n, n)

	// A cache that is too full to take a value can still reclaim its garbage.
	collect(c, 0, n, 3)
	if dirBytes(dir) > segmentBytes/2 || c.Stats().Lost != 0 {
		t.Fatalf("%d bytes of files; %+v", dirBytes(dir), c.Stats())
	}

	capacity.Store(headroomBytes + 1000)
	await(t, "the space is given back", func() bool { return dirBytes(dir) == 0 && c.Stats().Lost > 0 })
	collect(c, 0, 0, 1)
	put(t, c, 0, 1)
	c.check()
	c.drain()
	if dirBytes(dir) != 0 {
		t.Error("a value was put in the headroom")
	}
	capacity.Store(1 << 40)
	await(t, "the disk is used again", func() bool { return c.Stats().MemoryBytes == 0 })
	wantHits(t, c, 0, 1, 1)
}

func TestPutAndTheReadersDoNotWaitForADiskThatHangs(t *testing.T) {
	t.Parallel()
	hung := make(chan struct{})
	resume := sync.OnceFunc(func() { close(hung) })
	defer resume()
	c, _ := start(t, Options{Dir: t.TempDir(), DiskFreeBytes: func() (int64, error) { <-hung; return 1 << 40, nil }})
	n := 0
	for c.Put(sample(n)) {
		n++
	}
	wantHits(t, c, 0, n+1, n)
	if c.Due() {
		t.Error("a marking is due though there is no room")
	}
	resume()
	await(t, "a marking is due", c.Due)
	collect(c, 0, n+1, 1)
	wantHits(t, c, 0, n+1, n+1)
}

func FuzzFilesNeverGiveWrongBytes(f *testing.F) {
	id, b := sample(1)
	f.Add(appendListing(nil, new(Cache).keyOf(id), location{length: id.Size}), b)
	f.Add(appendListing(nil, new(Cache).keyOf(id), location{length: 5}), []byte{0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, list, records []byte) {
		dir := t.TempDir()
		_ = os.WriteFile(filepath.Join(dir, "0"+listSuffix), list, 0o600)
		_ = os.WriteFile(filepath.Join(dir, "0"+recordsSuffix), records, 0o600)
		c, _ := start(t, Options{Dir: dir})
		hits(t, c, 1, 2)
		collect(c, 1, 2, 1)
		wantHits(t, c, 1, 2, 1)
	})
}

func TestGarbageIsSweptBeforeItFillsATightDisk(t *testing.T) {
	t.Parallel()
	const liveBytes, roomBytes = 100 * segmentBytes, 10 * segmentBytes
	c := Open(Options{Dir: t.TempDir(), DiskFreeBytes: func() (int64, error) { return putFreeBytesMin + roomBytes, nil }})
	c.trim()
	c.index.recordBytes.Store(liveBytes)
	if c.putBytes.Store(roomBytes + 1); !c.Due() {
		t.Error("no marking is due, though as much again would fill the disk")
	}

	segments, live := make([]*segment, 120), map[uint32]int64{}
	for i := range segments {
		segments[i] = &segment{number: uint32(i)}
		segments[i].diskBytes.Store(segmentBytes)
		live[uint32(i)] = liveBytes / int64(len(segments))
	}
	if chosen := c.worthCleaning(segments, live); len(chosen) < len(segments)/2 {
		t.Errorf("%d segments are rewritten, though garbage takes twice the room that is left", len(chosen))
	}
}

func TestAnotherCacheIsToldToLeaveRoomForValues(t *testing.T) {
	t.Parallel()
	c := Open(Options{Dir: t.TempDir(), DiskFreeBytes: func() (int64, error) { return putFreeBytesMin, nil }})
	if spare, _ := c.SpareBytes(); spare != putFreeBytesMin {
		t.Errorf("an empty cache leaves %d bytes of %d", spare, putFreeBytesMin)
	}
	c.Put(sample(0))
	if spare, _ := c.SpareBytes(); spare >= headroomBytes {
		t.Errorf("%d bytes are spare, though the disk takes no more values", spare)
	}
}

func TestGarbageIsSweptThoughTheLogHasTakenAllButItsHeadroom(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var capacity atomic.Int64
	capacity.Store(1 << 40)
	c, _ := start(t, Options{Dir: dir, DiskFreeBytes: func() (int64, error) { return capacity.Load() - dirBytes(dir), nil }})
	put(t, c, 0, 4000)
	c.drain()
	before := dirBytes(dir)
	capacity.Store(before + headroomBytes + segmentBytes/2)
	collect(c, 0, 4000, 5)
	if dirBytes(dir) > before/2 || c.Stats().Lost != 0 {
		t.Errorf("%d bytes of files are left of %d; %+v", dirBytes(dir), before, c.Stats())
	}
}

// A sweep waits up to five minutes for readers, and a read-only node, or one whose refill fails, marks every second or two.
func TestASweepThatWaitedForManyMarkingsForgetsNothingThatTheyKept(t *testing.T) {
	for _, markings := range []int{100, 150, 255, 256, 400} {
		t.Run(fmt.Sprint(markings), func(t *testing.T) {
			const live = 50
			c, _ := start(t, Options{Dir: t.TempDir()})
			put(t, c, 0, live)
			mark := func() *Marking {
				m := c.Mark()
				for n := range live {
					id, _ := sample(n)
					m.Keep(id)
				}
				return m
			}
			planned := mark()
			for range markings {
				mark()
			}
			planned.Sweep(t.Context())
			if found := hits(t, c, 0, live); found != live {
				t.Errorf("%d of %d live values are left", found, live)
			}
		})
	}
}

func TestFillWaitsOnlyOnceForADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw, began := make(chan struct{}), time.Now()
		c := Open(Options{Dir: t.TempDir(), DiskTimeout: time.Second, DiskFreeBytes: func() (int64, error) { <-thaw; return 1 << 40, nil }})
		defer c.close()
		time.AfterFunc(time.Hour, func() { close(thaw) })
		for n := range 1000 {
			c.Fill(sample(n))
		}
		if time.Since(began) != time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		time.Sleep(2 * time.Hour)
		put(t, c, 0, 1000)
		wantHits(t, c, 0, 1000, 1000)
	})
}

// BenchmarkHeartbeats replaces values of 430 bytes at random, among 700,000, with all the marking and sweeping that this takes.
func BenchmarkHeartbeats(b *testing.B) {
	c, _ := start(b, Options{Dir: b.TempDir(), MemoryBytes: 1 << 30})
	live, batch := make([]entry.ValueID, 700_000), make([]Change, 256)
	value := entry.ValueAt(0, make([]byte, 430))
	for i := range batch {
		batch[i].New = &entry.KeyValue{Value: value}
	}
	for revision := int64(0); revision < int64(b.N); {
		for _, change := range batch {
			kv := change.New
			revision++
			kv.ModRevision = revision
			live[rand.N(len(live))] = kv.ValueID()
		}
		if c.PutAll(batch); c.Due() {
			marking := c.Mark()
			for _, id := range live {
				marking.Keep(id)
			}
			marking.Sweep(b.Context())
		}
	}
}

func TestAKeeperKeepsWhatItIsGivenAndNamesWhatIsLacking(t *testing.T) {
	c, _ := start(t, Options{Dir: t.TempDir()})
	const held, asked = 3*touchedKeys + 5, 4*touchedKeys + 7
	put(t, c, 0, held)
	var lacking []int64
	var handles []Handle
	marking := c.Mark()
	keeper := marking.Keeper(func(kv *entry.KeyValue) { lacking = append(lacking, kv.Version) })
	for n := 1; n < asked; n++ {
		id, _ := sample(n)
		handles = append(handles, keeper.Keep(id, &entry.KeyValue{Version: int64(n)}))
	}
	keeper.Flush()
	marking.Sweep(t.Context())
	if len(lacking) != asked-held || lacking[0] != held || lacking[len(lacking)-1] != asked-1 {
		t.Error("it lacks", lacking)
	}
	wantHits(t, c, 0, 1, 0)
	wantHits(t, c, 1, held, held-1)

	marking = c.Mark()
	for _, h := range handles[9:] {
		keeper.KeepAgain(h)
	}
	keeper.Flush()
	marking.Sweep(t.Context())
	wantHits(t, c, 0, 10, 0)
	wantHits(t, c, 10, held, held-10)
}
