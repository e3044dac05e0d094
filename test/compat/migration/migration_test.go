// Package migration moves a store from real etcd into Cairn, and out again.
package migration

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

func run(t *testing.T, binary string, args ...string) (string, error) {
	cmd := exec.CommandContext(clustertest.Context(t), binary, args...)
	cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=operator", "AWS_SECRET_ACCESS_KEY=none")
	said, err := cmd.CombinedOutput()
	return string(said), err
}

func mustRun(t *testing.T, binary string, args ...string) string {
	t.Helper()
	said, err := run(t, binary, args...)
	require.NoError(t, err, said)
	return said
}

func save(t *testing.T, c *clientv3.Client, flags ...string) (file string) {
	file = filepath.Join(t.TempDir(), "snapshot.db")
	mustRun(t, target.EtcdTool(t, "etcdctl"), append(flags, "--endpoints", c.Endpoints()[0], "snapshot", "save", file)...)
	return file
}

// revisionIn returns what etcd's own tool says of a file.
func revisionIn(t *testing.T, file string) int64 {
	said, err := exec.CommandContext(clustertest.Context(t), target.EtcdTool(t, "etcdutl"), "snapshot", "status", file, "-w", "json").Output()
	require.NoError(t, err)
	var status struct{ Revision int64 }
	require.NoError(t, json.Unmarshal(said, &status))
	return status.Revision
}

// requireJump checks that a jump was neither shorter nor longer than it should be.
func requireJump(t *testing.T, from, to int64) {
	t.Helper()
	require.Greater(t, to, from+entry.JumpMin/2)
	require.Less(t, to, from+10*entry.JumpMin)
}

// export is save for Cairn, which must be at that revision.
func export(t *testing.T, c *clientv3.Client, revision int64) (file string) {
	file = save(t, c)
	requireJump(t, revision, revisionIn(t, file))
	return file
}

// importInto returns the revision that the command reports.
func importInto(t *testing.T, c *cluster.Cluster, file string) (revision int64) {
	cairn, err := cluster.Build()
	require.NoError(t, err)
	from, began := revisionIn(t, file), time.Now()
	said := mustRun(t, cairn, "import", file, "--bucket", c.BucketURL())
	t.Logf("%simport took %v", said, time.Since(began))
	_, reported, _ := strings.Cut(said, "goes on from revision")
	_, err = fmt.Sscan(reported, &revision)
	require.NoError(t, err, said)
	requireJump(t, from, revision)
	return revision
}

func intoCairn(t *testing.T, file string) *clientv3.Client {
	c := clustertest.Start(t, cluster.Config{})
	cairn, err := cluster.Build()
	require.NoError(t, err)
	revision := importInto(t, c, file)
	again, err := run(t, cairn, "import", file, "--bucket", c.BucketURL())
	require.Error(t, err)
	require.Contains(t, again, "already holds a cluster")
	for range 3 {
		_, err := c.AddNode()
		require.NoError(t, err)
	}
	require.NoError(t, c.AwaitReady(clustertest.Context(t)))
	mustRun(t, cairn, "verify", "--bucket", c.BucketURL())
	head, err := c.Head(clustertest.Context(t))
	require.NoError(t, err)
	require.Equal(t, revision, head.Tip.Revision)
	client := clustertest.Client(t, c.Endpoints()[0])
	status, err := client.Status(clustertest.Context(t), c.Endpoints()[0])
	if !errors.Is(err, rpctypes.ErrUserEmpty) {
		require.NoError(t, err)
		require.Equal(t, revision, status.Header.Revision)
	}
	return client
}

func intoEtcd(t *testing.T, file string, flags ...string) *clientv3.Client {
	etcdutl, dir := target.EtcdTool(t, "etcdutl"), t.TempDir()
	mustRun(t, etcdutl, "snapshot", "status", file)
	mustRun(t, etcdutl, append([]string{"snapshot", "restore", file, "--data-dir", dir}, flags...)...)
	return startEtcd(t, "--data-dir", dir)
}

func startEtcd(t *testing.T, flags ...string) *clientv3.Client {
	return clustertest.Client(t, target.StartEtcd(t, 1, flags...).Endpoints()...)
}

// churn overwrites, deletes, creates anew and leases keys, and ends with a deletion.
func churn(t *testing.T, c *clientv3.Client) (revision int64) {
	ctx := clustertest.Context(t)
	lease, err := c.Grant(ctx, 3600)
	require.NoError(t, err)
	key := func(i int) string { return fmt.Sprintf("/k/\xff%02d", i%23) }
	for i := range 61 {
		ops := [][]clientv3.Op{
			{clientv3.OpDelete(key(i), clientv3.WithRange(key(i+2)))},
			{clientv3.OpPut(key(i), strings.Repeat("v", 1000*i))},
			{clientv3.OpPut(key(i+1), "", clientv3.WithLease(lease.ID)), clientv3.OpPut(key(i), "together")},
		}[i%3]
		response, err := c.Txn(ctx).Then(ops...).Commit()
		require.NoError(t, err)
		revision = response.Header.Revision
	}
	return revision
}

// contents returns all that a move keeps.
func contents(t *testing.T, c *clientv3.Client) map[string]string {
	ctx := clustertest.Context(t)
	keys, err := c.Get(ctx, "", clientv3.WithPrefix())
	require.NoError(t, err)
	all := map[string]string{}
	for _, kv := range keys.Kvs {
		all[string(kv.Key)] = fmt.Sprint(kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease, " ", string(kv.Value))
	}
	leases, err := c.Leases(ctx)
	require.NoError(t, err)
	for _, l := range leases.Leases {
		lease, err := c.TimeToLive(ctx, l.ID, clientv3.WithAttachedKeys())
		require.NoError(t, err)
		all[fmt.Sprint("lease ", l.ID)] = fmt.Sprint(lease.GrantedTTL, len(lease.Keys))
	}
	return all
}

func revisionOf(t *testing.T, c *clientv3.Client) int64 {
	response, err := c.Get(t.Context(), "any")
	require.NoError(t, err)
	return response.Header.Revision
}

// requireWatchersListAgain checks that those who had seen the source at one of the revisions
// are told to list again, as is any watch from before the jump, and that one who then lists misses nothing.
func requireWatchersListAgain(t *testing.T, c *clientv3.Client, seen ...int64) {
	ctx, listed := clustertest.Context(t), revisionOf(t, c)
	_, err := c.Put(ctx, "next", "")
	require.NoError(t, err)
	next := <-c.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(listed+1))
	require.Len(t, next.Events, 1)
	require.Equal(t, listed+1, next.Events[0].Kv.ModRevision)
	for _, revision := range append(seen, listed-3, listed-2) {
		require.Greater(t, listed, revision)
		old := <-c.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision+1))
		require.ErrorIs(t, old.Err(), rpctypes.ErrCompacted, "after revision %d", revision)
	}
}

// Each source goes on after its snapshot, as it does by itself when key leases expire.
func TestTheRoundTripKeepsKeysRevisionsAndLeases(t *testing.T) {
	t.Parallel()
	etcd := startEtcd(t)
	_, err := etcd.Compact(t.Context(), churn(t, etcd))
	require.NoError(t, err)
	revision := churn(t, etcd)

	cairn := intoCairn(t, save(t, etcd))
	require.Equal(t, contents(t, etcd), contents(t, cairn))
	requireWatchersListAgain(t, cairn, revision-2, revision-1, revision, churn(t, etcd))
	revision = churn(t, cairn)

	file := export(t, cairn, revision)
	back := intoEtcd(t, file)
	require.Equal(t, revisionIn(t, file), revisionOf(t, back))
	require.Equal(t, contents(t, cairn), contents(t, back))
	later, start := churn(t, cairn), revisionOf(t, back)
	requireWatchersListAgain(t, back, revision-2, revision-1, revision, later)
	require.Equal(t, later-revision+1, churn(t, back)-start)
}

func TestABumpedRevisionIsPassed(t *testing.T) {
	t.Parallel()
	etcd := startEtcd(t)
	churn(t, etcd)
	bumped := intoEtcd(t, save(t, etcd), "--bump-revision", "1000000000000000", "--mark-compacted") // past the clock
	cairn := intoCairn(t, save(t, bumped))
	require.Equal(t, contents(t, bumped), contents(t, cairn))
	requireWatchersListAgain(t, cairn, revisionOf(t, bumped))
}

func TestABumpOnTheWayOutCountsFromTheStoresRevision(t *testing.T) {
	t.Parallel()
	cairn := clustertest.Client(t, target.StartCairn(t).Endpoints()...)
	file := export(t, cairn, churn(t, cairn))
	etcd := intoEtcd(t, file, "--bump-revision", "1000", "--mark-compacted")
	require.Equal(t, contents(t, cairn), contents(t, etcd))
	require.Equal(t, revisionIn(t, file), revisionOf(t, intoEtcd(t, file)))
	require.Equal(t, revisionIn(t, file)+1000, revisionOf(t, etcd))
	_, err := etcd.Compact(t.Context(), churn(t, etcd), clientv3.WithCompactPhysical())
	require.NoError(t, err)
}

func TestTheRoundTripKeepsUsersAndRoles(t *testing.T) {
	t.Parallel()
	etcdctl := func(c *clientv3.Client, args string) string {
		said, err := run(t, target.EtcdTool(t, "etcdctl"), append(strings.Fields(args), "--endpoints", c.Endpoints()[0])...)
		return fmt.Sprint(err, said[max(0, strings.Index(said, "Error:")):])
	}
	answers := func(c *clientv3.Client) (all []string) {
		for _, args := range []string{
			"get /a/key", "--user alice:wrong get /a/key", "--user alice:hers put /a/key value", "--user alice:hers put /b/key value",
			"--user root:secret auth status", "--user root:secret user list", "--user root:secret user get alice --detail",
		} {
			all = append(all, etcdctl(c, args))
		}
		return all
	}
	etcd := startEtcd(t)
	for _, args := range []string{
		"user add root:secret", "user grant-role root root", "user add alice:hers", "user add machine --no-password",
		"role add a", "role grant-permission a --prefix readwrite /a/", "user grant-role alice a", "auth enable",
	} {
		require.Contains(t, etcdctl(etcd, args), "<nil>")
	}
	want := answers(etcd)
	require.Contains(t, want[3], "permission denied")
	cairn := intoCairn(t, save(t, etcd, "--user", "root:secret"))
	require.Equal(t, want, answers(cairn))
	file := save(t, cairn, "--user", "root:secret")
	require.Equal(t, want, answers(intoEtcd(t, file)))
}
