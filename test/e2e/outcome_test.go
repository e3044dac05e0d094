package e2e

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// restartFromBucket stops every node, and starts it again with an empty disk.
func restartFromBucket(ctx context.Context, t *testing.T, c *cluster.Cluster) {
	for _, n := range c.Nodes() {
		if n.Running() {
			must(t, n.Stop(ctx))
		}
	}
	for _, n := range c.Nodes() {
		must(t, errors.Join(n.WipeDisk(), n.Start()))
	}
	must(t, c.AwaitReady(ctx))
}

func resolveAt(ctx context.Context, c *clientv3.Client, id store.RequestID) (int64, error) {
	revision := new(wrapperspb.Int64Value)
	err := c.ActiveConnection().Invoke(ctx, requestid.ResolvePath, wrapperspb.String(requestid.FormatID(id)), revision)
	return revision.Value, rpctypes.Error(err)
}

func TestOutcomesOutlastACompactionAndEveryDisk(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3}), clustertest.Context(t)
	first := clustertest.Client(t, c.Endpoints()...)
	replacing, idle := store.RequestID{Nonce: [16]byte{1}, Since: 1}, store.RequestID{Nonce: [16]byte{2}, Since: 1}
	must(t, errorOf(first.Put(ctx, "a", "old")))
	written, err := first.Put(requestid.Attach(ctx, replacing, false), "a", "new", clientv3.WithPrevKV())
	must(t, err)
	must(t, errorOf(first.Delete(requestid.Attach(ctx, idle, true), "missing")))
	must(t, errorOf(first.Put(ctx, "a", "newer")))
	last, err := first.Put(ctx, "a", "newest")
	must(t, err)
	must(t, errorOf(first.Compact(ctx, last.Header.Revision)))
	restartFromBucket(ctx, t, c)

	for _, n := range c.Nodes() {
		session := clustertest.Client(t, n.ClientAddress)
		put := &pb.PutRequest{Key: []byte("a"), Value: []byte("new"), PrevKv: true}
		again, err := clientv3.RetryKVClient(session).Put(requestid.Attach(ctx, replacing, true), put)
		if err != nil || again.Header.Revision != written.Header.Revision || string(again.PrevKv.GetValue()) != "old" {
			t.Errorf("the repeat on %v: %v, %v", n, again, err)
		}
		if revision, err := resolveAt(ctx, session, idle); revision != 0 || err != nil {
			t.Errorf("the deletion of nothing on %v: %d, %v", n, revision, err)
		}
	}
}
