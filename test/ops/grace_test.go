//go:build tools

package ops

import (
	"strconv"
	"testing"
)

// A node that stops may download the whole store, and then save it to its disk. That took two minutes for 40 GB on a fast link.
func TestNoRecipeKillsANodeDuringItsLastCheckOfTheBucket(t *testing.T) {
	for _, path := range []string{unit, manifest, "../../deploy/kubeadm/cairn.yaml", "../../deploy/helm/cairn/templates/nodes.yaml"} {
		if seconds, _ := strconv.Atoi(find(t, `(?:terminationGracePeriodSeconds: |TimeoutStopSec=)(\d+)`, path)[0]); seconds < 3600 {
			t.Errorf("%s allows %d s", path, seconds)
		}
	}
}
