package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// mountDisk gives a node that has never run a file system of its own, or skips the test.
func mountDisk(t *testing.T, n *cluster.Node, bytes int) {
	if err := os.MkdirAll(n.DataDir, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := unix.Mount("tmpfs", n.DataDir, "tmpfs", 0, fmt.Sprint("size=", bytes)); err != nil {
		t.Skipf("a real full disk needs the right to mount one: %v", err)
	}
	t.Cleanup(func() {
		n.Kill() // or it would find its data directory gone, and might exit before the cluster is closed
		if err := unix.Unmount(n.DataDir, unix.MNT_DETACH); err != nil {
			t.Error(err)
		}
	})
}

// startOnDisks starts a cluster whose nodes have disks of so many bytes each. With 0 they share the machine's.
func startOnDisks(t *testing.T, config cluster.Config, diskBytes int) *cluster.Cluster {
	if diskBytes == 0 {
		return clustertest.StartEvenIfShort(t, config)
	}
	nodes := config.Nodes
	config.Nodes = 0
	c := clustertest.Start(t, config)
	for range nodes {
		n, err := c.NewNode()
		if err != nil {
			t.Fatal(err)
		}
		mountDisk(t, n, diskBytes)
		if err := n.Start(); err != nil {
			t.Fatal(err)
		}
	}
	if err := c.AwaitReady(clustertest.Context(t)); err != nil {
		t.Fatal(err)
	}
	return c
}

func ranOutOfSpace(n *cluster.Node) bool { return strings.Contains(n.Log(), "no space left on device") }

func TestDisksThatTheLogFilledDuringAnOutageMendByThemselves(t *testing.T) {
	const diskBytes = 60_000_000
	for name, restart := range map[string]bool{"running": false, "killed while full": true} {
		t.Run(name, func(t *testing.T) {
			// The lease must outlast the outage, for the writes to go on.
			b := beginBulk(t, cluster.Config{Flags: []string{"--lease", "10m"}})
			for range 3 {
				n, err := b.cluster.NewNode()
				b.must(err)
				mountDisk(t, n, diskBytes)
				b.must(n.Start())
			}
			nodes := b.cluster.Nodes()
			b.awaitAllVote()
			// The head names the voters before their leader goes by it. Until then only the bucket can confirm a write.
			b.must(b.cluster.AwaitReady(b.patience()))
			b.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
			b.write(diskBytes/2, 100_000_000, nodes...)
			b.overfill(nodes)
			if restart {
				together(nodes, (*cluster.Node).Kill)
				for _, n := range nodes {
					// This takes whatever blocks are left, and then fails.
					_ = os.WriteFile(filepath.Join(n.DataDir, "other"), make([]byte, diskBytes), 0o600)
					b.must(n.Start())
				}
			}

			stuck := b.head()
			b.setBucket(func(*emulator.Settings) {})
			b.awaitFlush(b.revision)
			for _, n := range nodes {
				b.awaitLog(n, "the local log can be written again")
			}
			b.awaitHead("every node to vote again", func(h head.Head) bool { return h.Counter > stuck.Counter && len(h.Voters) == 3 })
			b.write(diskBytes/4, 20_000_000, nodes...)
			for _, n := range nodes {
				b.requireAllOn(n)
				if strings.Contains(n.Log(), "the local log is damaged") {
					t.Errorf("%s took a full disk for a damaged one", n)
				}
			}
		})
	}
}

// overfill writes until every node has run out of space. The last writes are never confirmed.
func (b *bulk) overfill(nodes []*cluster.Node) {
	b.Helper()
	ctx, stop := context.WithCancel(b.patience())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	client := clustertest.Client(b.T, b.leader().ClientAddress)
	const writers = 4
	for range writers {
		writing.Go(func() {
			for ctx.Err() == nil {
				_ = b.putOnce(ctx, client)
			}
		})
	}
	for _, n := range nodes {
		b.awaitLog(n, "no space left on device")
	}
}

func (b *bulk) awaitLog(n *cluster.Node, text string) {
	b.Helper()
	b.must(cluster.Await(b.patience(), fmt.Sprintf("%s to say %q", n, text), func(context.Context) error {
		if !strings.Contains(n.Log(), text) {
			return fmt.Errorf("it has not; it is running: %v", n.Running())
		}
		return nil
	}))
}
