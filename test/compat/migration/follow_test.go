package migration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

const switched = "switched at revision"

// history returns each event of some revisions, with what it replaced.
func history(t *testing.T, c *clientv3.Client, from, through int64) (events []string) {
	ctx, cancel := context.WithCancel(clustertest.Context(t))
	defer cancel()
	for r := range c.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(from), clientv3.WithPrevKV()) {
		require.NoError(t, r.Err())
		for _, e := range r.Events {
			events = append(events, fmt.Sprint(e.Type, e.Kv, e.PrevKv))
		}
		if n := len(r.Events); n > 0 && r.Events[n-1].Kv.ModRevision >= through {
			return events
		}
	}
	t.Fatalf("the watch from %d never reached %d", from, through)
	return nil
}

// many makes calls at once.
func many(t *testing.T, count int, call func(ctx context.Context, i int) error) {
	calls, ctx := errgroup.WithContext(clustertest.Context(t))
	calls.SetLimit(128)
	for i := range count {
		calls.Go(func() error { return call(ctx, i) })
	}
	require.NoError(t, calls.Wait())
}

// writeUntilFenced makes all kinds of writes. Its result waits for etcd to refuse them, and returns the last revision that was confirmed.
func writeUntilFenced(t *testing.T, c *clientv3.Client) (wait func() int64) {
	var writers sync.WaitGroup
	var confirmed [4]atomic.Int64
	ctx := t.Context()
	key := func() string { return fmt.Sprintf("/w/%02d", rand.N(1+rand.N(100))) }
	write := func() (*clientv3.TxnResponse, error) {
		switch rand.N(10) {
		case 0:
			return c.Txn(ctx).Then(clientv3.OpDelete(key()[:4], clientv3.WithPrefix())).Commit()
		case 1:
			l, err := c.Grant(ctx, 2)
			if err != nil {
				return nil, err
			}
			return c.Txn(ctx).Then(clientv3.OpPut(fmt.Sprint("/z/", l.ID), "", clientv3.WithLease(l.ID)), clientv3.OpPut(key(), "leased", clientv3.WithLease(l.ID))).Commit()
		}
		return c.Txn(ctx).Then(clientv3.OpPut(key(), strings.Repeat(fmt.Sprint(rand.Int64()), rand.N(30)))).Commit()
	}
	for i := range confirmed {
		writers.Go(func() {
			for range time.Tick(10 * time.Millisecond) {
				if r, err := write(); err == nil {
					confirmed[i].Store(r.Header.Revision)
				} else if errors.Is(err, rpctypes.ErrCorrupt) || ctx.Err() != nil {
					return
				}
			}
		})
	}
	t.Cleanup(writers.Wait)
	return func() (last int64) {
		writers.Wait()
		for i := range confirmed {
			last = max(last, confirmed[i].Load())
		}
		return last
	}
}

// writes returns the error of each kind of write.
func writes(t *testing.T, c *clientv3.Client, lease clientv3.LeaseID) []error {
	ctx, failure := clustertest.Context(t), func(_ any, err error) error { return err }
	return []error{
		failure(c.Put(ctx, "/held", "")), failure(c.Delete(ctx, "/held")), failure(c.Txn(ctx).Then(clientv3.OpDelete("/held")).Commit()),
		failure(c.Grant(ctx, 60)), failure(c.Revoke(ctx, lease)), failure(c.Compact(ctx, 100)),
	}
}

func verify(t *testing.T, c *target.Cairn) {
	cairn, err := cluster.Build()
	require.NoError(t, err)
	mustRun(t, cairn, "verify", "--bucket", c.BucketURL())
}

func TestAMoveUnderLoadKeepsEveryRevisionThroughKills(t *testing.T) {
	t.Parallel()
	ctx, members := t.Context(), target.StartEtcd(t, 3)
	etcd := clustertest.Client(t, members.Endpoints()...)
	compacted := churn(t, etcd)
	_, err := etcd.Compact(ctx, compacted, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	churn(t, etcd)
	lastConfirmed := writeUntilFenced(t, etcd)

	nodes, follower := target.StartFollowing(t, members.Endpoints(), clustertest.Start(t, cluster.Config{EmulatorFlags: []string{"--latency", "5ms"}}))
	cairn := clustertest.Client(t, nodes.Endpoints()...)
	held, err := etcd.Grant(ctx, 600)
	require.NoError(t, err)
	_, err = etcd.Put(ctx, "/held", "", clientv3.WithLease(held.ID))
	require.NoError(t, err)
	_, read := cairn.Get(ctx, "/held")
	_, saved := cairn.SnapshotWithVersion(ctx)
	for _, err := range append(writes(t, cairn, held.ID), read, saved) {
		require.ErrorContains(t, err, "follows an etcd")
	}

	// It then lacks several thousand revisions, of which one is larger than any request may be.
	follower.Kill()
	many(t, 3100, func(ctx context.Context, i int) error {
		_, err := etcd.Put(ctx, fmt.Sprintf("/long/%0700d", i), "")
		return err
	})
	_, err = etcd.Delete(ctx, "/long/", clientv3.WithPrefix())
	require.NoError(t, err)
	follower = target.Follow(t, members.Endpoints(), nodes.Cluster)
	follower.Await("msg=following")
	nodes.Restart(nodes.KillLeader())
	members.Restart(members.KillLeader())

	killed := target.Switch(t, members.Endpoints(), nodes.Cluster)
	killed.Await("stopping etcd's writes")
	confirmed := lastConfirmed()
	killed.Kill()
	target.Switch(t, members.Endpoints(), nodes.Cluster).Ends(0, switched)
	last := revisionOf(t, etcd)
	follower.Await("stop it now")
	require.GreaterOrEqual(t, last, confirmed)

	// The leases of 2 s that were alive at the switch expire on Cairn, and never on etcd.
	leased := func(c *clientv3.Client) int64 {
		r, err := c.Get(ctx, "/z/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err != nil {
			return -1
		}
		return r.Count
	}
	want := history(t, etcd, compacted, last)
	require.Equal(t, want, history(t, cairn, compacted, last)[:len(want)])
	nodes.RestartFromBucket()
	require.Equal(t, want, history(t, cairn, compacted, last)[:len(want)])
	verify(t, nodes)
	require.Eventually(t, func() bool { return leased(cairn) == 0 }, clustertest.Patience, 50*time.Millisecond)
	require.Positive(t, leased(etcd))
	for _, err := range writes(t, etcd, held.ID) {
		require.ErrorIs(t, err, rpctypes.ErrCorrupt)
	}
	require.Equal(t, last, revisionOf(t, etcd))
	lease, err := cairn.TimeToLive(ctx, held.ID, clientv3.WithAttachedKeys())
	require.NoError(t, err)
	require.Equal(t, "600 [/held]", fmt.Sprintf("%d %s", lease.GrantedTTL, lease.Keys))
	require.NoError(t, errors.Join(writes(t, cairn, held.ID)...))
	require.True(t, follower.Running())
	members.Stop()
	follower.Ends(0, fmt.Sprintf("%s %d:", switched, last))
}

func TestAWatchMayStartWhereverItCouldOnEtcd(t *testing.T) {
	t.Parallel()
	compact := func(t *testing.T, etcd *clientv3.Client) *clientv3.Client {
		_, err := etcd.Compact(t.Context(), revisionOf(t, etcd), clientv3.WithCompactPhysical())
		require.NoError(t, err)
		return etcd
	}
	for name, prepare := range map[string]func(*testing.T, *clientv3.Client) *clientv3.Client{
		"empty": func(_ *testing.T, etcd *clientv3.Client) *clientv3.Client { return etcd },
		"compacted at a put": func(t *testing.T, etcd *clientv3.Client) *clientv3.Client {
			many(t, 2, func(ctx context.Context, i int) error {
				_, err := etcd.Txn(ctx).Then(clientv3.OpPut("b", fmt.Sprintf("%999d", i)), clientv3.OpPut("a", fmt.Sprintf("%888d", i))).Commit()
				return err
			})
			return compact(t, etcd)
		},
		"bumped": func(t *testing.T, etcd *clientv3.Client) *clientv3.Client {
			churn(t, etcd)
			return intoEtcd(t, save(t, etcd), "--bump-revision", "1000000000000000", "--mark-compacted")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := prepare(t, startEtcd(t))
			oldest := revisionOf(t, etcd)
			nodes, _ := target.StartFollowing(t, etcd.Endpoints(), clustertest.Start(t, quickBucket))
			last := churn(t, etcd)
			target.Switch(t, etcd.Endpoints(), nodes.Cluster).Ends(0, switched)
			cairn := clustertest.Client(t, nodes.Endpoints()...)
			require.Equal(t, history(t, etcd, oldest, last), history(t, cairn, oldest, last))
			require.Equal(t, contents(t, etcd), contents(t, cairn))
			verify(t, nodes)
		})
	}
}

var quickBucket = cluster.Config{EmulatorFlags: []string{"--latency", "1ms", "--failure-rate", "0"}}

func TestAMoveThatCannotBeMadeSaysWhyAndLeavesEtcdServing(t *testing.T) {
	t.Parallel()
	ctx, members := t.Context(), target.StartEtcd(t, 1)
	etcd := clustertest.Client(t, members.Endpoints()...)
	put := func(value string) {
		_, err := etcd.Put(ctx, "key", value)
		require.NoError(t, err)
	}
	put("first")
	nodes, follower := target.StartFollowing(t, etcd.Endpoints(), clustertest.Start(t, quickBucket))
	follower.Kill()
	fails := func(text string, flags ...string) {
		t.Helper()
		target.Switch(t, etcd.Endpoints(), nodes.Cluster, flags...).Ends(1, text)
	}
	target.Switch(t, startEtcd(t).Endpoints(), nodes.Cluster).Ends(1, "a copy of another etcd")
	target.Switch(t, etcd.Endpoints(), clustertest.Start(t, cluster.Config{Nodes: 1, EmulatorFlags: quickBucket.EmulatorFlags})).Ends(1, "already holds a cluster")
	cairn, err := cluster.Build()
	require.NoError(t, err)
	target.StartProcess(t, cairn, "restore", "--bucket", nodes.BucketURL(), "--to", "file://"+t.TempDir()).Ends(1, "still following etcd")

	many(t, 1000, func(ctx context.Context, _ int) error {
		_, err := etcd.Grant(ctx, 600)
		return err
	})
	fails("called off, and etcd takes writes again", "--pause-limit", "1ms")
	_, err = etcd.Grant(ctx, 600)
	require.NoError(t, err)

	// An etcd that is made anew with the same flags has the same id.
	members.Wipe()
	fails("one of them has been restored")
	revisionOf(t, etcd) // by when the client has connected again
	put("other")
	fails(`differ at key "key"`)

	_, err = etcd.Compact(ctx, churn(t, etcd))
	require.NoError(t, err)
	fails("etcd has compacted")
	put("last")
	_, err = clustertest.Client(t, nodes.Endpoints()...).Put(ctx, "key", "")
	require.ErrorContains(t, err, "follows an etcd")
}

func TestAMoveFollowsUsersOverTLS(t *testing.T) {
	t.Parallel()
	ctx, ca := t.Context(), certstest.NewCA(t)
	server, operator := ca.Issue("server"), ca.Issue("operator")
	secure := []string{"--cert-file", server.CertFile, "--key-file", server.KeyFile, "--trusted-ca-file", ca.CertFile}
	c := clustertest.Start(t, cluster.Config{Flags: secure, EmulatorFlags: quickBucket.EmulatorFlags})
	endpoints, peer := []string{"https://" + target.FreeAddress(t, c)}, "http://"+target.FreeAddress(t, c)
	target.StartProcess(t, target.EtcdTool(t, "server"), append(secure, "--data-dir", t.TempDir(), "--bcrypt-cost", "4",
		"--listen-client-urls", endpoints[0], "--advertise-client-urls", endpoints[0],
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)...).Await("serving client traffic")
	signIn := func(endpoints []string, name, password string) (*clientv3.Client, error) {
		c, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: ca.Client(operator), Username: name, Password: password, Logger: zap.NewNop(), Context: ctx})
		if err == nil {
			t.Cleanup(func() { c.Close() })
		}
		return c, err
	}
	must := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	root, err := signIn(endpoints, "root", "secret")
	require.NoError(t, err)
	must(root.UserAdd(ctx, "root", "secret"))
	must(root.UserGrantRole(ctx, "root", "root"))
	must(root.UserAdd(ctx, "bob", "his"))
	must(root.AuthEnable(ctx))

	shown := []string{"--cert", operator.CertFile, "--key", operator.KeyFile}
	flags := func(more ...string) []string { return append(append(more, shown...), "--cacert", ca.CertFile) }
	nodes, follower := target.StartFollowing(t, endpoints, c, flags("--user", "root:secret")...)
	follower.Kill()
	target.Follow(t, endpoints, nodes.Cluster, shown...).Ends(1, "unknown authority")
	target.Follow(t, endpoints, nodes.Cluster, flags()...).Ends(1, "with the role root")
	target.Follow(t, endpoints, nodes.Cluster, flags("--user", "bob:his")...).Ends(1, "with the role root")
	target.Follow(t, endpoints, nodes.Cluster, flags("--user", "root:wrong")...).Ends(1, "invalid user ID or password")

	must(root.UserDelete(ctx, "bob"))
	must(root.UserAdd(ctx, "alice", "hers"))
	must(root.RoleAdd(ctx, "a"))
	must(root.RoleGrantPermission(ctx, "a", "/a/", "/a0", clientv3.PermissionType(clientv3.PermReadWrite)))
	must(root.UserGrantRole(ctx, "alice", "a"))
	must(root.Put(ctx, "/a/key", "on etcd"))
	must(root.UserChangePassword(ctx, "root", "new"))
	target.Switch(t, endpoints, c, flags("--user", "root:new", "--node-user", "root:secret")...).Ends(0, switched)

	_, err = signIn(nodes.Cluster.Endpoints(), "bob", "his")
	assert.ErrorIs(t, err, rpctypes.ErrAuthFailed)
	alice, err := signIn(nodes.Cluster.Endpoints(), "alice", "hers")
	require.NoError(t, err)
	replaced, err := alice.Put(ctx, "/a/key", "on Cairn", clientv3.WithPrevKV())
	require.NoError(t, err)
	assert.Equal(t, "on etcd", string(replaced.PrevKv.Value))
	_, err = alice.Put(ctx, "/b/key", "")
	assert.ErrorIs(t, err, rpctypes.ErrPermissionDenied)

	// A script that runs the switch again must not take a revived etcd for one that has been moved.
	again := flags("--user", "root:new", "--switch")
	target.Follow(t, endpoints, nodes.Cluster, again...).Ends(0, switched)
	root, err = signIn(endpoints, "root", "new")
	require.NoError(t, err)
	must(root.AlarmDisarm(ctx, new(clientv3.AlarmMember)))
	target.Follow(t, endpoints, nodes.Cluster, again...).Ends(1, "separate stores")
}

func TestAMoveShowsWhereItStandsAndFollowsAuthenticationBeingEnabled(t *testing.T) {
	t.Parallel()
	ctx, etcd := t.Context(), startEtcd(t)
	must := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	nodes, follower := target.StartFollowing(t, etcd.Endpoints(), clustertest.Start(t, quickBucket))
	cairn, err := cluster.Build()
	require.NoError(t, err)
	run := func(args ...string) *target.Process {
		return target.StartProcess(t, cairn, append(args, "--bucket", nodes.BucketURL())...)
	}
	run("status").Ends(0, "follows an etcd")

	// This is the fence of a switch that was killed.
	must(pb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 0x63616972 << 32, Alarm: pb.AlarmType_CORRUPT}))
	follower.Interrupt()
	follower.Ends(1, "etcd takes no writes")
	must(etcd.AlarmDisarm(ctx, new(clientv3.AlarmMember)))
	must(etcd.Put(ctx, "key", "which the nodes will stamp later"))
	before := time.Now()

	follower = target.Follow(t, etcd.Endpoints(), nodes.Cluster)
	follower.Await("msg=following")
	must(etcd.UserAdd(ctx, "root", "secret"))
	must(etcd.UserGrantRole(ctx, "root", "root"))
	must(etcd.AuthEnable(ctx))
	follower.Ends(1, "with the role root")
	target.Switch(t, etcd.Endpoints(), nodes.Cluster, "--user", "root:secret").Ends(0, switched)
	run("undo", "key", "--time", before.Format(time.RFC3339Nano), "--user", "root:secret", "--endpoints", nodes.Endpoints()[0]).Ends(1, "etcd records no times")
}

func TestAMoveEndsAtARevisionForWhichTheNodesCanNeverHaveRoom(t *testing.T) {
	t.Parallel()
	etcd, small := startEtcd(t), quickBucket
	small.Flags = []string{"--max-inflight-bytes", "4MiB"}
	many(t, 45, func(ctx context.Context, i int) error {
		_, err := etcd.Put(ctx, fmt.Sprintf("/long/%050000d", i), "")
		return err
	})
	nodes, follower := target.StartFollowing(t, etcd.Endpoints(), clustertest.Start(t, small))
	_, err := etcd.Delete(t.Context(), "/long/", clientv3.WithPrefix())
	require.NoError(t, err)
	follower.Await("room")
	require.NotContains(t, follower.Log(), "no room", "it waits")
	follower.Ends(1, "give the nodes more --memory-bytes")

	for _, n := range nodes.Nodes() {
		n.Flags = append(n.Flags, "--max-inflight-bytes", "16MiB")
		require.NoError(t, errors.Join(n.Stop(clustertest.Context(t)), n.Start(), n.AwaitReady(clustertest.Context(t))))
	}
	target.Switch(t, etcd.Endpoints(), nodes.Cluster).Ends(0, switched)
}

func TestASwitchWaitsForAnotherRunThatHoldsWhatEtcdHasCompacted(t *testing.T) {
	t.Parallel()
	etcd := startEtcd(t)
	put := func() int64 {
		r, err := etcd.Put(t.Context(), "key", "")
		require.NoError(t, err)
		return r.Header.Revision
	}
	nodes, first := target.StartFollowing(t, etcd.Endpoints(), clustertest.Start(t, quickBucket))
	first.Await(fmt.Sprintf("msg=following revision=%d ", put())) // so its watch is up to date
	resume := first.Pause()
	put()
	_, err := etcd.Compact(t.Context(), put())
	require.NoError(t, err)

	second := target.Switch(t, etcd.Endpoints(), nodes.Cluster)
	second.Await("compacted")
	resume()
	require.NotContains(t, second.Log(), "import again")
	second.Ends(0, switched)
}

func TestNoWriteReachesTheNodesBeforeTheChangeOfUsersThatItFollowed(t *testing.T) {
	t.Parallel()
	ctx, etcd := clustertest.Context(t), startEtcd(t)
	nodes, _ := target.StartFollowing(t, etcd.Endpoints(), clustertest.Start(t, quickBucket))
	cairn := clustertest.Client(t, nodes.Endpoints()[0])
	for _, role := range []string{"first", "second", "third"} {
		_, err := etcd.RoleAdd(ctx, role)
		require.NoError(t, err)
		written, err := etcd.Put(ctx, role, "secret")
		require.NoError(t, err)
		require.NotEmpty(t, (<-cairn.Watch(ctx, role, clientv3.WithRev(written.Header.Revision))).Events)
		ours, err := cairn.AuthStatus(ctx)
		require.NoError(t, err)
		theirs, err := etcd.AuthStatus(ctx)
		require.NoError(t, err)
		require.Equal(t, theirs.AuthRevision, ours.AuthRevision)
	}
}
