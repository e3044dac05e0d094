package faults

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// The node has closed its port, and waits for the bucket before it leaves.
func TestAKeyLeaseDoesNotAgeWhileItsOnlyNodeIsStopping(t *testing.T) {
	const ttlSeconds = 7
	b := beginBulk(t, cluster.Config{Nodes: 1, Replicas: 1})
	n := b.leader()
	client := clustertest.Client(t, n.ClientAddress)
	lease, err := client.Grant(b.patience(), ttlSeconds)
	b.must(err)
	b.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	b.must(errorOf(client.KeepAliveOnce(b.patience(), lease.ID)))
	stopped := make(chan error)
	go func() { stopped <- n.Stop(b.patience()) }()
	b.must(cluster.Await(b.patience(), "the node to begin to stop", func(context.Context) error {
		if !strings.Contains(n.Log(), "stopping") {
			return errors.New("it has not")
		}
		return nil
	}))
	time.Sleep((ttlSeconds + 2) * time.Second)
	b.setBucket(func(s *emulator.Settings) { s.Outage = "" })
	b.must(<-stopped)
	b.must(n.Start())
	b.must(n.AwaitReady(b.patience()))
	b.must(errorOf(clustertest.Client(t, n.ClientAddress).KeepAliveOnce(b.patience(), lease.ID)))
}
