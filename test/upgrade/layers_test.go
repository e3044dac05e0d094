package upgrade

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// The release's snapshots are the first layers of both lines, and in the end the only objects that have the cold values.
func TestSnapshotsBuildOnThoseOfTheReleaseThroughAKillABackupAndTheLossOfEveryDisk(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	release, err := buildRelease["v0.4.0"]()
	if errors.Is(err, cluster.ErrNoOlderBuild) {
		t.Skip(err)
	}
	must(t, err)
	thisBuild, err := cluster.Build()
	must(t, err)
	// With so little memory a part has 1 MiB, and so a layer may be as small.
	flags := []string{"--lease", "3s", "--memory-bytes", "256MiB", "--snapshot-bytes", "1MiB", "--retention", "1s", "--restore-period", "1s", "--delete-grace", "1s"}
	c := clustertest.Start(t, cluster.Config{Binary: release, Nodes: 1, Replicas: 1, Flags: flags, EmulatorFlags: quickBucket})
	node, want := c.Nodes()[0], map[string]string{}
	client := clustertest.Client(t, node.ClientAddress)
	put := func(key string, bytes int) {
		value := strings.Repeat(rand.Text(), bytes/26)
		must(t, cluster.Await(clustertest.Context(t), "a put", func(ctx context.Context) error {
			_, err := client.Put(ctx, key, value)
			return err
		}))
		want[key] = value
	}
	churnUntil := func(what string, wanted func(head.Head) bool) (h head.Head) {
		must(t, cluster.Await(clustertest.Context(t), what, func(ctx context.Context) (err error) {
			put("/hot", 200<<10)
			put(fmt.Sprint("/warm/", len(want)), 2000)
			if h, err = c.Head(ctx); err == nil && !wanted(h) {
				err = fmt.Errorf("the snapshots are %+v", h.Snapshots)
			}
			return err
		}))
		return h
	}
	requireAll := func(at *cluster.Node) {
		t.Helper()
		must(t, at.AwaitReady(clustertest.Context(t)))
		got, err := clustertest.Client(t, at.ClientAddress).Get(clustertest.Context(t), "/", clientv3.WithPrefix())
		if must(t, err); len(got.Kvs) != len(want) {
			t.Fatalf("there are %d keys, and not %d", len(got.Kvs), len(want))
		}
		for _, kv := range got.Kvs {
			if string(kv.Value) != want[string(kv.Key)] {
				t.Fatalf("%s has another value", kv.Key)
			}
		}
	}

	for i := range 12 {
		put(fmt.Sprint("/cold/", i), 200<<10)
	}
	old := churnUntil("two whole snapshots", func(h head.Head) bool { return len(h.Snapshots) > 1 && h.Snapshots[0].Weight > 12*200_000 })
	must(t, node.Stop(clustertest.Context(t)))
	node.Binary = thisBuild
	must(t, node.Start())
	buildsOnTheRelease := func(s head.Snapshot) bool { return s.Epoch > old.Epoch && s.Chain()[0].Epoch <= old.Epoch }
	churnUntil("a snapshot with layers", func(h head.Head) bool { return buildsOnTheRelease(h.NewestSnapshot()) })
	node.Kill()
	must(t, node.Start())
	churnUntil("no other snapshots", func(h head.Head) bool {
		return !slices.ContainsFunc(h.Snapshots, func(s head.Snapshot) bool { return !buildsOnTheRelease(s) })
	})

	must(t, node.Stop(clustertest.Context(t)))
	must(t, node.WipeDisk())
	must(t, node.Start())
	requireAll(node)
	file := filepath.Join(t.TempDir(), "snapshot.db")
	saveSnapshot(t, client, file)
	must(t, node.Stop(clustertest.Context(t)))

	backup, restored, imported := bucketBeside(c, "backup"), bucketBeside(c, "restored"), bucketBeside(c, "imported")
	for _, args := range [][]string{
		{"verify", "--bucket", c.BucketURL()},
		{"inspect", "objects", "--bucket", c.BucketURL()},
		{"backup", "--bucket", c.BucketURL(), "--to", backup},
		{"verify", "--bucket", backup},
		{"restore", "--bucket", backup, "--to", restored},
		{"import", file, "--bucket", imported},
	} {
		run(t, thisBuild, args...)
	}
	for _, url := range []string{restored, imported} {
		other, err := c.NewNode("--bucket", url)
		must(t, err)
		other.Binary = thisBuild
		must(t, other.Start())
		requireAll(other)
	}
}
