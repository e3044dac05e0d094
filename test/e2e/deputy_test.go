package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// With chunks of 1 MiB, one write of 4 MiB makes the leader busy, however slow the machine is.
func TestABusyLeadersFollowersUploadChunksThatTheBucketAloneServes(t *testing.T) {
	t.Parallel()
	flags := []string{"--max-request-bytes=5MiB", "--chunk-bytes=1MiB", "--flush-interval=100ms", "--leader-timeout=5s"}
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: flags}), clustertest.Context(t)
	leader, err := c.Leader(ctx)
	must(t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{leader.ClientAddress}, MaxCallSendMsgSize: 5 << 20})
	must(t, err)
	defer client.Close()

	began := time.Now()
	delegated := func() bool {
		requests, err := c.Emulator().Log(ctx, began)
		must(t, err)
		return slices.ContainsFunc(requests, func(r emulator.Request) bool {
			return r.Operation == emulator.Put && r.Client != leader.Name && strings.Contains(r.Object, "chunks/")
		})
	}
	var written []string
	for !delegated() {
		_, _ = client.Put(ctx, "large", strings.Repeat("text", 1<<20)) // a slow machine may time out, and gets another
		key := fmt.Sprint("small/", len(written))
		if _, err := client.Put(ctx, key, key); err == nil {
			written = append(written, key)
		}
		time.Sleep(200 * time.Millisecond)
	}
	flush := func() {
		r, err := client.Put(ctx, "last", "")
		for err != nil && ctx.Err() == nil {
			r, err = client.Put(ctx, "last", "")
		}
		must(t, err)
		_, err = c.AwaitHead(ctx, "the last write", func(h head.Head) bool { return h.Tip.Revision >= r.Header.Revision })
		must(t, err)
	}
	flush()
	time.Sleep(3 * time.Second) // after which the leader is not busy, and every order has ended
	began = time.Now()
	flush()
	if now, _ := c.Leader(ctx); now == leader && delegated() {
		t.Error("a leader that is no longer busy still has its followers upload")
	}

	reader, err := c.AddNode("--read-only")
	must(t, err)
	must(t, reader.AwaitReady(ctx))
	got, err := clustertest.Client(t, reader.ClientAddress).Get(ctx, "small/", clientv3.WithPrefix(), clientv3.WithSerializable())
	must(t, err)
	found := map[string]string{}
	for _, kv := range got.Kvs {
		found[string(kv.Key)] = string(kv.Value)
	}
	for _, key := range written {
		if found[key] != key {
			t.Errorf("the bucket gives %q the value %q", key, found[key])
		}
	}
}
