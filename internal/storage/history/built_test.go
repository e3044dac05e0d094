package history_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

const manyKeys = 40_000

func putMany(n *historytest.Node) {
	for first := 0; first < manyKeys; first += 1000 {
		txn := new(pb.TxnRequest)
		for key := range 1000 {
			txn.Success = append(txn.Success, store.Put(&pb.PutRequest{Key: fmt.Appendf(nil, "many/%05d", first+key)}).Txn.Success...)
		}
		n.Do(store.Command{Kind: store.KindTxn, Txn: txn})
	}
}

func memoryNow() (stats runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats
}

func requireManyKeysAt(t *testing.T, n *historytest.Node, revision int64) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	view, err := n.History.At(ctx, revision)
	if err != nil {
		t.Error(err)
		return
	}
	if count, err := view.Count(entry.RangeOf([]byte("many/"), []byte("many0"))); err != nil || count != manyKeys {
		t.Errorf("revision %d has %d keys: %v", revision, count, err)
	}
}

// beforeLargeChange returns sixteen revisions with all the keys, which change then changes.
func beforeLargeChange(n *historytest.Node, change func()) (revisions []int64) {
	putMany(n)
	for range 16 {
		revisions = append(revisions, n.Put("other", ""))
	}
	change()
	n.Put("other", "")
	n.Put("other", "")
	time.Sleep(time.Minute) // for the index
	return revisions
}

func TestReadsOfManyOldRevisionsKeepWithinTheirBudget(t *testing.T) {
	const budget, oneView = 1 << 20, manyKeys * 100
	for name, change := range map[string]func(*historytest.Node){
		"from the index": func(n *historytest.Node) { putMany(n); n.Flush() },
		"undone":         func(n *historytest.Node) { n.Delete("many/", "many0") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := historytest.Start(t, historytest.Options{RecentBytes: budget})
				revisions := beforeLargeChange(n, func() { change(n) })
				requireManyKeysAt(t, n, revisions[0])
				before := memoryNow().HeapAlloc
				for _, revision := range revisions {
					requireManyKeysAt(t, n, revision)
				}
				if grown := int64(memoryNow().HeapAlloc - before); grown > budget+oneView {
					t.Errorf("sixteen views keep %d bytes more than one", grown)
				}
			})
		})
	}
}

func TestReadersWhoComeTogetherUndoALargeDeletionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1 << 20})
		revisions := beforeLargeChange(n, func() { n.Delete("many/", "many0") })
		allocatedBy := func(readers int, revision int64) uint64 {
			time.Sleep(time.Second)
			before, start := memoryNow().TotalAlloc, make(chan struct{})
			var all sync.WaitGroup
			for range readers {
				all.Go(func() { <-start; requireManyKeysAt(t, n, revision) })
			}
			close(start)
			all.Wait()
			return memoryNow().TotalAlloc - before
		}
		if one, many := allocatedBy(1, revisions[0]), allocatedBy(200, revisions[1]); many > 2*one {
			t.Errorf("one reader allocates %d bytes, and 200 allocate %d", one, many)
		}
	})
}

func TestAReaderThatWaitsKeepsNoDifferenceAndHoldsUpNoOther(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1 << 20})
		revisions := beforeLargeChange(n, func() { putMany(n); n.Flush() })
		before, resume := memoryNow().HeapAlloc, make(chan struct{})
		var readers sync.WaitGroup
		for _, revision := range revisions {
			readers.Go(func() {
				view, err := n.History.At(t.Context(), revision)
				keys := 0
				if err == nil {
					err = view.Ascend(entry.RangeOf([]byte("many/"), []byte("many0")), func(kv *entry.KeyValue) bool {
						<-resume
						keys++
						return kv.ModRevision <= revision && string(kv.Key) == fmt.Sprintf("many/%05d", keys-1)
					})
				}
				if err != nil || keys != manyKeys {
					t.Errorf("revision %d gave %d keys: %v", revision, keys, err)
				}
			})
			synctest.Wait()
		}
		requireManyKeysAt(t, n, revisions[len(revisions)-1]+1) // while they all wait
		if grown := int64(memoryNow().HeapAlloc - before); grown > 4*manyKeys*100 {
			t.Errorf("sixteen readers keep %d bytes", grown)
		}
		close(resume)
		readers.Wait()
	})
}
