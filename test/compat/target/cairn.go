package target

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// Cairn is three nodes and the emulator, with its usual latency and errors.
type Cairn struct {
	*cluster.Cluster
	t *testing.T
}

// StartCairn starts an empty cluster and waits until every node is ready.
func StartCairn(t *testing.T, flags ...string) *Cairn {
	return &Cairn{clustertest.Start(t, cluster.Config{Nodes: 3, Flags: flags}), t}
}

// Endpoints implements Cluster.
func (c *Cairn) Endpoints() (urls []string) {
	for _, address := range c.Cluster.Endpoints() {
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
