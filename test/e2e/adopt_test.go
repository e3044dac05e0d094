package e2e

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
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

// linkObjects copies the cluster to another prefix, and returns its URL.
func linkObjects(t *testing.T, c *cluster.Cluster) string {
	objects, _ := filepath.Glob(c.ObjectPath("") + "*")
	for _, object := range objects {
		dir, name := filepath.Split(object)
		must(t, os.Link(object, dir+"moved"+strings.TrimPrefix(name, cluster.Prefix)))
	}
	return strings.Replace(c.BucketURL(), "/"+cluster.Prefix+"?", "/moved?", 1)
}

func TestANodeThatWasLeftWithTheOldURLDoesNotServeAfterAMove(t *testing.T) {
	t.Parallel()
	c, ctx := startWithKey(t), clustertest.Context(t)
	forgotten := c.Nodes()[0]
	must(t, forgotten.Stop(ctx))
	moved := linkObjects(t, c)
	must(t, errors.Join(c.Adopt(ctx, moved), forgotten.Start()))
	requireWaitsForAdoption(t, forgotten)
	if !strings.Contains(forgotten.Log(), "has moved to s3://cairn/moved") {
		t.Error("it does not say where the cluster is")
	}
	n, err := c.AddNode("--bucket", moved)
	must(t, err)
	must(t, n.AwaitReady(ctx))
}

// cloneStore returns another store with c's objects, names and times, as a snapshot of the store's disks has.
func cloneStore(t *testing.T, c *cluster.Cluster) *cluster.Cluster {
	clone := clustertest.Start(t, cluster.Config{Replicas: 1, NoInit: true})
	objects, _ := filepath.Glob(c.ObjectPath("") + "*")
	for _, object := range objects {
		must(t, os.Link(object, filepath.Join(filepath.Dir(clone.ObjectPath("head")), filepath.Base(object))))
	}
	return clone
}

func TestANodeDoesNotServeACloneThatHasKeptTheNamesAndTheTimes(t *testing.T) {
	t.Parallel()
	c := startWithKey(t)
	must(t, c.Nodes()[0].Stop(clustertest.Context(t)))
	n, err := cloneStore(t, c).AddNode()
	must(t, err)
	requireWaitsForAdoption(t, n)
}

// One endpoint leads to the store and later to its clone, as a name does in two networks.
func TestANodeDoesNotServeAnExactCloneAtTheVerySameURL(t *testing.T) {
	known.Bug(t, "X10", "is ready without cairn adopt")
	var store atomic.Value
	front := httptest.NewServer(&httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", strings.TrimPrefix(store.Load().(string), "http://")
	}})
	t.Cleanup(front.Close)
	flags := []string{"--bucket", "s3://cairn/" + cluster.Prefix + "?endpoint=" + front.URL}
	c, ctx := clustertest.Start(t, cluster.Config{Replicas: 1, Flags: flags}), clustertest.Context(t)
	store.Store(c.EmulatorURL())
	n, err := c.AddNode()
	must(t, err)
	must(t, errors.Join(n.AwaitReady(ctx), n.Stop(ctx)))
	clone := cloneStore(t, c)
	store.Store(clone.EmulatorURL())
	n, err = clone.AddNode(flags...)
	must(t, err)
	requireWaitsForAdoption(t, n)
}

func TestANodeThatSleptThroughAMoveDoesNotTakeOverTheOriginal(t *testing.T) {
	t.Parallel()
	c, ctx := startWithKey(t), clustertest.Context(t)
	sleeper, err := c.AddNode()
	must(t, err)
	must(t, sleeper.AwaitReady(ctx))
	sleeper.Pause()
	must(t, c.Nodes()[0].Stop(ctx))
	if said, err := runOnBucket(t, linkObjects(t, c), "adopt"); err != nil {
		t.Fatal(err, said)
	}
	sleeper.Resume()
	must(t, cluster.Await(ctx, "the node to say where the cluster is", func(context.Context) error {
		if h, err := c.Head(ctx); err == nil && !h.Released {
			t.Fatalf("%s has taken over", h.Holder)
		}
		if !strings.Contains(sleeper.Log(), "has moved to s3://cairn/moved") {
			return errors.New("it is not in the log")
		}
		return nil
	}))
	requireWaitsForAdoption(t, sleeper)
}

func TestACopyWithNoOriginalIsAdoptedOnlyIfItIsWholeOrTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	c := startWithKey(t)
	must(t, c.Nodes()[0].Stop(clustertest.Context(t)))
	clone := cloneStore(t, c)
	chunks, _ := filepath.Glob(clone.ObjectPath("chunks/") + "*")
	must(t, os.Remove(chunks[0]))
	args := []string{"adopt"}
	for _, flag := range []string{"--assume-no-original", "--skip-verify"} {
		if said, err := runOnBucket(t, clone.BucketURL(), args...); err == nil || !strings.Contains(said, flag) {
			t.Fatalf("without %s: %v: %s", flag, err, said)
		}
		args = append(args, flag)
	}
	if said, err := runOnBucket(t, clone.BucketURL(), args...); err != nil {
		t.Fatal(err, said)
	}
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
