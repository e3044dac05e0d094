package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

func requireWaitsForAdoption(t *testing.T, n *cluster.Node) {
	t.Helper()
	awaitAdvice(t, n, "adopt")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := clustertest.Client(t, n.ClientAddress).Get(ctx, "key", clientv3.WithSerializable()); err == nil {
		t.Error("a node on a copy answered a plain etcd client")
	}
}

// The nodes are killed, so the last write may be only on their disks.
func TestAClusterMovesToAnotherStoreWithItsDisksAndRevisions(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3}), clustertest.Context(t)
	stock := clustertest.Client(t, c.Endpoints()...)
	written, err := stock.Put(ctx, "key", "value")
	must(t, err)
	for _, n := range c.Nodes() {
		n.Kill()
	}
	dir := filepath.Join(t.TempDir(), "copy")
	must(t, c.CopyBucket(dir))
	moved := clustertest.Start(t, cluster.Config{BucketFrom: dir}).BucketURL()
	for _, n := range c.Nodes() {
		n.Flags = append(n.Flags, "--bucket", moved)
		must(t, n.Start())
	}
	requireWaitsForAdoption(t, c.Nodes()[0])
	must(t, errors.Join(c.Adopt(ctx, moved), c.AwaitReady(ctx)))
	read, err := stock.Get(ctx, "key")
	if must(t, err); len(read.Kvs) != 1 || read.Header.Revision != written.Header.Revision || read.Header.ClusterId != written.Header.ClusterId {
		t.Errorf("after %v, the moved cluster answers %v", written, read)
	}
}

func TestANodeThatWasLeftWithTheOldURLDoesNotServeAfterAMove(t *testing.T) {
	t.Parallel()
	c, ctx := startWithKey(t), clustertest.Context(t)
	forgotten := c.Nodes()[0]
	must(t, forgotten.Stop(ctx))
	objects, _ := filepath.Glob(c.ObjectPath("") + "*")
	for _, object := range objects {
		dir, name := filepath.Split(object)
		must(t, os.Link(object, dir+"moved"+strings.TrimPrefix(name, cluster.Prefix)))
	}
	moved := strings.Replace(c.BucketURL(), "/"+cluster.Prefix+"?", "/moved?", 1)
	must(t, errors.Join(c.Adopt(ctx, moved), forgotten.Start()))
	requireWaitsForAdoption(t, forgotten)
	if !strings.Contains(forgotten.Log(), "has moved to s3://cairn/moved") {
		t.Error("it does not say where the cluster is")
	}
	n, err := c.AddNode("--bucket", moved)
	must(t, err)
	must(t, n.AwaitReady(ctx))
}

// A snapshot of the store's disks is such a clone.
func TestANodeDoesNotServeACloneThatHasKeptTheNamesAndTheTimes(t *testing.T) {
	known.Bug(t, "X10", "is ready without cairn adopt")
	c := startWithKey(t)
	must(t, c.Nodes()[0].Stop(clustertest.Context(t)))
	clone := clustertest.Start(t, cluster.Config{Replicas: 1, NoInit: true})
	objects, _ := filepath.Glob(c.ObjectPath("") + "*")
	for _, object := range objects {
		must(t, os.Link(object, filepath.Join(filepath.Dir(clone.ObjectPath("head")), filepath.Base(object))))
	}
	n, err := clone.AddNode()
	must(t, err)
	requireWaitsForAdoption(t, n)
}

func TestARunningClusterKeepsItsIdentityThoughThoseObjectsAreRewrittenOrDeleted(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(string) error{
		"rewritten": func(path string) error { return os.Chtimes(path, time.Time{}, time.Now()) },
		"deleted":   os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ctx := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--lease", "4s"}}), clustertest.Context(t)
			first := c.Nodes()[0]
			pinned, err := client.New(clientv3.Config{Endpoints: c.Endpoints(), Logger: zap.NewNop()})
			must(t, err)
			defer pinned.Close()
			_, err = pinned.Put(ctx, "key", "")
			must(t, err)
			paths, _ := filepath.Glob(c.ObjectPath("identity/") + "*")
			for _, path := range paths {
				must(t, spoil(path))
			}
			second, err := c.AddNode()
			must(t, err)
			must(t, errors.Join(second.AwaitReady(ctx), first.Stop(ctx), first.Start(), first.AwaitReady(ctx)))
			if !strings.Contains(second.Log(), "cairn adopt") {
				t.Error("the second node never waited")
			}
			_, err = pinned.Put(ctx, "key", "")
			must(t, err)
		})
	}
}
