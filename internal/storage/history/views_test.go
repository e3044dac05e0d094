package history_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// listers begin a list of the present, and return what gives the view for each page.
var listers = map[string]func(*testing.T, *historytest.Node) func() (store.View, error){
	"in pages": func(t *testing.T, n *historytest.Node) func() (store.View, error) {
		revision := n.Revision()
		return func() (store.View, error) { return n.History.At(t.Context(), revision) }
	},
	"as a stream": func(t *testing.T, n *historytest.Node) func() (store.View, error) {
		hold := n.History.Hold(n.History.Current())
		return func() (store.View, error) { return hold.View(t.Context()) }
	},
}

const (
	listedKeys = 1000
	// smallRecentBytes is well under half of the memory of those keys.
	smallRecentBytes = 64 << 10
)

// readPage loads one key, which must be no newer than revision and need no request to the bucket.
func readPage(t *testing.T, n *historytest.Node, page func() (store.View, error), key int, revision int64) {
	t.Helper()
	reads := n.Bucket.Reads.Load()
	view, err := page()
	if err != nil {
		t.Fatal(err)
	}
	var kvs []*entry.KeyValue
	if err = view.Ascend(entry.RangeOf(fmt.Appendf(nil, "key/%04d", key), nil), func(kv *entry.KeyValue) bool { kvs = append(kvs, kv); return true }); err == nil {
		err = n.History.Load(t.Context(), kvs)
	}
	if reads = n.Bucket.Reads.Load() - reads; err != nil || len(kvs) != 1 || kvs[0].ModRevision > revision || reads > 0 {
		t.Fatalf("page %d has %d keys after %d reads of the bucket: %v", key, len(kvs), reads, err)
	}
}

// beginList reads pages while the list's revision leaves memory.
func beginList(t *testing.T, n *historytest.Node, page func() (store.View, error)) (revision int64) {
	revision = n.Revision()
	for range 200 {
		n.Put("other", "")
		readPage(t, n, page, 0, revision)
	}
	return revision
}

func TestALongListNeedsNoBucketWhileTheGarbageOfOthersGoes(t *testing.T) {
	for name, list := range listers {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const changing, valueBytes = 40, 64 << 10
				n := historytest.Start(t, historytest.Options{
					RecentBytes: smallRecentBytes, KeysBytes: 1 << 20, Forgetful: true, Values: values.Options{MemoryBytes: 64 << 20},
				})
				fillLarge(n, listedKeys, 1)
				fillLarge(n, changing, valueBytes)
				page := list(t, n)
				revision := beginList(t, n, page)
				for key := range changing { // for seven minutes
					fillLarge(n, changing, valueBytes)
					time.Sleep(min(time.Duration(key)*time.Second/2, 12*time.Second))
					for other := int64(1); key > 5 && other <= 20; other++ { // each takes a view's place
						if _, err := n.History.At(t.Context(), revision+other); err != nil {
							t.Fatal(err)
						}
					}
					synctest.Wait()
					readPage(t, n, page, key, revision)
					if stats := n.History.ValueStats(); key > 20 && stats.Values > 6*changing {
						t.Fatalf("at page %d, of %d live values and as many listed: %+v", key, changing, stats)
					}
				}
			})
		})
	}
}

func TestAListLosesACostlyViewIfItIsIdleOrTheKeysNeedTheRoom(t *testing.T) {
	for name, list := range listers {
		for why, keysBytes := range map[string]int64{"idle": 1 << 20, "no room": 300 << 10} {
			t.Run(name+", "+why, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := historytest.Start(t, historytest.Options{RecentBytes: smallRecentBytes, KeysBytes: keysBytes, Forgetful: true})
					fillLarge(n, listedKeys, 1)
					version := weak.Make(n.History.Current().Get([]byte("key/0500")))
					page := list(t, n)
					beginList(t, n, page)
					fillLarge(n, listedKeys, 1)
					if fillLarge(n, listedKeys, 1); why == "idle" {
						time.Sleep(time.Minute)
					}
					if runtime.GC(); version.Value() != nil {
						t.Error("a replaced version is still in memory")
					}
					runtime.KeepAlive(page)
				})
			})
		}
	}
}

func TestFirstPagesDoNotDisplaceAListThatIsUnderWay(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: smallRecentBytes, KeysBytes: 16 << 20, Values: values.Options{MemoryBytes: 64 << 20}})
	fillLarge(n, listedKeys, 1)
	page := listers["in pages"](t, n)
	revision := beginList(t, n, page)
	for range 100 {
		n.Put("other", "")
		n.History.KeepForNextPage(n.History.Current(), true)
	}
	fillLarge(n, listedKeys, 1)
	readPage(t, n, page, 500, revision)
}
