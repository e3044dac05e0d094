package leases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// No leader here lasts as long as a TTL. etcd fails this test, by design: each
// new leader gives every lease its whole TTL again.
func TestFailoversNeitherShortenALeaseNorKeepItAlive(t *testing.T) {
	const ttl, killsMax = 20 * time.Second, 40
	cluster, ctx := target.Start(t), t.Context()
	client := clustertest.Client(t, cluster.Endpoints()...)
	hold := func(key string) clientv3.LeaseID {
		lease, err := client.Grant(ctx, int64(ttl.Seconds()))
		require.NoError(t, err)
		_, err = client.Put(ctx, key, "", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
		return lease.ID
	}
	// A TTL counts from no earlier than the request was sent.
	since := map[string]time.Time{"abandoned": time.Now()}
	hold("abandoned")
	renewedOnce := hold("renewed once")
	_, err := client.KeepAlive(ctx, hold("kept alive"))
	require.NoError(t, err)

	type expiry struct {
		key string
		at  time.Time
	}
	expiries := make(chan expiry, 3)
	go func() {
		for response := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithFilterPut(), clientv3.WithRev(1)) {
			for _, event := range response.Events {
				expiries <- expiry{string(event.Kv.Key), time.Now()}
			}
		}
	}()

	for kills := 0; len(expiries) < 2; kills++ {
		require.Less(t, kills, killsMax, "the leases live on")
		time.Sleep(ttl / 10)
		if kills == 2 {
			// The leader dies right after it confirms this renewal.
			since["renewed once"] = time.Now()
			_, err := client.KeepAliveOnce(ctx, renewedOnce)
			require.NoError(t, err)
		}
		cluster.Restart(cluster.KillLeader())
	}
	for _, key := range []string{"abandoned", "renewed once"} {
		expired := <-expiries
		require.Equal(t, key, expired.key)
		require.GreaterOrEqual(t, expired.at.Sub(since[key]), ttl, "%s expired early", key)
		t.Logf("%s: expired %v after a TTL of %v began", key, expired.at.Sub(since[key]).Round(time.Millisecond), ttl)
	}
	kept, err := client.Get(clustertest.Context(t), "kept alive")
	require.NoError(t, err)
	require.Len(t, kept.Kvs, 1)
}
