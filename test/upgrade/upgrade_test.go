package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// cairn runs one of this build's tools on the cluster's bucket.
func cairn(t *testing.T, c *cluster.Cluster, args ...string) {
	t.Helper()
	binary, err := cluster.Build()
	must(t, err)
	run(t, binary, append(args, "--bucket", c.BucketURL())...)
}

func addNodes(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	for range c.Replicas() {
		_, err := c.AddNode()
		must(t, err)
	}
	must(t, c.AwaitReady(clustertest.Context(t)))
}

func TestWhatAReleaseStoredOpensInPlaceWithItsHistoryAndRevisions(t *testing.T) {
	t.Parallel()
	for _, f := range fixtures {
		if f.saved {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			clustertest.SkipIfShort(t)
			t.Parallel()
			dir, want := f.unpack(t)
			env, flags := f.key(t)
			c := clustertest.Start(t, cluster.Config{Dir: dir, Env: env, Replicas: f.nodes, EmulatorFlags: quickBucket})
			old, err := c.Head(clustertest.Context(t))
			must(t, err)
			if f.crashed && f.nodes > 1 && int64(old.Tip.Revision) >= want.Revision {
				t.Fatal("the bucket has every write, so this fixture does not test the logs")
			}
			if spilled, _ := filepath.Glob(filepath.Join(dir, "*", "backlog", "*")); f.backlog && len(spilled) == 0 {
				t.Fatal("no disk has a backlog, so this fixture does not test one")
			}
			requireWhole := func() {
				t.Helper()
				requireSame(t, "the present", readPresent(t, c), want.Present)
				requireSame(t, "the history", readHistory(t, c, want.Compacted, want.Revision), want.History)
				requireRemembered(t, c, want.Receipts)
			}
			cairn(t, c, append([]string{"verify"}, flags...)...)
			addNodes(t, c)
			requireWhole()
			put, err := signIn(t, c, "root").Put(clustertest.Context(t), "new", "")
			must(t, err)
			if put.Header.Revision != want.Revision+1 || put.Header.ClusterId != old.Cluster {
				t.Errorf("after revision %d of cluster %x, a put got %v", want.Revision, old.Cluster, put.Header)
			}

			// The bucket alone now has it all.
			for _, n := range c.Nodes() {
				must(t, n.Stop(clustertest.Context(t)))
				must(t, n.WipeDisk())
			}
			cairn(t, c, append([]string{"verify"}, flags...)...)
			for _, n := range c.Nodes() {
				must(t, n.Start())
			}
			must(t, c.AwaitReady(clustertest.Context(t)))
			requireWhole()
		})
	}
}

func TestABackupThatAReleaseMadeIsRestoredAndGoesOnGrowing(t *testing.T) {
	t.Parallel()
	for _, f := range fixtures {
		if !f.backedUp {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			clustertest.SkipIfShort(t)
			t.Parallel()
			dir, want := f.unpack(t)
			env, flags := f.key(t)
			c := clustertest.Start(t, cluster.Config{Dir: dir, Env: env, Replicas: f.nodes, EmulatorFlags: quickBucket})
			binary, err := cluster.Build()
			must(t, err)
			backup := bucketBeside(c, backupPrefix)
			requireRestored := func(revision int64) {
				t.Helper()
				restored := clustertest.Start(t, cluster.Config{Env: env, Replicas: 1, EmulatorFlags: quickBucket})
				run(t, binary, append([]string{"verify", "--bucket", backup}, flags...)...)
				run(t, binary, append([]string{"restore", "--bucket", backup, "--revision", fmt.Sprint(revision), "--to", restored.BucketURL()}, flags...)...)
				addNodes(t, restored)
				requireSame(t, "the restored keys", readKeys(t, signIn(t, restored, "reader"), 0), readKeys(t, signIn(t, c, "reader"), revision))
			}
			addNodes(t, c)
			requireRestored(want.BackedUp)
			cairn(t, c, append([]string{"backup", "--to", backup}, flags...)...)
			requireRestored(want.Revision)
		})
	}
}

func TestASnapshotThatAnEarlierBuildSavedIsImportedWhole(t *testing.T) {
	t.Parallel()
	for _, f := range fixtures {
		if !f.saved {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Config{EmulatorFlags: quickBucket})
			dir, want := f.unpack(t)
			cairn(t, c, "import", filepath.Join(dir, snapshotFile))
			addNodes(t, c)
			requireSame(t, "the present", readPresent(t, c), want.Present)
			put, err := signIn(t, c, "root").Put(clustertest.Context(t), "new", "")
			must(t, err)
			if put.Header.Revision <= want.Revision {
				t.Errorf("revision %d was used again: the source had reached %d", put.Header.Revision, want.Revision)
			}
		})
	}
}
