//go:build apiextensions

package kubernetes

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cairn-kv/cairn/test/compat/target"
)

func TestUnmodifiedIntegrationTestsOfTheAPIServerPass(t *testing.T) {
	cluster := target.Start(t)
	// One of them takes the variable for a single URL.
	t.Setenv("KUBE_INTEGRATION_ETCD_URL", cluster.Endpoints()[1])
	tests := exec.Command("go", "test", "-v", "-count=1", "-timeout=40m", "k8s.io/apiextensions-apiserver/test/integration/...")
	tests.Stdout, tests.Stderr = os.Stdout, os.Stderr
	require.NoError(t, tests.Run())
}
