package etcdapi_test

import (
	"fmt"
	"net"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/outcome"
	"github.com/cairn-kv/cairn/internal/quota"
)

// serveKeys serves that many keys of that size, under a limit on bytes in flight.
func serveKeys(t *testing.T, keys, valueBytes int, limit int64) fixture {
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: quota.Limits{quota.Bytes: limit}})
	for i := range keys {
		must(f.kv().Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "k", i), Value: make([]byte, valueBytes)}))
	}
	return f
}

func (f fixture) inFlight() int64 { return f.server.Usage()[quota.Bytes].Held }

func TestAHugeResponseIsRefusedBeforeItIsBuilt(t *testing.T) {
	f := serveKeys(t, 1000, 1, 4<<20)
	repeat := func(op clientv3.Op) (ops []clientv3.Op) {
		for range 60 {
			ops = append(ops, op)
		}
		return ops
	}
	everything := repeat(clientv3.OpTxn(nil, repeat(clientv3.OpGet("k", clientv3.WithPrefix())), nil)) // 3.6 million keys
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if err := failure(f.Txn(t.Context()).Then(everything...).Commit()); !limited(err, "--max-inflight-bytes") {
		t.Error("a read:", err)
	}
	err := failure(f.Txn(t.Context()).Then(append(everything, clientv3.OpPut("a", ""))...).Commit())
	if revision, _ := outcome.AppliedAt(err); revision != f.node.History.Current().Revision() {
		t.Error("a write, which has been applied:", err)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 64<<20 {
		t.Errorf("refusing took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
	if u := f.server.Usage()[quota.Bytes]; u.Held != 0 || u.Refusals != 2 {
		t.Errorf("afterwards: %+v", u)
	}
}

func TestARangeThatIsTooLargeCanBeReadInOtherWays(t *testing.T) {
	f, ctx := serveKeys(t, 64, 256<<10, 8<<20), t.Context()
	if err := failure(f.Get(ctx, "k", clientv3.WithPrefix())); !limited(err, "RangeStream") {
		t.Error("whole:", err)
	}
	for i, way := range [][]clientv3.OpOption{{clientv3.WithKeysOnly()}, {clientv3.WithLimit(8)}, clientv3.WithLastCreate()} {
		if r, err := f.Get(ctx, "k", append(way, clientv3.WithPrefix())...); err != nil || r.Count != 64 {
			t.Errorf("way %d: %v", i, err)
		}
	}
	stream := must(f.kv().RangeStream(ctx, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}))
	for keys := 0; keys < 64; {
		keys += len(must(stream.Recv()).RangeResponse.Kvs)
	}
}

func TestJSONThatIsNotReadCountsAsBytesInFlight(t *testing.T) {
	f := serveKeys(t, 24, 1<<20, 64<<20)
	deaf := must(net.Dial("tcp", f.address))
	defer deaf.Close()
	const body = `{"key":"aw==","range_end":"bA=="}`
	fmt.Fprintf(deaf, "POST /v3/kv/range HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	must(deaf.Read(make([]byte, 1)))
	if f.inFlight() < 32<<20 {
		t.Errorf("%d bytes are in flight", f.inFlight())
	}
	deaf.Close()
	eventually(t, "a dropped response makes room", func() bool { return f.inFlight() == 0 })
}
