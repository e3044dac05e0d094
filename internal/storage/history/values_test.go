package history_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// fillLarge writes a value that does not compress to each of some keys, and flushes
// once the cache has had time to copy them.
func fillLarge(n *historytest.Node, keys, valueBytes int) {
	random := rand.NewChaCha8([32]byte{byte(n.Revision()), byte(n.Revision() >> 8)})
	for key := range keys {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		n.Put(fmt.Sprintf("key/%04d", key), string(value))
	}
	time.Sleep(time.Second)
	n.Flush()
}

// readsFor loads every value at the present revision, and returns the requests to the bucket that it took.
func readsFor(t *testing.T, n *historytest.Node) int64 {
	t.Helper()
	before := n.Bucket.Reads.Load()
	mustRead(t, n, n.Revision(), everything, 1<<20)
	return n.Bucket.Reads.Load() - before
}

func TestOnlyPreviousValuesUpToTheBoundAreLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1 << 20})
		for _, size := range []int{2000, 2001, 10, 2000, 0} {
			n.Put("key", strings.Repeat("v", size))
		}
		records := slices.DeleteFunc(slices.Clone(n.Records()), func(r entry.Record) bool { return len(r.Previous) == 0 || r.Previous[0] == nil })
		for i, r := range records {
			records[i].Previous = []*entry.KeyValue{r.Previous[0].Unloaded()}
		}
		var loaded []bool
		for _, r := range n.History.WithPreviousUpTo(2000, records, time.Minute, new([]byte)) {
			loaded = append(loaded, r.Previous[0].Value.Loaded())
		}
		if want := []bool{true, false, true, true}; !slices.Equal(loaded, want) {
			t.Errorf("the previous values are loaded: %v, want %v", loaded, want)
		}
	})
}

func TestValuesThatHaveLeftMemoryComeFromTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Values: values.Options{Dir: t.TempDir()}})
		fillLarge(n, 50, 1000)
		if _, inMemory := n.History.Find(n.History.Current().Get([]byte("key/0000")).ValueID()); inMemory {
			t.Fatal("the value is still in memory")
		}
		if reads := readsFor(t, n); reads != 0 {
			t.Errorf("%d reads of the bucket", reads)
		}
	})
}

func TestANodeFetchesTheValuesThatItsDiskLacksAndNoOthers(t *testing.T) {
	for what, damage := range map[string]func(path string) error{
		"kept":      nil,
		"wiped":     os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 5000) },
	} {
		t.Run(what, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir := t.TempDir()
				n := historytest.Start(t, historytest.Options{RecentBytes: 1, Values: values.Options{Dir: dir}})
				fillLarge(n, 50, 1000)
				n.Restart()
				time.Sleep(time.Second)
				if !n.History.Warm() || n.History.ValueStats().Values != 50 {
					t.Fatalf("after a restart: %+v", n.History.ValueStats())
				}
				if damage == nil {
					if read := n.Bucket.BytesRead.Load(); read > 10_000 {
						t.Fatalf("it read %d bytes of the bucket", read)
					}
					return
				}
				files, _ := filepath.Glob(filepath.Join(dir, "*"))
				for _, path := range files {
					if err := damage(path); err != nil {
						t.Fatal(err)
					}
				}
				readsFor(t, n)
				time.Sleep(10 * time.Second)
				if reads := readsFor(t, n); reads != 0 || n.History.ValueStats().Lost == 0 {
					t.Errorf("once it has had time to heal: %d reads of the bucket, %+v", reads, n.History.ValueStats())
				}
			})
		})
	}
}

func TestAValueThatOnlyTheBucketHasWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		fillLarge(n, 3, 1000)
		down := errors.New("down")
		n.Bucket.Disturb(func() error { return down })
		kv := n.History.Current().Get([]byte("key/0001"))
		if !n.History.LoadNoWait(kv, nil).NeedsLoading() {
			t.Fatal("a node without a cache has the value at hand")
		}
		if err := n.History.Load(t.Context(), []*entry.KeyValue{kv}); !errors.Is(err, down) {
			t.Fatalf("with the bucket down: %v", err)
		}
		n.Bucket.Disturb(func() error { return nil })
		if readsFor(t, n) == 0 {
			t.Fatal("the bucket was not read")
		}
	})
}

func TestAReplacedValueThatTheBucketHasDroppedIsCompacted(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	n.Put("a", strings.Repeat("x", 1000))
	old := n.History.Current().Get([]byte("a"))
	n.Flush()
	n.Put("a", "")
	n.Flush()
	n.Expire(n.Put("b", ""))
	if err := n.History.Load(t.Context(), []*entry.KeyValue{old}); !errors.Is(err, store.Compacted) {
		t.Fatal(err)
	}
}

// That is how a keeper knows to give up its snapshot.
func TestALiveValueThatTheBucketHasDroppedIsNotRetained(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	n.Put("a", strings.Repeat("x", 1000))
	n.Flush()
	n.Put("b", "")
	n.Flush()
	n.Away(func() {
		n.Put("a", "")
		n.Flush()
		n.Expire(n.Put("b", ""))
		live := n.History.Current().Get([]byte("a"))
		if err := n.History.Load(t.Context(), []*entry.KeyValue{live}); !errors.Is(err, archive.ErrNotRetained) {
			t.Error(err)
		}
	})
}

func TestReplacedValuesLeaveTheDiskUnlessTheyAreRetained(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	synctest.Test(t, func(t *testing.T) {
		const keys, valueBytes, rounds = 64, 256 << 10, 12
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Forgetful: true, Values: values.Options{Dir: t.TempDir()}})
		fillLarge(n, keys, valueBytes)
		release, first := n.History.Retain(), n.History.Current().Get([]byte("key/0000"))
		for range rounds {
			fillLarge(n, keys, valueBytes)
		}
		if err := n.History.Load(t.Context(), []*entry.KeyValue{first}); err != nil || n.History.ValueStats().FromBucket > 0 {
			t.Fatalf("a retained value: %v, %+v", err, n.History.ValueStats())
		}
		release()
		for range 4 {
			fillLarge(n, keys, valueBytes)
		}
		time.Sleep(10 * time.Second)
		if stats := n.History.ValueStats(); stats.Values > 5*keys {
			t.Fatalf("of %d live values: %+v", keys, stats)
		}
	})
}

func TestPinnedValuesStayForAsLongAsItTakesWhileOtherGarbageGoes(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	synctest.Test(t, func(t *testing.T) {
		const keys, valueBytes, rounds = 64, 256 << 10, 12
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Forgetful: true, Values: values.Options{Dir: t.TempDir()}})
		fillLarge(n, keys, valueBytes)
		n.History.Pin(n.History.Current())(1)
		released, first := n.History.Current().Get([]byte("key/0000")), n.History.Current().Get([]byte("key/0001"))
		for range rounds {
			fillLarge(n, keys, valueBytes)
		}
		time.Sleep(10 * time.Second)
		if stats := n.History.ValueStats(); stats.Values > 6*keys {
			t.Errorf("of %d live values, and as many pinned: %+v", keys, stats)
		}
		time.Sleep(10 * time.Minute)
		if err := n.History.Load(t.Context(), []*entry.KeyValue{first}); err != nil || n.History.ValueStats().FromBucket > 0 {
			t.Errorf("a pinned value: %v, %+v", err, n.History.ValueStats())
		}
		if err := n.History.Load(t.Context(), []*entry.KeyValue{released}); err != nil || n.History.ValueStats().FromBucket != 1 {
			t.Errorf("a released value: %v, %+v", err, n.History.ValueStats())
		}
	})
}

func TestAChunkStoresThePreviousValuesThatItsOwnUnpublishedRecordsWrote(t *testing.T) {
	n := historytest.Start(t, historytest.Options{})
	n.Away(func() {
		for _, letter := range []string{"x", "y", "z"} {
			n.Put("busy", strings.Repeat(letter, 1000))
		}
	})
	if n.Chunks()[0].Omitted != 0 {
		t.Error("the chunk omits a previous value")
	}
}

func TestAPagedListNeedsNoBucketThoughManyLargeValuesAreReplacedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, valueBytes, rounds = 64, 256 << 10, 8
		n := historytest.Start(t, historytest.Options{RecentBytes: 1 << 20, Values: values.Options{Dir: t.TempDir(), MemoryBytes: 64 << 20}})
		fillLarge(n, keys, valueBytes)
		revision := n.Put("first", "")
		for range 300 { // so that its state is no longer among the newest
			n.Put("other", "")
		}
		for range rounds {
			mustRead(t, n, revision, everything, keys)
			fillLarge(n, keys, valueBytes)
		}
		if reads := n.Bucket.Reads.Load(); reads > 0 {
			t.Fatalf("%d reads of the bucket", reads)
		}
	})
}

func TestMissingValuesAreFetchedThoughASweepIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sweeping atomic.Bool
		finish := make(chan struct{})
		defer close(finish)
		// A sweep asks for the free space before it copies anything.
		free := func() (int64, error) {
			if bytes.Contains(debug.Stack(), []byte("(*rewriter)")) {
				sweeping.Store(true)
				<-finish
			}
			return 1 << 40, nil
		}
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Values: values.Options{Dir: t.TempDir(), DiskFreeBytes: free}})
		fillLarge(n, 50, 1000)
		if !sweeping.Load() {
			t.Fatal("no sweep is under way")
		}
		n.Away(func() { n.Put("missed", strings.Repeat("x", 1000)) })
		time.Sleep(10 * time.Second)
		if reads := readsFor(t, n); reads != 0 {
			t.Errorf("%d reads of the bucket", reads)
		}
	})
}

func wantLacking(t *testing.T, n *historytest.Node, when string, want bool) {
	t.Helper()
	time.Sleep(time.Minute)
	if stats := n.History.ValueStats(); (!stats.Warm || stats.Lacking) != want {
		t.Fatalf("%s: %+v", when, stats)
	}
}

func TestANodeLacksItsValuesUntilItHasReadEachLiveOne(t *testing.T) {
	for cache, memoryBytes := range map[string]int64{"with room": 1 << 20, "without room": 1} {
		for _, how := range []string{"starts", "restores again"} {
			t.Run(cache+" "+how, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true, Values: values.Options{MemoryBytes: memoryBytes}})
					wantLacking(t, n, "with no values", false)
					n.Bucket.Disturb(func() error { return errors.New("down") })
					n.Away(func() {
						fillLarge(n, 5, 1000)
						n.Put("lost", strings.Repeat("x", 1000))
					})
					if how == "starts" {
						n.Restart()
					}
					if !n.History.ValueStats().Lacking {
						t.Fatal("it has not looked yet")
					}
					wantLacking(t, n, "with the bucket down", true)
					if how == "starts" && n.History.Warm() {
						t.Fatal("it would have clients come, and has read no value")
					}
					n.Lose(n.Chunks()[1])
					n.Bucket.Disturb(func() error { return nil })
					wantLacking(t, n, "with a value lost", true)
					if stats := n.History.ValueStats(); !stats.Warm || stats.Unreadable != 1 {
						t.Fatalf("it has all that there is to have: %+v", stats)
					}
					n.Delete("lost", "")
					wantLacking(t, n, "once its key is deleted", false)
				})
			})
		}
	}
}

func TestANodeWithAFullCacheLacksALaterValueThatItNeitherKeptNorRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true})
		n.Away(func() { fillLarge(n, 5, 1000) })
		wantLacking(t, n, "once it has read the first ones", false)
		n.Put("lost", strings.Repeat("x", 1000))
		n.Flush()
		n.Lose(n.Chunks()[1])
		fillLarge(n, 1, 1000) // so that it leaves memory
		if err := n.History.Load(t.Context(), []*entry.KeyValue{n.History.Current().Get([]byte("lost"))}); err == nil {
			t.Fatal("it still has the value")
		}
		wantLacking(t, n, "with a later value lost", true)
	})
}

// The value stays in memory past the marking that its refusal brings about, and leaves with no large value written.
func TestANodeWithAFullCacheReadsAValueThatLeavesItsMemoryLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true})
		n.Away(func() { fillLarge(n, 5, 1000) })
		n.Put("lost", strings.Repeat("x", 1000))
		wantLacking(t, n, "while it has the value in memory", false)
		n.Flush()
		n.Lose(n.Chunks()[1])
		n.Put("small", "")
		n.Flush()
		wantLacking(t, n, "once that is gone", true)
		n.Put("lost", "")
		wantLacking(t, n, "once its key is put again", false)
	})
}

// One refusal makes no marking due in a cache that has some memory, so only the audit can bring one about.
func TestANodeReadsTheOneValueThatItsCacheRefusedOnceThatHasLeftItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true, Values: values.Options{MemoryBytes: 64 << 10}})
		incompressible := make([]byte, 128<<10)
		rand.NewChaCha8([32]byte{}).Read(incompressible)
		n.Put("kept", string(incompressible))
		n.Flush()
		wantLacking(t, n, "with a value that fills the cache", false)
		n.Put("lost", string(incompressible))
		wantLacking(t, n, "while it has the value in memory", false)
		n.Flush()
		n.Lose(n.Chunks()[1])
		n.Put("small", "")
		time.Sleep(time.Minute) // a record that leaves memory before its values were copied brings a marking about too
		n.Flush()
		wantLacking(t, n, "once that is gone", true)
	})
}

func TestABusyNodeWithAFullCacheStaysReadyAndReadsEachNewValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true})
		n.Away(func() { fillLarge(n, 5, 1000) })
		wantLacking(t, n, "at first", false)
		n.Bucket.Throttle(func(int64) time.Duration { return 2 * time.Second })
		reads := n.Bucket.Reads.Load()
		for range 100 {
			if fillLarge(n, 3, 1000); n.History.ValueStats().Lacking {
				t.Fatal("it is not ready while it reads")
			}
		}
		if n.Bucket.Reads.Load() == reads {
			t.Error("it has read none")
		}
	})
}

// readAndLost returns a node without room, once the bucket has lost the values that the node has read.
func readAndLost(t *testing.T) *historytest.Node {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true})
	n.Away(func() { fillLarge(n, 5, 1000) })
	wantLacking(t, n, "once it has read them", false)
	n.Lose(n.Chunks()[0])
	return n
}

func TestANodeWithAFullCacheLacksAValueThatWasLostAfterItReadIt(t *testing.T) {
	for how, notice := range map[string]func(*testing.T, *historytest.Node){
		"after an hour": func(*testing.T, *historytest.Node) { time.Sleep(time.Hour) },
		"once a client has asked for it": func(t *testing.T, n *historytest.Node) {
			_ = n.History.Load(t.Context(), []*entry.KeyValue{n.History.Current().Get([]byte("key/0000")).Clone()})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := readAndLost(t)
			notice(t, n)
			wantLacking(t, n, how, true)
		})
	}
}

func TestANodeWithAFullCacheLacksAValueSoonAfterTheBucketHasLostIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { wantLacking(t, readAndLost(t), "a minute after the loss", true) })
}

// readAndRotten is readAndLost for damage that no listing shows.
func readAndRotten(t *testing.T) *historytest.Node {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true})
	n.Away(func() { fillLarge(n, 5, 1000) })
	wantLacking(t, n, "once it has read them", false)
	n.Rot(n.Chunks()[0])
	return n
}

func TestANodeWithAFullCacheLacksAValueThatRottedAfterItReadIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := readAndRotten(t)
		time.Sleep(time.Hour)
		wantLacking(t, n, "after an hour", true)
	})
	synctest.Test(t, func(t *testing.T) {
		n := readAndRotten(t)
		_ = n.History.Load(t.Context(), []*entry.KeyValue{n.History.Current().Get([]byte("key/0000")).Clone()})
		wantLacking(t, n, "once a client has asked for it", true)
	})
}

func TestANodeReadsTheValuesThatItHasNoRoomForOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true})
		n.Away(func() { fillLarge(n, 5, 1000) })
		wantLacking(t, n, "after a minute", false)
		reads := n.Bucket.Reads.Load()
		if wantLacking(t, n, "after two", false); n.Bucket.Reads.Load() > reads {
			t.Error("it goes on reading")
		}
	})
}

func TestThoseWhoLoadValuesFromTheBucketTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loads = 200
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, ReadAheadBytes: 1 << 20})
		for i := range loads {
			n.Put(fmt.Sprint(i), strings.Repeat("v", 1000))
			n.Flush()
		}
		n.Restart()
		synctest.Wait()
		var reading atomic.Int64
		answer, ended := make(chan struct{}), make(chan error)
		n.Bucket.Disturb(func() error { reading.Add(1); <-answer; return nil })
		for i := range loads {
			go func() {
				ended <- n.History.Load(t.Context(), []*entry.KeyValue{n.History.Current().Get(fmt.Append(nil, i))})
			}()
		}
		if synctest.Wait(); reading.Load() == 0 || reading.Load() > loads/3 {
			t.Errorf("%d read at once", reading.Load())
		}
		close(answer)
		for range loads {
			if err := <-ended; err != nil {
				t.Error(err)
			}
		}
	})
}
