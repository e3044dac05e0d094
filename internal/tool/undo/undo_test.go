package undo_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/server/operator"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/undo"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// start runs a node, and returns a client of it, its address and its bucket.
func start(t *testing.T) (*client.Client, string, undo.Source) { return startWithin(t, 0) }

func startWithin(t *testing.T, quota int64) (*client.Client, string, undo.Source) {
	ctx, url := t.Context(), "file://"+t.TempDir()
	must(0, embed.Init(ctx, url))
	n := must(embed.Start(ctx, embed.Config{DataDir: t.TempDir(), Bucket: url, Replicas: 1, QuotaBackendBytes: quota}))
	t.Cleanup(func() { n.Close() })
	must(0, n.WaitReady(ctx))
	c := must(n.Client())
	t.Cleanup(func() { c.Close() })
	return c, n.ClientAddr().String(), undo.Source{Archive: archive.New(must(stores.Open(ctx, url)), archive.Options{URL: url})}
}

// overtaken returns a client that calls meanwhile before it sends a batch which starts by putting that key.
func overtaken(t *testing.T, address, key string, meanwhile func()) *clientv3.Client {
	overtake := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if r, ok := request.(*pb.TxnRequest); ok && string(r.Success[0].GetRequestTxn().Success[0].GetRequestPut().GetKey()) == key {
			meanwhile()
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})
	c := must(clientv3.New(clientv3.Config{Endpoints: []string{address}, DialOptions: []grpc.DialOption{overtake}}))
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAKeyComesBackOnlyWithTheVeryLeaseThatItHad(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		ctx := t.Context()
		c, address, source := start(t)
		source.IsBackup = isBackup
		grant := func(id int64) {
			must(pb.NewLeaseClient(c.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: 1000}))
		}
		grantAgain := func(id int64) {
			must(c.Revoke(ctx, clientv3.LeaseID(id)))
			grant(id)
		}
		for id, key := range map[int64]string{1: "/before", 2: "/while shown", 3: "/lasts", 4: "/as it is written"} {
			grant(id)
			must(c.Put(ctx, key, "held", clientv3.WithLease(clientv3.LeaseID(id))))
		}
		good := must(c.Delete(ctx, "/", clientv3.WithPrefix())).Header.Revision - 1
		grantAgain(1)
		live := overtaken(t, address, "/as it is written", func() { grantAgain(4) })
		plan := must(undo.NewPlan(ctx, source, live, "/", "", archive.RestorePoint{Revision: good}))
		grantAgain(2)
		var said strings.Builder
		must(0, plan.Show(&said))
		if err := plan.Apply(ctx, &said); err == nil || !strings.Contains(said.String(), `"/before": its lease 1 has ended`) {
			t.Errorf("it ended with %v: %s", err, &said)
		}
		must(0, plan.Close())
		now := must(c.Get(ctx, "/", clientv3.WithPrefix()))
		for revision := now.Header.Revision; revision > good; revision-- {
			if must(c.Get(ctx, "/as it is written", clientv3.WithRev(revision))).Count > 0 {
				t.Errorf("it showed under another grant at revision %d", revision)
			}
		}
		kvs := now.Kvs
		if isBackup && len(kvs) != 0 || !isBackup && (len(kvs) != 1 || string(kvs[0].Key) != "/lasts") {
			t.Errorf("from a backup: %t, it put back %v", isBackup, kvs)
		}
	}
}

func TestAMissingKeyThatIsMadeAndDeletedMeanwhileStaysDeleted(t *testing.T) {
	ctx := t.Context()
	other, address, source := start(t)
	flicker := func(key string) {
		must(other.Put(ctx, key, "new"))
		must(other.Delete(ctx, key))
	}
	for _, key := range []string{"/a", "/before", "/during", "/z"} {
		must(other.Put(ctx, key, "old"))
	}
	good := must(other.Delete(ctx, "/", clientv3.WithPrefix())).Header.Revision - 1

	live := overtaken(t, address, "/during", func() { flicker("/during") })
	plan := must(undo.NewPlan(ctx, source, live, "/", "", archive.RestorePoint{Revision: good}))
	defer plan.Close()
	flicker("/before")
	var said strings.Builder
	if err := plan.Apply(ctx, &said); err == nil || !strings.Contains(said.String(), `left alone: "/before"`) || !strings.Contains(said.String(), `left alone: "/during"`) {
		t.Errorf("it ended with %v: %s", err, &said)
	}
	if kvs := must(other.Get(ctx, "/", clientv3.WithPrefix())).Kvs; len(kvs) != 2 || string(kvs[0].Key) != "/a" || string(kvs[1].Key) != "/z" {
		t.Errorf("it left %v", kvs)
	}
}

func TestAMissingKeyThatIsMadeAndDeletedAsItIsPutBackNeverShowsItsOldValue(t *testing.T) {
	ctx := t.Context()
	other, address, source := start(t)
	good := must(other.Put(ctx, "/key", "old")).Header.Revision
	must(other.Delete(ctx, "/key"))
	var deleted int64
	live := overtaken(t, address, "/key", func() {
		must(other.Put(ctx, "/key", "new"))
		deleted = must(other.Delete(ctx, "/key")).Header.Revision
	})
	plan := must(undo.NewPlan(ctx, source, live, "/", "", archive.RestorePoint{Revision: good}))
	defer plan.Close()
	if plan.Apply(ctx, new(strings.Builder)) == nil {
		t.Fatal("it did not say that the key had changed")
	}
	for revision := must(other.Get(ctx, "/key")).Header.Revision; revision > deleted; revision-- {
		if kvs := must(other.Get(ctx, "/key", clientv3.WithRev(revision))).Kvs; len(kvs) > 0 {
			t.Errorf("the old value showed at revision %d", revision)
		}
	}
}

// That write may be applied though the command never hears of it, and a second run would then name a revision that has it.
func TestTheWayBackIsPrintedBeforeTheFirstWriteIsSent(t *testing.T) {
	ctx := t.Context()
	c, address, source := start(t)
	good := must(c.Put(ctx, "/a", "old")).Header.Revision
	must(c.Put(ctx, "/a", "new"))
	var said strings.Builder
	var saidBefore string
	plan := must(undo.NewPlan(ctx, source, overtaken(t, address, "/a", func() { saidBefore = said.String() }), "/", "", archive.RestorePoint{Revision: good}))
	defer plan.Close()
	last := must(c.Put(ctx, "/while shown", "")).Header.Revision
	must(0, plan.Apply(ctx, &said))
	if !strings.Contains(saidBefore, fmt.Sprintf("undo to --revision %d.", last)) {
		t.Errorf("by then it had said %q", saidBefore)
	}
}

func TestAFullStoreIsEmptiedThoughTheFirstKeysFindNoRoom(t *testing.T) {
	ctx, large := t.Context(), strings.Repeat("x", 600<<10)
	c, _, source := startWithin(t, 1<<20)
	good := must(c.Put(ctx, "/a", large)).Header.Revision
	must(c.Delete(ctx, "/a"))
	must(c.Put(ctx, "/junk/1", large))
	must(c.Put(ctx, "/junk/2", large))
	var said strings.Builder
	for run := range 2 {
		plan := must(undo.NewPlan(ctx, source, c.Client, "/", "", archive.RestorePoint{Revision: good}))
		defer plan.Close()
		if err := plan.Apply(ctx, &said); (err == nil) != (run == 1) {
			t.Errorf("run %d ended with %v: %s", run, err, &said)
		}
	}
	if kvs := must(c.Get(ctx, "/", clientv3.WithPrefix(), clientv3.WithKeysOnly())).Kvs; len(kvs) != 1 || string(kvs[0].Key) != "/a" {
		t.Errorf("it left %v", kvs)
	}
}

func TestALimitOnAPrefixLeavesAloneOnlyTheKeysThatItRefuses(t *testing.T) {
	c, _, source := start(t)
	ctx := t.Context()
	must(c.Put(ctx, "/a/1", ""))
	must(c.Put(ctx, "/a/2", ""))
	good := must(c.Put(ctx, "/b", "")).Header.Revision
	must(c.Delete(ctx, "/", clientv3.WithPrefix()))
	oneKey := operator.LimitChange{LimitSubject: operator.LimitSubject{Name: []byte("/a/")}, Amounts: [limit.Measures]int64{limit.Keys: 1}}
	must(operator.ChangeLimit.Call(ctx, c.ActiveConnection(), oneKey))
	plan := must(undo.NewPlan(ctx, source, c.Client, "/", "", archive.RestorePoint{Revision: good}))
	defer plan.Close()
	var said strings.Builder
	if err := plan.Apply(ctx, &said); err == nil || !strings.Contains(said.String(), "refused by a limit on its prefix, and left alone: \"/a/2\"\nPut back 2 keys") {
		t.Errorf("it ended with %v: %s", err, &said)
	}
}
