package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestACleanStopLeavesNoProcessBehind(t *testing.T) {
	// Orphans come to this process, which like a container's first one does not reap them.
	must(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	defer unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)
	n := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1}).Nodes()[0]
	var child string
	must(t, cluster.Await(clustertest.Context(t), "the deathwatch", func(context.Context) error {
		statuses, _ := filepath.Glob("/proc/[0-9]*/status")
		for _, path := range statuses {
			status, _ := os.ReadFile(path)
			if strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", n.PID())) {
				child = path
				return nil
			}
		}
		return errors.New("the node has no child")
	}))
	must(t, n.Stop(clustertest.Context(t)))
	if status, err := os.ReadFile(child); err == nil {
		t.Errorf("the node's child is still there:\n%s", status)
	}
}
