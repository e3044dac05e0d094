package target

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// Cairn is three nodes and the emulator, with its usual latency and errors.
type Cairn struct {
	*cluster.Cluster
	t         *testing.T
	addresses []string // that clients are given
}

// StartCairn starts an empty cluster and waits until every node is ready.
func StartCairn(t *testing.T, flags ...string) *Cairn {
	c := &Cairn{Cluster: clustertest.Start(t, cluster.Config{Nodes: 3, Flags: flags}), t: t}
	c.addresses = c.Cluster.Endpoints()
	if via() == "proxy" {
		for i, node := range c.addresses {
			proxy, err := c.AddClientProxy(clustertest.Context(t), []string{node})
			require.NoError(t, err)
			c.addresses[i] = proxy.ClientAddress
		}
	}
	return c
}

// via says what stands between a test and the nodes. With COMPAT_VIA=proxy each
// endpoint is a proxy, and with COMPAT_VIA=client the test's connections fail over by themselves.
func via() string { return os.Getenv("COMPAT_VIA") }

// DialOptions are for a test's connections to Cairn.
func DialOptions() []grpc.DialOption {
	if via() == "client" {
		return client.DialOptions()
	}
	return nil
}

// Endpoints implements Cluster.
func (c *Cairn) Endpoints() (urls []string) {
	for _, address := range c.addresses {
		urls = append(urls, "http://"+address)
	}
	return urls
}

// KillLeader implements Cluster.
func (c *Cairn) KillLeader() int {
	leader, err := c.Leader(clustertest.Context(c.t))
	require.NoError(c.t, err)
	leader.Kill()
	return slices.Index(c.Nodes(), leader)
}

// Restart implements Cluster.
func (c *Cairn) Restart(node int) {
	require.NoError(c.t, c.Nodes()[node].Start())
	require.NoError(c.t, c.AwaitReady(clustertest.Context(c.t)))
}

// Stop stops the nodes cleanly, which leaves every write in the bucket.
func (c *Cairn) Stop() {
	for _, n := range c.Nodes() {
		require.NoError(c.t, n.Stop(clustertest.Context(c.t)))
	}
}

// RestartFromBucket stops the nodes and starts them again with empty disks.
func (c *Cairn) RestartFromBucket() {
	c.Stop()
	for _, n := range c.Nodes() {
		require.NoError(c.t, n.WipeDisk())
		require.NoError(c.t, n.Start())
	}
	require.NoError(c.t, c.AwaitReady(clustertest.Context(c.t)))
}
