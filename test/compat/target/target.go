// Package target starts the cluster that a compatibility test is aimed at:
// three Cairn nodes as real processes, or three of etcd when COMPAT_TARGET=etcd.
// A test that fails against both is a broken test.
package target

import (
	"os"
	"testing"
)

// A Cluster is what Cairn and etcd have in common. It ends with its test.
type Cluster interface {
	// Endpoints returns each node's client URL. They outlast restarts.
	Endpoints() []string
	// KillLeader sends SIGKILL to the leader and returns its node's number.
	KillLeader() int
	// Restart starts a killed node and waits until it is safe to kill another.
	Restart(node int)
}

// Start starts an empty three-node cluster. Both servers must know the flags.
func Start(t *testing.T, flags ...string) Cluster {
	if os.Getenv("COMPAT_TARGET") == "etcd" {
		return StartEtcd(t, 3, flags...)
	}
	return StartCairn(t, flags...)
}
