package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// cairn runs a command to its end, and returns what it printed.
func cairn(t *testing.T, args ...string) string {
	t.Helper()
	binary, err := cluster.Build()
	must(t, err)
	cmd := exec.CommandContext(clustertest.Context(t), binary, args...)
	cmd.Stderr = os.Stderr
	output, err := cmd.Output()
	must(t, err)
	return string(output)
}

func awaitStatus(t *testing.T, bucket, what string, wanted func(status.Cluster) bool) (s status.Cluster) {
	t.Helper()
	must(t, cluster.Await(clustertest.Context(t), what, func(context.Context) error {
		printed := cairn(t, "status", "--json", "--bucket", bucket)
		s = status.Cluster{}
		if must(t, json.Unmarshal([]byte(printed), &s)); !wanted(s) {
			return fmt.Errorf("the status is %s", printed)
		}
		return nil
	}))
	return s
}

// whole reports whether three nodes answer, vote and have caught up.
func whole(s status.Cluster) bool {
	return s.Leader != "" && len(s.Voters) == 3 && !slices.ContainsFunc(s.Nodes, func(n status.Node) bool {
		return n.Report == nil || n.Report.NotReady != "" || n.Lag == nil
	})
}

func requireMatches(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).MatchString(text) {
			t.Errorf("nothing matches %q in:\n%s", pattern, text)
		}
	}
}

func awaitMetric(t *testing.T, n *cluster.Node, pattern string) {
	t.Helper()
	must(t, cluster.Await(clustertest.Context(t), pattern, func(ctx context.Context) error {
		metrics, err := n.Get(ctx, "/metrics")
		if err == nil && !regexp.MustCompile("(?m)^"+pattern+"$").Match(metrics) {
			err = fmt.Errorf("the metrics are:\n%s", metrics)
		}
		return err
	}))
}

func TestStatusWorksUntilAndAfterTheLastNodeIsGone(t *testing.T) {
	t.Parallel()
	// Two runs of the command are compared, so a busy machine must not change the leader between them.
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--leader-timeout", "5s"}})
	_, err := clustertest.Client(t, c.Endpoints()...).Put(clustertest.Context(t), "key", "value")
	must(t, err)
	s := awaitStatus(t, c.BucketURL(), "a flushed write", func(s status.Cluster) bool { return whole(s) && s.Flushed == 2 })
	table := func() string { return cairn(t, "status", "--bucket", c.BucketURL()) }
	requireMatches(t, table(), `^leader +`+s.Leader, `^lease +held by `+s.Leader, `^voters +n0 n1 n2 `, `^`+s.Leader+` +leader +2 +0 `, `^n\d +voter +2 +\d`)

	must(t, c.Nodes()[0].Stop(clustertest.Context(t)))
	// The two that are left die as at one instant. A leader that outlived the other by a
	// few milliseconds would tell the bucket, which from then on would confirm the writes.
	for _, n := range c.Nodes() {
		must(t, c.Emulator().SetClient(clustertest.Context(t), n.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	}
	for _, n := range c.Nodes() {
		n.Kill()
	}
	requireMatches(t, table(), `^leader +none`, `^bucket +at revision 2; later writes may be`, `^n0 +stopped`, `^n1 +no answer`, `^n2 +no answer`)
}

func TestStatusSaysThatTheBucketHasEveryWriteIfTheLastNodeOutlivedTheOtherVoter(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 2})
	awaitStatus(t, c.BucketURL(), "two voters", func(s status.Cluster) bool { return len(s.Voters) == 2 })
	leader, err := c.Leader(clustertest.Context(t))
	must(t, err)
	c.Others(leader)[0].Kill()
	_, err = clustertest.Client(t, leader.ClientAddress).Put(clustertest.Context(t), "key", "value")
	must(t, err)
	awaitStatus(t, c.BucketURL(), "no voters", func(s status.Cluster) bool { return len(s.Voters) == 0 })
	leader.Kill()
	requireMatches(t, cairn(t, "status", "--bucket", c.BucketURL()), `^leader +none`, `^bucket +at revision 2, with every confirmed write`)
}

func TestMetricsFollowWritesWatchersAndTheBucketAndShowNoData(t *testing.T) {
	t.Parallel()
	const secret = "hunter2"
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--log-level", "debug"}, Env: []string{"AWS_SECRET_ACCESS_KEY=" + secret}})
	n, client, ctx := c.Nodes()[0], clustertest.Client(t, c.Endpoints()...), clustertest.Context(t)
	<-client.Watch(ctx, secret, clientv3.WithCreatedNotify())
	_, err := client.Put(ctx, secret, secret)
	must(t, err)
	_, err = client.Get(ctx, secret)
	must(t, err)
	for _, metric := range []string{
		`cairn_role{role="leader"} 1`, `cairn_committed_revision 2`, `cairn_flushed_revision 2`, `cairn_keys 1`, `cairn_watchers 1`,
		`cairn_write_duration_seconds_count 1`, `cairn_read_duration_seconds_count 1`, `cairn_log_sync_duration_seconds_count [1-9]\d*`,
		`cairn_bucket_bytes_total{operation="put"} [1-9]\d*`,
	} {
		awaitMetric(t, n, metric)
	}
	must(t, c.Emulator().Set(ctx, emulator.Settings{FailureRate: 1}))
	awaitMetric(t, n, `cairn_bucket_errors_total{operation="put"} [1-9]\d+`)

	shown := n.Log()
	for _, path := range []string{"/", "/metrics", "/status", status.ReportPath} {
		body, err := n.Get(ctx, path)
		must(t, err)
		shown += string(body)
	}
	if strings.Contains(shown, secret) {
		t.Errorf("a key, a value or a credential is shown:\n%s", shown)
	}
}

func TestANodeStopsServingWhileItIsStranded(t *testing.T) {
	t.Parallel()
	ctx := clustertest.Context(t)
	// The long timeout is for the pauses below. A kill is noticed at once all the same.
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--leader-timeout", "5s"}})
	awaitStatus(t, c.BucketURL(), "three voters", whole)
	leader, err := c.Leader(ctx)
	must(t, err)
	survivor := c.Others(leader)[0]
	// Both are paused first, so that the leader cannot drop the third node from the
	// voters, and that node cannot help the survivor to take over once the leader is dead.
	for _, n := range c.Others(survivor) {
		n.Pause()
	}
	for _, n := range c.Others(survivor) {
		n.Kill()
	}
	await := func(what string, holds func(ctx context.Context) bool) {
		t.Helper()
		must(t, cluster.Await(ctx, what, func(ctx context.Context) error {
			if !holds(ctx) {
				return errors.New("not yet")
			}
			return nil
		}))
	}
	answers := func(ctx context.Context, path string) bool {
		_, err := survivor.Get(ctx, path)
		return err == nil
	}
	await("it to stop serving", func(ctx context.Context) bool { return !answers(ctx, "/serving") && answers(ctx, "/livez") })

	for _, n := range c.Others(survivor) {
		must(t, n.Start())
	}
	await("it to serve again", func(ctx context.Context) bool { return answers(ctx, "/serving") })
}

func TestReadinessSaysWhatIsMissing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3})
	awaitAnswer := func(n *cluster.Node, want string) {
		t.Helper()
		must(t, cluster.Await(clustertest.Context(t), want, func(ctx context.Context) error {
			if body, err := n.Get(ctx, "/readyz"); err == nil || !strings.Contains(string(body), want) {
				return fmt.Errorf("/readyz gave %q, %v", body, err)
			}
			_, err := n.Get(ctx, "/livez")
			return err
		}))
	}
	leader, err := c.Leader(clustertest.Context(t))
	must(t, err)
	survivor, other := c.Others(leader)[0], c.Others(leader)[1]
	// Pause waits until every thread has stopped. One after the other, that could leave time for a takeover.
	var pauses sync.WaitGroup
	pauses.Go(other.Pause)
	pauses.Go(leader.Pause)
	pauses.Wait()
	awaitAnswer(survivor, "waiting for voters")

	must(t, c.Emulator().Set(clustertest.Context(t), emulator.Settings{FailureRate: 1}))
	newcomer, err := c.AddNode()
	must(t, err)
	awaitAnswer(newcomer, "waiting for the bucket")
}

func TestProfilesAreServedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := startWithKey(t)
	profiled, err := c.AddNode("--enable-pprof")
	must(t, err)
	must(t, profiled.AwaitReady(clustertest.Context(t)))
	_, err = profiled.Get(clustertest.Context(t), "/debug/pprof/heap")
	must(t, err)
	if _, err := c.Nodes()[0].Get(clustertest.Context(t), "/debug/pprof/heap"); err == nil {
		t.Error("a node served a profile by default")
	}
}

func TestVersionAndCompletion(t *testing.T) {
	requireMatches(t, cairn(t, "version"), `^cairn \S+ \(etcd API 3\.`)
	requireMatches(t, cairn(t, "completion", "bash"), `complete .* cairn$`)
	requireMatches(t, cairn(t, "__complete", "status", "--bu"), `^--bucket\b`)
}

// Its open files would go on taking entries that no later process could find.
func TestANodeWhoseDataDirectoryIsDeletedLeavesTheVotersAndStops(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3}), clustertest.Context(t)
	n, err := c.Leader(ctx)
	must(t, err)
	n.MayExit()
	must(t, os.Rename(n.DataDir, n.DataDir+".deleted")) // at once, though the node is adding files
	if err := n.AwaitExit(ctx); err == nil || n.Running() {
		t.Fatalf("the node should have exited with an error: %v", err)
	}
	requireMatches(t, n.Log(), "left the cluster", "^cairn: .*deleted or replaced")
	must(t, n.Start())
	must(t, c.AwaitReady(ctx))
}

func TestReadsGoOnIfTheLeadersDataDirectoryIsDeletedDuringAnOutage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--lease", "5m", "--leader-timeout", "5s"}})
	ctx := clustertest.Context(t)
	n, err := c.Leader(ctx)
	must(t, err)
	must(t, c.Emulator().Set(ctx, emulator.Settings{FailureRate: 1}))
	n.MayExit()
	must(t, os.Rename(n.DataDir, n.DataDir+".deleted"))
	must(t, cluster.Await(ctx, "it to notice, and to be no longer ready", func(ctx context.Context) error {
		if _, err := n.Get(ctx, "/readyz"); err == nil || !strings.Contains(n.Log(), "the local log is gone") {
			return errors.New("it has not")
		}
		return nil
	}))
	must(t, errorOf(clustertest.Client(t, c.Others(n)[0].ClientAddress).Get(ctx, "key")))
	must(t, c.Emulator().Set(ctx, emulator.Settings{}))
	if err := n.AwaitExit(clustertest.Context(t)); err == nil || n.Running() {
		t.Fatalf("the node should have exited with an error once the bucket was back: %v", err)
	}
}

// The exit status is all that tells a script whether it may throw the disk away.
func TestAStopBeforeJoiningIsNotCleanIfTheClusterMayNeedTheDisk(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3}), clustertest.Context(t)
	old := c.Nodes()[0]
	must(t, c.Emulator().Set(ctx, emulator.Settings{FailureRate: 1}))
	old.Kill()
	must(t, old.Start())
	fresh, err := c.AddNode()
	must(t, err)
	for _, n := range []*cluster.Node{old, fresh} {
		must(t, cluster.Await(ctx, "it to wait for the bucket", func(ctx context.Context) error {
			if body, err := n.Get(ctx, "/readyz"); !strings.Contains(string(body), "waiting for the bucket") {
				return fmt.Errorf("/readyz gave %q, %v", body, err)
			}
			return nil
		}))
	}
	must(t, fresh.Stop(ctx))
	if err := old.Stop(ctx); err == nil || !strings.Contains(err.Error(), "may need this node's disk") {
		t.Errorf("a voter's stop ended with %v", err)
	}
}
