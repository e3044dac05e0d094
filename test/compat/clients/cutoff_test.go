package clients

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// inEachRole tells a story of a follower, and of a leader.
func inEachRole(t *testing.T, story func(*testing.T, *cluster.Cluster, *cluster.Node)) {
	t.Parallel()
	for _, role := range []string{"follower", "leader"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Config{Nodes: 3, Proxies: true})
			node, err := c.Leader(clustertest.Context(t))
			require.NoError(t, err)
			if role == "follower" {
				node = c.Others(node)[0]
			}
			story(t, c, node)
		})
	}
}

func TestCutOffNodeEndsTheWatchesThatRequireALeader(t *testing.T) {
	inEachRole(t, func(t *testing.T, c *cluster.Cluster, node *cluster.Node) {
		ctx := clustertest.Context(t)
		client := clustertest.Client(t, node.ClientAddress)
		demanding := client.Watch(clientv3.WithRequireLeader(ctx), "key", clientv3.WithRev(1))
		patient := client.Watch(ctx, "key", clientv3.WithRev(1))

		c.Isolate(node)
		ended := <-demanding
		require.ErrorIs(t, ended.Err(), rpctypes.ErrNoLeader)
		_, err := clustertest.Client(t, c.Others(node)[0].ClientAddress).Put(ctx, "key", "meanwhile")
		require.NoError(t, err)
		c.Heal()
		require.Len(t, (<-patient).Events, 1)
	})
}

// etcd leaves them waiting until the cut heals.
func TestWatchersLeaveANodeThatTheClusterHasLeftBehind(t *testing.T) {
	inEachRole(t, func(t *testing.T, c *cluster.Cluster, node *cluster.Node) {
		ctx := clustertest.Context(t)
		client := clustertest.Client(t, c.Endpoints()...)
		var watches []clientv3.WatchChan
		for onNode := 0; onNode < 10; {
			own := metadata.AppendToOutgoingContext(ctx, "stream", strconv.Itoa(len(watches)))
			watches = append(watches, client.Watch(own, "key", clientv3.WithCreatedNotify()))
			if created := <-watches[len(watches)-1]; created.Header.MemberId == etcdapi.MemberID(node.Name) {
				onNode++
			}
		}

		for _, endpoint := range c.Endpoints() { // an idle leader would be slow to find that it is deposed
			go func(writer *clientv3.Client) {
				for wait.Sleep(ctx, 10*time.Millisecond) == nil {
					_, _ = writer.Put(ctx, "other", "")
				}
			}(clustertest.Client(t, endpoint))
		}

		c.Isolate(node)
		cut := time.Now()
		_, err := clustertest.Client(t, c.Others(node)[0].ClientAddress).Put(ctx, "key", "meanwhile")
		require.NoError(t, err)
		for _, watch := range watches {
			require.Len(t, (<-watch).Events, 1)
		}
		t.Log(t.Name(), "all had the event after", time.Since(cut))
	})
}
