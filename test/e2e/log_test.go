package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// Its standard error is a pipe, as under journald or a container runtime, which is full from the start.
func TestANodeDependsOnNobodyReadingItsLog(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Replicas: 1}), clustertest.Context(t)
	path := filepath.Join(t.TempDir(), "stderr")
	must(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer pipe.Close()
	must(t, pipe.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := pipe.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("filling the pipe:", err)
	}
	n, err := c.NewNode()
	must(t, err)
	n.Launcher = []string{"sh", "-c", `exec "$@" 2>"$0"`, path}
	must(t, n.Start())
	must(t, n.AwaitReady(ctx))
	client := clustertest.Client(t, n.ClientAddress)
	must(t, errorOf(client.Put(ctx, "while", "it is full")))
	must(t, pipe.Close())
	must(t, errorOf(client.Put(ctx, "once", "it is closed")))
	must(t, n.Stop(ctx))
}
