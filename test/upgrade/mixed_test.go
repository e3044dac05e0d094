package upgrade

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// These tests are about an operator who does not stop all nodes first, so they need the releases themselves.
var buildRelease = map[string]func() (string, error){
	"v0.2.0": sync.OnceValues(func() (string, error) { return cluster.BuildCommit(v020) }),
	"v0.4.0": sync.OnceValues(func() (string, error) { return cluster.BuildCommit(v040) }),
}

// withEachRelease runs a story on a cluster of each release.
func withEachRelease(t *testing.T, nodes int, story func(t *testing.T, c *cluster.Cluster, thisBuild string)) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	for name, build := range buildRelease {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			release, err := build()
			if errors.Is(err, cluster.ErrNoOlderBuild) {
				t.Skip(err)
			}
			must(t, err)
			thisBuild, err := cluster.Build()
			must(t, err)
			story(t, clustertest.Start(t, cluster.Config{Binary: release, Nodes: nodes, Replicas: nodes, Flags: []string{"--lease", "5s"}, EmulatorFlags: quickBucket}), thisBuild)
		})
	}
}

// keepWriting puts new keys through each node, until the function that it returns is called. That checks that every
// confirmed one is there, at the revision that it was given, and that no two were given the same.
func keepWriting(t *testing.T, c *cluster.Cluster) (requireKept func(at *cluster.Node)) {
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	var confirmed sync.Map // from revision to key
	for _, n := range c.Nodes() {
		client := clustertest.Client(t, n.ClientAddress)
		put := func(key string) error {
			soon, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			response, err := client.Put(soon, key, "")
			if err != nil {
				return err
			}
			if other, taken := confirmed.LoadOrStore(response.Header.Revision, key); taken {
				t.Errorf("%s and %s were both confirmed at revision %d", other, key, response.Header.Revision)
			}
			return nil
		}
		writers.Go(func() {
			for i := 0; wait.Sleep(ctx, 5*time.Millisecond) == nil; i++ {
				_ = put(fmt.Sprint(prefix, n.Name, "/", i)) // its node may be down
			}
		})
		if n.Running() {
			must(t, cluster.Await(clustertest.Context(t), "a first write", func(context.Context) error { return put(prefix + n.Name) }))
		}
	}
	return func(at *cluster.Node) {
		stop()
		writers.Wait()
		keys, err := clustertest.Client(t, at.ClientAddress).Get(clustertest.Context(t), prefix, clientv3.WithPrefix())
		must(t, err)
		for _, kv := range keys.Kvs {
			confirmed.CompareAndDelete(kv.ModRevision, string(kv.Key))
		}
		for revision, key := range confirmed.Range {
			t.Errorf("%s was confirmed at revision %d, and is lost", key, revision)
		}
	}
}

func TestUpgradingOneNodeAtATimeUnderLoadLosesNothing(t *testing.T) {
	withEachRelease(t, 3, upgradeOneNodeAtATime)
}

func upgradeOneNodeAtATime(t *testing.T, c *cluster.Cluster, thisBuild string) {
	requireKept := keepWriting(t, c)
	for _, n := range c.Nodes() {
		if err := n.Stop(clustertest.Context(t)); err != nil {
			t.Logf("%s could not leave, and keeps its disk: %v", n, err)
		}
		n.Binary = thisBuild
		must(t, n.Start())
		time.Sleep(3 * time.Second) // for the builds to run side by side
	}
	must(t, c.AwaitReady(clustertest.Context(t)))
	requireKept(c.Nodes()[0])
}

func TestALeaderOfTheReleaseThatWakesAfterTheUpgradeAnswersNobody(t *testing.T) {
	withEachRelease(t, 1, wakeTheOldLeader)
}

func wakeTheOldLeader(t *testing.T, c *cluster.Cluster, thisBuild string) {
	old := c.Nodes()[0]
	successor, err := c.NewNode()
	must(t, err)
	requireKept := keepWriting(t, c)
	old.Pause()
	successor.Binary = thisBuild
	must(t, successor.Start())
	must(t, successor.AwaitReady(clustertest.Context(t)))

	old.MayExit()
	old.Resume()
	client := clustertest.Client(t, old.ClientAddress)
	for _, op := range []clientv3.Op{clientv3.OpGet("key"), clientv3.OpPut("key", "")} {
		soon, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		if response, err := client.Do(soon, op); err == nil {
			t.Errorf("the old leader answered: %v, %v", response.Get(), response.Put())
		}
		cancel()
	}
	requireKept(successor)
}

func TestUpgradedNodesStandByAndTakeOverFromTheLastOldOne(t *testing.T) {
	withEachRelease(t, 3, standByAndTakeOver)
}

func standByAndTakeOver(t *testing.T, c *cluster.Cluster, thisBuild string) {
	ctx, requireKept := clustertest.Context(t), keepWriting(t, c)
	leader, err := c.Leader(ctx)
	must(t, err)
	before, err := c.Head(ctx)
	must(t, err)
	first, second, release := c.Others(leader)[0], c.Others(leader)[1], leader.Binary
	restart := func(n *cluster.Node, binary string) {
		t.Helper()
		must(t, n.Stop(ctx))
		n.Binary = binary
		must(t, n.Start())
	}
	awaitStandby := func(n *cluster.Node) {
		t.Helper()
		must(t, cluster.Await(ctx, "the standby", func(ctx context.Context) error {
			if _, err := n.Get(ctx, "/readyz"); err == nil || !strings.Contains(err.Error(), "stands by") {
				return fmt.Errorf("it says %v", err)
			}
			return nil
		}))
	}

	// The way back is open for as long as the old release leads.
	restart(first, thisBuild)
	awaitStandby(first)
	restart(first, release)
	must(t, c.AwaitReady(ctx))

	restart(first, thisBuild)
	extra, err := c.NewNode()
	must(t, err)
	extra.Binary = thisBuild
	must(t, extra.Start())
	awaitStandby(first)
	awaitStandby(extra)
	h, err := c.Head(ctx)
	must(t, err)
	must(t, cluster.Await(ctx, "it follows the bucket", func(ctx context.Context) error {
		metrics, err := first.Get(ctx, "/metrics")
		_, rest, _ := strings.Cut(string(metrics), "\netcd_debugging_mvcc_current_revision ")
		var revision float64
		if _, _ = fmt.Sscan(rest, &revision); err == nil && revision <= float64(h.Tip.Revision) {
			err = fmt.Errorf("its state stands still at revision %v", revision)
		}
		return err
	}))
	if h, err = c.Head(ctx); err != nil || h.Epoch != before.Epoch {
		t.Fatalf("the nodes that stand by have disturbed the leader, of epoch %d: %+v, %v", before.Epoch, h, err)
	}

	restart(second, thisBuild)
	if strings.HasSuffix(t.Name(), "v0.2.0") { // whose leader takes no petitions
		must(t, leader.Stop(ctx))
	}
	must(t, first.AwaitReady(ctx))
	leader.Kill()
	leader.Binary = thisBuild
	must(t, leader.Start())
	must(t, c.AwaitReady(ctx))
	requireKept(leader)
}

// The last writes are only on the disks, and two of those have been opened by this build.
func TestTheWayBackKeepsWhatWasConfirmedBeforeACrash(t *testing.T) {
	withEachRelease(t, 3, func(t *testing.T, c *cluster.Cluster, thisBuild string) {
		ctx, requireKept := clustertest.Context(t), keepWriting(t, c)
		leader, err := c.Leader(ctx)
		must(t, err)
		upgraded, release := []*cluster.Node{leader, c.Others(leader)[0]}, leader.Binary
		_, err = clustertest.Client(t, leader.ClientAddress).Put(ctx, "last", "")
		must(t, err)
		for _, n := range c.Nodes() {
			n.Pause() // or the leader may see the others die, and give the bucket everything
		}
		for _, n := range c.Nodes() {
			n.Kill()
		}
		for _, n := range upgraded {
			n.Binary = thisBuild
		}
		for _, n := range c.Nodes() {
			must(t, n.Start())
		}
		for _, n := range upgraded {
			must(t, cluster.Await(ctx, "it names the cause", func(ctx context.Context) error {
				if _, err := n.Get(ctx, "/readyz"); err == nil || !strings.Contains(err.Error(), "run the earlier release") {
					return fmt.Errorf("it says %v", err)
				}
				return nil
			}))
		}
		for _, n := range upgraded {
			n.Kill()
			n.Binary = release
			must(t, n.Start())
		}
		must(t, c.AwaitReady(ctx))
		if got, err := clustertest.Client(t, leader.ClientAddress).Get(ctx, "last"); err != nil || got.Count != 1 {
			t.Errorf("got %v, %v", got, err)
		}
		requireKept(leader)
	})
}
