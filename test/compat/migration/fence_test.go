package migration

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
	"github.com/cairn-kv/cairn/test/known"
)

func TestEtcdStaysStoppedThoughItsOwnAlarmOfSpaceComesAndGoes(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, int, ...string) *target.Etcd{"oldest": target.StartOldestEtcd, "newest": target.StartEtcd} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, members := t.Context(), start(t, 1, "--quota-backend-bytes", "1000000")
			etcd := clustertest.Client(t, members.Endpoints()...)
			_, err := etcd.Put(ctx, "key", "")
			require.NoError(t, err)
			nodes, _ := target.StartFollowing(t, etcd.Endpoints(), clustertest.Start(t, quickBucket))
			target.Switch(t, etcd.Endpoints(), nodes.Cluster).Ends(0, switched)

			_, err = etcd.Put(ctx, "large", strings.Repeat("v", 1_000_000))
			require.ErrorIs(t, err, rpctypes.ErrNoSpace)
			_, err = etcd.Delete(ctx, "key")
			require.ErrorIs(t, err, rpctypes.ErrCorrupt)

			status, err := etcd.Status(ctx, etcd.Endpoints()[0])
			require.NoError(t, err)
			disarmed, err := etcd.AlarmDisarm(ctx, &clientv3.AlarmMember{MemberID: status.Header.MemberId, Alarm: pb.AlarmType_NOSPACE})
			require.NoError(t, err)
			require.Len(t, disarmed.Alarms, 1)
			_, err = etcd.Delete(ctx, "key")
			require.ErrorIs(t, err, rpctypes.ErrCorrupt)
		})
	}
}

// switchedAway returns an etcd that has been stopped by a switch, the nodes, and the run that was following it.
func switchedAway(t *testing.T) (*clientv3.Client, *target.Cairn, *target.Process) {
	etcd := startEtcd(t)
	_, err := etcd.UserAdd(t.Context(), "bob", "his")
	require.NoError(t, err)
	nodes, follower := target.StartFollowing(t, etcd.Endpoints(), clustertest.Start(t, quickBucket))
	target.Switch(t, etcd.Endpoints(), nodes.Cluster).Ends(0, switched)
	return etcd, nodes, follower
}

func TestAChangeOfUsersThatIsLeftBehindIsReportedThoughTheClustersOwnHaveChanged(t *testing.T) {
	t.Parallel()
	etcd, nodes, follower := switchedAway(t)
	for _, role := range []string{"a", "b"} {
		_, err := clustertest.Client(t, nodes.Endpoints()...).RoleAdd(t.Context(), role)
		require.NoError(t, err)
	}
	target.Switch(t, etcd.Endpoints(), nodes.Cluster).Ends(0, switched)
	_, err := etcd.UserDelete(t.Context(), "bob")
	require.NoError(t, err)
	target.Switch(t, etcd.Endpoints(), nodes.Cluster).Ends(1, "users or roles have changed since they were copied")
	follower.Ends(1, "users or roles have changed since they were copied")
}

func TestARunThatReachesTheNodesOnlyAfterTheSwitchStillWatchesEtcd(t *testing.T) {
	t.Parallel()
	etcd, nodes, _ := switchedAway(t)
	late := target.Follow(t, etcd.Endpoints(), nodes.Cluster)
	late.Await("etcd still answers")
	_, err := etcd.UserDelete(t.Context(), "bob")
	require.NoError(t, err)
	late.Ends(1, "users or roles have changed since they were copied")
}

func TestEtcdTakesNoChangeOfUsersOnceTheSwitchHasExited(t *testing.T) {
	known.Bug(t, "N8", "etcd confirmed it")
	etcd, _, _ := switchedAway(t)
	_, err := etcd.UserDelete(t.Context(), "bob")
	require.Error(t, err, "etcd confirmed it")
}
