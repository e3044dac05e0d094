package clients

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

func TestNodeClientWorks(t *testing.T) {
	t.Parallel()
	endpoints := strings.Join(target.Start(t).Endpoints(), ",")
	node := exec.CommandContext(clustertest.Context(t), "node", "node/etcd3.test.js")
	node.Env = append(os.Environ(), "ENDPOINTS="+endpoints)
	output, err := node.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// On etcd a watch outlives its permission.
func TestNodeClientKeepsItsOtherWatchesWhenOneLosesItsPermission(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1})
	node := exec.CommandContext(clustertest.Context(t), "node", "node/revoked.js", c.Endpoints()[0])
	output, err := node.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// The client repeats the transaction by itself, and shows only the answer to the repeat.
func TestNpmIsToldThatACompareWhichWonHasFailedOnEtcdAndCairn(t *testing.T) {
	onBoth(t, func(t *testing.T, address string) {
		output, err := exec.CommandContext(clustertest.Context(t), "node", "node/repeated.js", address).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, "succeeded: false, value: mine\n", string(output))
	})
}
