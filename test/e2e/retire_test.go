package e2e

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestAFollowerWhoseDataDirectoryIsDeletedStopsAfterALongOutage(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--leader-timeout", "5s"}}), clustertest.Context(t)
	leader, err := c.Leader(ctx)
	must(t, err)
	n := c.Others(leader)[0]
	must(t, c.Emulator().Set(ctx, emulator.Settings{FailureRate: 1}))
	n.MayExit()
	must(t, os.Rename(n.DataDir, n.DataDir+".deleted"))
	must(t, cluster.Await(clustertest.Context(t), "it to fail to leave", func(context.Context) error {
		if !strings.Contains(n.Log(), "cannot stop yet") {
			return errors.New("it has not")
		}
		return nil
	}))
	ctx = clustertest.Context(t)
	must(t, c.Emulator().Set(ctx, emulator.Settings{}))
	if err := n.AwaitExit(ctx); err == nil || n.Running() {
		t.Fatalf("the node should have exited with an error once the bucket was back: %v", err)
	}
}
