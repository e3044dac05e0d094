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
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// requireNoWriteToACopy gives a client three endpoints: a node, its proxy, and a node on an adopted copy of its bucket
// in another store, under that prefix. Then the first two go away.
func requireNoWriteToACopy(t *testing.T, prefix string) {
	ctx, own := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1})
	node, dir := own.Nodes()[0], filepath.Join(t.TempDir(), "copy")
	must(t, node.Stop(ctx))
	must(t, own.CopyBucket(dir))
	must(t, errors.Join(node.Start(), own.AwaitReady(ctx)))
	objects, err := filepath.Glob(filepath.Join(dir, "*", cluster.Prefix+"*"))
	must(t, err)
	for _, object := range objects {
		must(t, os.Rename(object, filepath.Join(filepath.Dir(object), prefix+strings.TrimPrefix(filepath.Base(object), cluster.Prefix))))
	}
	drill := clustertest.Start(t, cluster.Config{Replicas: 1, BucketFrom: dir, NoInit: true})
	copyURL := strings.Replace(drill.BucketURL(), "/"+cluster.Prefix+"?", "/"+prefix+"?", 1)
	copied, err := drill.AddNode("--bucket", copyURL)
	must(t, err)
	requireWaitsForAdoption(t, copied)
	must(t, errors.Join(drill.Adopt(ctx, copyURL), copied.AwaitReady(ctx)))

	proxy, err := own.AddClientProxy(ctx, own.Endpoints())
	must(t, err)
	c, err := client.New(clientv3.Config{Endpoints: []string{node.ClientAddress, proxy.ClientAddress, copied.ClientAddress}, Logger: zap.NewNop()})
	must(t, err)
	defer c.Close()
	original, err := c.Get(ctx, "key")
	must(t, err)
	other, err := clustertest.Client(t, copied.ClientAddress).Get(ctx, "key")
	if must(t, err); other.Header.ClusterId != original.Header.ClusterId {
		t.Fatal("the second cluster is no copy of the first")
	}
	node.Kill()
	proxy.Kill()
	// A write that went to a dead node would be in doubt, and be repeated until the test's time was up.
	if _, err := c.Get(clientv3.WithRequireLeader(ctx), "key"); err == nil {
		t.Error("the copy answered a read")
	}
	if _, err := c.Put(clientv3.WithRequireLeader(ctx), "key", ""); err == nil {
		t.Error("the copy confirmed a write")
	}
}

func TestNoWriteStraysToACopyOfTheBucketUnderAnotherPrefix(t *testing.T) {
	t.Parallel()
	requireNoWriteToACopy(t, "drill")
}

func TestNoWriteStraysToACopyOfTheBucketUnderTheSameName(t *testing.T) {
	t.Parallel()
	requireNoWriteToACopy(t, cluster.Prefix)
}

// startTwins returns a cluster of three with users, and a node on a copy of its bucket. All have the same --bucket, whose
// endpoint leads to one store or the other by the caller's access key, as a name does in two networks.
func startTwins(t *testing.T) (own *cluster.Cluster, copied *cluster.Node) {
	ctx, dir := clustertest.Context(t), filepath.Join(t.TempDir(), "copy")
	var stores sync.Map // their addresses, by whether the caller is the copy
	front := httptest.NewServer(&httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		store, _ := stores.Load(strings.Contains(r.In.Header.Get("Authorization"), "Credential=copy/"))
		r.Out.URL.Scheme, r.Out.URL.Host = "http", strings.TrimPrefix(store.(string), "http://")
	}})
	t.Cleanup(front.Close)
	flags := []string{"--bucket", "s3://cairn/" + cluster.Prefix + "?endpoint=" + front.URL}
	own = clustertest.Start(t, cluster.Config{Flags: flags})
	stores.Store(false, own.EmulatorURL())
	first, err := own.AddNode()
	must(t, err)
	must(t, first.AwaitReady(ctx))
	root := clustertest.Client(t, first.ClientAddress)
	_, err = root.UserAdd(ctx, "root", "secret")
	must(t, err)
	_, err = root.UserGrantRole(ctx, "root", "root")
	must(t, err)
	_, err = root.AuthEnable(ctx)
	must(t, err)
	must(t, errors.Join(first.Stop(ctx), own.CopyBucket(dir), first.Start()))
	for range 2 {
		_, err = own.AddNode()
		must(t, err)
	}
	drill := clustertest.Start(t, cluster.Config{Flags: flags, Env: []string{"AWS_ACCESS_KEY_ID=copy"}, BucketFrom: dir})
	stores.Store(true, drill.EmulatorURL())
	copied, err = drill.AddNode()
	must(t, err)
	must(t, errors.Join(own.AwaitReady(ctx), copied.AwaitReady(ctx)))
	return own, copied
}

// One client meets the nodes themselves, and the other only proxies, of which one leads to the copy and one has it among its endpoints.
func TestNoWriteStraysToACopyOfTheBucketWithTheVerySameURL(t *testing.T) {
	t.Parallel()
	own, copied := startTwins(t)
	ctx, all := clustertest.Context(t), append(own.Endpoints(), copied.ClientAddress)
	var proxies []string
	for _, endpoints := range [][]string{own.Endpoints(), all, {copied.ClientAddress}} {
		proxy, err := own.AddClientProxy(ctx, endpoints)
		must(t, err)
		proxies = append(proxies, proxy.ClientAddress)
	}
	var clients []*client.Client
	for _, endpoints := range [][]string{all, proxies} {
		c, err := client.New(clientv3.Config{Endpoints: endpoints, Username: "root", Password: "secret", Logger: zap.NewNop()})
		must(t, err)
		defer c.Close()
		clients = append(clients, c)
	}
	putFromEach := func() {
		for _, c := range clients {
			_, err := c.Put(ctx, "key", "")
			must(t, err)
		}
	}
	putFromEach()
	h, err := own.Head(ctx)
	must(t, err)
	leader := own.Nodes()[slices.IndexFunc(own.Nodes(), func(n *cluster.Node) bool { return n.Name == h.Holder.Name })]
	leader.Kill()
	putFromEach()
	for _, n := range own.Others(leader) {
		n.Kill()
	}
	for i, c := range clients {
		if _, err := c.Get(clientv3.WithRequireLeader(ctx), "key"); err == nil {
			t.Errorf("the copy answered a read of client %d", i)
		}
	}
	for _, n := range own.Nodes() {
		must(t, n.Start())
	}
	putFromEach()
	stray, err := clientv3.New(clientv3.Config{Endpoints: []string{copied.ClientAddress}, Username: "root", Password: "secret", Logger: zap.NewNop()})
	must(t, err)
	defer stray.Close()
	read, err := stray.Get(ctx, "key")
	if must(t, err); len(read.Kvs) > 0 {
		t.Errorf("the copy confirmed %d writes", read.Kvs[0].Version)
	}
}

func TestANodeThatReachesTheStoreByAnotherNameIsUsedThoughItIsTheLastInReach(t *testing.T) {
	t.Parallel()
	ctx, own := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 2})
	aliased, err := own.AddNode("--bucket", strings.Replace(own.BucketURL(), "=http://127.0.0.1", "=http://localhost", 1))
	must(t, err)
	must(t, own.AwaitReady(ctx))
	proxy, err := own.AddClientProxy(ctx, own.Endpoints()[:1])
	must(t, err)
	c, err := client.New(clientv3.Config{Endpoints: []string{proxy.ClientAddress, aliased.ClientAddress}, Logger: zap.NewNop()})
	must(t, err)
	defer c.Close()
	_, err = c.Put(ctx, "key", "")
	must(t, err)
	proxy.Kill()
	_, err = c.Put(ctx, "key", "")
	must(t, err)
}

func TestAClientFollowsItsOnlyNodeToANewNameForTheStoreThoughThatWasDeposedFirst(t *testing.T) {
	t.Parallel()
	ctx, own := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Proxies: true})
	node, err := own.Leader(ctx)
	must(t, err)
	c, err := client.New(clientv3.Config{Endpoints: []string{node.ClientAddress}, Logger: zap.NewNop()})
	must(t, err)
	defer c.Close()
	written, err := c.Put(ctx, "key", "")
	must(t, err)
	own.Isolate(node)
	must(t, cluster.Await(ctx, "the node to read of its successor", func(ctx context.Context) error {
		read, err := c.Get(ctx, "key", clientv3.WithSerializable())
		if err == nil && read.Header.RaftTerm == written.Header.RaftTerm {
			return errors.New("it is in the same epoch")
		}
		return err
	}))
	// The takeover must be over, or the node's return could lead to another.
	_, err = clustertest.Client(t, own.Others(node)[0].ClientAddress).Get(ctx, "key")
	must(t, err)
	node.Kill()
	own.Heal()
	node.Flags = append(node.Flags, "--bucket", strings.Replace(own.BucketURL(), "=http://127.0.0.1", "=http://localhost", 1))
	must(t, errors.Join(node.Start(), own.AwaitReady(ctx)))
	_, err = c.Put(ctx, "key", "")
	must(t, err)
}

// A refusal would do.
func TestAReadOnlyNodeGivesNoStaleAnswerToALinearizableRead(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3})
	writer := clustertest.Client(t, c.Endpoints()...)
	mirror, err := c.AddNode("--read-only")
	must(t, err)
	must(t, mirror.AwaitReady(ctx))
	reader := clustertest.Client(t, mirror.ClientAddress)
	for range 10 {
		written, err := writer.Put(ctx, "key", "")
		must(t, err)
		if read, err := reader.Get(ctx, "key"); err == nil && read.Header.Revision < written.Header.Revision {
			t.Fatalf("after revision %d was confirmed, a read got %d", written.Header.Revision, read.Header.Revision)
		}
	}
}

func TestAReadOnlyNodeAnswersOnlyWhatMayBeBehind(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1})
	writer := clustertest.Client(t, c.Endpoints()...)
	lease, err := writer.Grant(ctx, 600)
	must(t, err)
	written, err := writer.Put(ctx, "key", "value")
	must(t, err)
	_, err = writer.UserAdd(ctx, "root", "secret")
	must(t, err)
	_, err = writer.UserGrantRole(ctx, "root", "root")
	must(t, err)
	_, err = writer.AuthEnable(ctx)
	must(t, err)
	must(t, c.Nodes()[0].Stop(ctx))
	mirror, err := c.AddNode("--read-only")
	must(t, err)
	must(t, mirror.AwaitReady(ctx))
	reader, err := clientv3.New(clientv3.Config{Endpoints: []string{mirror.ClientAddress}, Username: "root", Password: "secret", Logger: zap.NewNop()})
	must(t, err)
	defer reader.Close()

	failure := func(_ any, err error) error { return err }
	fromNow := <-reader.Watch(ctx, "key", clientv3.WithCreatedNotify())
	for call, err := range map[string]error{
		"a get":                      failure(reader.Get(ctx, "key")),
		"a transaction":              failure(reader.Txn(ctx).Then(clientv3.OpGet("key")).Commit()),
		"a get of the next revision": failure(reader.Get(ctx, "key", clientv3.WithSerializable(), clientv3.WithRev(written.Header.Revision+1))),
		"a watch from the present":   fromNow.Err(),
		"a time to live":             failure(reader.TimeToLive(ctx, lease.ID)),
		"the list of key leases":     failure(reader.Leases(ctx)),
		"the list of members":        failure(reader.MemberList(ctx)),
		"the list of users":          failure(reader.UserList(ctx)),
	} {
		if err == nil || !strings.Contains(err.Error(), "read-only") {
			t.Errorf("%s got %v", call, err)
		}
	}

	read, err := reader.Get(ctx, "key", clientv3.WithSerializable())
	if must(t, err); len(read.Kvs) != 1 {
		t.Errorf("a serializable read got %v", read)
	}
	if seen := <-reader.Watch(ctx, "key", clientv3.WithRev(written.Header.Revision)); len(seen.Events) != 1 {
		t.Errorf("a watch from a revision got %v", seen.Err())
	}
	snapshot, err := reader.SnapshotWithVersion(ctx)
	must(t, err)
	defer snapshot.Snapshot.Close()
	must(t, failure(io.Copy(io.Discard, snapshot.Snapshot)))
	if _, err := clustertest.Client(t, mirror.ClientAddress).Get(ctx, "key", clientv3.WithSerializable()); !errors.Is(err, rpctypes.ErrUserEmpty) {
		t.Errorf("a stranger got %v", err)
	}
}

// Without voters a write is in the bucket a put before its leader shows it.
func TestALinearizableReadHasWhatAReadOnlyNodeHasShown(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 1, EmulatorFlags: []string{"--latency", "150ms"}}), clustertest.Context(t)
	member := clustertest.Client(t, c.Endpoints()...)
	mirror, err := c.AddNode("--read-only")
	must(t, err)
	must(t, mirror.AwaitReady(ctx))
	writing, stop := context.WithCancel(ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 4 {
		writers.Go(func() {
			for writing.Err() == nil {
				_, _ = member.Put(writing, "key", "")
			}
		})
	}
	reader := clustertest.Client(t, mirror.ClientAddress)
	for shown, looks := int64(0), 0; looks < 8; {
		seen, err := reader.Get(ctx, "key", clientv3.WithSerializable())
		must(t, err)
		if seen.Header.Revision == shown {
			time.Sleep(5 * time.Millisecond)
			continue
		}
		shown, looks = seen.Header.Revision, looks+1
		if current, err := member.Get(ctx, "key"); err == nil && current.Header.Revision < shown {
			t.Fatalf("it has shown revision %d, and the leader then answers at %d", shown, current.Header.Revision)
		}
	}
}
