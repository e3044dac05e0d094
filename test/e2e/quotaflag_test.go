package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestEveryNodeShowsTheLeadersQuotaWhateverItsOwnFlag(t *testing.T) {
	c, ctx := clustertest.Start(t, cluster.Config{}), clustertest.Context(t)
	quotas := map[*cluster.Node]int64{}
	for _, bytes := range []int64{2e6, 3e6, 4e6} {
		n, err := c.AddNode("--quota-backend-bytes", fmt.Sprint(bytes))
		if err != nil {
			t.Fatal(err)
		}
		quotas[n] = bytes
	}
	for _, n := range c.Nodes() {
		client := clustertest.Client(t, n.ClientAddress)
		if err := cluster.Await(ctx, n.Name+" to show the leader's quota", func(ctx context.Context) error {
			leader, err := c.Leader(ctx)
			if err != nil {
				return err
			}
			s, err := client.Status(ctx, n.ClientAddress)
			if err == nil && s.DbSizeQuota != quotas[leader] {
				err = fmt.Errorf("it shows %d, and %s leads with %d", s.DbSizeQuota, leader, quotas[leader])
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
}
