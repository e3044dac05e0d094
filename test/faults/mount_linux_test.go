package faults

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/test/cluster"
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
		if err := unix.Unmount(n.DataDir, unix.MNT_DETACH); err != nil {
			t.Error(err)
		}
	})
}
