package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// runOnBucket returns all that a subcommand printed.
func runOnBucket(t *testing.T, bucketURL string, args ...string) (string, error) {
	binary, err := cluster.Build()
	if err != nil {
		return "", err
	}
	cmd := exec.CommandContext(clustertest.Context(t), binary, append(args, "--bucket", bucketURL)...)
	cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=operator", "AWS_SECRET_ACCESS_KEY=none", "AWS_EC2_METADATA_DISABLED=true")
	said, err := cmd.CombinedOutput()
	return string(said), err
}

func awaitAdvice(t *testing.T, n *cluster.Node, command string) {
	t.Helper()
	must(t, cluster.Await(clustertest.Context(t), "the advice to run "+command, func(ctx context.Context) error {
		if _, err := n.Get(ctx, "/readyz"); err == nil {
			t.Fatalf("%s is ready without cairn %s", n, command)
		}
		if !strings.Contains(n.Log(), "cairn "+command+" --bucket") {
			return errors.New("it is not in the log")
		}
		return nil
	}))
}

func TestAReplacementWithAMistypedPrefixFoundsNothingAndAnswersNobody(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1}), clustertest.Context(t)
	stray, err := c.AddNode("--bucket", strings.Replace(c.BucketURL(), cluster.Prefix, "typo", 1))
	must(t, err)
	awaitAdvice(t, stray, "init")
	both := clustertest.Client(t, c.Endpoints()...)
	_, err = both.Put(ctx, "key", "value")
	must(t, err)
	for range 20 {
		read, err := both.Get(ctx, "key")
		if must(t, err); len(read.Kvs) != 1 {
			t.Fatal("a read found no key")
		}
	}
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := clustertest.Client(t, stray.ClientAddress).Get(brief, "key", clientv3.WithSerializable()); err == nil {
		t.Error("the waiting node answered a read")
	}
	must(t, stray.Stop(ctx))
	if _, err := os.Stat(strings.Replace(c.ObjectPath("head"), cluster.Prefix+"%2F", "typo%2F", 1)); err == nil {
		t.Error("the mistyped prefix has a head")
	}
}

func TestRacingInitsMakeOneClusterWhichWaitingNodesJoinWithTheirOwnReplicas(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			c, ctx := clustertest.Start(t, cluster.Config{NoInit: true, Replicas: replicas}), clustertest.Context(t)
			for range replicas {
				n, err := c.AddNode()
				must(t, err)
				awaitAdvice(t, n, "init")
			}
			var said [6]string
			var failures [6]error
			var inits sync.WaitGroup
			for i := range said {
				inits.Go(func() { said[i], failures[i] = runOnBucket(t, c.BucketURL(), "init") })
			}
			inits.Wait()
			must(t, errors.Join(failures[:]...))
			must(t, c.AwaitReady(ctx))
			h, err := c.AwaitHead(ctx, "the nodes' own --replicas", func(h head.Head) bool { return h.Replicas == replicas })
			must(t, err)
			if all := strings.Join(said[:], ""); strings.Count(all, "Made cluster") != 1 || strings.Count(all, fmt.Sprintf("%x", h.Cluster)) != len(said) {
				t.Errorf("the cluster is %x, and the commands said:\n%s", h.Cluster, all)
			}
			_, err = clustertest.Client(t, c.Endpoints()...).Put(ctx, "key", "value")
			must(t, err)
		})
	}
}

func TestInitChangesNeitherAClusterNorItsRemains(t *testing.T) {
	t.Parallel()
	c := startWithKey(t)
	must(t, c.Nodes()[0].Stop(clustertest.Context(t)))
	requireInit := func(succeeds bool, want string) {
		t.Helper()
		before := files(t, c.BucketDir())
		if said, err := runOnBucket(t, c.BucketURL(), "init"); (err == nil) != succeeds || !strings.Contains(said, want) {
			t.Errorf("init ended with %v, having said: %s", err, said)
		}
		if !maps.EqualFunc(before, files(t, c.BucketDir()), bytes.Equal) {
			t.Error("init changed the bucket")
		}
	}
	requireInit(true, "Nothing was changed")
	must(t, os.WriteFile(c.ObjectPath("head"), []byte("rot"), 0o600))
	requireInit(false, "head is damaged")
	must(t, os.Remove(c.ObjectPath("head")))
	requireInit(false, "cairn recover")
}

func TestAStrangersObjectInThePrefixIsLeftAlone(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{NoInit: true, Replicas: 1}), clustertest.Context(t)
	path := c.ObjectPath("logs/access.log")
	must(t, os.WriteFile(path, []byte("GET /"), 0o600))
	must(t, c.Init(ctx, c.BucketURL()))
	n, err := c.AddNode()
	must(t, err)
	must(t, errors.Join(n.AwaitReady(ctx), n.Stop(ctx)))
	if kept, _ := os.ReadFile(path); string(kept) != "GET /" {
		t.Errorf("the object now holds %q", kept)
	}
}
