// Package controlplane schedules pods with Kubernetes' own programs, on Cairn.
package controlplane

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

func TestPodsAreScheduledThroughAKilledLeaderAndAnOutageOfTheBucket(t *testing.T) {
	requireKubernetes(t)
	ctx, nodes := t.Context(), target.StartCairn(t)
	proxy, err := nodes.AddClientProxy(clustertest.Context(t), nodes.Cluster.Endpoints())
	require.NoError(t, err)
	p := startPlane(t, nodes.Cluster, "http://"+proxy.ClientAddress)

	var killed int
	p.scheduleThrough(func() { killed = nodes.KillLeader() })
	p.scheduleThrough(func() { nodes.Restart(killed) })

	h, err := nodes.Head(ctx)
	require.NoError(t, err)
	p.scheduleThrough(func() {
		require.NoError(t, nodes.Emulator().Set(ctx, emulator.Settings{Outage: emulator.OutageErrors}))
	})
	time.Sleep(time.Duration(h.Lease)) // the outage must outlast the leader lease
	p.schedule()
	p.scheduleThrough(func() { require.NoError(t, nodes.Emulator().Set(ctx, emulator.Defaults())) })
	p.requireUndisturbed()
	requirePodsInBucket(t, nodes, p)
}

// The proxy takes etcd's address, so the API server is neither restarted nor told anything.
func TestAControlPlaneMovesInWithoutLosingAnElectionOrListingAgain(t *testing.T) {
	requireKubernetes(t)
	etcd, c := target.StartEtcd(t, 1), clustertest.Start(t, cluster.Config{})
	p := startPlane(t, c, etcd.Endpoints()[0])
	nodes, _ := target.StartFollowing(t, etcd.Endpoints(), c)

	longestPause := p.timeWrites()
	p.scheduleThrough(func() {
		target.Switch(t, etcd.Endpoints(), c).Ends(0, "switched at revision")
		etcd.Stop()
		_, err := c.AddClientProxy(clustertest.Context(t), c.Endpoints(), "--client-listen", strings.TrimPrefix(etcd.Endpoints()[0], "http://"))
		require.NoError(t, err)
	})
	p.schedule()
	t.Logf("the API server's writes paused for %v", longestPause())
	p.requireUndisturbed()
	requirePodsInBucket(t, nodes, p)
}

// requirePodsInBucket goes round the API server, which may answer from its cache.
func requirePodsInBucket(t *testing.T, nodes *target.Cairn, p *plane) {
	nodes.RestartFromBucket()
	pods, err := clustertest.Client(t, nodes.Endpoints()...).Get(clustertest.Context(t), "/registry/pods/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	require.NoError(t, err)
	require.Len(t, pods.Kvs, p.replicas)
	for _, kv := range pods.Kvs {
		require.Greater(t, kv.Version, int64(1), "%s was never bound", kv.Key)
	}
}

// timeWrites keeps writing through the API server. Its result stops that, and returns the longest time between two successes.
func (p *plane) timeWrites() (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(p.t.Context())
	result := make(chan time.Duration, 1)
	go func() {
		var longest time.Duration
		for last := time.Now(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			patch := fmt.Appendf(nil, `{"metadata": {"labels": {"beat": "%d"}}}`, time.Now().UnixNano())
			if _, err := p.client.CoreV1().Nodes().Patch(ctx, "machine0", types.MergePatchType, patch, meta.PatchOptions{}); err == nil {
				longest, last = max(longest, time.Since(last)), time.Now()
			}
		}
		result <- longest
	}()
	return func() time.Duration {
		cancel()
		return <-result
	}
}
