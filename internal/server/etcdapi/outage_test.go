package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

func putKeys(n *historytest.Node, prefix string, keys int, value string) int64 {
	for k := range keys {
		n.Put(fmt.Sprintf("%s%04d", prefix, k), value)
	}
	return n.Revision()
}

func TestAListThatNeedsNoBucketDoesNotWaitBehindThoseThatDo(t *testing.T) {
	const keys = 6000
	n := historytest.Start(t, historytest.Options{RecentBytes: 64 << 10})
	putKeys(n, "k", keys, "small")
	old := putKeys(n, "old", 1, "1")
	putKeys(n, "old", 1, "2")
	putKeys(n, "other", 1000, "")
	n.Flush()
	must(n.History.At(t.Context(), old)) // so that the index has all that is in the bucket
	var asked atomic.Bool
	n.Bucket.Disturb(func() error { asked.Store(true); <-t.Context().Done(); return errors.New("the bucket is silent") })
	inBacklog := putKeys(n, "k", 1, "changed")
	putKeys(n, "k", 1000, "again")
	n.Spill()
	inMemory := putKeys(n, "other", 2, "") - 1

	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	waiting := int64(4 * runtime.GOMAXPROCS(0))
	for range waiting {
		go f.kv().Range(t.Context(), &pb.RangeRequest{Key: []byte("old"), RangeEnd: []byte("ole"), Revision: old})
	}
	eventually(t, "the old lists wait", func() bool {
		return f.server.Usage()[quota.Streams].Held >= waiting && asked.Load()
	})
	for where, revision := range map[string]int64{"memory": inMemory, "the backlog": inBacklog} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		list := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Revision: revision}
		if r, err := f.kv().Range(ctx, list); err != nil || len(r.Kvs) != keys {
			t.Fatalf("a list of a revision in %s: %v", where, err)
		}
		if _, err := f.kv().Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: list}}}}); err != nil {
			t.Fatalf("a transaction at a revision in %s: %v", where, err)
		}
		if _, err := must(f.kv().RangeStream(ctx, list)).Recv(); err != nil {
			t.Fatalf("a stream of a revision in %s: %v", where, err)
		}
	}
}

func TestTheSecondPageOfAListNeedsNoBucket(t *testing.T) { readSecondPageAfter(t, 200, 16<<20) }

func TestTheSecondPageOfAListNeedsNoBucketHoweverManyOthersBegin(t *testing.T) {
	readSecondPageAfter(t, 700, 1<<30)
}

func readSecondPageAfter(t *testing.T, others int, keysBytes int64) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 64 << 10, KeysBytes: keysBytes, Values: values.Options{MemoryBytes: 64 << 20}})
	putKeys(n, "k", 200, strings.Repeat("o", 2000))
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	page := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 100}
	page.Revision = must(f.kv().Range(t.Context(), page)).Header.Revision
	page.Key = []byte("k0100")
	for range others { // other lists get their first pages
		n.Put("other", "")
		must(f.kv().Range(t.Context(), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 1}))
	}
	for range 3 {
		putKeys(n, "k", 200, strings.Repeat("n", 2000))
		n.Flush()
	}
	n.Bucket.Disturb(func() error { return errors.New("the bucket is down") })
	if r, err := f.kv().Range(t.Context(), page); err != nil || len(r.Kvs) != 100 || r.Kvs[99].Value[0] != 'o' {
		t.Errorf("it has %d keys: %v", len(r.GetKvs()), err)
	}
}

func TestAListThatMovesToAnotherNodeDoesNotWaitForTheBucketAtMostPages(t *testing.T) {
	const keys, pages = 2000, 20
	n := historytest.Start(t, historytest.Options{RecentBytes: 64 << 10, BlockBytes: 16 << 10, ReadAheadBytes: 256 << 10, Values: values.Options{MemoryBytes: 64 << 20}})
	revision := putKeys(n, "k", keys, strings.Repeat("o", 2000))
	for _, k := range rand.New(rand.NewPCG(1, 2)).Perm(keys) {
		n.Put(fmt.Sprintf("k%04d", k), "new")
	}
	n.Restart()
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	slow, began := 0, n.Bucket.Reads.Load()
	for page := range pages {
		reads := n.Bucket.Reads.Load()
		must(f.kv().Range(t.Context(), &pb.RangeRequest{Key: fmt.Appendf(nil, "k%04d", page*keys/pages), RangeEnd: []byte("l"), Limit: keys / pages, Revision: revision}))
		if n.Bucket.Reads.Load() > reads {
			slow++
		}
	}
	if slow > pages/2 {
		t.Errorf("%d of %d pages read the bucket, %d times in all", slow, pages, n.Bucket.Reads.Load()-began)
	}
}
