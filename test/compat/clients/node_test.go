package clients

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
