package e2e

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

func addFrozenNode(t *testing.T, c *cluster.Cluster) *cluster.Node {
	n := addNodeWithOwnDisk(t, c)
	freeze(t, n)
	return n
}

func addNodeWithOwnDisk(t *testing.T, c *cluster.Cluster) *cluster.Node {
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
	return n
}

// freeze makes every write to a node's own disk hang, as on a network volume that has gone away.
func freeze(t *testing.T, n *cluster.Node) {
	must(t, exec.Command("fsfreeze", "--freeze", n.DataDir).Run())
	t.Cleanup(func() { exec.Command("fsfreeze", "--unfreeze", n.DataDir).Run() }) // a process that waits for it cannot be killed
}

// The log begins its writes on the thread that reads the node's sockets, and to begin one can hang too.
func TestANodeWhoseDiskHangsInMidWriteGoesOnServing(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 2})
	n := addNodeWithOwnDisk(t, c)
	ctx, client := clustertest.Context(t), clustertest.Client(t, n.ClientAddress)
	events := client.Watch(ctx, "key", clientv3.WithCreatedNotify())
	<-events
	write := func() {
		put, err := client.Put(ctx, "key", "value")
		must(t, err)
		if got := <-events; len(got.Events) != 1 || got.Events[0].Kv.ModRevision != put.Header.Revision {
			t.Fatalf("after revision %d the watcher got %+v", put.Header.Revision, got)
		}
	}
	for spares := false; !spares; write() { // only then does the log write to blocks that exist
		segments, _ := filepath.Glob(filepath.Join(n.DataDir, "*.log"))
		spares = len(segments) > 2
	}
	for i := range 40 {
		if write(); i == 20 {
			freeze(t, n)
		}
	}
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
