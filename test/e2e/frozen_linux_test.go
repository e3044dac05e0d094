package e2e

import (
	"context"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

// addFrozenNode starts a node, and freezes its file system. Every write then hangs, as on a network volume that has gone away.
func addFrozenNode(t *testing.T, c *cluster.Cluster) *cluster.Node {
	ctx := clustertest.Context(t)
	n, err := c.NewNode()
	must(t, err)
	must(t, os.MkdirAll(n.DataDir, 0o700))
	image := n.DataDir + ".image"
	for _, command := range [][]string{{"mkfs.ext4", "-q", image, "2G"}, {"mount", "-o", "loop", image, n.DataDir}} {
		if said, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("a disk that really hangs needs the right to mount one: %v: %s", err, said)
		}
	}
	t.Cleanup(func() { exec.Command("umount", "--lazy", n.DataDir).Run() })
	must(t, n.Start())
	must(t, c.AwaitReady(ctx))
	must(t, exec.Command("fsfreeze", "--freeze", n.DataDir).Run())
	t.Cleanup(func() { exec.Command("fsfreeze", "--unfreeze", n.DataDir).Run() }) // a process that waits for it cannot be killed
	return n
}

func TestSavingASnapshotFromANodeWhoseDiskHangsEnds(t *testing.T) {
	n := addFrozenNode(t, clustertest.Start(t, cluster.Config{}))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	stream, err := pb.NewMaintenanceClient(clustertest.Client(t, n.ClientAddress).ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{})
	for err == nil {
		_, err = stream.Recv()
	}
	if deadline, _ := ctx.Deadline(); err != io.EOF && !time.Now().Before(deadline) {
		t.Errorf("after 30 s it was neither saved nor refused: %v", err)
	}
}

func TestANodeWhoseDiskHangsExitsOnceItHasLeft(t *testing.T) {
	known.SlowBug(t, "untested-2", "to exit: context deadline exceeded")
	c := clustertest.Start(t, cluster.Config{Nodes: 2})
	n := addFrozenNode(t, c)
	_, err := clustertest.Client(t, c.Endpoints()...).Put(clustertest.Context(t), "key", "value")
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second) // which the recipes in deploy/ allow
	defer cancel()
	if err := n.Stop(ctx); ctx.Err() != nil {
		t.Error(err)
	}
}
