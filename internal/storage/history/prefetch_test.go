package history_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// rewritten is a node without a cache, whose keys have all been replaced in a random
// order since some revision.
type rewritten struct {
	*historytest.Node
	revision int64
}

func rewrittenKey(i int) string { return fmt.Sprintf("key/%06d", i) }

func rewrite(t testing.TB, o historytest.Options, keys, valueBytes, chunkKeys int) rewritten {
	o.RecentBytes, o.WholeChunks = 1, true
	n := rewritten{Node: historytest.Start(t, o)}
	for round := range 2 {
		n.revision = n.Revision()
		for i, key := range rand.New(rand.NewPCG(1, uint64(round))).Perm(keys) {
			n.Put(rewrittenKey(key), fmt.Sprint(round, key, strings.Repeat("v", valueBytes)))
			if (i+1)%chunkKeys == 0 {
				n.Flush()
			}
		}
	}
	n.Restart()
	if _, err := n.History.At(t.Context(), n.revision); err != nil { // loads the index
		t.Fatal(err)
	}
	n.Bucket.Reads.Store(0)
	n.Bucket.BytesRead.Store(0)
	return n
}

// page reads some keys from the given one on, and checks them. Like a range with a
// limit, it reads one more to see whether there are any.
func (n rewritten) page(ctx context.Context, first, keys int) error {
	view, err := n.History.At(ctx, n.revision)
	if err != nil {
		return err
	}
	r := entry.KeyRange{Start: []byte(rewrittenKey(first))}
	got, _, err := list(view, r, keys+1)
	if err == nil {
		err = n.History.Load(ctx, got)
	}
	if err == nil && !reflect.DeepEqual(got, expected(n.Node, n.revision, r, keys+1)) {
		return fmt.Errorf("the page from key %d is wrong", first)
	}
	return err
}

func (n rewritten) mustList(t testing.TB, keys, pageKeys int) {
	for first := 0; first < keys; first += pageKeys {
		if err := n.page(t.Context(), first, pageKeys); err != nil {
			t.Error(err)
			return
		}
	}
}

func TestTheLaterPagesOfAListOfThePastDoNotFetchItsBlocksAgain(t *testing.T) {
	const keys = 8000
	synctest.Test(t, func(t *testing.T) {
		n := rewrite(t, historytest.Options{BlockBytes: 4096}, keys, 100, 500)
		n.mustList(t, keys, 400)
		// There are about 500 blocks, of which a page needs half.
		if reads := n.Bucket.Reads.Load(); reads > 500 {
			t.Errorf("20 pages took %d reads of the bucket", reads)
		}
	})
}

func TestAPageOfThePastLeavesWhatItReadBeyondItsEndToTheNext(t *testing.T) {
	const keys, pageKeys = 6000, 200
	synctest.Test(t, func(t *testing.T) {
		n := rewritten{Node: historytest.Start(t, historytest.Options{RecentBytes: 64 << 20, BlockBytes: 4096})}
		fill := func(remainders ...int) {
			for _, key := range rand.New(rand.NewPCG(1, 0)).Perm(keys) {
				if slices.Contains(remainders, key%2) {
					n.Put(rewrittenKey(key), fmt.Sprint(n.Revision()))
				}
			}
		}
		fill(0, 1)
		n.revision = n.Revision()
		// Half of the old versions are in the bucket, and the others in memory.
		fill(0)
		n.Restart()
		fill(1)
		waited := 0
		for first := 0; first < keys; first += pageKeys {
			before := n.Bucket.Reads.Load()
			if err := n.page(t.Context(), first, pageKeys); err != nil {
				t.Fatal(err)
			}
			if n.Bucket.Reads.Load() > before {
				waited++
			}
		}
		if waited > 4 {
			t.Errorf("%d of %d pages waited for the bucket", waited, keys/pageKeys)
		}
	})
}

func TestAShortListOfThePastPrefetchesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := rewrite(t, historytest.Options{BlockBytes: 1}, 2000, 10, 500)
		n.mustList(t, 100, 100)
		if reads := n.Bucket.Reads.Load(); reads > 160 {
			t.Errorf("100 keys took %d reads of the bucket", reads)
		}
	})
}

func TestListsOfThePastAreRightSideBySideWhateverTheBudget(t *testing.T) {
	for _, budget := range []int64{1, 100 << 10, 1 << 20, 1 << 30} {
		synctest.Test(t, func(t *testing.T) {
			n := rewrite(t, historytest.Options{BlockBytes: 1024, ReadAheadBytes: budget}, 2000, 20, 250)
			var lists sync.WaitGroup
			for _, pageKeys := range []int{70, 200, 200, 2000} {
				lists.Go(func() { n.mustList(t, 2000, pageKeys) })
			}
			lists.Wait()
		})
	}
}

func TestPrefetchedVersionsStayWithinTheirBudgetAndAreFreedIfAbandoned(t *testing.T) {
	const valueBytes, budget = 10 << 10, 16 << 20
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // the second empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	synctest.Test(t, func(t *testing.T) {
		n := rewrite(t, historytest.Options{ReadAheadBytes: budget}, 2000, valueBytes, 500)
		n.mustList(t, 200, 200)
		held := heap()
		time.Sleep(time.Minute)
		if freed := held - heap(); freed < budget/8 || freed > budget/3 {
			t.Errorf("%d bytes were held for a list, of a budget of %d", freed, budget/4)
		}
		runtime.KeepAlive(n)
	})
}

func TestAPageOfThePastIsNotFailedByWhatIsPrefetched(t *testing.T) {
	// Keys are replaced in order, so the first page needs only the first of those chunks.
	start := func(t *testing.T) rewritten {
		n := rewritten{Node: historytest.Start(t, historytest.Options{RecentBytes: 1, BlockBytes: 1024})}
		for range 2 {
			n.revision = n.Revision()
			for key := range 2000 {
				n.Put(rewrittenKey(key), fmt.Sprint(n.Revision()))
				if (key+1)%1000 == 0 {
					n.Flush()
				}
			}
		}
		n.Restart()
		n.mustList(t, 1, 1)
		return n
	}
	t.Run("a chunk is lost", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			n := start(t)
			n.Lose(n.Chunks()[3])
			n.mustList(t, 600, 600)
			if err := n.page(t.Context(), 1000, 600); !errors.As(err, new(*archive.DamageError)) {
				t.Errorf("the page that needs the chunk gave %v", err)
			}
		})
	})
	t.Run("the link is slow", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			n := start(t)
			n.Bucket.Throttle(func(bytes int64) time.Duration { return time.Duration(bytes) * 200 * time.Microsecond })
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if err := n.page(ctx, 0, 600); err != nil {
				t.Error(err)
			}
		})
	})
}

// BenchmarkListOfThePast lists 40,000 keys of 6.7 KB in pages of 2,000, from a
// bucket with S3's latency and no cache.
func BenchmarkListOfThePast(b *testing.B) {
	const keys = 40_000
	n := rewrite(b, historytest.Options{}, keys, 6700, 2500)
	n.Bucket.Throttle(func(int64) time.Duration { return 50*time.Millisecond + rand.N(250*time.Millisecond) })
	for b.Loop() {
		n.mustList(b, keys, 2000)
	}
	b.ReportMetric(float64(n.Bucket.Reads.Load())/float64(b.N), "requests/op")
}

func TestAListThatKeepsPagingNeedsNoBucketHoweverOftenItsKeysChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 100
		n := historytest.Start(t, historytest.Options{RecentBytes: 128 << 10})
		putAll := func(value string) {
			for k := range keys {
				n.Put(fmt.Sprint(k), value)
			}
			n.Flush()
		}
		putAll("listed")
		revision := n.Revision()
		for k := range 50 {
			putAll("later")
			time.Sleep(time.Second)
			reads := n.Bucket.Reads.Load()
			view, err := n.History.At(t.Context(), revision)
			if err != nil {
				t.Fatal(err)
			}
			var value []byte
			err = view.Ascend(entry.RangeOf(fmt.Append(nil, k), nil), func(kv *entry.KeyValue) bool { value = kv.Value.Bytes(); return true })
			if reads = n.Bucket.Reads.Load() - reads; err != nil || string(value) != "listed" || reads > 0 {
				t.Fatalf("page %d has %q after %d reads of the bucket: %v", k, value, reads, err)
			}
		}
	})
}
