package clients

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestCutOffNodeEndsTheWatchesThatRequireALeader(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"follower", "leader"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3, Proxies: true}), clustertest.Context(t)
			node, err := c.Leader(ctx)
			require.NoError(t, err)
			if role == "follower" {
				node = c.Others(node)[0]
			}
			client := clustertest.Client(t, node.ClientAddress)
			demanding := client.Watch(clientv3.WithRequireLeader(ctx), "key", clientv3.WithRev(1))
			patient := client.Watch(ctx, "key", clientv3.WithRev(1))

			c.Isolate(node)
			ended := <-demanding
			require.ErrorIs(t, ended.Err(), rpctypes.ErrNoLeader)
			_, err = clustertest.Client(t, c.Others(node)[0].ClientAddress).Put(ctx, "key", "meanwhile")
			require.NoError(t, err)
			c.Heal()
			require.Len(t, (<-patient).Events, 1)
		})
	}
}
