package e2e

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// With -scale 30 this deletes 600,000 keys, and logs what that costs the other
// clients. The simulation checks, by its own clock, that it holds up no step.
func TestALargeDeletionTakesOneRevisionOnEveryNode(t *testing.T) {
	const keysPerTxn = 100
	keys := *scale * 20_000
	c := clustertest.Start(t, cluster.Config{Nodes: 3})
	client := clustertest.Client(t, c.Endpoints()...)
	var direct []*clientv3.Client
	for _, address := range c.Endpoints() {
		direct = append(direct, clustertest.Client(t, address))
	}
	for _, by := range []string{"range", "revocation", "expiry"} {
		t.Run(by, func(t *testing.T) {
			ctx := clustertest.Context(t)
			lease, err := client.Grant(ctx, 5)
			must(t, err)
			renewing, stopRenewing := context.WithCancel(ctx)
			defer stopRenewing()
			must(t, errorOf(client.KeepAlive(renewing, lease.ID)))
			must(t, inParallel(ctx, 8, keys/keysPerTxn, func(ctx context.Context, i int) error {
				return putMany(ctx, client, i*keysPerTxn, keysPerTxn, 10, clientv3.WithLease(lease.ID))
			}))
			before, err := client.Get(ctx, "/")
			must(t, err)

			ended := make(chan error, 1)
			go func() {
				switch by {
				case "range":
					ended <- errorOf(client.Delete(ctx, "/keys/", clientv3.WithPrefix()))
				case "revocation":
					ended <- errorOf(client.Revoke(ctx, lease.ID))
				default:
					stopRenewing()
					ended <- nil
				}
			}()
			var slowest time.Duration
			for left := keys; left > 0; {
				left = 0
				for i, n := range c.Nodes() {
					began := time.Now()
					got, err := direct[i].Get(ctx, "/keys/", clientv3.WithPrefix(), clientv3.WithCountOnly())
					must(t, err)
					slowest, left = max(slowest, time.Since(began)), left+int(got.Count)
					want := map[int64]int64{before.Header.Revision: int64(keys), before.Header.Revision + 1: 0}
					if count, ok := want[got.Header.Revision]; !ok || count != got.Count {
						t.Fatalf("%s has %d keys at revision %d, want one of %v", n, got.Count, got.Header.Revision, want)
					}
				}
			}
			must(t, <-ended)
			after, err := client.Get(ctx, "/")
			must(t, err)
			t.Logf("the slowest read took %v, and the leader changed %d times", slowest, after.Header.RaftTerm-before.Header.RaftTerm)
		})
	}
}
