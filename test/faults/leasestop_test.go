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

// The leader hears at first that the others serve. They stop a moment later, and all wait for the bucket.
func TestAKeyLeaseDoesNotAgeOnceTheFollowersHaveStoppedAfterTheLeader(t *testing.T) {
	const ttlSeconds = 6
	q := beginQuiet(t)
	leader := q.leader()
	others := q.cluster.Others(leader)
	client := clustertest.Client(t, others[0].ClientAddress)
	lease, err := client.Grant(q.patience(), ttlSeconds)
	q.must(err)
	q.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	q.must(errorOf(client.KeepAliveOnce(q.patience(), lease.ID)))
	stopped := make(chan error)
	for _, n := range append([]*cluster.Node{leader}, others...) {
		go func() { stopped <- n.Stop(q.patience()) }()
		time.Sleep(300 * time.Millisecond)
	}
	time.Sleep((ttlSeconds + 2) * time.Second)
	q.setBucket(func(s *emulator.Settings) { s.Outage = "" })
	for range 3 {
		q.must(<-stopped)
	}
	for _, n := range append(others, leader) {
		q.must(n.Start())
	}
	q.must(leader.AwaitReady(q.patience()))
	q.must(errorOf(clustertest.Client(t, leader.ClientAddress).KeepAliveOnce(q.patience(), lease.ID)))
}
