package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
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

// beginList returns a node that has served the first page of a list of keys, which have all changed since, and the request for the rest.
func beginList(t *testing.T) (*historytest.Node, fixture, *pb.RangeRequest) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 64 << 10, KeysBytes: 16 << 20, Values: values.Options{MemoryBytes: 64 << 20}})
	putKeys(n, "k", 200, strings.Repeat("o", 2000))
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	page := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 100}
	page.Revision = must(f.kv().Range(t.Context(), page)).Header.Revision
	page.Key = []byte("k0100")
	for range 3 {
		putKeys(n, "k", 200, strings.Repeat("n", 2000))
		n.Flush()
	}
	return n, f, page
}

func TestTheSecondPageOfAListNeedsNoBucket(t *testing.T) {
	n, f, page := beginList(t)
	n.Bucket.Disturb(func() error { return errors.New("the bucket is down") })
	if r, err := f.kv().Range(t.Context(), page); err != nil || len(r.Kvs) != 100 || r.Kvs[99].Value[0] != 'o' {
		t.Errorf("it has %d keys: %v", len(r.GetKvs()), err)
	}
}
